package pump

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/udp"
)

func TestADatagramIsUnreadUntilItIsCommitted(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	ports, err := udp.Listen(udp.Options{Host: loopback, Receivers: 1, PoolSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Close()
	pm := &pump{plane: plane.New(plane.Config{NewIO: NewOutput(NoDevice{}, UDP(ports)).NewIO}), fail: func(err error) { t.Error(err) }}
	if pm.light, err = pm.newPool(); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pm.light.epoll)
	defer pm.light.end()
	socket := ports.Sockets()[len(ports.Sockets())-1]
	s := socketSource(udpSocket{socket})
	u, w := newUnread([]*source{s}), &worker{pool: pm.light, out: new(plane.Outbound)}
	expect := func(when string, least, most mono.Time) {
		t.Helper()
		if got := u.since(mono.Now()); got < least || got > most {
			t.Errorf("%s, what is unread dates from %d, want %d to %d", when, got, least, most)
		}
	}
	expect("at first", mono.Now(), mono.Never)
	empty := u.earliest

	ports.NewWriter().Write(udp.Route{To: netip.AddrPortFrom(loopback, ports.Numbers()[1])}, []udp.GSOBatch{{Data: []byte{0}}})
	for ready := 0; ready < 1; {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, -1)
	}
	expect("in the socket", empty, empty)

	s.tickets = 1 // so it waits behind another worker's batch
	s.take()
	w.receive(s, 0)
	expect("in a worker's hands", empty, empty)

	s.uncommitted.Add(1)
	first := pm.takeBatch()
	first.from = s
	s.line.Add(0, 1, first, w)
	expect("once committed", mono.Now(), mono.Never)
}
