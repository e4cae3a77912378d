package uplink

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Set is a host's links, until they or the routes change. Any goroutine may use it.
// Its zero value knows of none, and leaves every choice to the kernel.
type Set struct {
	interfaces []Interface
	links      []Link
	byIndex    map[int]*Link
	wires      []*Link
	// owners has the cheapest link that holds each address.
	owners map[netip.Addr]*Link
	// offer is the addresses that pairs are made from, and offering their links.
	offer     []wire.Address
	offering  []*Link
	preferred []netip.Prefix
	router    Router
	rules     Rules
	// host is the address that the sockets are bound to.
	host netip.Addr
	// several says that more than one interface has an address, and unnumbered that some card or veth has none.
	several, unnumbered bool
	egresses            egresses
	answers             answers
}

// New judges a host's interfaces.
func New(interfaces []Interface, router Router, cfg *config.Config, host netip.Addr) *Set {
	s := &Set{
		interfaces: interfaces, links: judge(interfaces, cfg, host), preferred: cfg.PreferredRanges, router: router, rules: router.Rules(), host: host.WithZone(""),
		byIndex: map[int]*Link{}, owners: map[netip.Addr]*Link{}, egresses: egresses{known: map[ends]*egress{}, otherPorts: map[Query]netip.AddrPort{}},
		answers: answers{byQuery: map[Query]*group{}, latest: map[groupKey]*group{}},
	}
	addressed := 0
	for i := range s.links {
		l := &s.links[i]
		s.byIndex[l.Index] = l
		for _, a := range l.Addrs {
			if other := s.owners[a]; other == nil || l.Cost < other.Cost || other.Kind == Loopback && l.Cost != Gone {
				s.owners[a] = l
			}
		}
		if len(l.Addrs) > 0 && l.Kind < Loopback {
			addressed++
		} else if l.Kind < Virtual {
			s.unnumbered = true
		}
	}
	s.several, s.wires = addressed > 1, wires(s.links)
	s.makeOffer()
	s.rankDefaults()
	return s
}

// makeOffer puts the cheapest first. A link's aliases would add pairs but no capacity,
// so it offers one address of each family, or a private and a public one.
func (s *Set) makeOffer() {
	for _, l := range s.links {
		for i, a := range l.offered {
			if !slices.ContainsFunc(l.offered[:i], func(b netip.Addr) bool { return alike(a, b) }) {
				s.offer = append(s.offer, wire.Address{Addr: a, Cost: uint8(l.Cost)})
			}
		}
	}
	slices.SortStableFunc(s.offer, func(a, b wire.Address) int { return cmp.Compare(a.Cost, b.Cost) })
	s.offer = s.offer[:min(len(s.offer), wire.MaxAddresses)]
	for _, a := range s.offer {
		if l := s.owners[a.Addr]; !slices.Contains(s.offering, l) {
			s.offering = append(s.offering, l)
		}
	}
}

func alike(a, b netip.Addr) bool { return a.Is4() == b.Is4() && a.IsPrivate() == b.IsPrivate() }

// elsewhere stands for any address that only a default route leads to. Nothing is sent there (RFC 5737, RFC 3849).
var elsewhere = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.255:4242"), netip.MustParseAddrPort("[2001:db8:ffff::1]:4242")}

// rankDefaults makes the roles, which are only shown, agree with the order of the default routes.
func (s *Set) rankDefaults() {
	best, worse := map[*Link]bool{}, map[*Link]bool{}
	for _, to := range elsewhere {
		routes := s.Routes(to)
		for _, r := range routes {
			l, cost := s.owners[r.Local], s.Cost(r)
			best[l], worse[l] = best[l] || cost == s.Cost(routes[0]), worse[l] || l != nil && cost > l.Cost
		}
	}
	for _, to := range elsewhere {
		for _, i := range s.choice(to).Links {
			if l := s.link(i); len(l.Addrs) == 0 && l.Kind < Virtual && l.Cost < backupCost {
				l.Role, l.Why = Used, "" // an unnumbered link
			}
		}
	}
	for _, l := range s.offering {
		if best[l] && l.Cost < backupCost {
			l.Role, l.Why = Used, ""
		} else if worse[l] {
			l.Role, l.Why = Backup, "its default route has a worse metric than another link's"
		}
	}
}

// Links returns every interface. The caller must not change them.
func (s *Set) Links() []Link { return s.links }

// Barred reports whether an address is on a link that must carry nothing.
func (s *Set) Barred(addr netip.Addr) bool {
	l := s.owners[addr]
	return l != nil && l.Role == Never
}

// SameLink reports whether two of our addresses belong to one link.
func (s *Set) SameLink(a, b netip.Addr) bool { return s.owners[a] == s.owners[b] }

// Offered reports whether a source address is one that this host has chosen to use, and not only the kernel.
func (s *Set) Offered(source netip.Addr) bool {
	l := s.owners[source]
	return s.router == nil || l != nil && slices.Contains(l.offered, source)
}

// Offer returns the addresses to tell a Laneway peer. Each has the cost of its best way to any
// of the peer's, so that the peer keeps what it sends off the links that our routing table keeps us off.
func (s *Set) Offer(peer []netip.AddrPort) []wire.Address {
	offer := slices.Clone(s.offer)
	for i, a := range offer {
		least := Gone + 1
		for _, to := range peer {
			if to.Addr().Is4() == a.Addr.Is4() {
				least = min(least, s.egress(a.Addr, to).cost)
			}
		}
		// With no way there it is still named, or two hosts would each wait for the other to name its private address.
		if least <= Gone {
			offer[i].Cost = uint8(min(least, strayCost))
		}
	}
	return offer
}

// Unusable is the PairCost of a route with an end that is Gone. It is above every other.
const Unusable = 1 << 10

// PairCost returns that of a route, given what the peer says that its end costs.
// Of two that are otherwise equal, one between private addresses costs less.
func (s *Set) PairCost(route underlay.Path, theirs int) int {
	ours, to := s.Cost(route), route.Addr.Addr()
	if max(ours, theirs) >= Gone {
		return Unusable
	}
	cost := ours + theirs
	if len(s.preferred) > 0 && !slices.ContainsFunc(s.preferred, func(p netip.Prefix) bool { return p.Contains(to) }) {
		cost += notPreferredCost
	}
	if s.owners[route.Local] != nil && isPublic(route) {
		return 2*cost + PublicCost
	}
	return 2 * cost
}

// PublicCost is what a public address at either end adds to a PairCost.
const PublicCost = 1

// JoinsPrivate reports whether a route is public, but is to be used beside private ones, as its link is in lanes.links.use.
func (s *Set) JoinsPrivate(route underlay.Path) bool {
	l := s.owners[route.Local]
	return l != nil && l.promoted && isPublic(route)
}

func isPublic(route underlay.Path) bool {
	return !route.Local.IsPrivate() || !route.Addr.Addr().IsPrivate()
}
