package plane

import (
	"sync/atomic"

	"laneway/internal/offload"
)

// superPackets counts the TCP super-packets of one queue that end with a full segment. TCP chose their length, not its application.
type superPackets struct{ count, bytes atomic.Uint64 }

func (c *superPackets) note(s *offload.Super) {
	if s.TCPSegment() != 0 && s.LastSegmentLen() == s.SegmentLen() {
		c.count.Add(1)
		c.bytes.Add(uint64(len(s.Data)))
	}
}

// SuperPackets returns how many of those have been read, and their bytes. It may be called from any goroutine.
func (p *Plane) SuperPackets() (count, bytes uint64) {
	for _, q := range p.allIngresses() {
		count, bytes = count+q.supers.count.Load(), bytes+q.supers.bytes.Load()
	}
	return count, bytes
}
