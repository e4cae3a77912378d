package candidates

import (
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
	"laneway/internal/uplink/uplinktest"
)

func TestNamedLinkTiesWithTheBest(t *testing.T) {
	var links uplinktest.AnyLink
	ps := Set{host: &Host{}, Allow: func(netip.Addr) bool { return true }}
	add := func(name, local, remote string) *Pair {
		route := underlay.Path{Local: netip.MustParseAddr(local), Link: len(links) + 1, Addr: netip.MustParseAddrPort(remote)}
		links = append(links, uplink.Interface{Name: name, Index: route.Link, Kind: uplink.Wired, Carrier: true, Addrs: []netip.Addr{route.Local}})
		ps.Pairs = append(ps.Pairs, &Pair{Route: route, Proved: true})
		return ps.PairOf(route)
	}
	public, named := add("eth0", "198.51.100.1", "203.0.113.1:4242"), add("eth1", "192.0.2.1", "203.0.113.1:4242")
	private := add("eth2", "10.0.0.1", "10.0.0.2:4242")
	var cfg config.Config
	cfg.Lanes.Links.Use = []string{"eth1"}
	ps.host.Links = uplink.New(links, links, &cfg, netip.IPv4Unspecified())
	if ps.Cost(named) != ps.Cost(private) || ps.Cost(public) != ps.Cost(private)+1 {
		t.Errorf("the private link costs %d, the named one %d, and the other %d", ps.Cost(private), ps.Cost(named), ps.Cost(public))
	}
	if private.asked, private.overdue = 1, 1; ps.Cost(named) != ps.Cost(private) {
		t.Error("one overdue probe on the private link has made the named one too costly to fail over to")
	}
	if private.Tried = 2; !slices.Contains(ps.Open(ps.Cost(named), 2), public) {
		t.Error("beside a private link that stays silent, the named link shuts out the other public one")
	}
	if ps.Answered(private.Route, 3); ps.Cost(named) != ps.Cost(private) {
		t.Error("the named link does not tie with a private one that is back")
	}
	private.Proved = false
	if ps.Cost(named) != ps.Cost(public) {
		t.Errorf("with no private way to the peer, the named link costs %d and the other %d", ps.Cost(named), ps.Cost(public))
	}
}
