package plane

import (
	"slices"

	"laneway/internal/offload"
	"laneway/internal/repair"
)

const (
	// A stream keeps a packet of adoptFrom bytes where it was read. A shorter one would waste most of its buffer, and is copied.
	adoptFrom = 24 << 10
	// adoptReads is for how many more reads a queue is then expected to yield such packets.
	adoptReads = 8
	// bulkFrom is about what a TLB covers in small pages.
	bulkFrom = 4 << 20
	// bulkMemory is the least that streams must be allowed for it, since one buffer in use keeps all that it came with.
	bulkMemory = 128 << 20
)

// BulkIO is an IO with memory that is quicker to use in large amounts, but comes in those too.
type BulkIO interface {
	BulkBuffer(size int) []byte
}

func (o *Outbound) allocate(size int) []byte {
	kept := &o.plane.streams.kept
	if io, ok := o.io.(BulkIO); ok && kept.Used() >= bulkFrom && kept.Memory.Limit(bulkMemory) == bulkMemory {
		return io.BulkBuffer(size)
	}
	return make([]byte, size)
}

// readPages is one thread's buffers for reads that a stream may keep.
type readPages struct {
	// lent have packets of the batch, and spare is for the next read.
	lent  []*repair.Buffer
	spare *repair.Buffer
	// queue is the one that is being read, if this thread reads any.
	queue *Ingress
}

// read returns q's next packet, which stays where it is until the batch has been sent.
func (o *Outbound) read(q *Ingress, from Queue) ([]byte, error) {
	p, room := &o.pages, o.buf[o.used:o.used+maxRead]
	if p.queue = q; q.adopting == 0 {
		size, err := from.Read(room)
		return room[:max(size, 0)], err
	}
	if p.spare == nil {
		p.spare = repair.NewBufferFrom(maxRead, o.allocate)
	}
	size, err := from.Read(p.spare.Bytes)
	if size <= 0 {
		return nil, err
	}
	b := p.spare.Bytes[:size]
	if q.adopting--; size < adoptFrom {
		return room[:copy(room, b)], err
	}
	p.lent, p.spare = append(p.lent, p.spare), nil
	return b, err
}

// record returns s, which may be cut at any byte, as a stream keeps it.
func (p *readPages) record(s *offload.Super) repair.Record {
	if p.queue != nil && len(s.Data) >= adoptFrom {
		p.queue.adopting = adoptReads
	}
	if last := len(p.lent) - 1; last >= 0 && &p.lent[last].Bytes[offload.HeaderLen] == &s.Data[0] {
		return repair.Adopt(s, p.lent[last])
	}
	return repair.Copy(s, s.Data, s.SliceSegment())
}

// take returns a buffer that begins with a packet of the batch, and outlasts that. It copies only one that was not read into its own.
func (p *readPages) take(raw []byte) *repair.Buffer {
	if last := len(p.lent) - 1; last >= 0 && &p.lent[last].Bytes[0] == &raw[0] {
		b := p.lent[last]
		p.lent = slices.Delete(p.lent, last, last+1)
		return b
	}
	b := repair.NewBuffer(len(raw))
	copy(b.Bytes, raw)
	return b
}

// lend precedes packets of a locked queue that were read for an earlier batch. b is what take returned for them, or nil.
func (p *readPages) lend(q *Ingress, b *repair.Buffer) {
	p.queue = q
	if b != nil {
		p.lent = append(p.lent, b)
	}
}

func (p *readPages) release() {
	for _, b := range p.lent {
		b.Release()
	}
	if p.spare != nil { // or an idle thread would keep all the memory that it was cut from
		p.spare.Release()
	}
	clear(p.lent)
	p.lent, p.spare, p.queue = p.lent[:0], nil, nil
}
