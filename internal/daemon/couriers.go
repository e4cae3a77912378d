package daemon

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

// courierQueue is far less than the smallest replay window, so that a message
// that waits is still accepted after those sent past it.
const courierQueue = 256

// couriers make the system calls for a busy lighthouse's messages, which are
// most of what its control goroutine would otherwise do. Lighthouse messages
// need no order among themselves, or against anything else.
type couriers struct {
	newIO  func() plane.IO
	behind func() bool // the control goroutine has events waiting
	queues []chan letter
	failed atomic.Uint64
}

// letter is one sealed datagram.
type letter struct {
	port   int
	spread uint32
	to     netip.AddrPort
	data   []byte
}

// newCouriers makes count of them. With none, sending is left as it is.
func newCouriers(count int, newIO func() plane.IO, behind func() bool) *couriers {
	c := &couriers{newIO: newIO, behind: behind}
	for range count {
		c.queues = append(c.queues, make(chan letter, courierQueue))
	}
	return c
}

// carry sends one queue's letters until ctx ends.
func (c *couriers) carry(ctx context.Context, queue <-chan letter) {
	io, trains := c.newIO(), make([]plane.Train, 1)
	for {
		select {
		case l := <-queue:
			trains[0] = plane.Train{Data: l.data, Segment: len(l.data)}
			if io.Send(l.port, l.spread, l.to, trains) > 0 {
				c.failed.Add(1)
			}
		case <-ctx.Done():
			return
		}
	}
}

// wrappedIO is plane.Config.NewIO.
func (c *couriers) wrappedIO() plane.IO {
	if len(c.queues) == 0 {
		return c.newIO()
	}
	return courierIO{c.newIO(), c}
}

type courierIO struct {
	plane.IO
	couriers *couriers
}

// Send hands over only when there is other work to get on with, since waking a courier adds delay.
func (io courierIO) Send(port int, spread uint32, to netip.AddrPort, trains []plane.Train) int {
	if c := io.couriers; len(trains) == 1 && isLighthouseMessage(trains[0]) && c.behind() {
		select {
		case c.queues[spread%uint32(len(c.queues))] <- letter{port, spread, to, slices.Clone(trains[0].Data)}:
			return 0
		default:
		}
	}
	return io.IO.Send(port, spread, to, trains)
}

func isLighthouseMessage(t plane.Train) bool {
	h, err := wire.ParseHeader(t.Data)
	return err == nil && h.Type == wire.TypeLighthouse && t.Segment >= len(t.Data)
}
