package plane

import (
	"slices"
	"sync"

	"laneway/internal/wire"
)

// parcel is sealed datagrams with consecutive sequence numbers, for one path.
type parcel struct {
	first  uint64
	count  int
	path   Path
	spread uint32 // as in IO.Send
	tos    uint8  // of the datagrams that are added next
	pacer  *pacer // nil for a Laneway peer
	leg    *sender
	tails  []tailNote
	drains bool // it holds the tests of Tunnel.Drain

	data   []byte
	cuts   []cut
	trains []Train // scratch, for finish
}

// cut is a train, as offsets that survive data growing.
type cut struct {
	start, end, segment int
	tos                 uint8
}

// maxGrowth bounds the doubling of a parcel. Append's smaller steps would leave five times its size as garbage.
const maxGrowth = 64 << 10

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// extend adds a datagram of n bytes, and returns its space with length 0.
func (c *parcel) extend(n int) []byte {
	start := len(c.data)
	if start+n > cap(c.data) {
		c.data = slices.Grow(c.data, n+min(start, maxGrowth))
	}
	c.data = c.data[:start+n]
	if last := len(c.cuts) - 1; last >= 0 && c.cuts[last].tos == c.tos && c.cuts[last].takes(n) {
		c.cuts[last].end += n
	} else {
		c.cuts = append(c.cuts, cut{start, start + n, n, c.tos})
	}
	return c.data[start : start : start+n]
}

func (t *cut) takes(n int) bool {
	size := t.end - t.start
	return n <= t.segment && size+n <= wire.MaxTrainBytes && size < wire.MaxTrainDatagrams*t.segment && size%t.segment == 0
}

func (c *parcel) finish() []Train {
	c.trains = c.trains[:0]
	for _, t := range c.cuts {
		c.trains = append(c.trains, Train{c.data[t.start:t.end], t.segment, t.tos})
	}
	return c.trains
}

func (c *parcel) datagrams(dst [][]byte) [][]byte {
	for _, t := range c.cuts {
		for i := t.start; i < t.end; i += t.segment {
			dst = append(dst, c.data[i:min(i+t.segment, t.end)])
		}
	}
	return dst
}

func (c *parcel) reset() {
	clear(c.trains) // or they would keep an array that data has outgrown
	c.data, c.cuts, c.tails, c.trains = c.data[:0], c.cuts[:0], c.tails[:0], c.trains[:0]
	c.path, c.pacer, c.leg, c.tos, c.drains = Path{}, nil, nil, 0, false
}
