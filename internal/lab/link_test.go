package lab_test

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func listenOn(t *testing.T, k *lab.Link) (conn *net.UDPConn) {
	check(k.Host.Do(func() (err error) {
		conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(k.Endpoint()))
		return err
	}))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// leavesBy returns which of a host's links carried a datagram from conn.
func leavesBy(t *testing.T, h *lab.Host, conn, sink *net.UDPConn, to netip.AddrPort) int {
	const size = 1000
	before, _, err := h.Links[1].Carried()
	check(err)
	if !arrival(conn, sink, to, size, long).IsValid() {
		t.Fatalf("nothing reached %v", to)
	}
	after, _, err := h.Links[1].Carried()
	check(err)
	return int(after-before) / size
}

func TestRoutingChoosesTheLink(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		for _, c := range []struct {
			routing   lab.Routing
			oneSubnet bool
			// The links that carry from the second address, to the peer's first and second.
			want [2]int
		}{
			{lab.Metrics, true, [2]int{0, 0}},
			{lab.Metrics, false, [2]int{0, 1}},
			{lab.SourceRules, true, [2]int{1, 1}},
			{lab.SourceRules, false, [2]int{1, 1}},
		} {
			l := lab.ForTest(t, lab.Options{IPv6: ipv6})
			o := lab.HostOptions{Links: make([]lab.LinkOptions, 2), Routing: c.routing, OneSubnet: c.oneSubnet, OwnSubnets: !c.oneSubnet}
			a, b := must(l.AddHost(o)), must(l.AddHost(o))
			conn, sink := listenOn(t, a.Links[1]), listen(t, b.Machine, lab.Port)
			for i, k := range b.Links {
				if got := leavesBy(t, a, conn, sink, k.Endpoint()); got != c.want[i] {
					t.Errorf("%+v: a datagram to %v left by link %d", c, k.Addr(), got)
				}
			}
		}
	})
}

func TestECMPUsesBothLinks(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 1, IPv6: ipv6})
		h := must(l.AddHost(lab.HostOptions{Links: make([]lab.LinkOptions, 2), Routing: lab.ECMP}))
		conn, to := listen(t, h.Machine, lab.Port), l.Hosts[0].Underlay()
		for range 64 { // the kernel hashes addresses alone, so most of these belong to nobody
			must(conn.WriteToUDPAddrPort(make([]byte, 1000), netip.AddrPortFrom(to, lab.Port)))
			to = to.Next().Next().Next()
		}
		for _, k := range h.Links {
			if sent, _, err := k.Carried(); err != nil || sent < 1000 {
				t.Errorf("%s sent %d bytes: %v", k.Name, sent, err)
			}
		}
	})
}

func TestLinksFailAndComeBack(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		for _, routing := range []lab.Routing{lab.Metrics, lab.SourceRules, lab.ECMP} {
			l := lab.ForTest(t, lab.Options{Hosts: 1, IPv6: ipv6})
			peer, h := l.Hosts[0], must(l.AddHost(lab.HostOptions{Links: make([]lab.LinkOptions, 2), Routing: routing}))
			there, here := listen(t, peer.Machine, lab.Port), listen(t, h.Machine, lab.Port)
			for _, failure := range []lab.Failure{lab.Silent, lab.NoCarrier, lab.NoAddress} {
				for i, k := range h.Links {
					what := fmt.Sprintf("%v, %v on %s", routing, failure, k.Name)
					check(k.Fail(failure))
					expect(t, what, false, there, here, k.Endpoint())
					expect(t, what+", to the other link", true, there, here, h.Links[1-i].Endpoint())
					if failure == lab.NoAddress {
						expect(t, what+", from the other link", true, here, there, peer.Endpoint())
					}
					check(k.Restore())
					expect(t, what+", restored", true, there, here, k.Endpoint())
					expect(t, what+", restored, outward", true, here, there, peer.Endpoint())
				}
			}
		}
	})
}

func TestSilentLinkSendsNothingAndFilteredLinkOnlyItsOwn(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 1})
	peer, h := l.Hosts[0], must(l.AddHost(lab.HostOptions{Links: []lab.LinkOptions{{Filtered: true}, {}}}))
	sink, first, second := listen(t, peer.Machine, lab.Port), listenOn(t, h.Links[0]), listenOn(t, h.Links[1])
	expect(t, "from the link's own address", true, first, sink, peer.Endpoint())
	expect(t, "from the other link's address", false, second, sink, peer.Endpoint())
	check(h.Links[0].Fail(lab.Silent))
	expect(t, "over the failed link", false, first, sink, peer.Endpoint())
}

func TestLinkRateHoldsBothWays(t *testing.T) {
	t.Parallel()
	const rate, size, burst = 100 * lab.Mbit, 2 << 20, 100 << 10
	for _, plain := range []bool{false, true} {
		l := lab.ForTest(t, lab.Options{Hosts: 1, Paths: 1, Plain: plain})
		h := must(l.AddHost(lab.HostOptions{Links: []lab.LinkOptions{{Rate: rate}}}))
		for _, reverse := range []bool{false, true} {
			start := time.Now()
			r := must(traffic.Bulk(t.Context(), l.Hosts[0].Bare(), h.Bare(), traffic.BulkOptions{Bytes: size, Reverse: reverse, Congestion: "cubic"}))
			if got := lab.Rate((size - burst) * 8 / time.Since(start).Seconds()); r.Err() != nil || got > rate {
				t.Errorf("plain %v, reverse %v: carried %v on a link of %v: %v", plain, reverse, got, rate, r.Err())
			}
		}
	}
}
