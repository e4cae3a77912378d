package nic

import (
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"laneway/internal/config"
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

const firstRouterDead = "address add fd09::1/128 dev lo nodad; route add default metric 100 via fe80::1 dev eth0; route add default metric 200 via fe80::1 dev eth1; " +
	"neighbour add fe80::1 dev eth1 lladdr 02:00:00:00:00:01; neighbour add fe80::1 dev eth0 lladdr 02:00:00:00:00:01; neighbour change fe80::1 dev eth0 nud failed"

func TestAPathDoesNotFollowIPv6BackToADeadRouter(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 2)
	ip(t, firstRouterDead)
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
	const (
		onLo = "address add 10.9.0.1/32 dev lo"
		vpn  = onLo + "; tuntap add vpn0 mode tun; link set vpn0 up; route add default dev vpn0 metric 50"
	)
	backup, never := config.Links{Backup: []string{"eth0", "vpn0"}}, config.Links{Never: []string{"eth0", "vpn0"}}
	for name, c := range map[string]struct {
		marks    config.Links
		commands string
		want     map[int]int
	}{
		"backup":                    {backup, onLo, map[int]int{12: 21, 11: 22, 10: 26}},
		"never":                     {never, onLo, map[int]int{12: 21, 11: 22}},
		"all are backups":           {config.Links{Backup: []string{"eth*"}}, onLo, map[int]int{0: 26, 12: 26, 11: 26}},
		"the backup has the source": {backup, "address add 10.0.0.1/24 dev eth0", map[int]int{0: 26, 12: 26, 11: 26}},
		"the second has the source": {backup, "address add 10.2.0.1/24 dev eth2", map[int]int{12: 21, 11: 22, 10: 26}},
		"the third has the source":  {backup, "address add 10.1.0.1/24 dev eth1", map[int]int{12: 21, 11: 22, 10: 26}},
		"never has the source":      {never, "address add 10.0.0.1/24 dev eth0", nil},
		"a VPN that is a backup":    {backup, vpn, nil}, // nothing has it open, so it has no carrier
		"a VPN that is never used":  {never, vpn, nil},
		"a longer prefix":           {backup, onLo + "; -4 route add 203.0.113.0/24 via inet6 fe80::1 dev eth0", map[int]int{0: 26}},
		"a refusal in between":      {never, onLo + "; route add blackhole default metric 150", nil},
		"a source rule":             {never, onLo + "; rule add from 10.9.0.1 lookup 7; -4 route add default via inet6 fe80::1 dev eth0 table 7", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 3)
			ip(t, threeRanks+c.commands)
			if got := costsByLink(lookAs(t, "::", c.marks), "203.0.113.1"); !maps.Equal(got, c.want) {
				t.Errorf("the links cost %v, want %v", got, c.want)
			}
		})
	}
}

func TestALinkWhoseIPv6RouterIsDeadDoesNotStandInForAMarkedOne(t *testing.T) {
	t.Parallel()
	for _, owner := range []string{"lo", "eth0"} {
		t.Run("from "+owner, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 3)
			ip(t, strings.Replace(firstRouterDead, "dev lo", "dev "+owner, 1)+"; route add default metric 300 via fe80::1 dev eth2")
			links := lookAs(t, "::", config.Links{Backup: []string{"eth1"}})
			route := links.Routes(netip.MustParseAddrPort("[2001:db8::1]:4242"))[0]
			unheld := route
			if unheld.Link = 0; route.Link != 12 || links.Held(unheld) != route {
				t.Errorf("a new path is held to link %d and an old one to %d, want 12", route.Link, links.Held(unheld).Link)
			}
		})
	}
}

func TestAPathLeavesAMarkedLinkUnprovedOnlyIfItMust(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 3)
	ip(t, threeRanks+"address add 10.9.0.1/32 dev lo")
	route := lookAs(t, "::", config.Links{}).Routes(netip.MustParseAddrPort("203.0.113.1:4242"))[0]
	if links := lookAs(t, "::", config.Links{Backup: []string{"eth0"}}); links.Held(route) != route || links.ByBestHop(route).Link != 12 {
		t.Errorf("from a backup it is held to link %d and tries %d, want 0 and 12", links.Held(route).Link, links.ByBestHop(route).Link)
	}
	if links := lookAs(t, "::", config.Links{Never: []string{"eth0"}}); links.Permits(route) || links.Held(route).Link != 12 {
		t.Errorf("on a link that carries nothing it costs %d, and is held to %d, want 12", links.Cost(route), links.Held(route).Link)
	}
}

func TestNoLinkServesBehindARouteThatRefuses(t *testing.T) {
	t.Parallel()
	all, two := []int{0, 21, 22}, []int{0, 21}
	for family, f := range map[string]struct{ peer, other, unnumbered, numbered string }{
		"-4": {"203.0.113.1", "198.51.100.0/24", "address add 10.9.0.1/32 dev lo", "address add 10.N.0.1/24 dev ethN; "},
		"-6": {"2001:db8::1", "2001:db8:1::/48", "address add fd09::1/128 dev lo nodad", "address add fd0N::1/64 dev ethN nodad; "},
	} {
		numbered := ""
		for _, link := range []string{"0", "1", "2"} {
			numbered += strings.ReplaceAll(f.numbered, "N", link)
		}
		for refusal, want := range map[string][]int{
			"blackhole default metric 150":         {0},
			"unreachable default metric 250":       two,
			"prohibit default metric 250":          two,
			"throw default metric 250":             two,
			"unreachable default metric 400":       all,
			"blackhole default metric 150 table 7": all,
			"blackhole " + f.other + " metric 150": all,
		} {
			for kind, addresses := range map[string]string{"unnumbered": f.unnumbered + "; ", "numbered": numbered} {
				t.Run(family+" "+kind+" "+refusal, func(t *testing.T) {
					t.Parallel()
					nstest.Enter(t)
					plugIn(t, 3)
					ip(t, strings.ReplaceAll(threeRanks+addresses+"-4 route add "+refusal, "-4", family))
					if got := slices.Sorted(maps.Values(costsByLink(lookAs(t, "::", config.Links{}), f.peer))); !slices.Equal(got, want) {
						t.Errorf("the links cost %v, want %v", got, want)
					}
				})
			}
		}
	}
}

func TestASourceRuleKeepsItsLinkABackupBehindARouteThatRefuses(t *testing.T) {
	t.Parallel()
	for family, f := range map[string]struct{ peer, addresses, source string }{
		"-4": {"203.0.113.1", "address add 10.0.0.1/24 dev eth0; address add 10.2.0.1/24 dev eth2", "10.2.0.1"},
		"-6": {"2001:db8::1", "address add fd00::1/64 dev eth0 nodad; address add fd02::1/64 dev eth2 nodad", "fd02::1"},
	} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 3)
			ip(t, strings.ReplaceAll(threeRanks+f.addresses+"; -4 route add blackhole default metric 150; "+
				"-4 route add default table 7 via inet6 fe80::1 dev eth2; -4 rule add table 7 from "+f.source, "-4", family))
			costs := slices.Sorted(maps.Values(costsByLink(lookAs(t, "::", config.Links{}), f.peer)))
			if len(costs) != 2 || costs[0] != 0 {
				t.Fatalf("the links cost %v, want the first and one other", costs)
			}
			if costs[1] != 21 {
				t.Errorf("the backup costs %d, want 21", costs[1])
			}
		})
	}
}

// Only a list of the table tells it from that backup, and a router's is too long to read at each change.
func TestALinkWithOnlyASourceRuleIsAnEqualBesideARouteThatRefuses(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 3)
	ip(t, "address add 10.0.0.1/24 dev eth0; address add 10.1.0.1/24 dev eth1; address add 10.2.0.1/24 dev eth2; "+
		"-4 route add default metric 100 via inet6 fe80::1 dev eth0; -4 route add unreachable default metric 150; -4 route add default metric 200 via inet6 fe80::1 dev eth2; "+
		"-4 route add default table 7 via inet6 fe80::1 dev eth1; -4 rule add table 7 from 10.1.0.1; "+
		"-4 route add default table 8 via inet6 fe80::1 dev eth2; -4 rule add table 8 from 10.2.0.1")
	var batch strings.Builder
	for i := range 20000 {
		fmt.Fprintf(&batch, "route add 11.%d.%d.0/24 dev eth0\n", i/256, i%256)
	}
	file := t.TempDir() + "/routes"
	if err := os.WriteFile(file, []byte(batch.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	ip(t, "-batch "+file)
	if costs := slices.Sorted(maps.Values(costsByLink(lookAs(t, "::", config.Links{}), "203.0.113.1"))); !slices.Equal(costs, []int{0, 0, 21}) {
		t.Errorf("the links cost %v, want two equals and a backup", costs)
	}
}
