package lanes

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

func newPathSet() *pathSet {
	ps := &pathSet{
		host:  &host{Options: Options{Ports: make([]uint16, 9), Rand: rand.New(rand.NewPCG(1, 1))}, Links: new(uplink.Set)},
		allow: func(a netip.Addr) bool { return a != netip.MustParseAddr("192.0.2.66") },
	}
	ps.setPrimary(plane.Path{Addr: netip.MustParseAddrPort("198.51.100.1:4242")})
	return ps
}

func TestWhichOfferedAddressesMakePairs(t *testing.T) {
	for _, c := range []struct {
		name  string
		offer []string
		pairs int
	}{
		{"the home, before a NAT", []string{"10.0.0.1"}, 1},
		{"that and IPv6", []string{"10.0.0.1", "2001:db8::1"}, 2},
		{"two links", []string{"198.51.100.1", "192.0.2.1"}, 2},
		{"none that may be sent to", []string{"192.0.2.66", "127.0.0.1", "0.0.0.0", "224.0.0.1", "255.255.255.255", "169.254.1.1", "ff02::1", "::"}, 1},
	} {
		ps := newPathSet()
		var offer []wire.Address
		for _, a := range c.offer {
			offer = append(offer, wire.Address{Addr: netip.MustParseAddr(a)})
		}
		ps.declare(4242, offer)
		if ps.refresh(nil, mono.Start); len(ps.pairs) != c.pairs {
			t.Errorf("%s: %d pairs, want %d", c.name, len(ps.pairs), c.pairs)
		}
	}
}

func TestLearntPairsAreBoundedAndMakeRoom(t *testing.T) {
	ps, now := newPathSet(), mono.Start
	from := plane.Path{Addr: netip.MustParseAddrPort("203.0.113.0:1")}
	learn := func() {
		from.Addr = netip.AddrPortFrom(from.Addr.Addr().Next(), 1)
		ps.learn(from, 0, now)
		ps.asked(&path.Path{Route: from}, now)
	}
	for range 3 * maxPairs {
		learn()
	}
	if len(ps.pairs) != maxPairs {
		t.Errorf("%d pairs, want %d", len(ps.pairs), maxPairs)
	}
	now = now.Add(2 * idleClose)
	if learn(); len(ps.pairs) != 2 || ps.pairOf(from) == nil {
		t.Errorf("%d pairs after the old addresses fell silent, want the home's and the new one", len(ps.pairs))
	}
}

func TestOnlyPermittedPathsAreKeptOpen(t *testing.T) {
	k, tunnel := &driver{paths: *newPathSet()}, new(plane.Tunnel)
	open := plane.Path{Port: 1, Addr: k.paths.primary.Addr}
	k.paths.pairs[0].standby = []plane.Path{{Port: 2, Addr: netip.MustParseAddrPort("192.0.2.66:4242")}, open}
	m := Manager{links: map[*plane.Tunnel]*driver{tunnel: k}}
	if got := m.Standby(tunnel, mono.Start); len(got) != 1 || got[0] != open {
		t.Errorf("%v are kept open, want only %v", got, open)
	}
}
