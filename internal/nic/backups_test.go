package nic

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

// costsByLink returns the cost of each link that a search may take. Link 0 is left to the kernel.
func costsByLink(links *uplink.Set, peer string) map[int]int {
	costs := map[int]int{}
	for _, route := range links.Routes(netip.AddrPortFrom(netip.MustParseAddr(peer), 4242)) {
		for _, way := range append(route.ByOtherHops(links.Hops(route, true)), route) {
			costs[way.Link] = links.Cost(way)
		}
	}
	return costs
}

// threeRanks has eth2 before eth1.
const threeRanks = "-4 route add default metric 100 via inet6 fe80::1 dev eth0; -4 route add default metric 300 via inet6 fe80::1 dev eth1; " +
	"-4 route add default metric 200 via inet6 fe80::1 dev eth2; "

func TestBackupsRankByMetricWithOrWithoutAnAddress(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		commands string
		want     map[int]int
	}{
		"none has one":        {"address add 10.9.0.1/32 dev lo", map[int]int{0: 0, 12: 21, 11: 22}},
		"the worse has none":  {"address add 10.0.0.1/24 dev eth0; address add 10.2.0.1/24 dev eth2", map[int]int{10: 0, 12: 21, 11: 22}},
		"the better has none": {"address add 10.0.0.1/24 dev eth0; address add 10.1.0.1/24 dev eth1", map[int]int{10: 0, 12: 21, 11: 22}},
		"behind no carrier":   {"address add 10.9.0.1/32 dev lo; address add fd00::1/64 dev eth0 nodad; link set far0 down", map[int]int{12: 21, 11: 22}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 3)
			ip(t, threeRanks+c.commands)
			if got := costsByLink(lookAs(t, "::", config.Links{}), "203.0.113.1"); !maps.Equal(got, c.want) {
				t.Errorf("the links cost %v, want %v", got, c.want)
			}
		})
	}
}

func TestAnUnnumberedLinkThatTheAllowListLeavesOutIsNoBackup(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 3)
	ip(t, threeRanks+"address add 10.9.0.1/32 dev lo")
	file, err := config.Parse("a.yml", []byte("pki: {ca: a, cert: b, key: c}\nlighthouse: {local_allow_list: {interfaces: {eth1: false}}}"))
	if err != nil {
		t.Fatal(err)
	}
	if got, want := costsByLink(lookWith(t, "::", file.Config), "203.0.113.1"), (map[int]int{0: 0, 12: 21}); !maps.Equal(got, want) {
		t.Errorf("the links cost %v, want %v", got, want)
	}
}

func TestAPathDoesNotFollowIPv6BackToADeadRouter(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 2)
	ip(t, "address add fd09::1/128 dev lo nodad; route add default metric 100 via fe80::1 dev eth0; route add default metric 200 via fe80::1 dev eth1; "+
		"neighbour add fe80::1 dev eth1 lladdr 02:00:00:00:00:01; neighbour add fe80::1 dev eth0 lladdr 02:00:00:00:00:01; neighbour change fe80::1 dev eth0 nud failed")
	route := lookAs(t, "::", config.Links{}).Routes(netip.MustParseAddrPort("[2001:db8::1]:4242"))[0]
	if route.Link != 11 {
		t.Errorf("the path is held to link %d, want 11", route.Link)
	}
	ip(t, "neighbour replace fe80::1 dev eth0 lladdr 02:00:00:00:00:01")
	if links := lookAs(t, "::", config.Links{}); !links.Permits(route) || links.Surcharge(route) <= 0 {
		t.Errorf("once the kernel has gone back, the path costs %d", links.Cost(route))
	}
}

func TestAMarkedLinkHidesNoUnnumberedOne(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 3)
	ip(t, threeRanks+"address add 10.9.0.1/32 dev lo")
	costs := costsByLink(lookAs(t, "::", config.Links{Backup: []string{"eth0"}}), "203.0.113.1")
	var hidden error
	if _, ok := costs[12]; !ok {
		hidden = fmt.Errorf("eth2 is not among the links %v", costs)
	}
	knownbug.Always(t, "marked-link-hides-unnumbered-ones", hidden)
}
