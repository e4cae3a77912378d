package plane

import (
	"slices"
	"sync"

	"laneway/internal/gcm"
	"laneway/internal/wire"
)

// sendBatch is sealed datagrams with consecutive sequence numbers, for one path. It leaves as one or more GSO batches.
type sendBatch struct {
	first  uint64
	count  int
	path   Path
	tos    uint8  // of the datagrams that are added next
	pacer  *pacer // nil for a Laneway peer
	leg    *sender
	tails  []tailNote
	drains bool // it holds the tests of Tunnel.Drain

	data []byte
	cuts []cut
	gsos []GSOBatch // scratch, for finish
	// ops are datagrams of data that wait for one call of batcher.
	ops     []gcm.Op
	batcher gcm.Batcher
}

// cut is a GSO batch, as offsets that survive data growing.
type cut struct {
	start, end, segment int
	tos                 uint8
}

// maxGrowth bounds the doubling of a batch. Append's smaller steps would leave five times its size as garbage.
const maxGrowth = 64 << 10

var sendBatches = sync.Pool{New: func() any { return new(sendBatch) }}

// extend adds a datagram of n bytes, and returns its space with length 0.
func (c *sendBatch) extend(n int) []byte {
	start := len(c.data)
	if start+n > cap(c.data) {
		c.sealQueued() // while data is where the ops point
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

func (c *sendBatch) sealQueued() {
	if len(c.ops) > 0 {
		c.batcher.SealAll(c.ops)
		c.ops = c.ops[:0]
	}
}

// add copies in a datagram that is sealed already.
func (c *sendBatch) add(datagram []byte) { copy(c.extend(len(datagram))[:len(datagram)], datagram) }

func (t *cut) takes(n int) bool {
	size := t.end - t.start
	return n <= t.segment && size+n <= wire.MaxGSOBytes && size < wire.MaxGSOSegments*t.segment && size%t.segment == 0
}

func (c *sendBatch) finish() []GSOBatch {
	c.gsos = c.gsos[:0]
	for _, t := range c.cuts {
		c.gsos = append(c.gsos, GSOBatch{c.data[t.start:t.end], t.segment, t.tos})
	}
	return c.gsos
}

func (c *sendBatch) datagrams(dst [][]byte) [][]byte {
	for _, t := range c.cuts {
		for i := t.start; i < t.end; i += t.segment {
			dst = append(dst, c.data[i:min(i+t.segment, t.end)])
		}
	}
	return dst
}

func (c *sendBatch) reset() {
	clear(c.gsos) // or they would keep an array that data has outgrown
	c.data, c.cuts, c.tails, c.gsos = c.data[:0], c.cuts[:0], c.tails[:0], c.gsos[:0]
	c.path, c.pacer, c.leg, c.batcher, c.tos, c.drains = Path{}, nil, nil, nil, 0, false
}
