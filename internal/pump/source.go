package pump

import (
	"fmt"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/turn"
	"laneway/internal/udp"
)

const (
	readSlots = 32
	// readBytes is how much to read at once: enough to stay in cache until it is written.
	readBytes = 400 << 10
)

// source is a TUN queue or a socket.
type source struct {
	id int32
	fd int
	// served is when its owner last emptied it.
	served  atomic.Int64
	helpers atomic.Int32
	counted atomic.Int64 // the last period of the census that it was busy in

	queue   plane.Queue
	ingress *plane.Ingress

	socket *udp.Socket
	// reading is held for a read and the ticket that goes with it.
	reading sync.Mutex
	limit   int // how many messages to read at once
	tickets uint64
	line    turn.Line[*batch]

	_ [64]byte // keeps the next source off these cache lines
}

// batch is one read from a socket, on its way to the device.
type batch struct {
	reader *udp.Reader
	in     *plane.Inbound
}

// step moves one batch from s, and reports whether more may be waiting.
func (w *worker) step(s *source) bool {
	if s.queue == nil {
		return w.receive(s)
	}
	now := mono.Now()
	n, more, err := w.out.Take(s.ingress, s.queue, now)
	if n > 0 {
		w.note(n, w.out.OnlyAcks())
		w.out.Spin = w.spin(s)
		w.out.Flush(now)
	}
	if err != nil {
		w.fail(fmt.Errorf("read from the device: %w", err))
	}
	return more
}

func (w *worker) receive(s *source) bool {
	if w.batch == nil {
		w.batch = w.takeBatch()
	}
	b := w.batch
	s.reading.Lock()
	messages, err := b.reader.Read(s.socket, s.limit)
	if len(messages) == 0 {
		s.reading.Unlock()
		if err != nil {
			w.fail(fmt.Errorf("read from a socket: %w", err))
		}
		return false
	}
	size := 1
	for i := range messages {
		size += len(messages[i].Data)
	}
	more, ticket := len(messages) == s.limit, s.tickets
	s.limit = max(2, min(readSlots, readBytes*len(messages)/size))
	s.tickets++
	s.reading.Unlock()

	now := mono.Now()
	for i := range messages {
		m := &messages[i]
		b.in.Open(plane.Train{Data: m.Data, Segment: m.Segment, TOS: m.TOS}, plane.Path{Port: s.socket.Slot(), Local: m.To, Link: m.Link, Addr: m.From}, m.Stamp, now)
	}
	w.note(len(messages), b.in.OnlyTransfers())
	w.batch = nil
	s.line.Spin(ticket, w.spin(s), mono.Now)
	s.line.Add(ticket, 1, b, w)
	s.line.AwaitRoom(w)
	return more
}

// Serve finishes a batch whose turn has come.
func (w *worker) Serve(b *batch) {
	b.in.Commit(mono.Now())
	if w.batch == nil {
		w.batch = b
		return
	}
	w.spareMu.Lock()
	defer w.spareMu.Unlock()
	w.spare = append(w.spare, b)
}

func (pl *pool) takeBatch() *batch {
	pl.spareMu.Lock()
	defer pl.spareMu.Unlock()
	last := len(pl.spare) - 1
	if last < 0 {
		return &batch{reader: udp.NewReader(readSlots), in: pl.plane.NewInbound(pl.newIO())}
	}
	b := pl.spare[last]
	pl.spare = pl.spare[:last]
	return b
}
