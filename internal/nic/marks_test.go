package nic

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/udp"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
)

// The peer is routed into lw0, the overlay. Marks 7 and 8 lead by eth0 and eth1.
func TestOnlyAMarkThatNetfilterSetsLeadsPastTheOverlay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rule, want string
		never      []string
		// trialBy is the only link but lo and the overlay that anything may leave by.
		trialBy string
		// pool says that the pool may send too.
		pool bool
		// theirListenOnly says that nothing may be sent to the peer's pool.
		theirListenOnly bool
	}{
		"no mark":                        {},
		"another port's":                 {rule: "udp sport 4243 meta mark set 7"},
		"another address's":              {rule: "ip daddr 203.0.113.2 meta mark set 7"},
		"the first":                      {rule: "udp sport 4242 meta mark set 7", want: "10.0.0.1@10", trialBy: "eth0"},
		"the second":                     {rule: "udp sport 4242 meta mark set 8", want: "10.1.0.1@11", trialBy: "eth1"},
		"the pool too":                   {rule: "udp dport 4242 meta mark set 7", want: "10.0.0.1@10", trialBy: "eth0", pool: true, theirListenOnly: true},
		"the peer's port, by the device": {rule: "oifname lw0 udp dport 4242 meta mark set 7", want: "10.0.0.1@0", trialBy: "eth0", pool: true, theirListenOnly: true},
		"half of the pool":               {rule: "udp sport 4242-61001 meta mark set 7", want: "10.0.0.1@10", trialBy: "eth0"},
		"by the device":                  {rule: "oifname lw0 udp sport 4242 meta mark set 7", want: "10.0.0.1@0", trialBy: "eth0"},
		"all by the device":              {rule: "oifname lw0 meta mark set 8", want: "10.1.0.1@0", trialBy: "eth1", pool: true},
		"onto a never link":              {rule: "udp sport 4242 meta mark set 8", never: []string{"eth1"}},
		"dropped after that":             {rule: "udp sport 4242 meta mark set 7 drop"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 2)
			ip(t, "link set eth0 arp off; link set eth1 arp off; address add 10.0.0.1/24 dev eth0; address add 10.1.0.1/24 dev eth1; "+
				"link add lw0 up arp off type veth peer name far; link set far up; address add 100.64.0.1/16 dev lw0; route add default dev lw0; "+
				"route add default via 10.0.0.254 table 7; route add default via 10.1.0.254 table 8; rule add fwmark 7 table 7; rule add fwmark 8 table 8")
			nstest.Run(t, fmt.Sprintf(`nft -- table ip t { chain out { type route hook output priority -150 ; %s ; } ;
				chain sent { type filter hook postrouting priority 0 ; oifname != { lo, lw0, "%s" } counter ; } ; }`, c.rule, cmp.Or(c.trialBy, "lo")))
			ports, err := udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Port: 4242, Receivers: 1, PoolSize: 4, PoolRange: udp.Range{First: 61000, Last: 61003}})
			if err != nil {
				t.Fatal(err)
			}
			defer ports.Close()
			interfaces, err := List("lw0")
			if err != nil {
				t.Fatal(err)
			}
			router := testRouter(t)
			if router.Listed, err = ListRules(ports.Numbers()); err != nil {
				t.Fatal(err)
			}
			router.Mark, router.Try = 0, ports.Try
			var cfg config.Config
			cfg.Lanes.Links.Never = c.never
			links, peer := uplink.New(interfaces, router, &cfg, netip.IPv4Unspecified()), netip.MustParseAddrPort("203.0.113.1:4242")
			var ways []string
			for _, r := range links.Routes(peer) {
				if ways = append(ways, fmt.Sprint(r.Local, "@", r.Link)); r.Link != 0 && links.Permits(underlay.Path{Local: r.Local, Addr: peer}) {
					t.Error("a path that is held to no link is permitted")
				}
				if links.HoldsFor(r, 62000) == c.theirListenOnly {
					t.Errorf("the peer's pool may be sent to: %t", c.theirListenOnly)
				}
				if r.Port = 1; links.Permits(r) != c.pool {
					t.Errorf("the pool may send: %t", !c.pool)
				}
			}
			if got := strings.Join(ways, " "); got != c.want || links.Stale() {
				t.Errorf("the ways are %q, want %q, and stale is %t", got, c.want, links.Stale())
			}
			if nstest.Run(t, "nft flush chain ip t out"); c.want != "" && !links.Stale() {
				t.Error("the end of the marking is not noticed")
			}
			if sent := nstest.Run(t, "nft list chain ip t sent"); !strings.Contains(sent, "packets 0 ") {
				t.Errorf("a trial left by another link:\n%s", sent)
			}
		})
	}
}
