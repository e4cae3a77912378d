package plane_test

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/plane"
	"laneway/internal/route"
)

func TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer(t *testing.T) {
	w := newWorld(t)
	b, c := w.start(2), w.start(3)
	a := w.start(1, func(_ *config.Firewall, cfg *plane.Config) {
		via := []config.Gateway{{Addr: b.v4, Weight: 1}, {Addr: c.v4, Weight: 1}}
		cfg.Routes = route.New(cfg.Networks, config.Tun{UnsafeRoutes: []config.UnsafeRoute{{Prefix: netip.MustParsePrefix("10.50.0.0/24"), Via: via}}}, nil)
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
	other := b
	if a.events[1].Addr == c.v4 {
		other = c
	}
	w.connect(a, other, true, 0)
	const waiting = 15 // the first five here join the ten, and those two seconds later do not
	for range 2 {
		if s.send(5); a.Stats().WaitingPackets != waiting {
			t.Errorf("%d packets wait, want %d", a.Stats().WaitingPackets, waiting)
		}
		w.pass(2000 * ms)
	}
}
