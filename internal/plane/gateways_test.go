package plane_test

import (
	"errors"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/plane"
	"laneway/internal/route"
)

func TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer(t *testing.T) {
	w := newWorld(t)
	b, c := w.start(2), w.start(3)
	behind := []netip.Prefix{netip.MustParsePrefix("10.50.0.0/24")}
	b.peer.UnsafeNetworks, c.peer.UnsafeNetworks = behind, behind
	a := w.start(1, func(_ *config.Firewall, cfg *plane.Config) {
		via := []config.Gateway{{Addr: b.v4, Weight: 1}, {Addr: c.v4, Weight: 1}}
		cfg.Routes = route.New(cfg.Networks, config.Tun{UnsafeRoutes: []config.UnsafeRoute{{Prefix: behind[0], Via: via}}}, nil)
	})
	s := newStream(a, b)
	s.dst = netip.MustParseAddrPort("10.50.0.7:80")
	for calls := 1; calls <= 2; calls++ {
		if s.send(5); len(a.events) != calls || a.events[calls-1].Kind != plane.EventWanted {
			t.Fatalf("events are %+v, want %d calls", a.events, calls)
		}
		w.pass(200 * ms)
	}
	if a.events[0].Addr == a.events[1].Addr {
		t.Error("one gateway was called twice")
	}
	own, other := c, b
	if a.events[1].Addr == c.v4 {
		own, other = b, c
	}
	w.connect(a, other, true, 0)
	for _, waiting := range []int{15, 0} { // five join the ten, and five more overtake them two seconds later
		if s.send(5); a.Stats().WaitingPackets != waiting {
			t.Errorf("%d packets wait, want %d", a.Stats().WaitingPackets, waiting)
		}
		w.pass(2000 * ms)
	}
	sentTo := func() map[*host]int {
		data := map[*host]int{}
		for _, d := range w.take() {
			if len(d.data) > 1000 {
				data[d.to]++
			}
		}
		return data
	}
	w.connect(a, own, true, 0)
	if n := sentTo()[own]; n != 0 {
		t.Errorf("the late gateway was sent %d packets that others had passed", n)
	}
	s.send(5)
	var moved error
	if sentTo()[other] != 5 {
		moved = errors.New("the running flow left its stand-in")
	}
	knownbug.Always(t, "second-gateway-never-called", moved)
}
