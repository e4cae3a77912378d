package nic

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
)

// pastTheOverlay returns the way to a peer that is routed into eth1, the overlay, but for some ports, which take two gateways on eth0.
func pastTheOverlay(t *testing.T, exempt, mainRoute string) (*uplink.Set, underlay.Path) {
	nstest.Enter(t)
	plugIn(t, 2)
	ip(t, "address add 10.0.0.1/24 dev eth0; address add 100.64.0.1/16 dev eth1; route add 128.0.0.0/1 dev eth1; "+
		"route add default table 7 nexthop via 10.0.0.253 nexthop via 10.0.0.254; route add "+mainRoute)
	for ports := range strings.FieldsSeq(exempt) {
		ip(t, "rule add ipproto udp sport "+ports+" table 7")
	}
	router := testRouter(t)
	interfaces, err := List("eth1")
	if err == nil {
		router.Listed, err = ListRules([]uint16{4242, 61000, 61001, 61002})
	}
	if err != nil {
		t.Fatal(err)
	}
	links := uplink.New(interfaces, router, &config.Config{}, netip.IPv4Unspecified())
	routes := links.Routes(netip.MustParseAddrPort("203.0.113.1:4242"))
	if len(routes) != 1 {
		t.Fatalf("the ways are %+v", routes)
	}
	return links, routes[0]
}

// A path that is held to eth0 takes only the first of its two gateways.
func TestPathsAreHeldOnlyIfAPoolPortWouldEnterTheOverlay(t *testing.T) {
	t.Parallel()
	for exempt, want := range map[string]int{"4242": 10, "4242 61000-61002": 0, "4000-62000": 0, "4242 61000 61002": 10} {
		t.Run(exempt, func(t *testing.T) {
			t.Parallel()
			links, route := pastTheOverlay(t, exempt, "default via 10.0.0.254")
			if route.Link != want {
				t.Errorf("the way is held to link %d, want %d", route.Link, want)
			}
			if route.Link = 0; !links.Permits(route) { // as an earlier release hands it over
				t.Error("the listen port may send only if it is held")
			}
			if route.Port = 1; links.Permits(route) != (want == 0) {
				t.Errorf("a pool port that is not held may send: %t", want != 0)
			}
		})
	}
}

func TestThePoolTakesNoOtherGatewayThanTheListenPort(t *testing.T) {
	t.Parallel()
	for mainRoute, want := range map[string]bool{
		"default via 10.0.0.254": true, "default via 10.0.0.9": false, "default dev eth0": false, "default dev eth1": false,
	} {
		t.Run(mainRoute, func(t *testing.T) {
			t.Parallel()
			links, route := pastTheOverlay(t, "4242", mainRoute)
			if route.Port = 1; links.Permits(route) != want {
				t.Errorf("the pool may send: %t", !want)
			}
		})
	}
}
