package uplink

import (
	"net/netip"
	"slices"
)

// Rules is what the IPv4 and IPv6 routing rules match, of what a look-up from the listen port leaves out.
type Rules struct {
	// Marks has the firewall marks that IPv4 rules name. Netfilter may set one after the kernel's first choice of a route.
	Marks []uint32
	// PoolPorts has one port for each part of the pool that rules for source ports tell from the listen port, and from each other.
	PoolPorts []uint16
}

// MaxMarks bounds Rules.Marks.
const MaxMarks = 16

// lookUp returns the route that the listen port's datagrams take.
func (s *Set) lookUp(q Query) Route {
	route := s.ask(q)
	if q.Link != 0 || !q.To.Addr().Is4() || !s.entersOverlay(route) || slices.Contains(elsewhere, q.To) {
		return route
	}
	for _, marked := range s.markedRoutes(q.Source, q.To) {
		// Only a trial shows whether netfilter sets the mark. To assume it would go around the operator's table.
		if tried := s.ask(Query{To: q.To, Source: marked.Source, Trial: true}); tried.Links != nil && slices.Contains(marked.Links, tried.Links[0]) {
			marked.Marked = true
			return marked
		}
	}
	return route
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
