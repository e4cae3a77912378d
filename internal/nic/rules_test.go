package nic

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

// A path that is held to eth0 takes only the first of its two gateways.
func TestPathsAreHeldOnlyIfAPoolPortWouldEnterTheOverlay(t *testing.T) {
	t.Parallel()
	for exempt, want := range map[string]int{"4242": 10, "4242 61000-61002": 0, "4000-62000": 0, "4242 61000 61002": 10} {
		t.Run(exempt, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 2)
			ip(t, "address add 10.0.0.1/24 dev eth0; address add 100.64.0.1/16 dev eth1; route add default dev eth1; "+
				"route add default table 7 nexthop via 10.0.0.253 nexthop via 10.0.0.254")
			for ports := range strings.FieldsSeq(exempt) {
				ip(t, "rule add ipproto udp sport "+ports+" table 7")
			}
			router := testRouter(t)
			interfaces, err := List("eth1")
			if interfaces != nil {
				router.Listed, err = ListRules([]uint16{4242, 61000, 61001, 61002})
			}
			if err != nil {
				t.Fatal(err)
			}
			routes := uplink.New(interfaces, router, &config.Config{}, netip.IPv4Unspecified()).Routes(netip.MustParseAddrPort("203.0.113.1:4242"))
			if len(routes) != 1 || routes[0].Link != want {
				t.Errorf("the ways are %+v, want one that is held to link %d", routes, want)
			}
		})
	}
}
