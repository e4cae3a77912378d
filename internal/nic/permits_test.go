package nic

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
)

// A mark that nftables sets can take a datagram off a dead link, and an unplugged link's address still answers by another.
func TestAMissingCarrierForbidsNoAnswer(t *testing.T) {
	const addresses = "address add 10.0.0.1/24 dev eth0; address add 10.1.0.1/24 dev eth1; "
	for name, c := range map[string]struct {
		route, called string
		never         []string
		want          bool
	}{
		"the route's link is unplugged":   {"via 10.0.0.254", "10.1.0.1", nil, true},
		"the address's link is unplugged": {"via 10.1.0.254", "10.0.0.1", nil, true},
		"and the route's is marked never": {"via 10.1.0.254", "10.0.0.1", []string{"eth1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			plugIn(t, 2)
			ip(t, addresses+"route add default "+c.route+"; link set far0 down")
			call := underlay.Path{Local: netip.MustParseAddr(c.called), Link: 11, Addr: netip.MustParseAddrPort("192.0.2.1:4242")}
			links := lookAs(t, "0.0.0.0", config.Links{Never: c.never})
			for deadline := time.Now().Add(10 * time.Second); links.Cost(links.Answer(call)) != uplink.Gone; time.Sleep(10 * time.Millisecond) {
				if links = lookAs(t, "0.0.0.0", config.Links{Never: c.never}); time.Now().After(deadline) {
					t.Fatal("the path is still one to choose")
				}
			}
			if got := links.Permits(links.Answer(call)); got != c.want {
				t.Errorf("an answer is permitted: %v", got)
			}
		})
	}
}

// If IPv6 finds no route without a source, it picks one and looks again.
func TestIPv6RoutesThatNeedASource(t *testing.T) {
	const (
		first  = "address add 2001:db8:1::2/64 dev eth0 nodad; -6 route add default via fe80::1 dev eth0 table 9; -6 rule add from 2001:db8:1::/64 lookup 9"
		second = "address add 2001:db8:3::2/64 dev eth1 nodad; -6 route add default via fe80::1 dev eth1 table 8; -6 rule add from 2001:db8:3::/64 lookup 8"
	)
	for name, c := range map[string]struct {
		commands string
		want     int
	}{
		"a rule, and an unreachable default": {first + "; -6 route add unreachable default metric 9999", 1},
		"a rule for each of two links":       {first + "; " + second, 2},
		"a delegated prefix":                 {"address add 2001:db8:1::2/64 dev eth1 nodad; -6 route add default from 2001:db8:1::/56 via fe80::1 dev eth0", 1},
		"an unreachable default alone":       {"address add 2001:db8:1::2/64 dev eth0 nodad; -6 route add unreachable default", 0},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			plugIn(t, 2)
			ip(t, c.commands)
			to := netip.MustParseAddrPort("[2001:db8:2::2]:4242")
			for deadline := time.Now().Add(3 * time.Second); len(lookAs(t, "::", config.Links{}).Routes(to)) != c.want; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the ways are %v, want %d", lookAs(t, "::", config.Links{}).Routes(to), c.want)
				}
			}
		})
	}
}
