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
}

// Query is a destination. Source and Link, if set, are the address to send from and the only interface to leave by.
type Query struct {
	To     netip.AddrPort
	Source netip.Addr
	Link   int
}

// Route is the entry of a routing table that a Query matches.
type Route struct {
	// Links has the interface of each next hop, and is nil if the kernel would not send.
	Links []int
	// Missing says that no entry matched, as opposed to one that refuses. Local says that the destination is this host.
	Missing, Local bool
	Table          uint32
	// Bits is the length of the prefix. Of two entries for one prefix, the kernel takes that with the lower Metric.
	Bits   int
	Metric int64
	// Source is the Query's, or else the one that the kernel would choose.
	Source netip.Addr
}

// The tables that a datagram reaches when no rule of the operator's has taken it.
const defaultTable, mainTable = 253, 254

func (r Route) samePrefix(other Route) bool { return r.Table == other.Table && r.Bits == other.Bits }

// egress is what the routing table allows from one of our addresses to one destination.
type egress struct {
	cost int
	// link is the interface that datagrams are held to, or 0 to leave that to the kernel. Holding them
	// also keeps the other ports of the pool where a rule for the listen port puts that.
	link int
	// foreign says that the route is into a tunnel, which drops other sources than its own unless they were called through it.
	foreign bool
}

// choice returns the route that Nebula's datagrams would take.
func (s *Set) choice(to netip.AddrPort) Route {
	q := Query{To: to}
	if !s.host.IsUnspecified() {
		q.Source = s.host
	}
	return s.lookUp(q)
}

func (s *Set) lookUp(q Query) Route {
	return remember(s.routes, q, func() Route { return s.router.LookUp(q) })
}

func (s *Set) egress(source netip.Addr, to netip.AddrPort) egress {
	return remember(s.egresses, Query{To: to, Source: source}, func() egress { return s.findEgress(source, to) })
}

func (s *Set) findEgress(source netip.Addr, to netip.AddrPort) egress {
	owner, chosen, sourced := s.owners[source], s.choice(to), s.lookUp(Query{To: to, Source: source})
	// An address that is on no interface is still ours if 'ip route add local' has made it so.
	if sourced.Links == nil || owner != nil && owner.Cost == Gone ||
		owner == nil && source.IsGlobalUnicast() && !s.lookUp(Query{To: netip.AddrPortFrom(source, 0)}).Local {
		return egress{cost: Gone}
	}
	if metric, ok := s.metric(owner, source, to); ok {
		e := egress{cost: owner.Cost, link: owner.Index}
		if metric > chosen.Metric && !owner.promoted {
			e.cost = max(e.cost, metricCost+s.backupsBefore(metric, to))
		}
		if len(sourced.Links) > 1 && !slices.ContainsFunc(sourced.Links, func(i int) bool { return i != owner.Index }) {
			e.link = 0 // held to the interface, IPv4 would take only the first of its gateways
		}
		return e
	}
	// The kernel picks the link, which may be another's than the source's.
	out := s.link(sourced.Links[0])
	e, own := egress{cost: strayCost}, source == chosen.Source
	if out.Kind == Virtual {
		e.link, e.foreign = out.Index, !own
	}
	if own || out.Kind != Virtual && sourced.samePrefix(chosen) && (owner == nil || owner.Kind == Loopback) {
		e.cost = out.Cost
	}
	if out.Cost == Gone && len(sourced.Links) == 1 {
		return egress{cost: Gone}
	}
	e.cost = min(e.cost, strayCost)
	return e
}

// metric returns how the routing table ranks a link for a destination, from one of that link's addresses.
// It reports false if using the link would go around the kernel's choice, and not just beside or behind it.
func (s *Set) metric(l *Link, source netip.Addr, to netip.AddrPort) (int64, bool) {
	chosen, sourced := s.choice(to), s.lookUp(Query{To: to, Source: source})
	if l == nil || l.Kind >= Loopback {
		return 0, false
	}
	// A source rule may lead out of the link, or elsewhere.
	leads := slices.Contains(sourced.Links, l.Index)
	switch {
	case chosen.Links == nil:
		return 0, leads && chosen.Missing
	case !leads && !sourced.samePrefix(chosen):
		return 0, false
	case slices.Contains(chosen.Links, l.Index):
		return chosen.Metric, true
	case s.link(chosen.Links[0]).Kind >= Virtual:
		return 0, false
	}
	if own := s.lookUp(Query{To: to, Link: l.Index}); slices.Contains(own.Links, l.Index) && own.samePrefix(chosen) {
		return own.Metric, true
	}
	return chosen.Metric, leads && sourced.Bits >= chosen.Bits && (chosen.Table == mainTable || chosen.Table == defaultTable)
}

// backupsBefore counts the links whose metric lies between the best and the one given.
func (s *Set) backupsBefore(metric int64, to netip.AddrPort) (n int) {
	for _, l := range s.offering {
		if source := l.sourceFor(to.Addr()); source.IsValid() {
			if other, ok := s.metric(l, source, to); ok && other > s.choice(to).Metric && other < metric {
				n++
			}
		}
	}
	return min(n, backupCost-metricCost-1)
}

// link takes an interface that is newer than the Set for a tunnel, as nothing goes around one of those.
func (s *Set) link(index int) *Link {
	if l := s.byIndex[index]; l != nil {
		return l
	}
	return &Link{Interface: Interface{Index: index, Kind: Virtual}, Cost: unusedCost}
}

// Cost returns that of our end of a route. It is Gone if the routes have changed so that the link it is held to is wrong.
func (s *Set) Cost(route underlay.Path) int {
	if s.router == nil || !route.Local.IsValid() || route.Relay != nil {
		return 0
	}
	e := s.egress(route.Local, route.Addr)
	if route.Link != e.link && (route.Link != 0 || e.foreign && s.several) {
		return Gone
	}
	return e.cost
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
	if !s.several || !from.Local.IsValid() {
		from.Link = 0
	} else if e := s.egress(from.Local, from.Addr); from.Link != e.link {
		if from.Link = 0; e.foreign {
			for _, route := range s.Routes(from.Addr) {
				route.Port = from.Port
				return route
			}
		}
	}
	return from
}

// Routes returns our ways to an address from the listen port, the cheapest first: the
// kernel's own choice, and one for each other link that the routing table holds equal or keeps as a backup.
func (s *Set) Routes(to netip.AddrPort) (routes []underlay.Path) {
	if s.router == nil {
		return []underlay.Path{{Addr: to}}
	}
	add := func(source netip.Addr) {
		if !source.IsValid() {
			return
		}
		route := underlay.Path{Local: source, Addr: to}
		if s.several {
			route.Link = s.egress(source, to).link
		}
		if s.Chosen(route) {
			routes = append(routes, route)
		}
	}
	chosen := s.choice(to).Source
	add(chosen)
	for _, l := range s.offering {
		if !slices.Contains(l.Addrs, chosen) {
			add(l.sourceFor(to.Addr()))
		}
	}
	slices.SortStableFunc(routes, func(a, b underlay.Path) int { return cmp.Compare(s.Cost(a), s.Cost(b)) })
	return routes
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

// maxRemembered bounds each table of the kernel's answers.
const maxRemembered = 1 << 15

func remember[V Route | egress](known map[Query]V, key Query, ask func() V) V {
	value, ok := known[key]
	if !ok {
		if len(known) >= maxRemembered {
			clear(known)
		}
		value = ask()
		known[key] = value
	}
	return value
}
