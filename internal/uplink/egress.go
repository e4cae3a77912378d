package uplink

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"sync"
)

// egress is what the routing table allows from one of our addresses to one destination.
type egress struct {
	cost int
	// link is the interface that datagrams are held to, or 0 to leave that to the kernel. Holding them
	// also keeps the other ports of the pool where a rule for the listen port puts that.
	link int
	// hops has the links that they may be held to as well, where the route has several.
	hops []int
	// backups has the route's links that are only for when those have failed.
	backups []int
	// lends says that a link with no address would borrow the source, if the chosen route went.
	lends bool
	// strays says that datagrams which are not held may take another link. loose is the cost of the worst that they may take.
	strays bool
	loose  int
	// poolLoops says that the pool's datagrams enter the overlay unless they are held, and listenOnly that even then they miss the listen port's gateways.
	poolLoops, listenOnly bool
	// marked is the route, if datagrams keep to it only by a mark from netfilter.
	marked *Route
	// foreign says that the route is into a tunnel, which drops other sources than its own unless they were called through it.
	foreign bool
	// unknown says that the kernel could not be asked.
	unknown bool
	// why gives the reason for a cost of Gone.
	why string
	// unplugged says that a missing carrier is the only reason.
	unplugged bool
}

func forbidden(format string, args ...any) egress {
	return egress{cost: Gone, why: fmt.Sprintf(format, args...)}
}

// egresses is those that a Set has found.
type egresses struct {
	mu    sync.Mutex
	known map[ends]*egress
	// last is shared by the next, if that is the same. Most of a server's peers have one.
	last *egress
	// otherPorts is for HoldsFor.
	otherPorts map[Query]netip.AddrPort
}

// egress may be called from any goroutine.
func (s *Set) egress(source netip.Addr, to netip.AddrPort) egress {
	all, key := &s.egresses, ends{source, to}
	if s.rules.AnyPort && s.rules.Marks == nil { // netfilter may mark by port
		key.to = anyPort(to)
	}
	all.mu.Lock()
	known, last := all.known[key], all.last
	all.mu.Unlock()
	if known != nil {
		return *known
	}
	if found := s.findEgress(source, to); !reflect.DeepEqual(&found, last) {
		last = &found
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.last = last
	return *remember(all.known, key, func() *egress { return last })
}

type ends struct {
	source netip.Addr
	to     netip.AddrPort
}

func (s *Set) findEgress(source netip.Addr, to netip.AddrPort) egress {
	chosen, sourced := s.choice(to), s.lookUp(Query{To: to, Source: source})
	owner, own := s.ownerOn(source, sourced.Links), source == chosen.Source
	switch {
	case !listensOn(s.host, source):
		return forbidden(whyFamily)
	case chosen.Unknown || sourced.Unknown:
		return egress{unknown: true}
	case chosen.refuses():
		return forbidden(whyRefused)
	case s.lacks(source):
		return forbidden("this host does not have the address %s", source)
	case sourced.Missing:
		return forbidden(whyMissing)
	case sourced.refuses():
		return forbidden(whyRefused)
	case owner != nil && owner.Cost == Gone && (!own || owner.Role != Down):
		return owner.closed(s.byCost(sourced.Links))
	}
	hops := s.byCost(sourced.Links)
	e := s.byOwnLink(owner, source, to)
	if e == nil {
		e = byKernel(hops, own, sourced.samePrefix(chosen) && (owner == nil || owner.Kind == Loopback))
		e.hops, e.backups = e.nextHops(hops, sourced), e.backupHops(hops)
	}
	// Of one link's gateways, IPv4 gives the first to a datagram that is held, whichever its hash has chosen.
	if e.link == 0 && e.cost != Gone && source.Is4() && len(hops) == 1 && len(sourced.Links) > 1 {
		e.hops = []int{hops[0].Index, 0}
	}
	e.lends = own && e.cost < strayCost
	// A route that must be held out of the overlay gets only one link, so it keeps the kernel's while that has a carrier.
	if own && (e.unplugged || hops[0].Cost >= backupCost && !s.poolLoops(source, to)) {
		e = s.beforeLastResorts(e, owner, source, to)
	}
	e.strays = e.link != 0 && slices.ContainsFunc(sourced.Links, func(i int) bool { return i != e.link })
	if own && e.link == 0 && e.cost != Gone && len(sourced.Links) == 1 && s.passesOverAny(source, to) {
		e.link, e.strays = hops[0].Index, true
	}
	e.loose = hops[len(hops)-1].Cost
	if e.cost != Gone && sourced.Unheld {
		return egress{cost: max(e.cost, e.loose), listenOnly: !s.poolTakes(sourced, to), marked: &sourced}
	}
	if e.cost != Gone && s.poolLoops(source, to) {
		e.link, e.hops, e.backups, e.lends, e.strays, e.poolLoops = cmp.Or(e.link, hops[0].Index), nil, nil, false, true, true
		// A datagram that is held takes whatever route its port has by that link.
		astray := func(port uint16) bool {
			held := s.ask(Query{To: to, Source: source, Link: e.link, Port: port})
			return !held.Unknown && !held.within(sourced)
		}
		if e.listenOnly = slices.ContainsFunc(s.rules.PoolPorts, astray); sourced.Marked {
			if e.loose = Gone; e.listenOnly || astray(0) {
				e.listenOnly, e.marked = !s.poolTakes(sourced, to), &sourced
			}
		}
	}
	return *e
}

// poolLoops reports whether what keeps the listen port out of the overlay may not hold for the pool.
func (s *Set) poolLoops(source netip.Addr, to netip.AddrPort) bool {
	loops := func(port uint16) bool { return s.entersOverlay(s.ask(Query{To: to, Source: source, Port: port})) }
	return s.lookUp(Query{To: to, Source: source}).Marked || slices.ContainsFunc(s.rules.PoolPorts, loops)
}

// lacks reports whether an address is not ours. One that is on no interface still is, if 'ip route add local' has made it so.
func (s *Set) lacks(source netip.Addr) bool {
	if s.owners[source] != nil || !source.IsGlobalUnicast() {
		return false
	}
	route := s.lookUp(Query{To: netip.AddrPortFrom(source, 0)})
	return !route.Local && !route.Unknown
}

// Reasons why an address is not sent to.
const (
	whyMissing = "there is no route to it"
	whyRefused = "a route or a rule refuses it"
	whyFamily  = "listen.host is of the other family"
)

// closed is the egress of a route with the given next hops, where l carries nothing.
func (l *Link) closed(hops []*Link) egress {
	e := forbidden("its route takes %s, which carries nothing (%s)", l.Name, l.Why)
	e.unplugged = l.Role == Down && !slices.ContainsFunc(hops, func(hop *Link) bool { return hop.Cost == Gone && hop.Role != Down })
	return e
}

// ownerOn returns the link that has an address, which of several is the one that a route leaves by.
// It is nil for an address that several of the route's links share, as it then belongs to the host.
func (s *Set) ownerOn(source netip.Addr, links []int) *Link {
	owner := s.owners[source]
	holders := slices.DeleteFunc(s.byCost(links), func(l *Link) bool { return l.Cost == Gone || !slices.Contains(l.Addrs, source) })
	switch len(holders) {
	case 0:
		return owner
	case 1:
		return holders[0]
	}
	return nil
}

// byCost returns some links, each once, and the cheapest first.
func (s *Set) byCost(indexes []int) (links []*Link) {
	for _, i := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		links = append(links, s.link(i))
	}
	slices.SortStableFunc(links, func(a, b *Link) int { return cmp.Compare(a.Cost, b.Cost) })
	return links
}

// byOwnLink returns the way out of the link that has the source address, or nil if that is not to be taken.
func (s *Set) byOwnLink(owner *Link, source netip.Addr, to netip.AddrPort) *egress {
	metric, ok := s.metric(owner, source, to)
	if !ok || owner.Cost == Gone {
		return nil
	}
	chosen, sourced := s.choice(to), s.lookUp(Query{To: to, Source: source})
	// A link with no source of its own borrows this one, and no other pair would stand for the kernel's choice.
	if source == chosen.Source && !slices.Contains(sourced.Links, owner.Index) {
		if out := s.byCost(sourced.Links)[0]; (out.Cost < backupCost || out.Cost != Gone && s.passesOver(owner, source, to)) && !out.hasFamily(source) {
			return nil
		}
	}
	e := &egress{cost: owner.Cost, link: owner.Index}
	if metric > chosen.Metric && !owner.promoted {
		e.cost = max(e.cost, metricCost+s.backupsBefore(metric, to))
	}
	if len(sourced.Links) > 1 && !slices.ContainsFunc(sourced.Links, func(i int) bool { return i != owner.Index }) {
		e.link = 0 // held to the interface, IPv4 would take only the first of its gateways
	}
	return e
}

// byKernel returns the way by a route's next hops, which may be other links than the source's.
// own says that the source is the kernel's choice, and portable that it belongs to no link and takes the chosen route.
func byKernel(hops []*Link, own, portable bool) *egress {
	out := hops[0]
	if out.Cost == Gone {
		return new(out.closed(hops))
	}
	e := &egress{cost: strayCost}
	if out.Kind == Virtual {
		e.link, e.foreign = out.Index, !own
	} else if worst := hops[len(hops)-1]; worst.Cost >= backupCost && worst.Cost > out.Cost {
		e.link = out.Index
	}
	if own || out.Kind != Virtual && portable {
		e.cost = out.Cost
	}
	return e
}

// nextHops returns those of a route's links that are as good as the kernel's choice among them, if there are several.
func (e *egress) nextHops(links []*Link, route Route) (hops []int) {
	for _, l := range links {
		if l.Kind < Virtual && l.Cost < backupCost {
			hops = append(hops, l.Index)
		}
	}
	if len(hops) < 2 {
		return nil
	} else if e.link == 0 && len(hops) < len(route.Links) {
		return append(hops, 0) // only the kernel can choose a link's second gateway
	}
	return hops
}

// backupHops returns those of a route's links that are marked as backups, if it has a better one.
func (e *egress) backupHops(links []*Link) (hops []int) {
	for _, l := range links {
		if l.Kind < Virtual && len(l.offered) == 0 && e.cost < backupCost && l.Cost >= backupCost && l.Cost < strayCost {
			hops = append(hops, l.Index)
		}
	}
	return hops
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
	case chosen.Links == nil || chosen.BySource:
		return 0, leads && (chosen.Missing || chosen.BySource)
	case !leads && !sourced.samePrefix(chosen):
		return 0, false
	case slices.Contains(chosen.Links, l.Index):
		return chosen.Metric, true
	case s.link(chosen.Links[0]).Kind >= Virtual:
		return 0, false
	}
	own := s.lookUp(Query{To: to, Link: l.Index})
	if slices.Contains(own.Links, l.Index) && own.samePrefix(chosen) && (leads || !s.rules.refusedBetween(chosen, own, to.Addr())) {
		return own.Metric, true
	}
	for _, hidden := range s.rules.Hidden[chosen.destination(to.Addr())] {
		if leads && slices.Contains(hidden.Links, l.Index) {
			return hidden.Metric, true
		}
	}
	return chosen.Metric, leads && sourced.Bits >= chosen.Bits && (chosen.Table == mainTable || chosen.Table == defaultTable)
}

// backupsBefore counts the links whose metric lies between the best and the one given.
func (s *Set) backupsBefore(metric int64, to netip.AddrPort) (n int) {
	chosen := s.choice(to)
	count := func(l *Link, source netip.Addr) {
		if other, ok := s.metric(l, source, to); ok && other > chosen.Metric && other < metric {
			n++
		}
	}
	for _, l := range s.offering {
		if source := s.sourceOn(l, to); source.IsValid() {
			count(l, source)
		}
	}
	for _, link := range s.borrowers(chosen.Source, to) {
		count(s.link(link), chosen.Source)
	}
	return min(n, backupCost-metricCost-1)
}
