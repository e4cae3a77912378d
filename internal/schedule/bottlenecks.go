package schedule

import (
	"time"

	"laneway/internal/path"
)

// Bottlenecks returns how many separate queues some paths wait in, for the operator. The evidence for
// any one pair comes and goes, so two that share with a third count as one.
func (s *Scheduler) Bottlenecks(paths []*path.Path) (n int) {
	var cs []*candidate
	for _, p := range paths {
		if c := s.byPath[p]; c != nil {
			cs = append(cs, c)
		}
	}
	// Those before grouped have been found to share with an earlier one, or begin a group.
	for i, grouped := 0, 0; i < len(cs); i++ {
		if i == grouped {
			n, grouped = n+1, grouped+1
		}
		for j := grouped; j < len(cs); j++ {
			if cs[i].votes[cs[j].slot] >= sharedScore {
				cs[grouped], cs[j] = cs[j], cs[grouped]
				grouped++
			}
		}
	}
	return n
}

// UsuallyShare reports whether most trains show two paths to wait in one queue.
func (s *Scheduler) UsuallyShare(a, b *path.Path) bool {
	return s.Has(a) && s.Has(b) && s.byPath[a].votes[s.byPath[b].slot] >= sharedScore
}

// vote says whether two probes of one train speak for one queue or against it. Hosts and routers spread port pairs over
// their cores, and a core that wakes late lets a probe be overtaken on the way to a single queue. The scores of compare take
// that for proof, as a vain move costs little. A count of queues must go by what most trains show.
func vote(a, b arrival, spread time.Duration) int8 {
	if int32(a.id-b.id) > 0 {
		a, b = b, a
	}
	switch gap, lead := b.arrived.Sub(a.arrived), b.left.Sub(a.left); {
	case gap < -path.Resolution:
		return -1
	case gap > lead+spread+path.Resolution: // a burst of data may have come between them
	case lead <= closeTogether && a.marked && b.marked, min(a.queued, b.queued) > clearQueue*(max(gap, 0)+path.Resolution):
		return 1
	}
	return 0
}
