package candidates

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

func newSet() *Set {
	ps := &Set{
		host:  &Host{Pool: make([]uint16, 9), Random: rand.New(rand.NewPCG(1, 1)), Links: new(uplink.Set)},
		Allow: func(a netip.Addr) bool { return a != netip.MustParseAddr("192.0.2.66") },
	}
	ps.SetPrimary(underlay.Path{Addr: netip.MustParseAddrPort("198.51.100.1:4242")})
	return ps
}

func TestWhichOfferedAddressesMakePairs(t *testing.T) {
	for _, c := range []struct {
		name  string
		offer []string
		pairs int
	}{
		{"the primary path, before a NAT", []string{"10.0.0.1"}, 1},
		{"that and IPv6", []string{"10.0.0.1", "2001:db8::1"}, 2},
		{"two links", []string{"198.51.100.1", "192.0.2.1"}, 2},
		{"none that may be sent to", []string{"192.0.2.66", "127.0.0.1", "0.0.0.0", "224.0.0.1", "255.255.255.255", "169.254.1.1", "ff02::1", "::"}, 1},
	} {
		ps := newSet()
		var offer []wire.Address
		for _, a := range c.offer {
			offer = append(offer, wire.Address{Addr: netip.MustParseAddr(a)})
		}
		ps.Declare(4242, offer)
		if ps.Refresh(nil, mono.Start); len(ps.Pairs) != c.pairs {
			t.Errorf("%s: %d pairs, want %d", c.name, len(ps.Pairs), c.pairs)
		}
	}
}

func TestASearchComesBackToTheListenPortsOfEachPair(t *testing.T) {
	ps := newSet()
	ps.Declare(4242, []wire.Address{{Addr: netip.MustParseAddr("192.0.2.1")}, {Addr: netip.MustParseAddr("192.0.2.2")}})
	ps.Refresh(nil, mono.Start)
	tries := map[netip.AddrPort]int{}
	for round := range 6 {
		for _, route := range ps.ListenPaths(ps.Pairs, round) {
			if route.Port == 0 {
				tries[route.Addr]++
			}
		}
	}
	for _, to := range []string{"198.51.100.1:4242", "192.0.2.1:4242", "192.0.2.2:4242"} {
		if n := tries[netip.MustParseAddrPort(to)]; n < 2 {
			t.Errorf("%s was tried %d times from the listen port", to, n)
		}
	}
}

func TestLearntPairsAreBoundedAndMakeRoom(t *testing.T) {
	ps, now := newSet(), mono.Start
	from := underlay.Path{Addr: netip.MustParseAddrPort("203.0.113.0:1")}
	learn := func() {
		from.Addr = netip.AddrPortFrom(from.Addr.Addr().Next(), 1)
		ps.Learn(from, 0, now)
		ps.Asked(&path.Path{Route: from}, now)
	}
	for range 3 * maxPairs {
		learn()
	}
	if len(ps.Pairs) != maxPairs {
		t.Errorf("%d pairs, want %d", len(ps.Pairs), maxPairs)
	}
	now = now.Add(2 * stalePair)
	if learn(); len(ps.Pairs) != 2 || ps.PairOf(from) == nil {
		t.Errorf("%d pairs after the old addresses fell silent, want the primary path's and the new one", len(ps.Pairs))
	}
}

func TestOnlyPermittedPathsAreKeptOpen(t *testing.T) {
	ps := newSet()
	open := underlay.Path{Port: 1, Addr: ps.Primary.Addr}
	ps.Pairs[0].standby = []underlay.Path{{Port: 2, Addr: netip.MustParseAddrPort("192.0.2.66:4242")}, open}
	if got := ps.Standby(2, nil, nil, 1); len(got) != 1 || got[0] != open {
		t.Errorf("%v are kept open, want only %v", got, open)
	}
}
