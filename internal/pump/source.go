package pump

import (
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
)

// source is a TUN queue or a socket.
type source struct {
	id int32
	fd int
	// served is when its owner last found packets in it.
	served  atomic.Int64
	helpers atomic.Int32

	queue   *tun.Queue
	ingress *plane.Ingress

	socket *udp.Socket
	// reading is held for a read and the ticket that goes with it.
	reading sync.Mutex
	limit   int // how many messages to read at once
	tickets uint32
	turns   turns

	_ [64]byte // keeps the next source off these cache lines
}

func newSocketSource(s *udp.Socket) *source {
	src := &source{fd: s.FD(), socket: s, limit: 2}
	src.turns.changed.L = &src.turns.mu
	return src
}

// turns lets threads that read a socket one after another finish in the same order.
type turns struct {
	current atomic.Uint32
	waiters atomic.Int32
	mu      sync.Mutex
	changed sync.Cond
}

// turnSpin is about how long one write to the device takes, and less than sleeping would.
const turnSpin = mono.Time(30_000)

func (t *turns) await(ticket uint32) {
	if t.current.Load() == ticket {
		return
	}
	for until := mono.Now() + turnSpin; mono.Now() < until; {
		if t.current.Load() == ticket {
			return
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters.Add(1)
	for t.current.Load() != ticket {
		t.changed.Wait()
	}
	t.waiters.Add(-1)
}

func (t *turns) next() {
	t.current.Add(1)
	if t.waiters.Load() > 0 {
		t.mu.Lock()
		t.changed.Broadcast()
		t.mu.Unlock()
	}
}
