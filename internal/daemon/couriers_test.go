package daemon

import (
	"net/netip"
	"testing"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

// tap is an IO that reports the counter of each datagram sent.
type tap struct {
	plane.IO
	sent chan uint64
}

func (t tap) Send(_ int, _ uint32, _ netip.AddrPort, trains []plane.Train) int {
	h, _ := wire.ParseHeader(trains[0].Data)
	t.sent <- h.Counter
	return 0
}

func TestCouriersTakeOnlyABusyLighthousesMessagesAndLoseNone(t *testing.T) {
	const messages = courierQueue + 10
	sent, behind := make(chan uint64, messages+2), false
	c := newCouriers(1, func() plane.IO { return tap{sent: sent} }, func() bool { return behind })
	io, buf, counter := c.wrappedIO(), []byte(nil), uint64(0)
	send := func(kind wire.Type) {
		counter++
		buf = wire.Header{Type: kind, Counter: counter}.Append(buf[:0]) // reused, as the plane's is
		io.Send(0, 0, netip.AddrPort{}, []plane.Train{{Data: buf, Segment: len(buf)}})
	}

	send(wire.TypeLighthouse)
	behind = true
	send(wire.TypeData)
	for range messages {
		send(wire.TypeLighthouse)
	}
	if direct := len(sent); direct != 2+messages-courierQueue {
		t.Fatalf("%d datagrams were sent without a courier", direct)
	}
	go c.carry(t.Context(), c.queues[0])
	seen := map[uint64]bool{}
	for range counter {
		seen[<-sent] = true
	}
	if len(seen) != int(counter) {
		t.Errorf("%d distinct datagrams of %d", len(seen), counter)
	}
}
