package uplink

import (
	"net/netip"
	"slices"

	"laneway/internal/underlay"
)

// Rules is what the IPv4 and IPv6 routing rules match, of what a look-up from the listen port leaves out.
type Rules struct {
	// Marks has the firewall marks that rules name. Netfilter may set one after the kernel's first choice of a route.
	Marks []uint32
	// PoolPorts has one port for each part of the pool that rules for source ports tell from the listen port, and from each other.
	PoolPorts []uint16
	// PoolEnds is the pool's lowest and highest ports. Their trials stand for all.
	PoolEnds []uint16
	// AnyPort says that no rule names a destination port, and AnySource that none names a source address.
	AnyPort, AnySource bool
	// Refusals has the metrics of the IPv6 routes that refuse. A look-up by one link passes over them, where IPv4's stops.
	Refusals map[Destination][]int64
	// Hidden has the routes of IPv4's main table that such a look-up therefore never reaches. They matter only to a link with a source rule.
	Hidden map[Destination][]Route
}

// Destination is a prefix in one routing table.
type Destination struct {
	Table  uint32
	Prefix netip.Prefix
}

// destination returns that of a route to an address.
func (r Route) destination(to netip.Addr) Destination {
	prefix, _ := to.Prefix(r.Bits)
	return Destination{r.Table, prefix}
}

// refusedBetween reports whether an IPv6 route that refuses ranks between two routes of one prefix.
func (r Rules) refusedBetween(better, worse Route, to netip.Addr) bool {
	return slices.ContainsFunc(r.Refusals[better.destination(to)], func(metric int64) bool { return better.Metric < metric && metric < worse.Metric })
}

// MaxMarks bounds Rules.Marks.
const MaxMarks = 16

// lookUp returns the route that the listen port's datagrams take.
func (s *Set) lookUp(q Query) Route {
	route := s.ask(q)
	if q.Link != 0 || !s.entersOverlay(route) || slices.Contains(elsewhere, q.To) {
		return route
	}
	routes := s.markedRoutes(q.Source, q.To)
	// An unmarked trial must stay in this host. IPv4 can be routed to lo. IPv6 cannot, and a
	// rule may match the overlay's device, so the next is sent as any datagram is. The daemon drops it there.
	for _, unheld := range []bool{false, true} {
		if !unheld && q.To.Addr().Is6() || unheld && (len(route.Links) > 1 || !s.link(route.Links[0]).Own) {
			continue
		}
		for _, marked := range routes {
			if marked.Marked, marked.Unheld = true, unheld; s.takes(marked, 0, q.To) {
				return marked
			}
		}
	}
	return route
}

// LoopbackIndex is that of lo, in every namespace.
const LoopbackIndex = 1

// takes reports whether netfilter steers a port to a marked route. Only a trial shows that. To assume it would go around the operator's table.
func (s *Set) takes(marked Route, port uint16, to netip.AddrPort) bool {
	trial := Query{To: to, Source: marked.Source, Port: port, Trial: true}
	if !marked.Unheld {
		trial.Link = LoopbackIndex
	}
	tried := s.ask(trial)
	return tried.Links != nil && slices.Contains(marked.Links, tried.Links[0])
}

func (s *Set) poolTakes(marked Route, to netip.AddrPort) bool {
	return !slices.ContainsFunc(s.rules.PoolEnds, func(port uint16) bool { return !s.takes(marked, port, to) })
}

// HoldsFor reports whether what keeps a route to the peer's listen port out of the overlay also does so for another of its ports.
// The trials for the first that is asked about stand for all at that address.
func (s *Set) HoldsFor(route underlay.Path, port uint16) bool {
	if s.rules.Marks == nil || port == route.Addr.Port() || !s.judges(route) {
		return true
	}
	marked := s.egress(route.Local, route.Addr).marked
	if marked == nil {
		return true
	}
	s.egresses.mu.Lock()
	other := remember(s.egresses.otherPorts, Query{To: route.Addr}, func() netip.AddrPort { return netip.AddrPortFrom(route.Addr.Addr(), port) })
	s.egresses.mu.Unlock()
	if route.Port == 0 {
		return s.takes(*marked, 0, other)
	}
	return s.poolTakes(*marked, other)
}

func (s *Set) entersOverlay(r Route) bool {
	return slices.ContainsFunc(r.Links, func(i int) bool { return s.link(i).Kind == Overlay })
}

// markedRoutes returns those that marks would take past the overlay. It returns none if a trial might leave by a link that must carry nothing.
func (s *Set) markedRoutes(source netip.Addr, to netip.AddrPort) (routes []Route) {
	for _, mark := range s.rules.Marks {
		switch route := s.ask(Query{To: to, Source: source, Mark: mark}); {
		case route.Links == nil || s.entersOverlay(route):
		case slices.ContainsFunc(s.byCost(route.Links), func(l *Link) bool { return l.Cost == Gone && l.Role == Never }):
			return nil
		case s.link(route.Links[0]).Kind != Loopback: // where an unmarked trial ends too
			routes = append(routes, route)
		}
	}
	return routes
}
