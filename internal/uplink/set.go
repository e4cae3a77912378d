package uplink

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// maxRemembered bounds the remote addresses whose routes are kept.
const maxRemembered = 4096

// Router answers for the kernel's routing tables and rules.
type Router interface {
	// Choice returns the interface and the source address that the kernel would choose, or zeros if it has no route.
	Choice(to netip.Addr) (link int, source netip.Addr)
	// Reaches reports whether any route for that source leads out of that interface.
	Reaches(link int, source, to netip.Addr) bool
}

// Set is a host's links, until they or the routes change. It belongs to one goroutine.
// Its zero value knows of none, and leaves every choice to the kernel.
type Set struct {
	links     []Link
	owners    map[netip.Addr]*Link
	preferred []netip.Prefix
	router    Router
	// host is the address that the sockets are bound to.
	host netip.Addr
	// several says that more than one interface has an address. Only then does a route name its link.
	several bool
	routes  map[netip.Addr][]plane.Path
	reaches map[[2]netip.Addr]bool
}

// New judges a host's interfaces.
func New(interfaces []Interface, router Router, cfg *config.Config, host netip.Addr) *Set {
	s := &Set{
		links: judge(interfaces, cfg, host), preferred: cfg.PreferredRanges, router: router, host: host.WithZone(""),
		owners: map[netip.Addr]*Link{}, routes: map[netip.Addr][]plane.Path{}, reaches: map[[2]netip.Addr]bool{},
	}
	addressed := 0
	for i, l := range s.links {
		for _, a := range l.Addrs {
			s.owners[a] = &s.links[i]
		}
		if len(l.Addrs) > 0 && l.Kind < Loopback {
			addressed++
		}
	}
	s.several = addressed > 1
	return s
}

// Links returns every interface. The caller must not change them.
func (s *Set) Links() []Link { return s.links }

// Barred reports whether an address is on a link that must carry nothing.
func (s *Set) Barred(addr netip.Addr) bool {
	l := s.owners[addr]
	return l != nil && l.Role == Never
}

// Cost returns that of our end of a route.
func (s *Set) Cost(source netip.Addr) int {
	if l := s.owners[source]; l != nil {
		return l.Cost
	} else if s.router != nil && source.IsGlobalUnicast() {
		return Gone
	}
	return 0
}

// PairCost returns that of a route, given what the peer says that its end costs.
func (s *Set) PairCost(route plane.Path, theirs int) int {
	cost := s.Cost(route.Local) + theirs
	if len(s.preferred) > 0 && !slices.ContainsFunc(s.preferred, func(p netip.Prefix) bool { return p.Contains(route.Addr.Addr()) }) {
		cost += notPreferredCost
	}
	return cost
}

// Offer returns the addresses to tell Laneway peers, the cheapest first. A link's aliases would
// add pairs but no capacity, so it offers one address of each family, or a private and a public one.
func (s *Set) Offer() (offer []wire.Address) {
	for _, l := range s.links {
		for i, a := range l.offered {
			if !slices.ContainsFunc(l.offered[:i], func(b netip.Addr) bool { return alike(a, b) }) {
				offer = append(offer, wire.Address{Addr: a, Cost: uint8(l.Cost)})
			}
		}
	}
	slices.SortStableFunc(offer, func(a, b wire.Address) int { return cmp.Compare(a.Cost, b.Cost) })
	return offer[:min(len(offer), wire.MaxAddresses)]
}

func alike(a, b netip.Addr) bool { return a.Is4() == b.Is4() && a.IsPrivate() == b.IsPrivate() }

// Answer returns the way back for a datagram that arrived, which is from the address that it called. If it came
// in by that address's own link, and that has a route back, the answer leaves by it too. Otherwise the kernel chooses.
func (s *Set) Answer(from plane.Path) plane.Path {
	if l := s.owners[from.Local]; !s.several || l == nil || l.Index != from.Link || !s.reach(l, from.Local, from.Addr.Addr()) {
		from.Link = 0
	}
	return from
}

func (s *Set) reach(l *Link, source, to netip.Addr) bool {
	return remember(s.reaches, [2]netip.Addr{source, to}, func() bool { return s.router.Reaches(l.Index, source, to) })
}

// Routes returns our ways to an address from the listen port, the cheapest first: one for each link
// that leads there, and the kernel's own choice. Where that is a tunnel it is the only one, so as not to
// go around a VPN, and where it is the overlay there is none.
func (s *Set) Routes(to netip.AddrPort) []plane.Path {
	if s.router == nil {
		return []plane.Path{{Addr: to}}
	}
	routes := slices.Clone(remember(s.routes, to.Addr(), func() []plane.Path { return s.lookUp(to.Addr()) }))
	for i := range routes {
		routes[i].Addr = to
	}
	return routes
}

// Offered reports whether a source address is one that this host has chosen to use, and not only the kernel.
func (s *Set) Offered(source netip.Addr) bool {
	l := s.owners[source]
	return s.router == nil || l != nil && slices.Contains(l.offered, source)
}

func (s *Set) lookUp(to netip.Addr) (routes []plane.Path) {
	add := func(source netip.Addr, link int) {
		routes = append(routes, s.Answer(plane.Path{Local: source, Link: link, Addr: netip.AddrPortFrom(to, 0)}))
	}
	index, chosen := s.router.Choice(to)
	if i := slices.IndexFunc(s.links, func(l Link) bool { return l.Index == index }); i >= 0 {
		// The source may be another interface's, such as a loopback device's.
		l := &s.links[i]
		if !s.host.IsUnspecified() && l.Kind != Overlay {
			return []plane.Path{{Local: s.host}}
		}
		if l.Role != Never && l.Carrier && s.Cost(chosen) != Gone {
			add(chosen, index)
		}
		if l.Kind >= Virtual {
			return routes
		}
	}
	for i := range s.links {
		l := &s.links[i]
		if source := l.sourceFor(to); source.IsValid() && (routes == nil || !slices.Contains(l.offered, routes[0].Local)) && s.reach(l, source, to) {
			add(source, l.Index)
		}
	}
	slices.SortStableFunc(routes, func(a, b plane.Path) int { return cmp.Compare(s.Cost(a.Local), s.Cost(b.Local)) })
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

func remember[K comparable, V any](known map[K]V, key K, ask func() V) V {
	value, ok := known[key]
	if !ok {
		if len(known) == maxRemembered {
			clear(known)
		}
		value = ask()
		known[key] = value
	}
	return value
}
