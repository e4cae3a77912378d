package candidates

import (
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Or else a search would go on drawing from our pool, which the peer's NAT keeps out.
func TestAPathThatThePeerOpenedSaysNothingOfOurPool(t *testing.T) {
	ps := newSet()
	punched := underlay.Path{Port: 3, Addr: netip.AddrPortFrom(ps.Primary.Addr.Addr(), 10017)}
	ps.Learn(punched, 0, mono.Start)
	ps.Pairs[0].poolLost = maxPoolLost + 1
	if ps.Answered(punched, 1); !ps.Filtered() {
		t.Error("the pool is taken to get through")
	}
	if ps.Answered(underlay.Path{Port: 3, Addr: ps.Primary.Addr}, 1); ps.Filtered() {
		t.Error("the pool has been answered, and is still taken to be filtered")
	}
}

// Lanes can open before the peer's Hello has told of the NAT.
func TestSessionsFromBeforeANATWasKnownAreUsedAgain(t *testing.T) {
	ps, ports := newSet(), map[int]bool{}
	ps.host.Pool, ps.host.Sessions.Max = make([]uint16, 129), 48
	ps.Pairs[0].first = 40
	ps.host.Owns = func(netip.Addr) bool { return false }
	const lanes = 8
	for _, p := range ps.Next(ps.Pairs, lanes, &path.RTT{}, func(*path.Path) bool { return true }) {
		ports[p.Route.Port] = true
	}
	ps.Reflect(wire.Reflection{Seen: netip.MustParseAddrPort("198.51.100.7:49105")})
	granted := ps.Grant(&wire.OpenPaths{Pool: lanes}, mono.Start)
	for _, route := range granted {
		ports[route.Port] = true
	}
	if len(granted) != lanes || len(ports) > lanes+1 {
		t.Errorf("%d lanes, and then %d paths that the peer asked for, took %d ports", lanes, len(granted), len(ports))
	}
}
