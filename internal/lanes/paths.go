package lanes

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// freeRefreshes of the pairs may come one after another with no wait.
const freeRefreshes = 4

// pathSet is the paths to one peer, and the source of new ones. It draws them from each pair of addresses in turn.
type pathSet struct {
	host *host
	// allow says whether the peer may be sent to at an address.
	allow func(netip.Addr) bool
	home  plane.Path
	// listenPort and offer are what the peer has declared.
	listenPort uint16
	offer      []wire.Address

	// pairs begins with the home's. The rest follow from the offer and from links, which is nil if they are out of date.
	pairs []*pair
	links *uplink.Set
	// refreshes spaces out the work that a peer can cause by changing its offer.
	refreshes path.Backoff
	turn      int

	known map[plane.Path]*path.Path
}

// get returns the one Path of a route. A new one starts from a guess at its round trip.
func (ps *pathSet) get(route plane.Path, guess *path.RTT) *path.Path {
	p := ps.known[route]
	if p == nil {
		if len(ps.known) >= maxKnownPaths {
			ps.prune()
		}
		p = &path.Path{Route: route, RTT: guess.Guess()}
		ps.known[route] = p
	}
	return p
}

// prune forgets the paths that are not in use.
func (ps *pathSet) prune() { ps.forget(func(*path.Path) bool { return true }) }

// forget is prune for the paths that useless picks.
func (ps *pathSet) forget(useless func(*path.Path) bool) {
	maps.DeleteFunc(ps.known, func(_ plane.Path, p *path.Path) bool { return !p.InUse && useless(p) })
	ps.known = maps.Collect(maps.All(ps.known)) // which gives back the room
}

// pairOf returns nil for a route whose addresses are no longer a pair.
func (ps *pathSet) pairOf(route plane.Path) *pair {
	if i := slices.IndexFunc(ps.pairs, func(pr *pair) bool { return samePair(pr.route, route) }); i >= 0 {
		return ps.pairs[i]
	}
	return nil
}

// add returns the pair of a route, new or not, or nil if there is no room.
func (ps *pathSet) add(route plane.Path) *pair {
	pr := ps.pairOf(route)
	if pr == nil && len(ps.pairs) < maxPairs {
		route.Port = 0
		// It is taken to be behind a NAT until our pool is answered, as a failover has no time to find that out.
		pr = &pair{route: route, poolCursor: ps.host.Rand.IntN(len(ps.host.Ports)), poolLost: batchLanes + 1}
		ps.pairs = append(ps.pairs, pr)
	}
	return pr
}

// setHome forgets what was learnt of the old home's pair, whose NAT may have started afresh.
func (ps *pathSet) setHome(home plane.Path) {
	pr := ps.pairOf(home)
	if pr == nil || pr == ps.pairs[0] {
		pr = &pair{poolCursor: ps.host.Rand.IntN(len(ps.host.Ports))}
	}
	others := slices.DeleteFunc(ps.pairs, func(other *pair) bool { return other == pr || other == ps.pairs[0] || home.Relay != nil })
	pr.route = home
	ps.home, ps.pairs, ps.links = home, slices.Insert(others, 0, pr), nil
}

// declare takes what the peer's Hello says.
func (ps *pathSet) declare(listenPort uint16, offer []wire.Address) {
	if listenPort != ps.listenPort || !slices.Equal(offer, ps.offer) {
		ps.listenPort, ps.offer, ps.links = listenPort, offer, nil
	}
}

// refresh brings the pairs up to date. It may ask the kernel for routes, so it waits until they are needed.
func (ps *pathSet) refresh(now mono.Time) {
	links, home := ps.host.Links, ps.home.Addr.Addr()
	if ps.links == links || ps.home.Relay != nil || now < ps.refreshes.At && ps.refreshes.Tries > freeRefreshes {
		return
	}
	ps.refreshes.Forgive(slowInterval, now)
	ps.refreshes.Fail(nil, path.Granularity, slowInterval/4, now)
	ps.links = links
	for _, pr := range ps.pairs {
		i := slices.IndexFunc(ps.offer, func(a wire.Address) bool { return a.Addr == pr.route.Addr.Addr() })
		if i >= 0 {
			pr.theirCost = int(ps.offer[i].Cost)
		} else if pr.offered {
			pr.theirCost = uplink.Gone
		}
		pr.offered = i >= 0
	}
	ps.pairs = slices.DeleteFunc(ps.pairs, func(pr *pair) bool {
		return pr != ps.pairs[0] && (ps.cost(pr) >= uplink.Gone || !ps.allow(pr.route.Addr.Addr()))
	})
	add := func(route plane.Path, theirCost int, offered bool) {
		if pr := ps.add(route); pr != nil && pr != ps.pairs[0] && theirCost < uplink.Gone {
			pr.route, pr.theirCost, pr.offered = route, theirCost, offered
		}
	}
	for _, route := range links.Routes(ps.home.Addr) {
		// Another address on the home's link would add nothing.
		if route.Link != ps.home.Link || links.Cost(ps.home.Local) == uplink.Gone {
			add(route, ps.pairs[0].theirCost, ps.pairs[0].offered)
		}
	}
	// A peer's only address of the home's family is the home, before any NAT.
	others := slices.DeleteFunc(slices.Clone(ps.offer), func(a wire.Address) bool { return a.Addr.Is4() == home.Is4() })
	if len(ps.offer)-len(others) > 1 || ps.pairs[0].theirCost == uplink.Gone {
		others = ps.offer
	}
	for _, a := range others {
		if a.Addr == home || !a.Addr.IsGlobalUnicast() || !ps.allow(a.Addr) {
			continue
		}
		for _, route := range links.Routes(netip.AddrPortFrom(a.Addr, ps.listenPort)) {
			if links.Offered(route.Local) {
				add(route, int(a.Cost), true)
			}
		}
	}
}

func (ps *pathSet) cost(pr *pair) int {
	if pr == nil {
		return uplink.Gone
	}
	return ps.host.Links.PairCost(pr.route, pr.theirCost)
}

func (ps *pathSet) costOf(route plane.Path) int { return ps.cost(ps.pairOf(route)) }

// learn notes the path that an authentic probe came on, and reports whether it is new and of use.
func (ps *pathSet) learn(from plane.Path, theirCost int, now mono.Time) bool {
	if from.Relay != nil {
		return false
	}
	pr := ps.pairOf(from)
	if pr == nil { // a NAT may have taken back the addresses that earlier probes came from
		ps.pairs = slices.DeleteFunc(ps.pairs, func(old *pair) bool {
			return old != ps.pairs[0] && len(old.learnt) > 0 && !old.offered && old.silent(now.Add(-idleClose))
		})
	}
	if pr == nil && len(ps.pairs) < maxPairs && ps.host.Links.Cost(from.Local) != uplink.Gone && ps.allow(from.Addr.Addr()) {
		listening := from
		listening.Addr = netip.AddrPortFrom(from.Addr.Addr(), ps.listenPort)
		pr = ps.add(listening)
	}
	if pr == nil {
		return false
	}
	pr.theirCost = theirCost
	return pr.learn(from, max(maxLearnt/len(ps.pairs), 2*batchLanes)) && pr.filtered()
}

// asked notes a probe on a route.
func (ps *pathSet) asked(route plane.Path, now mono.Time) {
	if pr := ps.pairOf(route); pr != nil && pr.asked == 0 {
		pr.asked = now
	}
}

// answered notes that a route works.
func (ps *pathSet) answered(route plane.Path) {
	if pr := ps.pairOf(route); pr != nil {
		if pr.asked = 0; route.Port != 0 {
			pr.poolLost = 0
		}
	}
}

// filtered reports whether our pool does not seem to get through to the peer's home.
func (ps *pathSet) filtered() bool { return ps.pairs[0].filtered() }

// open returns the pairs that cost no more than a limit. The silent ones are left out, unless all are silent.
func (ps *pathSet) open(limit int, now mono.Time) []*pair {
	open := slices.DeleteFunc(slices.Clone(ps.pairs), func(pr *pair) bool { return ps.cost(pr) > limit })
	if slices.ContainsFunc(open, func(pr *pair) bool { return !pr.silent(now) }) {
		open = slices.DeleteFunc(open, func(pr *pair) bool { return pr.silent(now) })
	}
	return open
}

// next returns up to n paths that are free and that want accepts, different ones each time, and shared evenly among some pairs.
func (ps *pathSet) next(pairs []*pair, n int, guess *path.RTT, want func(*path.Path) bool) (found []*path.Path) {
	if ps.home.Relay != nil {
		return nil
	}
	take := func(route plane.Path) bool {
		p := ps.get(route, guess)
		ok := route != ps.home && !p.InUse && !slices.Contains(found, p) && want(p)
		if ok {
			found = append(found, p)
		}
		return ok
	}
	first := ps.turn
	for i := range pairs {
		left := len(pairs) - i
		pairs[(first+i)%len(pairs)].draw((n-len(found)+left-1)/left, len(ps.host.Ports), ps.listenPort, take)
	}
	ps.turn += len(found)
	return found
}

// nextPoolRoute returns the next route from our pool to the peer's home.
func (ps *pathSet) nextPoolRoute() plane.Path {
	return ps.pairs[0].nextPoolRoute(len(ps.host.Ports), ps.listenPort)
}
