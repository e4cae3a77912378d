package lanes

import (
	"time"

	"laneway/internal/mono"
)

// lossKind is one of the host's totals of datagrams that did not arrive.
type lossKind int

const (
	lostOut lossKind = iota
	lostIn
	lossKinds
)

// overlapTime is how far apart a hop and a tunnel inside it may learn of one loss.
const overlapTime = 5 * time.Second

// overlap holds what a hop to a relay, and the tunnels inside it, have counted in one spell of loss.
// A frame that the hop loses is in both counts, and neither can tell which those are. So the host's total takes the greater.
type overlap struct {
	hop, inside uint64
	last        mono.Time
}

// newToHost takes n more losses of this tunnel, and returns how many of them the host's total lacks.
func (s *summary) newToHost(kind lossKind, n uint64, now mono.Time) uint64 {
	if n == 0 {
		return 0
	}
	o := &s.overlaps[kind]
	count := &o.hop
	if hop := s.hop(); hop != nil {
		o = &hop.summary.overlaps[kind]
		count = &o.inside
	}
	if now.Sub(o.last) > overlapTime {
		*o = overlap{}
	}
	before := max(o.hop, o.inside)
	*count, o.last = *count+n, now
	return max(o.hop, o.inside) - before
}
