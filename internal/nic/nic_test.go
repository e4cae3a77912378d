package nic

import (
	"net/netip"
	"testing"

	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

func TestInterfacesAndRoutes(t *testing.T) {
	nstest.Enter(t)
	for _, command := range []string{
		"ip link add eth0 up type veth peer name far0", "ip link add eth1 up type veth peer name far1",
		"ip link add eth2 up type veth peer name far2", "ip link add docker0 up type bridge",
		"ip tuntap add tun0 mode tun", "ip tuntap add lw0 mode tun",
		"ip link set far0 up", "ip link set far1 up master docker0",
		"ip address add 10.0.0.1/24 dev eth0", "ip address add fd00::1/64 dev eth0 nodad",
		"ip address add 10.1.0.1/24 dev eth1", "ip address add fd01::1/64 dev eth1 nodad",
		"ip address add 10.2.0.1/24 dev eth2", "ip address add 172.17.0.1/16 dev docker0", "ip address add 10.50.0.1/24 dev tun0",
		"ip route add default via 10.0.0.254 metric 1", "ip route add default via fd00::fe metric 1",
		"ip route add 198.51.100.0/24 via 10.0.0.254 metric 1", "ip route add fd51::/64 via fd00::fe metric 1",
		"ip route add 198.51.100.0/24 via 10.1.0.254 metric 2", "ip route add fd51::/64 via fd01::fe metric 2",
		"ip route add 203.0.113.0/24 via 10.1.0.254 table 7", "ip route add fd13::/64 via fd01::fe table 7",
		"ip rule add from 10.1.0.1 table 7", "ip -6 rule add from fd01::1 table 7",
	} {
		nstest.Run(t, command)
	}
	interfaces, err := List("lw0")
	if err != nil {
		t.Fatal(err)
	}
	byName := map[string]uplink.Interface{}
	for _, ifc := range interfaces {
		byName[ifc.Name] = ifc
	}
	for name, want := range map[string]uplink.Kind{
		"lo": uplink.Loopback, "eth0": uplink.Wired, "far1": uplink.Virtual, "docker0": uplink.Virtual, "tun0": uplink.Virtual, "lw0": uplink.Overlay,
	} {
		if got := byName[name]; got.Kind != want || got.Index == 0 {
			t.Errorf("%s is %+v, want kind %d", name, got, want)
		}
	}
	eth0, eth1 := byName["eth0"], byName["eth1"]
	if !eth1.Carrier || byName["eth2"].Carrier || len(eth1.Addrs) != 2 {
		t.Fatalf("eth1 is %+v and eth2 %+v, want two addresses on the first and no carrier on the second", eth1, byName["eth2"])
	}
	router, err := OpenRouter()
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	for to, want := range map[string]bool{
		"198.51.100.1": true, "fd51::1": true, // by a higher metric
		"203.0.113.1": true, "fd13::1": true, // by a rule
		"192.0.2.1": false, "fd02::1": false,
	} {
		to, family := netip.MustParseAddr(to), 0
		if to.Is6() {
			family = 1
		}
		if link, source := router.Choice(to); link != eth0.Index || source != eth0.Addrs[family] {
			t.Errorf("the kernel's choice for %s is %s on link %d, want eth0", to, source, link)
		}
		if got := router.Reaches(eth1.Index, eth1.Addrs[family], to); got != want {
			t.Errorf("eth1 reaches %s: %v, want %v", to, got, want)
		}
	}
}
