package chaos

import "time"

// repeatMemory is the least time for which a segment is remembered.
const repeatMemory = 5 * time.Second

// repeats finds the TCP segments that cross a device a second time with the same whole header. A retry has a later
// timestamp, so a sender has almost none, and a ledger of these alone is small and shows each doubled segment.
type repeats struct {
	recent, older map[Header][]extent
	since         time.Duration
}

type extent struct{ seq, length uint32 }

// see remembers p, and returns its part in common with each segment before it.
func (r *repeats) see(p inner, at time.Duration) (parts []inner) {
	if r.recent == nil || at-r.since > repeatMemory {
		r.recent, r.older, r.since = map[Header][]extent{}, r.recent, at
	}
	for _, earlier := range [][]extent{r.older[p.Header], r.recent[p.Header]} {
		for _, e := range earlier {
			offset := int32(e.seq - p.seq)
			first, end := max(offset, 0), min(offset+int32(e.length), int32(p.length))
			if first < end || offset == 0 {
				part := p
				part.Again, part.seq, part.length = true, p.seq+uint32(first), uint32(end-first)
				parts = append(parts, part)
			}
		}
	}
	r.recent[p.Header] = append(r.recent[p.Header], extent{p.seq, p.length})
	return parts
}
