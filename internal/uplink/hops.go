package uplink

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/underlay"
)

// With more than maxBare veths that have no address, they are taken for containers', and no route by them is looked for.
const maxBare = 8

// Hops returns the links that a route may be held to, where one source has several next hops, as with BGP unnumbered.
// By default the kernel hashes only the addresses, so no change of port leaves a hop that has died. costly admits the backups.
func (s *Set) Hops(route underlay.Path, costly bool) []int {
	if !s.judges(route) {
		return nil
	}
	e := s.egress(route.Local, route.Addr)
	if !costly {
		return e.hops
	}
	backups := s.backups(route)
	if e.hops == nil && backups != nil {
		return append([]int{s.hold(e)}, backups...)
	}
	return slices.Concat(e.hops, backups)
}

// Surcharge returns what a route adds to its pair's PairCost, by being held to a next hop that is a backup, or left to a hash that may choose one.
func (s *Set) Surcharge(route underlay.Path) int {
	if s.onBackup(route) || s.Strays(route) && s.egress(route.Local, route.Addr).backups != nil {
		return 2 * (s.Cost(route) - s.egress(route.Local, route.Addr).cost)
	}
	return 0
}

// ByBestHop returns a route with no Surcharge.
func (s *Set) ByBestHop(route underlay.Path) underlay.Path {
	if s.Surcharge(route) > 0 {
		route.Link = s.hold(s.egress(route.Local, route.Addr))
	}
	return route
}

func (s *Set) onBackup(route underlay.Path) bool {
	return route.Link != 0 && s.judges(route) && route.Link != s.egress(route.Local, route.Addr).link && slices.Contains(s.backups(route), route.Link)
}

// backups returns the links that may carry a route once the kernel's choice has failed, and that have no address to make a pair from.
// Those of a worse metric take a look-up each, so they are not asked about until they are needed.
func (s *Set) backups(route underlay.Path) []int {
	e := s.egress(route.Local, route.Addr)
	if !e.lends {
		return e.backups
	}
	return slices.Concat(e.backups, s.borrowers(route.Local, route.Addr))
}

// borrowers returns the links with no address of a source's family, that the routing table ranks behind its route.
func (s *Set) borrowers(source netip.Addr, to netip.AddrPort) (links []int) {
	taken := s.lookUp(Query{To: to, Source: source}).Links
	for _, l := range s.wires {
		if l.hasFamily(source) || slices.Contains(taken, l.Index) {
			continue
		}
		if _, ok := s.metric(l, source, to); ok {
			links = append(links, l.Index)
		}
	}
	return links
}

func (l *Link) hasFamily(of netip.Addr) bool {
	return slices.ContainsFunc(l.Addrs, func(a netip.Addr) bool { return a.Is4() == of.Is4() })
}

// costAsBackup returns that of a link that borrows a source. It ranks among those that have their own.
func (s *Set) costAsBackup(link int, source netip.Addr, to netip.AddrPort) int {
	l := s.link(link)
	if s.passesOver(l, source, to) {
		return backupCost
	}
	metric, _ := s.metric(l, source, to)
	return max(l.Cost, metricCost+s.backupsBefore(metric, to))
}

// beforeLastResorts returns the way from the kernel's source, where each link of its route is marked or has no carrier.
// That is by the borrowers if they cost less than e. What is passed over stays as a backup.
func (s *Set) beforeLastResorts(e *egress, owner *Link, source netip.Addr, to netip.AddrPort) *egress {
	best := e
	// Answers to a backup's own address would come by the backup anyway.
	if lent := s.byBorrowers(source, to); lent != nil && lent.cost < e.cost && (owner == nil || owner.Cost != backupCost || e.cost == Gone) {
		best = lent
	}
	for _, l := range s.byCost(append([]int{e.link}, s.lookUp(Query{To: to, Source: source}).Links...)) {
		if best.cost < backupCost && l.Index != best.link && l.Kind < Virtual && l.Cost != Gone {
			best.backups = append(best.backups, l.Index)
		}
	}
	return best
}

// byBorrowers returns the way by the links that stand in for the kernel's choice, or nil if there are none.
func (s *Set) byBorrowers(source netip.Addr, to netip.AddrPort) *egress {
	links := s.borrowers(source, to)
	if links == nil {
		return nil
	}
	cost := func(link int) int { return s.costAsBackup(link, source, to) }
	best := slices.MinFunc(s.byCost(links), func(a, b *Link) int { return cmp.Compare(cost(a.Index), cost(b.Index)) }).Index
	e := &egress{cost: cost(best), link: best}
	for _, link := range links {
		if cost(link) == e.cost {
			e.hops = append(e.hops, link)
		} else {
			e.backups = append(e.backups, link)
		}
	}
	if len(e.hops) == 1 {
		e.hops = nil
	}
	return e
}

// passesOver reports whether the kernel has chosen another route though a link's has a better metric.
// IPv6 does so while that one's router does not answer, and goes back to it unannounced each time that it asks again.
func (s *Set) passesOver(l *Link, source netip.Addr, to netip.AddrPort) bool {
	chosen := s.choice(to)
	if !source.Is6() || chosen.Gateways == nil || chosen.BySource {
		return false
	}
	metric, ok := s.metric(l, source, to)
	return ok && metric < chosen.Metric
}

func (s *Set) passesOverAny(source netip.Addr, to netip.AddrPort) bool {
	return slices.ContainsFunc(s.wires, func(l *Link) bool { return s.passesOver(l, source, to) })
}

// wires returns the links that a path may be held to, though the kernel would not choose them.
func wires(links []Link) []*Link {
	var cards, bare []*Link
	for i := range links {
		switch l := &links[i]; {
		case l.Kind >= Virtual || l.Cost == Gone || l.Role == Never || l.Role == Unused || l.leftOut:
		case l.Bare:
			bare = append(bare, l)
		default:
			cards = append(cards, l)
		}
	}
	if len(bare) > maxBare {
		return cards
	}
	return append(cards, bare...)
}
