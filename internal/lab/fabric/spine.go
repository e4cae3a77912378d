package fabric

import (
	"encoding/binary"
	"slices"

	"laneway/internal/mono"
)

// spine gives a plain line two hops, each with the path's rate: from the sender's leaf, and to the receiver's.
// Each leaf has its own queue on both.
type spine struct {
	leafOf   []int // by host
	up, down []bottleneck
}

// newSpine's hops all start as copies of one bottleneck.
func newSpine(leafOf []int, like bottleneck) *spine {
	hops := slices.Repeat([]bottleneck{like}, slices.Max(leafOf)+1)
	return &spine{leafOf, hops, slices.Clone(hops)}
}

// The line's queues for the hops follow its others.
func (s *spine) upQueue(leaf int) class   { return lateQueue + 1 + class(leaf) }
func (s *spine) downQueue(leaf int) class { return s.upQueue(len(s.up) + leaf) }
func (s *spine) climbing(c class) bool    { return c >= s.upQueue(0) && c < s.downQueue(0) }

// leaves returns a frame's. A host's addresses end with its number, counted from 1.
func (s *spine) leaves(f *copied) (from, to int) {
	ip, sourceEnd, size := f.frame[frameOverhead:], 16, 4
	if ip[0]>>4 == 6 {
		sourceEnd, size = 24, 16
	}
	leaf := func(end int) int {
		if host := int(binary.BigEndian.Uint16(ip[end-2:])) - 1; host >= 0 && host < len(s.leafOf) {
			return s.leafOf[host]
		}
		return 0
	}
	return leaf(sourceEnd), leaf(sourceEnd + size)
}

// descend puts a run that has reached the spine on its second hop.
func (l *line) descend(r run) {
	p := l.path.Load()
	_, to := l.spine.leaves(r.frame)
	for i := r.from; i < r.to; i++ {
		if sent, ok := l.cross(&l.spine.down[to], p, r.due, r.frame.packetSize(i), bestEffort); ok {
			l.push(l.spine.downQueue(to), run{frame: r.frame, from: i, to: i + 1, due: sent})
		}
	}
}

// cross offers an IP packet to one of the line's bottlenecks, and counts it if it is dropped.
func (l *line) cross(b *bottleneck, p *Path, now mono.Time, size int, c class) (sent mono.Time, ok bool) {
	if sent, ok = b.accept(p, now, size+frameOverhead-vnetLen, c); !ok {
		l.drops.Add(1)
	}
	return sent, ok
}
