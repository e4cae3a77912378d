package tun

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"laneway/internal/nstest"
)

const larger = "initcwnd 256"

func withFarPeers(t *testing.T) *Device {
	t.Helper()
	d := open(t, options())
	hasFaults(t, d)
	if err := d.SetFarPeers([]netip.Addr{peer4, peer6}); err != nil {
		t.Fatal(err)
	}
	return d
}

func startsAsUsual(t *testing.T, to string, wants ...string) {
	t.Helper()
	if got := shows(t, "ip route get "+to, wants...); strings.Contains(got, larger) {
		t.Errorf("it has the larger window: %s", got)
	}
}

func TestOnlyFarPeersHaveALargerFirstWindow(t *testing.T) {
	nstest.Enter(t)
	d := withFarPeers(t)
	shows(t, "ip route get 10.9.0.2", larger, "dev lw0", "src 10.9.0.1", "mtu 1300")
	shows(t, "ip route get fd09::2", larger, "dev lw0", "src fd09::1", "mtu 1300")
	startsAsUsual(t, "10.9.0.3")
	if err := d.SetFarPeers([]netip.Addr{peer6}); err != nil {
		t.Fatal(err)
	}
	startsAsUsual(t, "10.9.0.2", "dev lw0")

	opts := options()
	opts.MTU = 1400
	if err := d.Reconfigure(opts); err != nil {
		t.Fatal(err)
	}
	hasFaults(t, d)
	shows(t, "ip route get fd09::2", larger, "mtu 1400")
}

func TestALookLeavesFarPeersRoutesAlone(t *testing.T) {
	nstest.Enter(t)
	d := withFarPeers(t)
	events, done := make(chan netlink.RouteUpdate, 16), make(chan struct{})
	defer close(done)
	if err := netlink.RouteSubscribe(events, done); err != nil {
		t.Fatal(err)
	}
	hasFaults(t, d)
	nstest.Run(t, "ip route add blackhole 192.0.2.0/24")
	for e := <-events; toPrefix(e.Route) != prefix("192.0.2.0/24"); e = <-events {
		if e.Priority == peerMetric {
			t.Errorf("%v has changed", e.Route)
		}
	}
}

func TestAFarPeersRouteFollowsTheOperators(t *testing.T) {
	nstest.Enter(t)
	d := withFarPeers(t)
	after := func(command string) {
		nstest.Run(t, command)
		_, _ = d.repair()
	}
	after("ip route add 10.9.0.0/24 dev lw0 congctl reno mtu 1200")
	shows(t, "ip route get 10.9.0.2", larger, "congctl reno", "mtu 1200")
	after("ip route change 10.9.0.0/24 dev lw0 initcwnd 10")
	startsAsUsual(t, "10.9.0.2", "initcwnd 10")
	after("ip route change blackhole 10.9.0.0/24")
	if got := nstest.Run(t, "ip route"); strings.Contains(got, "10.9.0.2") {
		t.Errorf("the blackhole is hidden:\n%s", got)
	}
	after("ip route del 10.9.0.0/24")
	shows(t, "ip route get 10.9.0.2", larger)
	nstest.Run(t, "ip route add 10.9.0.2 dev lw0 mtu 1100")
	startsAsUsual(t, "10.9.0.2", "mtu 1100")
}

func TestFarPeersRoutesDoNotStayOnAPersistentDevice(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip tuntap add lw0 mode tun multi_queue")
	d := withFarPeers(t)
	shows(t, "ip route get 10.9.0.2", larger)
	if err := d.Restore(); err != nil {
		t.Fatal(err)
	}
	startsAsUsual(t, "10.9.0.2")
	startsAsUsual(t, "fd09::2")
}
