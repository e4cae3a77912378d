package nic

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/nstest"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
)

// ip runs commands that are separated by semicolons.
func ip(t *testing.T, commands string) {
	t.Helper()
	for command := range strings.SplitSeq(commands, "; ") {
		nstest.Run(t, "ip "+command)
	}
}

// plugIn adds eth0, eth1 and so on, with the indexes 10, 11 and so on, and no address.
func plugIn(t *testing.T, links int) {
	for i := range links {
		ip(t, fmt.Sprintf("link add eth%[1]d index 1%[1]d up type veth peer name far%[1]d index 2%[1]d; link set far%[1]d up", i))
	}
}

func lookAs(t *testing.T, host string, marks config.Links) *uplink.Set {
	var cfg config.Config
	cfg.Lanes.Links = marks
	return lookWith(t, host, &cfg)
}

func lookWith(t *testing.T, host string, cfg *config.Config) *uplink.Set {
	interfaces, err := List("")
	if err != nil {
		t.Fatal(err)
	}
	router := testRouter(t)
	if router.Listed, err = ListRules([]uint16{router.Port}); err != nil {
		t.Fatal(err)
	}
	return uplink.New(interfaces, router, cfg, netip.MustParseAddr(host))
}

// Each case expects the ways to a peer, as source@link=cost. Link 0 is left to the kernel.
func TestALinkThatOffersNoSourceStillCarries(t *testing.T) {
	const (
		onLo     = "address add 10.9.0.1/32 dev lo; "
		numbered = "address add 10.0.0.1/24 dev eth0; route add default via 10.0.0.254 metric 100"
		hop0     = " via inet6 fe80::1 dev eth0"
		hop1     = " via inet6 fe80::1 dev eth1"
		ecmp     = onLo + "-4 route add default src 10.9.0.1 nexthop" + hop0 + " nexthop" + hop1
	)
	for name, c := range map[string]struct {
		commands, host, peer, want string
		marks                      config.Links
	}{
		"unnumbered":                 {commands: onLo + "-4 route add default" + hop0, want: "10.9.0.1@0=0"},
		"two unnumbered":             {commands: ecmp, want: "10.9.0.1@0=0"},
		"two unnumbered, one never":  {commands: ecmp, marks: config.Links{Never: []string{"eth0"}}, want: "10.9.0.1@11=0"},
		"two unnumbered, one backup": {commands: ecmp, marks: config.Links{Backup: []string{"eth1"}}, want: "10.9.0.1@10=0"},
		"two unnumbered, both never": {commands: ecmp, marks: config.Links{Never: []string{"eth*"}}},
		"one address on both":        {commands: ecmp + "; address add 10.9.0.1/32 dev eth0; address add 10.9.0.1/32 dev eth1", want: "10.9.0.1@0=0"},
		"unnumbered and best":        {commands: numbered + "; -4 route add default" + hop1, want: "10.0.0.1@0=0"},
		"unnumbered, best and never": {commands: numbered + "; -4 route add default" + hop1, marks: config.Links{Never: []string{"eth1"}}, want: "10.0.0.1@10=21"},
		"listen.host on lo":          {commands: onLo + numbered, host: "10.9.0.1", want: "10.9.0.1@0=0"},
		"listen.host by a route":     {commands: "route add local 10.9.0.0/16 dev lo; " + numbered, host: "10.9.0.1", want: "10.9.0.1@0=0"},
		"listen.host on another link": {
			commands: numbered + "; address add 10.1.0.1/24 dev eth1", host: "10.0.0.1", peer: "10.1.0.2", want: "10.0.0.1@0=0",
		},
		"a backup with two addresses": {
			commands: numbered + "; address add 192.168.100.2/24 dev eth1; address add 10.1.0.1/24 dev eth1; route add default via 10.1.0.254 metric 200",
			want:     "10.0.0.1@10=0 10.1.0.1@11=21 192.168.100.2@11=21",
		},
		"a backup with a transfer network": {
			commands: numbered + "; address add 10.9.9.9/32 dev eth1; address add 10.1.0.1/24 dev eth1; route add default via 10.1.0.254 metric 200",
			want:     "10.0.0.1@10=0 10.1.0.1@11=21 10.9.9.9@11=21",
		},
		"unnumbered, behind a link with no carrier": {
			commands: numbered + "; -4 route add default metric 200" + hop1 + "; link set far0 down", want: "10.0.0.1@11=21",
		},
		"link-local":          {commands: "address add 169.254.7.1/24 dev eth0", peer: "169.254.7.2", want: "169.254.7.1@0=0"},
		"a forwarder":         {commands: numbered, peer: "127.0.0.1", want: "127.0.0.1@0=0"},
		"also on a dead link": {commands: numbered + "; link set far1 down; address add 10.0.0.1/32 dev eth1", want: "10.0.0.1@10=0"},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			plugIn(t, 2)
			ip(t, c.commands)
			links := lookAs(t, cmp.Or(c.host, "0.0.0.0"), c.marks)
			var got []string
			for _, r := range links.Routes(netip.AddrPortFrom(netip.MustParseAddr(cmp.Or(c.peer, "203.0.113.1")), 4242)) {
				got = append(got, fmt.Sprintf("%s@%d=%d", r.Local, r.Link, links.Cost(r)))
				// Lanes take the other ports.
				if lane := (underlay.Path{Port: 1, Local: r.Local, Link: r.Link, Addr: r.Addr}); !links.Chosen(lane) || links.Answer(lane) != lane {
					t.Errorf("%v is not open to lanes", r)
				}
			}
			if slices.Sort(got); strings.Join(got, " ") != c.want {
				t.Errorf("the ways are %q, want %q", got, c.want)
			}
		})
	}
}

func TestAPathMayBeHeldOnlyToAnEqualNextHop(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		more   string
		marks  config.Links
		want   []int
		backup int
	}{
		"all three":        {want: []int{10, 11, 12}},
		"one never":        {marks: config.Links{Never: []string{"eth1"}}, want: []int{10, 12}},
		"one backup":       {marks: config.Links{Backup: []string{"eth0"}}, want: []int{11, 12}, backup: 10},
		"one down":         {more: "; link set eth2 down", want: []int{10, 11}},
		"a second gateway": {more: " nexthop via inet6 fe80::2 dev eth0", want: []int{10, 11, 12, 0}},
		"a longer prefix":  {more: "; -4 route add 203.0.113.0/24 via inet6 fe80::1 dev eth1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 4)
			const hop = " nexthop via inet6 fe80::1 dev eth"
			ip(t, "address add 10.9.0.1/32 dev lo; -4 route add default src 10.9.0.1"+hop+"0"+hop+"1"+hop+"2"+c.more)
			links := lookAs(t, "0.0.0.0", c.marks)
			route := links.Routes(netip.MustParseAddrPort("203.0.113.1:4242"))[0]
			if got := links.Hops(route, false); !slices.Equal(got, c.want) {
				t.Errorf("the hops are %v, want %v", got, c.want)
			}
			for _, held := range route.ByOtherHops([]int{10, 11, 12, 13}) {
				if links.Permits(held) != (slices.Contains(c.want, held.Link) || held.Link == c.backup) {
					t.Errorf("a path by link %d is permitted: %t", held.Link, links.Permits(held))
				}
			}
		})
	}
}

// Each case expects the links that a search may hold the first way to, as link=cost.
func TestAnUnnumberedLinkBehindTheKernelsChoice(t *testing.T) {
	t.Parallel()
	const (
		onLo     = "address add 10.9.0.1/32 dev lo; -4 route add default metric 10 via inet6 fe80::1 dev eth0; "
		numbered = "address add 10.0.0.1/24 dev eth0; route add default metric 10 via 10.0.0.254; "
		second   = "-4 route add default metric 200 via inet6 fe80::1 dev eth1"
		inIPv6   = "address add fd09::1/128 dev lo nodad; route add default metric 10 via fe80::1 dev eth0; route add default metric 200 via fe80::1 dev eth1"
	)
	for name, c := range map[string]struct {
		commands, peer, want string
		marks                config.Links
		veths                int
	}{
		"a worse metric":          {commands: onLo + second, want: "11=21"},
		"in IPv6":                 {commands: inIPv6, peer: "2001:db8::1", want: "11=21"},
		"beside a numbered link":  {commands: numbered + second, want: "11=21"},
		"appended":                {commands: onLo + "-4 route append default metric 10 via inet6 fe80::1 dev eth1", want: "11=21"},
		"marked as a backup":      {commands: onLo + second, marks: config.Links{Backup: []string{"eth1"}}, want: "11=26"},
		"marked never":            {commands: onLo + second, marks: config.Links{Never: []string{"eth1"}}},
		"with an address":         {commands: onLo + second + "; address add 10.1.0.1/24 dev eth1"},
		"a shorter prefix":        {commands: onLo + second + "; -4 route add 203.0.113.0/24 via inet6 fe80::1 dev eth0"},
		"in another table":        {commands: onLo + second + " table default"},
		"behind one that refuses": {commands: onLo + second + "; route add blackhole default metric 100"},
		"behind a VPN":            {commands: onLo + second + "; link add vpn0 up type vxlan id 1 dstport 4789; route add default dev vpn0"},
		"among containers' veths": {commands: onLo + second, veths: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			plugIn(t, 3+c.veths)
			ip(t, c.commands)
			links := lookAs(t, "::", c.marks)
			route := links.Routes(netip.AddrPortFrom(netip.MustParseAddr(cmp.Or(c.peer, "203.0.113.1")), 4242))[0]
			var got []string
			for _, held := range route.ByOtherHops(links.Hops(route, true)) {
				if got = append(got, fmt.Sprint(held.Link, "=", links.Cost(held))); links.Surcharge(held) <= 0 {
					t.Errorf("nothing would bring a lane back from %+v", held)
				}
			}
			if strings.Join(got, " ") != c.want || links.Hops(route, false) != nil {
				t.Errorf("the backups are %q, want %q, and the equal hops %v", got, c.want, links.Hops(route, false))
			}
			if route.Link = 11; links.Permits(route) != (c.want != "") {
				t.Errorf("a path by eth1 is permitted: %t", c.want == "")
			}
		})
	}
}

func TestSomePathTakesEachGatewayOfALink(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 1)
	const first, second = "10.0.0.253", "10.0.0.254"
	ip(t, "address add 10.0.0.1/24 dev eth0; route add default nexthop via "+first+" nexthop via "+second)
	links := lookAs(t, "0.0.0.0", config.Links{})
	hashedTo := func(gateway string) netip.Addr {
		peer := netip.MustParseAddr("203.0.113.1")
		for !strings.Contains(nstest.Run(t, fmt.Sprint("ip route get ", peer, " from 10.0.0.1 ipproto udp")), gateway) {
			peer = peer.Next()
		}
		return peer
	}
	missed := func(peer netip.Addr) error {
		var taken string
		route := links.Routes(netip.AddrPortFrom(peer, 4242))[0]
		for route.Port = range 48 {
			query := fmt.Sprint("ip route get ", peer, " from 10.0.0.1 ipproto udp dport 4242 sport ", 61000+route.Port)
			if route.ByHop(links.Hops(route, true)).Link != 0 {
				query += " oif eth0"
			}
			taken += nstest.Run(t, query)
		}
		for _, gateway := range []string{first, second} {
			if !strings.Contains(taken, gateway) {
				return fmt.Errorf("no path takes %s", gateway)
			}
		}
		return nil
	}
	if err := missed(hashedTo(second)); err != nil {
		t.Error(err)
	}
	stuck := hashedTo(first)
	knownbug.Always(t, "next-hops-are-left-to-the-kernel", missed(stuck))
	if nstest.Run(t, "sysctl -q net.ipv4.fib_multipath_hash_policy=1"); missed(stuck) != nil {
		t.Errorf("though ports are hashed, %v", missed(stuck))
	}
}

func TestSomePathTakesAnUnnumberedBackup(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 2)
	ip(t, "address add 10.9.0.1/32 dev lo; -4 route add default src 10.9.0.1 nexthop via inet6 fe80::1 dev eth0 nexthop via inet6 fe80::1 dev eth1")
	links := lookAs(t, "0.0.0.0", config.Links{Backup: []string{"eth1"}})
	route := links.Routes(netip.MustParseAddrPort("203.0.113.1:4242"))[0]
	others := route.ByOtherHops(links.Hops(route, true))
	if len(others) != 1 || others[0].Link != 11 || links.Surcharge(others[0]) <= 0 || links.Surcharge(route) != 0 || links.Hops(route, false) != nil {
		t.Errorf("the last resort of %+v is %+v", route, others)
	}
	if back := links.Answer(underlay.Path{Local: route.Local, Link: 11, Addr: route.Addr}); links.Surcharge(back) == 0 || links.ByBestHop(back) != route {
		t.Errorf("a call by the backup is answered on %+v, which nothing would leave for %+v", back, route)
	}
}
