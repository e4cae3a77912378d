package repair

import "slices"

// A crowd's queue may grow by more than TCP's timeout in one step, and TCP then sends again what is still waiting here.
// The copy could only follow the original, and would take as much of the trunk. So it is dropped. See journal/night-tail.md.

// intact is the latest run of TCP's sequence that a stream has taken, and dropped none of.
type intact struct {
	from, to uint32
	begun    bool
}

// take labels a record that is about to wait.
func (t *intact) take(r *Record) {
	if !r.tcp || t.begun && int32(r.seqEnd-t.to) <= 0 {
		return
	}
	if !t.begun || int32(r.seq-t.to) > 0 { // the device has dropped what came between
		t.from, t.begun = r.seq, true
	} else if r.seqEnd-t.from > holeSpan {
		t.from = r.seqEnd - holeSpan
	}
	t.to, r.original = r.seqEnd, true
}

func (t *intact) dropped(r *Record) {
	if r.tcp && int32(r.seqEnd-t.from) > 0 {
		t.from = r.seqEnd
	}
}

// needless reports whether s has yet to deliver all that r repeats. What the peer has had may have been lost beyond it, or its answer.
func (s *Stream) needless(r *Record) bool {
	if t := &s.intact; !r.tcp || r.fin || !t.begun || int32(r.seqEnd-t.to) > 0 || int32(r.seq-t.from) < 0 {
		return false
	}
	for _, held := range [...][]Record{s.kept.all(), s.waiting.all()} {
		if i := slices.IndexFunc(held, func(h Record) bool { return h.original }); i >= 0 {
			return int32(r.seq-held[i].seq) >= 0
		}
	}
	return false
}
