package tun

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
)

func addLAN(t *testing.T) {
	t.Helper()
	nstest.Run(t, "ip link add lan type veth peer name far")
	nstest.Run(t, "ip link set far addrgenmode none up")
	nstest.Run(t, "ip link set lan addrgenmode none up")
	nstest.Run(t, "ip addr add 192.168.7.1/24 dev lan")
	nstest.Run(t, "ip addr add fd07::1/64 dev lan nodad")
}

func withUnsafe(networks ...string) Options {
	opts := options()
	for _, n := range networks {
		opts.UnsafeRoutes = append(opts.UnsafeRoutes, config.UnsafeRoute{Prefix: prefix(n), Install: true})
	}
	return opts
}

func hasFaults(t *testing.T, d *Device, want ...string) {
	t.Helper()
	_, _ = d.repair() // the events of its changes would prompt another
	if r, failed := d.repair(); !slices.Equal(r.Faults, want) || failed || r.Restored != nil {
		t.Errorf("got %+v, failed: %v; want the faults %q", r, failed, want)
	}
}

func TestTheHostsRoutesOutlastTheDevice(t *testing.T) {
	nstest.Enter(t)
	addLAN(t)
	nstest.Run(t, "ip route add default via 192.168.7.254")
	nstest.Run(t, "ip route add default via fd07::fe")
	nstest.Run(t, "ip route add fd08::/64 dev lan")
	nstest.Run(t, "ip route add unreachable 10.9.0.0/16")
	look := func() string {
		return strings.ReplaceAll(nstest.Run(t, "ip route")+nstest.Run(t, "ip -6 route"), " linkdown", "")
	}
	before := look()
	opts := withUnsafe("192.168.7.0/24", "0.0.0.0/0", "fd07::/64", "::/0", "fd08::/64")
	d := open(t, opts)
	leads := func() {
		t.Helper()
		for to, link := range map[string]string{"192.168.7.9": "lan", "fd07::9": "lan", "192.0.2.9": "lw0", "2001:db8::9": "lw0", "fd08::9": "lw0", "10.9.0.9": "lw0"} {
			shows(t, "ip route get "+to, "dev "+link)
		}
		hasFaults(t, d, "route 192.168.7.0/24 is not in use, as this host reaches that network on lan")
	}
	leads()
	opts.MTU = 1400
	if err := d.Reconfigure(opts); err != nil {
		t.Fatal(err)
	}
	leads()
	if got := shows(t, "ip route show table all dev lw0", "mtu 1400"); strings.Contains(got, "mtu 1300") {
		t.Errorf("a route has its old MTU:\n%s", got)
	}
	nstest.Run(t, "ip link set lw0 down")
	nstest.Run(t, "ip link set lw0 up")
	_, _ = d.repair()
	leads()
	if _ = d.Close(); look() != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, look())
	}
}

func TestARouteGivesWayToANetworkThatTheHostJoinsLater(t *testing.T) {
	nstest.Enter(t)
	d := open(t, withUnsafe("192.168.7.0/24"))
	addLAN(t)
	hasFaults(t, d, "route 192.168.7.0/24 is not in use, as this host reaches that network on lan")
	shows(t, "ip route get 192.168.7.9", "dev lan")
	nstest.Run(t, "ip link del lan")
	shows(t, "ip route get 192.168.7.9", "dev lw0")
	hasFaults(t, d)
}

func TestRoutesThatCompeteAreNamed(t *testing.T) {
	for command, want := range map[string][]string{
		"ip addr add 10.9.0.77/24 dev lan":                {"the overlay overlaps 10.9.0.0/24 on lan"},
		"ip addr add 10.9.0.77/16 dev lan metric 100":     {"the overlay overlaps 10.9.0.0/16 on lan"},
		"ip route add fd09::/80 via fd07::fe":             {"the overlay overlaps fd09::/80 on lan"},
		"ip addr add 172.16.0.1/24 dev lan metric 100":    {"route 172.16.0.0/24 hides this host's own network on lan"},
		"ip route add 172.16.0.0/24 dev lan metric 100":   nil,
		"ip route add 172.16.0.0/25 dev lan":              nil,
		"ip route add 10.0.0.0/8 dev lan":                 nil,
		"ip route add prohibit 10.9.3.0/24":               nil,
		"ip route add 10.9.3.0/24 dev lan table 7":        nil,
		"ip route add 10.9.3.0/24 via 10.9.0.2 dev lw0":   nil,
		"ip route add unreachable 10.9.0.0/16 metric 999": nil,
	} {
		t.Run(command, func(t *testing.T) {
			nstest.Enter(t)
			addLAN(t)
			d := open(t, withUnsafe("172.16.0.0/24"))
			nstest.Run(t, command)
			hasFaults(t, d, want...)
		})
	}
}

func TestThousandsOfRoutesMakeAShortReportAndNoNeedlessLook(t *testing.T) {
	nstest.Enter(t)
	addLAN(t)
	opts := options()
	for i := range 2000 {
		opts.UnsafeRoutes = append(opts.UnsafeRoutes, config.UnsafeRoute{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i)}), 24), Install: true})
	}
	d := open(t, opts)
	nstest.Run(t, "ip route flush proto 76")
	if r, _ := d.repair(); len(r.Restored) != maxListed+1 || r.Restored[maxListed] != fmt.Sprintf("and %d more", 2000-maxListed) {
		t.Errorf("the report has %d lines", len(r.Restored))
	}
	events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_IPV4_ROUTE)
	if err != nil {
		t.Fatal(err)
	}
	defer events.Close()
	for route, want := range map[string]bool{"172.20.0.1/32": false, "default": false, "11.0.7.0/24": true, "11.0.7.0/25": false, "10.9.7.0/24": true} {
		nstest.Run(t, "ip route append "+route+" dev lan")
		batch, _, err := events.Receive()
		if got := slices.ContainsFunc(batch, func(m syscall.NetlinkMessage) bool { return d.concerns(&m, true) }); got != want || err != nil {
			t.Errorf("a route for %s prompts a look: %v, %v", route, got, err)
		}
	}
}
