package route

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
)

func TestLargestMTUCountsOnlyThePeersRoutes(t *testing.T) {
	tun := config.Tun{
		MTU:          1300,
		Routes:       []config.Route{{Prefix: netip.MustParsePrefix("10.0.1.0/24"), MTU: 8800}, {Prefix: netip.MustParsePrefix("10.0.2.0/24"), MTU: 600}},
		UnsafeRoutes: []config.UnsafeRoute{{Via: []config.Gateway{{Addr: netip.MustParseAddr("10.0.3.1")}}, MTU: 1400}},
	}
	for peer, want := range map[string]int{"10.0.0.9": 1300, "10.0.1.9": 8800, "10.0.2.9": 1300, "10.0.3.1": 1400} {
		addrs, withSystem := []netip.Addr{netip.MustParseAddr(peer)}, tun
		withSystem.UseSystemRouteTable = true
		if got, most := LargestMTU(tun, addrs), LargestMTU(withSystem, addrs); got != want || most != 8800 {
			t.Errorf("%s: got %d, and %d with the system's routes; want %d and 8800", peer, got, most, want)
		}
	}
}
