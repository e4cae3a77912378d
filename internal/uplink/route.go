package uplink

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/underlay"
)

// Router answers for the kernel's routing tables and rules. It asks as a UDP datagram from the listen port would.
type Router interface {
	LookUp(Query) Route
	Rules() Rules
}

// Query is a destination. Source and Link, if set, are the address to send from and the only interface to leave by.
type Query struct {
	To     netip.AddrPort
	Source netip.Addr
	Link   int
	// Port, if set, takes the place of the listen port.
	Port uint16
	// Mark, if set, takes the place of listen.so_mark.
	Mark uint32
	// Trial has a real datagram sent. The Route then has only a link: the one that netfilter steered it to, or else its first, or 0.
	Trial bool
}

// Route is the entry of a routing table that a Query matches.
type Route struct {
	// Links has the interface of each next hop, and is nil if the kernel would not send.
	Links []int
	// Gateways has the address of each next hop that names one.
	Gateways []netip.Addr
	// Missing says that no entry matched, as opposed to one that refuses. Local says that the destination is this host.
	Missing, Local bool
	// Unknown says that the kernel could not be asked, which forbids nothing.
	Unknown bool
	// BySource says that IPv6 found it only once it had picked a source, and so has not ranked it against other links' routes.
	BySource bool
	// Marked says that datagrams take it only by a mark from netfilter, and would otherwise enter the overlay.
	// Unheld says that they are known to get the mark only while they are held to no link.
	Marked, Unheld bool
	Table          uint32
	// Bits is the length of the prefix. Of two entries for one prefix, the kernel takes that with the lower Metric.
	Bits   int
	Metric int64
	// PathMTU is the one that the kernel has learnt for the destination, or 0.
	PathMTU uint32
	// Source is the Query's, or else the one that the kernel would choose.
	Source netip.Addr
}

// The tables that a datagram reaches when no rule of the operator's has taken it.
const defaultTable, mainTable = 253, 254

func (r Route) samePrefix(other Route) bool { return r.Table == other.Table && r.Bits == other.Bits }

// within reports whether a route sends, and only by the gateways of another.
func (r Route) within(other Route) bool {
	return r.Links != nil && (r.Gateways == nil) == (other.Gateways == nil) &&
		!slices.ContainsFunc(r.Gateways, func(g netip.Addr) bool { return !slices.Contains(other.Gateways, g) })
}

func (r Route) refuses() bool { return r.Links == nil && !r.Missing }

// choice returns the route that Nebula's datagrams would take.
func (s *Set) choice(to netip.AddrPort) Route { return s.lookUp(s.choiceQuery(to)) }

func (s *Set) choiceQuery(to netip.AddrPort) Query {
	q := Query{To: to}
	if !s.host.IsUnspecified() {
		q.Source = s.host
	}
	return q
}

// link takes an interface that is newer than the Set for a tunnel, as nothing goes around one of those.
func (s *Set) link(index int) *Link {
	if l := s.byIndex[index]; l != nil {
		return l
	}
	return &Link{Interface: Interface{Index: index, Kind: Virtual}, Cost: unusedCost}
}

// judges reports whether the routing table has a say in a route.
func (s *Set) judges(route underlay.Path) bool {
	return s.router != nil && route.Local.IsValid() && !route.Fixed()
}

// Cost returns that of our end of a route. It is Gone if nothing may be sent on it, as when the link that it is held to has become the wrong one.
func (s *Set) Cost(route underlay.Path) int {
	if !s.judges(route) {
		return 0
	}
	e := s.egress(route.Local, route.Addr)
	switch {
	case route.Port != 0 && (e.listenOnly || e.poolLoops && route.Link == 0):
		return Gone
	case route.Link == e.link || e.unknown || slices.Contains(e.hops, route.Link):
	case s.onBackup(route):
		return max(e.cost, s.costAsBackup(route.Link, route.Local, route.Addr))
	case route.Link != 0 || e.foreign && s.several:
		return Gone
	case e.strays:
		return max(e.cost, e.loose)
	}
	return e.cost
}

// Strays reports whether a route that is held to no link may leave by another than the one that it would be held to.
func (s *Set) Strays(route underlay.Path) bool {
	return s.judges(route) && route.Link == 0 && s.egress(route.Local, route.Addr).strays
}

// Held returns a route that Strays, held to its link. One that the kernel sends only by backups is left there, as that link
// is not yet proved, unless the kernel may take it back to a dead router.
func (s *Set) Held(route underlay.Path) underlay.Path {
	e, taken := s.egress(route.Local, route.Addr), s.lookUp(Query{To: route.Addr, Source: route.Local}).Links
	if slices.ContainsFunc(taken, func(link int) bool { return !slices.Contains(e.backups, link) }) || s.passesOverAny(route.Local, route.Addr) {
		route.Link = e.link
	}
	return route
}

// WhyNot says why Routes has none to an address, and is empty if it has some.
func (s *Set) WhyNot(to netip.AddrPort) string {
	if len(s.Routes(to)) > 0 {
		return ""
	}
	switch chosen := s.choice(to); {
	case s.host != netip.IPv6Unspecified() && s.host.Is4() != to.Addr().Is4():
		return whyFamily
	case chosen.refuses():
		return whyRefused
	case chosen.Source.IsValid():
		return cmp.Or(s.egress(chosen.Source, to).why, whyMissing)
	}
	return whyMissing
}

// Chosen reports whether this host may take a route unasked, and not only to answer a call.
func (s *Set) Chosen(route underlay.Path) bool { return s.Cost(route) < strayCost }

// MayLoop reports whether a route might pass through the very tunnel that is now on the current path, as it would if it took another
// overlay that runs over ours. No route shows what a VPN runs over, so that is any VPN but the current path's and those marked for use.
func (s *Set) MayLoop(route, current underlay.Path) bool {
	l := s.byIndex[route.Link]
	return l != nil && l.Kind == Virtual && l.offered == nil && route.Link != current.Link && route.Addr.Addr() != current.Addr.Addr()
}

// Answer returns the way back for a datagram that arrived, which is from the address that it called. It leaves by the link
// that it came in on, if the routing table allows that, and otherwise as the kernel chooses. Into a tunnel that
// the call did not come through, it takes the tunnel's address.
func (s *Set) Answer(from underlay.Path) underlay.Path {
	if !s.several && !s.unnumbered && s.rules.PoolPorts == nil && s.rules.Marks == nil || !from.Local.IsValid() {
		from.Link = 0
		return from
	}
	e, arrived := s.egress(from.Local, from.Addr), from.Link
	if from.Link = 0; arrived != e.link && e.foreign && s.several {
		for _, route := range s.Routes(from.Addr) {
			route.Port = from.Port
			return route
		}
	} else if arrived == e.link || s.Cost(from) == Gone {
		from.Link = s.hold(e)
	}
	return from
}

// hold returns the link that a route names, which is none where the kernel has no other to take.
func (s *Set) hold(e egress) int {
	if s.several || e.strays {
		return e.link
	}
	return 0
}

// Routes returns our ways to an address from the listen port, the cheapest first: the
// kernel's own choice, and one or two for each other link that the routing table holds equal or keeps as a backup.
func (s *Set) Routes(to netip.AddrPort) (routes []underlay.Path) {
	if s.router == nil || s.choice(to).Unknown {
		return []underlay.Path{{Addr: to}}
	}
	add := func(source netip.Addr) {
		if !source.IsValid() {
			return
		}
		route := underlay.Path{Local: source, Link: s.hold(s.egress(source, to)), Addr: to}
		if s.Chosen(route) && !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	chosen := s.choice(to).Source
	add(chosen)
	for _, l := range s.offering {
		if !slices.Contains(l.Addrs, chosen) {
			add(s.sourceOn(l, to))
			add(l.sourceFor(to.Addr())) // only a probe shows which of the two the network carries
		}
	}
	slices.SortStableFunc(routes, func(a, b underlay.Path) int { return cmp.Compare(s.Cost(a), s.Cost(b)) })
	return routes
}

// Source returns the address that the kernel would send from.
func (s *Set) Source(to netip.AddrPort) netip.Addr {
	if s.router == nil {
		return netip.Addr{}
	}
	return s.choice(to).Source
}

// sourceOn is sourceFor, but among a link's addresses of one kind it takes the one that the route by that link has.
func (s *Set) sourceOn(l *Link, to netip.AddrPort) netip.Addr {
	first := l.sourceFor(to.Addr())
	for _, a := range l.offered {
		if first.IsValid() && a != first && alike(a, first) && a == s.lookUp(Query{To: to, Link: l.Index}).Source {
			return a
		}
	}
	return first
}

// sourceFor returns the offered address that suits a destination best, if any is of its family.
func (l *Link) sourceFor(to netip.Addr) (best netip.Addr) {
	for _, a := range l.offered {
		if alike(a, to) {
			return a
		} else if a.Is4() == to.Is4() {
			best = cmp.Or(best, a)
		}
	}
	return best
}

// Permits reports whether anything may be sent on a route. One that is Gone only for want of a carrier is never chosen, but
// is left to the kernel: that drops what cannot leave, and may have a way that no look-up shows, as by a mark from nftables.
func (s *Set) Permits(route underlay.Path) bool {
	return s.Cost(route) != Gone || route.Link == 0 && s.egress(route.Local, route.Addr).unplugged
}
