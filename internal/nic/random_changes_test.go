package nic

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

// In each, N and M stand for a link, and P for a prefix that covers the peer. Many will be refused, which is harmless.
var changes = []string{
	"link set ethN down", "link set ethN up", "link set ethN up", "link set ethN up",
	"address add 10.N.0.1/24 dev ethN", "address add 10.N.0.1/24 dev ethN", "address delete 10.N.0.1/24 dev ethN",
	"address add 10.N.0.1/32 dev lo", "address delete 10.N.0.1/32 dev lo", "address add 10.9.0.1/32 dev lo", "address delete 10.9.0.1/32 dev lo",
	"route append P via 10.N.0.254 dev ethN onlink metric M", "route append default via 10.N.0.254 dev ethN onlink metric M",
	"route add P nexthop via 10.N.0.254 dev ethN onlink nexthop via 10.M.0.253 dev ethM onlink",
	"route delete P", "route delete P", "route add blackhole 203.0.113.1", "route delete 203.0.113.1", "route delete 203.0.113.1",
	"route append default via 10.N.0.254 dev ethN onlink metric 1M",
	"nexthop replace id 1M via 10.N.0.254 dev ethN onlink", "nexthop delete id 1M", "route add P nhid 1M",
	"route replace default via 10.N.0.254 dev ethN onlink table 1N", "rule add pref 1N from 10.N.0.1 table 1N", "rule delete pref 1N",
	"rule add pref 20 to P table 1N", "rule add pref 20 to P prohibit", "rule delete pref 20", "rule delete pref 20",
}

// inIPv6 rewrites the commands and addresses of this file. Without nodad, an address would become usable at any time during the checks.
var inIPv6 = strings.NewReplacer("-4", "-6", "0.0.0.0", "::", "203.0.113.", "2001:db8::", "10.", "fd0", ".0.1/24", "::1/64 nodad", ".0.", "::", "/24", "/64", "/32", "/128 nodad")

// No event is heard here. A Set is renewed only if the interfaces differ, or if it finds itself stale.
func TestRandomChangesToTheRoutes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			inFamily := strings.NewReplacer().Replace
			if seed >= 4 {
				inFamily = inIPv6.Replace
			}
			nstest.Enter(t)
			plugIn(t, 3)
			ip(t, inFamily("address add 10.0.0.1/24 dev eth0; address add 10.1.0.1/24 dev eth1; route add default via 10.0.0.254 metric 9"))
			const never = 12
			random, router := rand.New(rand.NewPCG(seed, 0)), testRouter(t)
			host, peer := netip.MustParseAddr(inFamily("0.0.0.0")), netip.AddrPortFrom(netip.MustParseAddr(inFamily("203.0.113.1")), 4242)
			var cfg config.Config
			cfg.Lanes.Links.Never = []string{"eth2"}
			var kept *uplink.Set
			var known []uplink.Interface
			reached := 0
			for range 200 {
				change := strings.NewReplacer("N", fmt.Sprint(random.IntN(3)), "M", fmt.Sprint(random.IntN(3)),
					"P", []string{"default", "203.0.113.0/24"}[random.IntN(2)]).Replace(changes[random.IntN(len(changes))])
				if change = inFamily("-4 " + change); exec.Command("ip", strings.Fields(change)...).Run() != nil {
					continue
				}
				interfaces, err := List("")
				if err != nil {
					t.Fatal(err)
				}
				fresh := uplink.New(interfaces, router, &cfg, host)
				if !reflect.DeepEqual(interfaces, known) || kept.Stale() {
					kept, known = uplink.New(interfaces, router, &cfg, host), interfaces
				}
				routes := kept.Routes(peer)
				fail := func(what string) {
					t.Fatalf("%s: after %q the ways are %v (%s), with\n%s%s%s", what, change, routes, kept.WhyNot(peer),
						nstest.Run(t, "ip -brief address"), nstest.Run(t, inFamily("ip -4 route show table all type unicast")), nstest.Run(t, inFamily("ip -4 rule")))
				}
				if !slices.Equal(routes, fresh.Routes(peer)) {
					fail("a daemon started now would choose otherwise")
				}
				for _, r := range routes {
					if links := linksTaken(peer, r.Local, r.Link); links == nil || slices.Contains(links, never) {
						fail("a way leads nowhere, or by the link that is never to be used")
					}
				}
				source, err := plainSource(peer)
				switch links := linksTaken(peer, source, 0); {
				case err != nil && !strings.Contains(err.Error(), "network is unreachable") && routes != nil:
					fail("a plain socket is refused")
				case err != nil || !source.IsGlobalUnicast() || slices.Contains(links, never) || fresh.Barred(source):
				case routes == nil:
					fail("a plain socket gets through")
				default:
					reached++
				}
				if (routes == nil) != (kept.WhyNot(peer) != "") {
					fail("the reason is " + kept.WhyNot(peer))
				}
			}
			if reached < 5 {
				t.Errorf("only %d states had a way, so little was tested", reached)
			}
		})
	}
}

// plainSource returns the address that an ordinary socket would send from.
func plainSource(to netip.AddrPort) (netip.Addr, error) {
	c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return netip.Addr{}, err
	}
	defer c.Close()
	return c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// linksTaken asks, by another way than Router does, which links a datagram may leave by.
func linksTaken(to netip.AddrPort, source netip.Addr, held int) (links []int) {
	routes, _ := netlink.RouteGetWithOptions(to.Addr().AsSlice(), &netlink.RouteGetOptions{SrcAddr: source.AsSlice(), OifIndex: held, FIBMatch: true})
	for _, r := range routes {
		if r.MultiPath == nil || held != 0 {
			return []int{cmp.Or(held, r.LinkIndex)}
		}
		for _, hop := range r.MultiPath {
			if hop.Flags&unix.RTNH_F_DEAD == 0 {
				links = append(links, hop.LinkIndex)
			}
		}
	}
	return links
}
