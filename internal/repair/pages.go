package repair

import (
	"slices"

	"laneway/internal/offload"
)

const (
	// A stream keeps a packet of adoptFrom bytes where it was read. A shorter one would waste most of its buffer, and is copied.
	adoptFrom = 24 << 10
	// adoptReads is for how many more reads a queue is then expected to yield such packets.
	adoptReads = 8
)

// Adopting counts down a queue's adoptReads.
type Adopting struct{ reads int }

// Pages is one thread's buffers for reads that a stream may keep.
type Pages struct {
	// lent have packets of the batch, and spare is for the next read.
	lent  []*Buffer
	spare *Buffer
	// queue is the one that is being read, if this thread reads any.
	queue *Adopting
}

// Read returns a queue's next packet, in room or in a buffer from allocate. It stays where it is until Release.
func (p *Pages) Read(from offload.Queue, q *Adopting, room []byte, allocate func(size int) []byte) ([]byte, error) {
	if p.queue = q; q.reads == 0 {
		size, err := from.Read(room)
		return room[:max(size, 0)], err
	}
	if p.spare == nil {
		p.spare = NewBufferFrom(maxBuffer, allocate)
	}
	size, err := from.Read(p.spare.Bytes)
	if size <= 0 {
		return nil, err
	}
	b := p.spare.Bytes[:size]
	if q.reads--; size < adoptFrom {
		return room[:copy(room, b)], err
	}
	p.lent, p.spare = append(p.lent, p.spare), nil
	return b, err
}

// Record returns s, which may be cut at any byte, as a stream keeps it.
func (p *Pages) Record(s *offload.Super) Record {
	if p.queue != nil && len(s.Data) >= adoptFrom {
		p.queue.reads = adoptReads
	}
	if last := len(p.lent) - 1; last >= 0 && &p.lent[last].Bytes[offload.HeaderLen] == &s.Data[0] {
		return Adopt(s, p.lent[last])
	}
	return Copy(s, s.Data, s.SliceSegment())
}

// Take returns a buffer that begins with a packet of the batch, and outlasts that. It copies only one that was not read into its own.
func (p *Pages) Take(raw []byte) *Buffer {
	if last := len(p.lent) - 1; last >= 0 && &p.lent[last].Bytes[0] == &raw[0] {
		b := p.lent[last]
		p.lent = slices.Delete(p.lent, last, last+1)
		return b
	}
	b := NewBuffer(len(raw))
	copy(b.Bytes, raw)
	return b
}

// Lend precedes packets of a locked queue that were read for an earlier batch. b is what Take returned for them, or nil.
func (p *Pages) Lend(q *Adopting, b *Buffer) {
	p.queue = q
	if b != nil {
		p.lent = append(p.lent, b)
	}
}

// Release follows a batch that has been sent.
func (p *Pages) Release() {
	for _, b := range p.lent {
		b.Release()
	}
	if p.spare != nil { // or an idle thread would keep all the memory that it was cut from
		p.spare.Release()
	}
	clear(p.lent)
	p.lent, p.spare, p.queue = p.lent[:0], nil, nil
}
