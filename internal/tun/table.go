package tun

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
)

// The kernel keeps several routes of one prefix and metric, and uses the first. So ours never replaces one of the host's, which is
// in force again once the device has gone. Ours goes first, unless the host is itself on that network. See journal/bugs/unsafe-route-deletes-the-lan.md.

// errTaken is for a route that another program has replaced. That one stays.
var errTaken = errors.New("another route has taken its place")

// prefixes says which of the host's routes compete with the device's. It is not changed once it is made.
type prefixes struct {
	wanted  map[netip.Prefix]bool
	overlay bart.Lite
}

func prefixesOf(routes []route) *prefixes {
	p := &prefixes{wanted: make(map[netip.Prefix]bool, len(routes))}
	for _, r := range routes {
		p.wanted[r.prefix] = true
		if r.source.IsValid() {
			p.overlay.Insert(r.prefix)
		}
	}
	return p
}

// nextHop is where a route leads. The zero value stands for no route.
type nextHop struct {
	kind, link int
	gateway    netip.Addr
}

// entry is a route of the kernel's main table.
type entry struct {
	nextHop
	metric, mtu, advMSS int
	// connected says that the kernel made it for an address, and configured that a Laneway did for its config.
	connected, configured bool
}

// table is the part of the main table that concerns the device.
type table struct {
	// entries has those for each wanted prefix, in the order in which the kernel prefers them.
	entries map[netip.Prefix][]entry
	// configured has the device's that came of a config, wanted or not.
	configured []routeID
	// inOverlay has the other links' routes for part of an overlay network.
	inOverlay map[netip.Prefix]entry
	// peers has the routes of SetFarPeers, and overlay all others for an overlay network or part of one.
	peers   map[netip.Addr]netlink.Route
	overlay []netlink.Route
}

func (d *Device) readTable() (*table, error) {
	p := d.prefixes.Load()
	routes, err := nldump.Routes(func() (found []netlink.Route, err error) {
		err = d.netlink.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{}, 0, func(r netlink.Route) bool {
			if r.LinkIndex == d.Index() || p.competes(toPrefix(r)) {
				found = append(found, r)
			}
			return true
		})
		return found, err
	})
	t := &table{entries: make(map[netip.Prefix][]entry, len(p.wanted)), inOverlay: map[netip.Prefix]entry{}, peers: map[netip.Addr]netlink.Route{}}
	for _, r := range routes {
		prefix, e := toPrefix(r), entry{
			nextHop: nextHop{r.Type, r.LinkIndex, toAddr(r.Gw)}, metric: r.Priority, mtu: r.MTU, advMSS: r.AdvMSS,
			connected: r.Protocol == unix.RTPROT_KERNEL && r.Gw == nil, configured: r.Protocol == routeProtocol,
		}
		ours := e.link == d.Index()
		if ours && e.configured && e.metric == peerMetric {
			t.peers[prefix.Addr()] = r
			continue
		}
		if p.overlay.LookupPrefix(prefix) {
			t.overlay = append(t.overlay, r)
		}
		if ours && e.configured {
			t.configured = append(t.configured, routeID{prefix, e.metric})
		}
		switch {
		case p.wanted[prefix]:
			t.entries[prefix] = append(t.entries[prefix], e)
		case !ours && e.kind == unix.RTN_UNICAST:
			t.inOverlay[prefix] = e
		}
	}
	return t, err
}

func (p *prefixes) competes(prefix netip.Prefix) bool {
	return p.wanted[prefix] || p.overlay.LookupPrefix(prefix)
}

// at returns the entries that have one ID.
func (t *table) at(id routeID) []entry {
	return slices.DeleteFunc(slices.Clone(t.entries[id.prefix]), func(e entry) bool { return e.metric != id.metric })
}

func (d *Device) owns(e entry) bool { return e.link == d.Index() }

// place gives r its entry, and reports whether it had none. fresh says that r has just come into the config.
func (d *Device) place(r *route, t *table, fresh bool) (added bool, err error) {
	var rival entry // the first of the host's that has r's prefix and metric
	equals := t.at(r.id())
	if i := slices.IndexFunc(equals, func(e entry) bool { return !d.owns(e) }); i >= 0 {
		rival = equals[i]
	}
	contested, yields := rival != entry{}, rival.connected && !r.source.IsValid()
	if r.prefix.Addr().Is6() {
		r.raised = (r.raised || contested) && slices.ContainsFunc(t.at(routeID{r.prefix, r.metric - 1}), d.owns)
	}
	here := t.at(r.entryID())
	ours := slices.IndexFunc(here, d.owns)
	// If ours has only been deleted, what shows is the route that it covered.
	replaced := ours < 0 && contested && rival.nextHop != r.covers
	if replaced && !yields && !fresh {
		return false, errTaken
	}
	r.covers = rival.nextHop
	if ours < 0 {
		return d.add(r, yields || !contested)
	}
	want, first := d.toNetlink(*r), ours == 0
	outdated := fresh || here[ours].mtu != want.MTU || here[ours].advMSS != want.AdvMSS
	switch {
	case first && yields, !first && outdated: // a replacement would take the first
		return false, d.addAgain(r, yields)
	case outdated:
		return false, d.netlink.RouteReplace(want)
	}
	return false, nil
}

func (d *Device) addAgain(r *route, behind bool) error {
	if err := d.netlink.RouteDel(&netlink.Route{LinkIndex: d.Index(), Dst: toIPNet(r.prefix), Priority: r.entryID().metric, Scope: netlink.SCOPE_NOWHERE}); err != nil {
		return err
	}
	_, err := d.add(r, behind)
	return err
}

// add makes an entry for r, behind its equals or ahead of them.
func (d *Device) add(r *route, behind bool) (added bool, err error) {
	r.raised = !behind && r.prefix.Addr().Is6() && r.metric > 1
	if behind {
		err = d.netlink.RouteAppend(d.toNetlink(*r))
	} else {
		err = d.netlink.RouteAddEcmp(d.toNetlink(*r)) // which is "ip route prepend"
	}
	if errors.Is(err, unix.EEXIST) {
		return false, nil
	}
	return err == nil, err
}

// findConflicts says where the device's routes and the host's are for the same addresses, and the config has not ranked ours lower.
func (d *Device) findConflicts(t *table, found *shortList) {
	note := func(format string, prefix netip.Prefix, e entry) {
		found.add(func() string { return fmt.Sprintf(format, prefix, d.linkName(e.link)) })
	}
	for _, r := range d.routes {
		all := t.entries[r.prefix]
		ours := slices.IndexFunc(all, d.owns)
		for i, e := range all {
			switch {
			case ours < 0 || d.owns(e) || e.kind != unix.RTN_UNICAST:
			case r.source.IsValid() && (i < ours || e.connected):
				note("the overlay overlaps %s on %s", r.prefix, e)
			case i > ours && e.connected:
				note("route %s hides this host's own network on %s", r.prefix, e)
			case i < ours && e.metric == r.metric:
				note("route %s is not in use, as this host reaches that network on %s", r.prefix, e)
			}
		}
	}
	for _, prefix := range slices.SortedFunc(maps.Keys(t.inOverlay), netip.Prefix.Compare) {
		note("the overlay overlaps %s on %s", prefix, t.inOverlay[prefix])
	}
}

func (d *Device) linkName(index int) string {
	link, err := d.netlink.LinkByIndex(index)
	if err != nil { // as for a route with several next hops
		return "other links"
	}
	return link.Attrs().Name
}
