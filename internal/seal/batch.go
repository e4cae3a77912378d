package seal

import (
	"slices"

	"laneway/internal/gcm"
	"laneway/internal/wire"
)

// GSOBatch is datagrams laid end to end, all Segment long but for a shorter last.
type GSOBatch struct {
	Data    []byte
	Segment int
	// TOS is the outer IP header's byte of DSCP and ECN.
	TOS uint8
}

// Batch is sealed datagrams that leave as one or more GSO batches.
type Batch struct {
	TOS  uint8 // of the datagrams that are added next
	Data []byte
	cuts []cut
	gsos []GSOBatch // scratch, for Finish
	// ops are datagrams of Data that wait for one call of batcher.
	ops     []gcm.Op
	batcher gcm.Batcher
}

// cut is a GSO batch, as offsets that survive Data growing.
type cut struct {
	start, end, segment int
	tos                 uint8
}

// maxGrowth bounds the doubling of a batch. Append's smaller steps would leave five times its size as garbage.
const maxGrowth = 64 << 10

// Extend adds a datagram of n bytes, and returns its space with length 0.
func (c *Batch) Extend(n int) []byte {
	start := len(c.Data)
	if start+n > cap(c.Data) {
		c.SealQueued() // while Data is where the ops point
		c.Data = slices.Grow(c.Data, n+min(start, maxGrowth))
	}
	c.Data = c.Data[:start+n]
	if last := len(c.cuts) - 1; last >= 0 && c.cuts[last].tos == c.TOS && c.cuts[last].takes(n) {
		c.cuts[last].end += n
	} else {
		c.cuts = append(c.cuts, cut{start, start + n, n, c.TOS})
	}
	return c.Data[start : start : start+n]
}

// SealQueued seals what Queue has left.
func (c *Batch) SealQueued() {
	if len(c.ops) > 0 {
		c.batcher.SealAll(c.ops)
		c.ops = c.ops[:0]
	}
}

// Add copies in a datagram that is sealed already.
func (c *Batch) Add(datagram []byte) { copy(c.Extend(len(datagram))[:len(datagram)], datagram) }

func (t *cut) takes(n int) bool {
	size := t.end - t.start
	return n <= t.segment && size+n <= wire.MaxGSOBytes && size < wire.MaxGSOSegments*t.segment && size%t.segment == 0
}

// Finish returns the GSO batches, which are valid until c changes.
func (c *Batch) Finish() []GSOBatch {
	c.gsos = c.gsos[:0]
	for _, t := range c.cuts {
		c.gsos = append(c.gsos, GSOBatch{c.Data[t.start:t.end], t.segment, t.tos})
	}
	return c.gsos
}

// All yields each datagram.
func (c *Batch) All(yield func([]byte) bool) {
	for _, t := range c.cuts {
		for i := t.start; i < t.end; i += t.segment {
			if !yield(c.Data[i:min(i+t.segment, t.end)]) {
				return
			}
		}
	}
}

// Datagrams appends each to dst.
func (c *Batch) Datagrams(dst [][]byte) [][]byte {
	for d := range c.All {
		dst = append(dst, d)
	}
	return dst
}

// Queues reports whether datagrams are queued for k's cipher, given that they will have so many bytes.
func (c *Batch) Queues(k *Key, bytes int) bool {
	if c.batcher == nil {
		c.batcher = k.Batcher(bytes)
	}
	return c.batcher != nil
}

// Queue leaves a datagram for the cipher's next call.
func (c *Batch) Queue(datagram, body []byte) {
	if c.ops = append(c.ops, gcm.SealOp(datagram, body)); len(c.ops) == wire.MaxGSOSegments {
		c.SealQueued()
	}
}

// Reset empties c, and keeps its memory.
func (c *Batch) Reset() {
	clear(c.gsos) // or they would keep an array that Data has outgrown
	c.Data, c.cuts, c.gsos, c.batcher, c.TOS = c.Data[:0], c.cuts[:0], c.gsos[:0], nil, 0
}
