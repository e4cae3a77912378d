package lanes

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/plane"
	"laneway/internal/uplink"
)

// anyLink is a routing table in which each link leads everywhere, from its own address.
type anyLink []uplink.Interface

func (anyLink) Rules() uplink.Rules { return uplink.Rules{} }

func (links anyLink) LookUp(q uplink.Query) uplink.Route {
	l := links[max(0, slices.IndexFunc(links, func(l uplink.Interface) bool { return l.Index == q.Link || l.Addrs[0] == q.Source }))]
	return uplink.Route{Links: []int{l.Index}, Source: l.Addrs[0]}
}

func TestNamedLinkTiesWithTheBest(t *testing.T) {
	var links anyLink
	ps := pathSet{host: &host{}, allow: func(netip.Addr) bool { return true }}
	add := func(name, local, remote string) *pair {
		route := plane.Path{Local: netip.MustParseAddr(local), Link: len(links) + 1, Addr: netip.MustParseAddrPort(remote)}
		links = append(links, uplink.Interface{Name: name, Index: route.Link, Kind: uplink.Wired, Carrier: true, Addrs: []netip.Addr{route.Local}})
		ps.pairs = append(ps.pairs, &pair{route: route, proved: true})
		return ps.pairOf(route)
	}
	public, named := add("eth0", "198.51.100.1", "203.0.113.1:4242"), add("eth1", "192.0.2.1", "203.0.113.1:4242")
	private := add("eth2", "10.0.0.1", "10.0.0.2:4242")
	var cfg config.Config
	cfg.Lanes.Links.Use = []string{"eth1"}
	ps.host.Links = uplink.New(links, links, &cfg, netip.IPv4Unspecified())
	if ps.cost(named) != ps.cost(private) || ps.cost(public) != ps.cost(private)+1 {
		t.Errorf("the private link costs %d, the named one %d, and the other %d", ps.cost(private), ps.cost(named), ps.cost(public))
	}
	t.Run("once the private pair is silent", func(t *testing.T) {
		private.asked, private.overdue = 1, 1
		var symptom error
		if !slices.Contains(ps.open(ps.cost(named), 2), public) {
			symptom = errors.New("the named link shuts out the other public one")
		}
		knownbug.Always(t, "named-link-takes-all-traffic", symptom)
	})
	private.proved = false
	if ps.cost(named) != ps.cost(public) {
		t.Errorf("with no private way to the peer, the named link costs %d and the other %d", ps.cost(named), ps.cost(public))
	}
}
