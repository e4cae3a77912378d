package lab_test

import (
	"net/netip"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestFirewall(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, IPv6: ipv6})
		a, b := l.Hosts[0], l.Hosts[1]
		outside, open, closed := listen(t, a.Machine, lab.Port), listen(t, b.Machine, lab.Port), listen(t, b.Machine, 9)
		closedAddr := netip.AddrPortFrom(b.Underlay(), 9)

		check(b.SetFirewall(lab.Firewall{Open: []uint16{lab.Port}, Stateful: true}))
		expect(t, "to the open port", true, outside, open, b.Endpoint())
		expect(t, "unasked", false, outside, closed, closedAddr)
		expect(t, "outwards", true, closed, outside, a.Endpoint())
		expect(t, "the answer", true, outside, closed, closedAddr)
		check(b.SetFirewall(lab.Firewall{Open: []uint16{lab.Port}}))
		expect(t, "the answer, with no state", false, outside, closed, closedAddr)
		check(b.RemoveFirewall())
		expect(t, "with no firewall", true, outside, closed, closedAddr)
	})
}

func TestNAT(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 1, IPv6: ipv6})
		public, hidden := l.Hosts[0], must(l.AddHost(lab.HostOptions{NAT: lab.PortPreserving}))
		server, client := listen(t, public.Machine, lab.Port), listen(t, hidden.Machine, lab.Port)

		expect(t, "unasked", false, server, client, hidden.Endpoint())
		if src := expect(t, "outwards", true, client, server, public.Endpoint()); src != hidden.Endpoint() {
			t.Fatalf("came from %v, want %v", src, hidden.Endpoint())
		}
		expect(t, "the answer", true, server, client, hidden.Endpoint())

		check(hidden.ChangeMappings())
		expect(t, "to the old mapping", false, server, client, hidden.Endpoint())
		old := expect(t, "outwards again", true, client, server, public.Endpoint())
		expect(t, "to the new mapping", true, server, client, old)

		check(hidden.ChangeAddress())
		expect(t, "to the old address", false, server, client, old)
		check(hidden.ForgetFlows())
		if src := expect(t, "from the new address", true, client, server, public.Endpoint()); src.Addr() != hidden.Underlay() || src.Addr() == old.Addr() {
			t.Fatalf("came from %v, want %v", src, hidden.Underlay())
		}
	})
}

func TestRandomNATMapsEachDestinationApart(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 1})
	public := l.Hosts[0]
	client := listen(t, must(l.AddHost(lab.HostOptions{NAT: lab.RandomPorts})).Machine, lab.Port)
	seen := map[netip.AddrPort]bool{}
	for port := uint16(1); port <= 8; port++ {
		seen[expect(t, "outwards", true, client, listen(t, public.Machine, port), netip.AddrPortFrom(public.Underlay(), port))] = true
	}
	if len(seen) < 6 {
		t.Fatalf("8 destinations saw only %v", seen)
	}
}

func TestLANReachesItsGateway(t *testing.T) {
	t.Parallel()
	gateway := lab.ForTest(t, lab.Options{Hosts: 1}).Hosts[0]
	a, b := must(gateway.AddLANHost()), must(gateway.AddLANHost())
	from, to := listen(t, a.Machine, 7), listen(t, b.Machine, 7)
	expect(t, "IPv4", true, from, to, netip.AddrPortFrom(b.Addr, 7))
	expect(t, "IPv6", true, from, to, netip.AddrPortFrom(b.Addr6, 7))
}

func TestCaptureCutsUpSuperPackets(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, IPv6: ipv6})
		a, b := l.Hosts[0], l.Hosts[1]
		capture := must(a.Capture())
		sendUDP(t, a, b, traffic.UDPOptions{Count: 100, Sizes: []int{200}, Segment: true, Port: lab.Port})
		got := capture.Stop()
		if len(got) != 100 {
			t.Fatalf("captured %d datagrams, want 100", len(got))
		}
		for _, d := range got {
			if !d.Outgoing || d.Src.Addr() != a.Underlay() || d.Dst != b.Endpoint() || len(d.Payload) != 200 {
				t.Fatalf("captured %+v", d)
			}
		}
	})
}

func TestHostsHaveDefaultTCPBuffersUnlessAsked(t *testing.T) {
	t.Parallel()
	for large, want := range map[bool]string{false: "4096\t16384\t4194304\n", true: "4096\t16384\t67108864\n"} {
		l := lab.ForTest(t, lab.Options{Hosts: 1, LargeBuffers: large})
		if got := must(l.Hosts[0].Run(t.Context(), "cat", "/proc/sys/net/ipv4/tcp_wmem")); got != want {
			t.Errorf("with LargeBuffers %v, tcp_wmem is %q, want %q", large, got, want)
		}
	}
}
