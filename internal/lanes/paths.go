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
	allow   func(netip.Addr) bool
	primary plane.Path
	// onceChosen is the last source of a primary path that was also the kernel's choice.
	onceChosen netip.Addr
	// listenPort and offer are what the peer has declared.
	listenPort uint16
	offer      []wire.Address
	// ownOffer and searchPorts are what we declare.
	ownOffer    []wire.Address
	searchPorts []uint16

	// pairs begins with the primary path's. The rest follow from the offer and from links, which is nil if they are out of date.
	pairs []*pair
	links *uplink.Set
	// refreshes spaces out the work that a peer can cause by changing its offer.
	refreshes path.Backoff
	turn      int
	// byHops says that new paths are held to next hops, as the kernel's choice of one may be dead. byBackups admits the hops that are backups.
	byHops, byBackups bool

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
		pr = &pair{route: route, first: 1 + ps.host.Rand.IntN(len(ps.host.Ports)), poolLost: batchLanes + 1}
		ps.pairs = append(ps.pairs, pr)
	}
	return pr
}

// setPrimary forgets what was learnt of the old primary path's pair, whose NAT may have started afresh.
func (ps *pathSet) setPrimary(primary plane.Path) {
	pr := ps.pairOf(primary)
	if pr == nil || pr == ps.pairs[0] {
		pr = &pair{first: 1 + ps.host.Rand.IntN(len(ps.host.Ports))}
	}
	others := slices.DeleteFunc(ps.pairs, func(other *pair) bool { return other == pr || other == ps.pairs[0] || primary.Relay != nil })
	pr.route, pr.proved = primary, true
	ps.primary, ps.pairs, ps.links = primary, slices.Insert(others, 0, pr), nil
	ps.searchPorts = pr.firstPorts(ps.host.Ports)
}

// declare takes what the peer's Hello says.
func (ps *pathSet) declare(listenPort uint16, offer []wire.Address) {
	if listenPort != ps.listenPort || !slices.Equal(offer, ps.offer) {
		ps.listenPort, ps.offer, ps.links = listenPort, offer, nil
	}
}

// refresh brings the pairs and our offer up to date. It may ask the kernel for routes, so it waits until they are needed.
// remotes returns the addresses that others give for the peer.
func (ps *pathSet) refresh(remotes func() []netip.AddrPort, now mono.Time) {
	links := ps.host.Links
	if ps.links == links || now < ps.refreshes.At && ps.refreshes.Tries > freeRefreshes {
		return
	}
	ps.refreshes.Forgive(slowInterval, now)
	ps.refreshes.Fail(nil, path.Granularity, slowInterval/4, now)
	if ps.links = links; ps.primary.Relay != nil {
		ps.ownOffer = links.Offer(nil)
		return
	}
	for _, pr := range ps.pairs {
		i := slices.IndexFunc(ps.offer, func(a wire.Address) bool { return a.Addr == pr.route.Addr.Addr() })
		if i >= 0 {
			pr.theirCost = int(ps.offer[i].Cost)
		} else if pr.offered {
			pr.theirCost = uplink.Gone
		}
		pr.offered = i >= 0
	}
	primary := ps.pairs[0]
	if samePair(primary.route, ps.primary) { // after an upgrade it is the base's
		primary.route.Link = links.ByBestHop(ps.primary).Link
	}
	ps.pairs = slices.DeleteFunc(ps.pairs, func(pr *pair) bool {
		return pr != primary && (pr.theirCost == uplink.Gone || !links.Chosen(pr.route) || !ps.allow(pr.route.Addr.Addr()))
	})
	add := func(route plane.Path, theirCost int, offered bool) {
		if theirCost == uplink.Gone {
			return
		}
		if pr := ps.add(route); pr != nil && pr != primary {
			pr.route, pr.theirCost, pr.offered = route, theirCost, offered
		}
	}
	chosen := links.Source(ps.primary.Addr)
	if chosen == ps.primary.Local {
		ps.onceChosen = chosen
	}
	for _, route := range links.Routes(ps.primary.Addr) {
		// Another address on the primary path's link adds nothing, unless the kernel has come to prefer it, as when the link is renumbered.
		if route.Link != ps.primary.Link || route.Local == chosen && ps.onceChosen == ps.primary.Local || links.Cost(ps.primary) == uplink.Gone {
			add(route, primary.theirCost, primary.offered)
		}
	}
	theirs := []netip.AddrPort{ps.primary.Addr}
	addRemote := func(to netip.AddrPort, theirCost int, offered bool) {
		if !to.Addr().IsGlobalUnicast() || !ps.allow(to.Addr()) || len(links.Routes(to)) == 0 ||
			slices.ContainsFunc(theirs, func(a netip.AddrPort) bool { return a.Addr() == to.Addr() }) {
			return
		}
		theirs = append(theirs, to)
		for _, route := range links.Routes(to) {
			if links.Offered(route.Local) {
				add(route, theirCost, offered)
			}
		}
	}
	// A primary path that goes through a VPN says nothing of where the peer is outside it.
	tunnelled := !links.Offered(ps.primary.Local)
	for _, a := range ps.offer {
		if tunnelled || !ps.behindPrimary(a) {
			addRemote(netip.AddrPortFrom(a.Addr, ps.listenPort), int(a.Cost), true)
		}
	}
	if tunnelled {
		for _, to := range remotes() {
			addRemote(to, 0, false)
		}
	}
	ps.ownOffer = links.Offer(theirs)
}

// readmitPrimary makes the primary path's pair the last resort, if its address has left the peer's offer. A host does not offer all that work.
func (ps *pathSet) readmitPrimary() {
	if pr := ps.pairs[0]; pr.theirCost == uplink.Gone && !pr.offered {
		pr.theirCost = uplink.Gone - 1
	}
}

// behindPrimary reports whether an offered address is taken to be the primary path, before a
// NAT: the peer has no other of that family, and has not said that the primary path costs more.
func (ps *pathSet) behindPrimary(a wire.Address) bool {
	another := func(b wire.Address) bool { return b != a && b.Addr.Is4() == a.Addr.Is4() }
	return a.Addr.Is4() == ps.primary.Addr.Addr().Is4() && !slices.ContainsFunc(ps.offer, another) && int(a.Cost) >= ps.pairs[0].theirCost
}

// listening returns a route with the port that the peer listens on at that address.
// Routing rules that name a port mean that one, so all of a pair's paths are routed as it is.
func (ps *pathSet) listening(route plane.Path) plane.Path {
	if route.Addr.Addr() == ps.primary.Addr.Addr() {
		route.Addr = ps.primary.Addr
	} else {
		route.Addr = netip.AddrPortFrom(route.Addr.Addr(), ps.listenPort)
	}
	return route
}

func (ps *pathSet) hops(route plane.Path) []int {
	return ps.host.Links.Hops(ps.listening(route), ps.byBackups)
}

// drawn returns one of a pair's routes as it is to be tried.
func (ps *pathSet) drawn(route plane.Path) plane.Path {
	if !ps.byHops {
		return route
	}
	return route.ByHop(ps.hops(route))
}

// primaries returns the primary path, and its like by each next hop. A NAT or an ACL may admit no other ports.
func (ps *pathSet) primaries() []plane.Path {
	return append(ps.primary.ByOtherHops(ps.hops(ps.primary)), ps.primary)
}

// wayBack returns the route of an answer to a message that came on a path.
func (ps *pathSet) wayBack(from plane.Path) plane.Path {
	back := ps.host.Links.Answer(ps.listening(from))
	back.Addr = from.Addr
	return back
}

// ownCost returns what our end of a route costs, for a probe to tell the peer.
func (ps *pathSet) ownCost(route plane.Path) uint8 {
	return uint8(ps.host.Links.Cost(ps.listening(route)))
}

// permitted reports whether anything at all may be sent on a route.
func (ps *pathSet) permitted(route plane.Path) bool {
	return route.Relay != nil || ps.ownCost(route) != uplink.Gone && ps.allow(route.Addr.Addr()) && ps.host.Links.HoldsFor(ps.listening(route), route.Addr.Port())
}

// forbidden reports whether a lane must leave a route. The primary path's addresses may be ones that only the peer has chosen.
func (ps *pathSet) forbidden(route plane.Path) bool {
	if samePair(route, ps.primary) {
		return route != ps.primary && !ps.permitted(route)
	}
	return !ps.host.Links.Chosen(ps.listening(route)) || !ps.allow(route.Addr.Addr())
}

func (ps *pathSet) cost(pr *pair) int {
	if pr == nil || pr.route.Relay == nil && !ps.allow(pr.route.Addr.Addr()) {
		return uplink.Unusable
	}
	links := ps.host.Links
	cost := links.PairCost(pr.route, pr.theirCost)
	// With no private pair to tie with, the lower cost would only shut out the other public links.
	asPrivate := cost - uplink.PublicCost
	ties := func(other *pair) bool {
		return other.proved && links.PairCost(other.route, other.theirCost) == asPrivate
	}
	if links.JoinsPrivate(pr.route) && slices.ContainsFunc(ps.pairs, ties) {
		return asPrivate
	}
	return cost
}

func (ps *pathSet) costOf(route plane.Path) int {
	return ps.cost(ps.pairOf(route)) + ps.surcharge(route)
}

func (ps *pathSet) surcharge(route plane.Path) int {
	return ps.host.Links.Surcharge(ps.listening(route))
}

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
	if pr == nil && len(ps.pairs) < maxPairs && !ps.forbidden(from) {
		pr = ps.add(ps.listening(from))
	}
	if pr == nil {
		return false
	}
	if pr == ps.pairs[0] && !pr.offered && pr.theirCost != theirCost {
		ps.links = nil // the primary path may not be the address that it was taken for
	}
	pr.theirCost = theirCost
	if !pr.proved && len(pr.learnt) == 0 {
		pr.retry = path.Backoff{} // the peer has just opened its firewall to us
	}
	return pr.learn(from, max(maxLearnt/len(ps.pairs), 2*batchLanes)) && pr.filtered()
}

// asked notes a probe on a path.
func (ps *pathSet) asked(p *path.Path, now mono.Time) {
	if pr := ps.pairOf(p.Route); pr != nil && pr.asked == 0 {
		pr.asked, pr.overdue = now, now.Add(p.RTT.Patience())
	}
}

// answered notes that a route works.
func (ps *pathSet) answered(route plane.Path) {
	if pr := ps.pairOf(route); pr != nil {
		if !pr.proved {
			pr.proved, pr.retry = true, path.Backoff{At: pr.retry.At}
		}
		if pr.asked = 0; route.Port != 0 && !slices.ContainsFunc(pr.learnt, route.SameEnds) { // one that the peer has opened says nothing of the rest
			pr.poolLost = 0
		}
	}
}

// filtered reports whether our pool does not seem to get through to the peer's primary path.
func (ps *pathSet) filtered() bool { return ps.pairs[0].filtered() }

// open returns the pairs that cost no more than a limit. The silent ones are left out, unless all are
// silent. While the limit shows that the base works, so is one that has been asked and has never answered.
func (ps *pathSet) open(limit int, now mono.Time) []*pair {
	open := slices.DeleteFunc(slices.Clone(ps.pairs), func(pr *pair) bool {
		return ps.cost(pr) > limit || limit != anyCost && !pr.proved && pr.asked != 0
	})
	if slices.ContainsFunc(open, func(pr *pair) bool { return !pr.silent(now) }) {
		open = slices.DeleteFunc(open, func(pr *pair) bool { return pr.silent(now) })
	}
	return open
}

// next returns up to n paths that are free and that want accepts, different ones each time, and shared evenly among some pairs.
func (ps *pathSet) next(pairs []*pair, n int, guess *path.RTT, want func(*path.Path) bool) []*path.Path {
	return ps.draw(pairs, n, anySessions, guess, nil, want)
}

// draw is next, but keeps each pair to so many sessions beside those that lose probes. Paths that do, or have been tried, come last.
func (ps *pathSet) draw(pairs []*pair, n, sessions int, guess *path.RTT, tried []*path.Path, want func(*path.Path) bool) (found []*path.Path) {
	if ps.primary.Relay != nil {
		return nil
	}
	take := func(route plane.Path) bool {
		p := ps.get(ps.drawn(route), guess)
		ok := route != ps.primary && p.Route != ps.primary && !p.InUse && !slices.Contains(found, p) && want(p)
		if ok {
			found = append(found, p)
		}
		return ok
	}
	spent := func(route plane.Path) bool {
		return ps.losing(route) || slices.Contains(tried, ps.known[ps.drawn(route)])
	}
	first := ps.turn
	for i := range pairs {
		pr, left, ports := pairs[(first+i)%len(pairs)], len(pairs)-i, len(ps.host.Ports)
		if !pr.proved || pr != ps.pairs[0] && pr.asked != 0 && pr.asked <= pr.tried { // from many ports, unanswered probes look like a scan
			ports = min(ports, pairTrials)
		}
		room := sessions
		for place := range pr.reach {
			if !ps.losing(pr.poolRoute(place, ports, ps.listenPort)) {
				room--
			}
		}
		pr.draw((n-len(found)+left-1)/left, room, ports, ps.listenPort, spent, take)
	}
	ps.turn += len(found)
	return found
}

func (ps *pathSet) losing(route plane.Path) bool {
	p := ps.known[ps.drawn(route)]
	return p != nil && p.Losing()
}

// lacking returns how many more paths the peer should open for n to work, if as large a share of them lose probes as of those that it has opened.
func (ps *pathSet) lacking(n int) int {
	learnt := ps.pairs[0].learnt
	sound := len(slices.DeleteFunc(slices.Clone(learnt), ps.losing))
	return (n - sound) * (len(learnt) + 1) / (sound + 1)
}

// cross returns up to n free paths between the two hosts' pools. Where most of the network's paths are dead, one pool reaches too few for every lane.
func (ps *pathSet) cross(pairs []*pair, n int, guess *path.RTT) (found []*path.Path) {
	for _, pr := range pairs {
		for _, route := range pr.crossRoutes(n/len(pairs), len(ps.host.Ports), ps.host.Rand) {
			if p := ps.get(ps.drawn(route), guess); !p.InUse {
				found = append(found, p)
			}
		}
	}
	return found
}

// nextPoolRoute returns the next route from our pool to the peer's primary path. That is a new one while it has had fewer than so many sessions.
func (ps *pathSet) nextPoolRoute(sessions int) plane.Path {
	pr := ps.pairs[0]
	return ps.drawn(pr.nextPoolRoute(pr.reach < sessions, len(ps.host.Ports), ps.listenPort))
}
