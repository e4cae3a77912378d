package tcp

import (
	"context"
	"sync"

	"laneway/internal/pump"
	"laneway/internal/udp"
)

const (
	// inboxes is one for all the bases' pipes, and the rest for the lanes'.
	inboxes = 5
	// inboxRoom is in runs. A connection whose inbox is full is not read, so its sender's queue does the dropping.
	inboxRoom = 64
)

var runs = sync.Pool{New: func() any { return new([udp.SlotSize]byte) }}

// inbox is a pump.Socket, for what some connections have read.
type inbox struct {
	// waiting has messages whose Data is from runs.
	waiting chan udp.Message
	mu      sync.Mutex
	bell    pump.Bell
}

func newInbox() (*inbox, error) {
	bell, err := pump.NewBell()
	return &inbox{waiting: make(chan udp.Message, inboxRoom), bell: bell}, err
}

func (b *inbox) add(ctx context.Context, m udp.Message) {
	select {
	case b.waiting <- m:
		b.ring()
	case <-ctx.Done():
	}
}

func (b *inbox) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bell.Set(len(b.waiting) > 0)
}

func (b *inbox) Read(into *udp.Reader, limit int) ([]udp.Message, error) {
	defer b.ring()
	return into.Fill(min(limit, len(b.waiting)), func(room []byte) udp.Message {
		m := <-b.waiting
		run := (*[udp.SlotSize]byte)(m.Data[:udp.SlotSize])
		m.Data = room[:copy(room, m.Data)]
		runs.Put(run)
		return m
	}), nil
}

func (b *inbox) FD() int         { return b.bell.FD() }
func (*inbox) Slot() int         { return 0 }
func (*inbox) ReadBuffer() int   { return 0 } // so it is never left unread, for more to gather
func (*inbox) CarriesData() bool { return true }
