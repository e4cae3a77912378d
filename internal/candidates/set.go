package candidates

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// freeRefreshes of the pairs may come one after another with no wait.
const freeRefreshes = 4

// Host is what the Sets of one host share.
type Host struct {
	// Pool has the local port numbers, by slot. The first is listen.port.
	Pool   []uint16
	Random *rand.Rand
	Links  *uplink.Set
	// Owns reports whether an address is one of the host's.
	Owns     func(netip.Addr) bool
	Sessions Sessions
}

// Set is the paths to one peer, and the source of new ones. It draws them from each pair of addresses in turn.
type Set struct {
	host *Host
	// Allow says whether the peer may be sent to at an address.
	Allow   func(netip.Addr) bool
	Primary underlay.Path
	// onceChosen is the last source of a primary path that was also the kernel's choice.
	onceChosen netip.Addr
	// ListenPort and Offer are what the peer has declared.
	ListenPort uint16
	Offer      []wire.Address
	// OwnOffer and the first of searchPorts are what we declare.
	OwnOffer    []wire.Address
	searchPorts []uint16
	// Peer is what the peer has said of NATs, and OwnNAT what that shows of ours.
	Peer     wire.Reflection
	OwnNAT   wire.NAT
	requests requests
	// Inbound is the reverse of the path that the peer's last Report came by, which is its base's.
	Inbound underlay.Path

	// Pairs begins with the primary path's. The rest follow from the offer and from links, which is nil if they are out of date.
	Pairs []*Pair
	links *uplink.Set
	// refreshes spaces out the work that a peer can cause by changing its offer.
	refreshes path.Backoff
	turn      int
	// ByHops says that new paths are held to next hops, as the kernel's choice of one may be dead. ByBackups admits the hops that are backups.
	ByHops, ByBackups bool

	known knownPaths
}

// New returns a Set with only a primary path. allow says whether the peer may be sent to at an address.
func New(h *Host, primary underlay.Path, allow func(netip.Addr) bool) *Set {
	ps := &Set{host: h, Allow: allow}
	ps.SetPrimary(primary)
	return ps
}

// Get returns the one Path of a route. A new one starts from a guess at its round trip.
func (ps *Set) Get(route underlay.Path, guess *path.RTT) *path.Path {
	p := ps.known.find(route)
	if p == nil {
		if len(ps.known) >= maxKnownPaths {
			ps.Prune()
		}
		p = &path.Path{Route: route, RTT: guess.Guess()}
		ps.known.add(p)
	}
	return p
}

// Prune forgets the paths that are not in use.
func (ps *Set) Prune() { ps.Forget(func(*path.Path) bool { return true }) }

// Forget is prune for the paths that useless picks.
func (ps *Set) Forget(useless func(*path.Path) bool) {
	kept := slices.DeleteFunc(ps.known, func(p knownPath) bool { return !p.InUse && useless(p.Path) })
	ps.known = slices.Clone(kept) // which gives back the room
}

// PairOf returns nil for a route whose addresses are no longer a pair.
func (ps *Set) PairOf(route underlay.Path) *Pair {
	if i := slices.IndexFunc(ps.Pairs, func(pr *Pair) bool { return SamePair(pr.Route, route) }); i >= 0 {
		return ps.Pairs[i]
	}
	return nil
}

// add returns the pair of a route, new or not, or nil if there is no room.
func (ps *Set) add(route underlay.Path) *Pair {
	pr := ps.PairOf(route)
	if pr == nil && len(ps.Pairs) < maxPairs {
		route.Port = 0
		// It is taken to be behind a NAT until our pool is answered, as a failover has no time to find that out.
		pr = &Pair{Route: route, first: 1 + ps.host.Random.IntN(len(ps.host.Pool)), poolLost: maxPoolLost + 1}
		ps.Pairs = append(ps.Pairs, pr)
	}
	return pr
}

// SetPrimary forgets what was learnt of the old primary path's pair, whose NAT may have started afresh.
func (ps *Set) SetPrimary(primary underlay.Path) {
	pr := ps.PairOf(primary)
	if pr == nil || pr == ps.Pairs[0] {
		pr = &Pair{first: 1 + ps.host.Random.IntN(len(ps.host.Pool))}
		if ps.Peer.NAT != wire.NoNAT {
			pr.presumeClosed()
		}
	}
	others := slices.DeleteFunc(ps.Pairs, func(other *Pair) bool { return other == pr || other == ps.Pairs[0] || primary.Fixed() })
	pr.Route, pr.Proved = primary, true
	ps.Primary, ps.Pairs, ps.links = primary, slices.Insert(others, 0, pr), nil
	ps.searchPorts = pr.firstPorts(ps.host.Pool)
	ps.fixOrder()
}

// SearchPorts returns those that our Hello names.
func (ps *Set) SearchPorts() []uint16 {
	if ps.OwnNAT == wire.KeepsPorts {
		return ps.searchPorts
	}
	return ps.searchPorts[:min(EarlyPorts, len(ps.searchPorts))]
}

// Declare takes what the peer's Hello says.
func (ps *Set) Declare(listenPort uint16, offer []wire.Address) {
	if listenPort != ps.ListenPort || !slices.Equal(offer, ps.Offer) {
		ps.ListenPort, ps.Offer, ps.links = listenPort, offer, nil
	}
}

// Refresh brings the pairs and our offer up to date. It may ask the kernel for routes, so it waits until they are needed.
// remotes returns the addresses that others give for the peer.
func (ps *Set) Refresh(remotes func() []netip.AddrPort, now mono.Time) {
	links := ps.host.Links
	if ps.links == links || now < ps.refreshes.At && ps.refreshes.Tries > freeRefreshes {
		return
	}
	ps.refreshes.Forgive(time.Second, now)
	ps.refreshes.Fail(nil, path.Granularity, time.Second/4, now)
	if ps.links = links; ps.Primary.Fixed() {
		ps.OwnOffer = links.Offer(nil)
		return
	}
	for _, pr := range ps.Pairs {
		i := slices.IndexFunc(ps.Offer, func(a wire.Address) bool { return a.Addr == pr.Route.Addr.Addr() })
		if i >= 0 {
			pr.theirCost = int(ps.Offer[i].Cost)
		} else if pr.Offered {
			pr.theirCost = uplink.Gone
		}
		pr.Offered = i >= 0
	}
	primary := ps.Pairs[0]
	if SamePair(primary.Route, ps.Primary) { // after an upgrade it is the base's
		primary.Route.Link = links.ByBestHop(ps.Primary).Link
	}
	ps.Pairs = slices.DeleteFunc(ps.Pairs, func(pr *Pair) bool {
		return pr != primary && (pr.theirCost == uplink.Gone || !links.Chosen(pr.Route) || !ps.Allow(pr.Route.Addr.Addr()))
	})
	add := func(route underlay.Path, theirCost int, offered bool) {
		if theirCost == uplink.Gone {
			return
		}
		if pr := ps.add(route); pr != nil && pr != primary {
			pr.Route, pr.theirCost, pr.Offered = route, theirCost, offered
		}
	}
	chosen := links.Source(ps.Primary.Addr)
	if chosen == ps.Primary.Local {
		ps.onceChosen = chosen
	}
	for _, route := range links.Routes(ps.Primary.Addr) {
		// Another address on the primary path's link adds nothing, unless the kernel has come to prefer it, as when the link is renumbered.
		if route.Link != ps.Primary.Link || route.Local == chosen && ps.onceChosen == ps.Primary.Local || links.Cost(ps.Primary) == uplink.Gone {
			add(route, primary.theirCost, primary.Offered)
		}
	}
	theirs := []netip.AddrPort{ps.Primary.Addr}
	addRemote := func(to netip.AddrPort, theirCost int, offered bool) {
		if !to.Addr().IsGlobalUnicast() || !ps.Allow(to.Addr()) || len(links.Routes(to)) == 0 ||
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
	tunnelled := !links.Offered(ps.Primary.Local)
	for _, a := range ps.Offer {
		if tunnelled || !ps.behindPrimary(a) {
			addRemote(netip.AddrPortFrom(a.Addr, ps.ListenPort), int(a.Cost), true)
		}
	}
	if tunnelled {
		for _, to := range remotes() {
			addRemote(to, 0, false)
		}
	}
	ps.OwnOffer = links.Offer(theirs)
}

// ReadmitPrimary makes the primary path's pair the last resort, if its address has left the peer's offer. A host does not offer all that work.
func (ps *Set) ReadmitPrimary() {
	if pr := ps.Pairs[0]; pr.theirCost == uplink.Gone && !pr.Offered {
		pr.theirCost = uplink.Gone - 1
	}
}

// behindPrimary reports whether an offered address is taken to be the primary path, before a
// NAT: the peer has no other of that family, and has not said that the primary path costs more.
func (ps *Set) behindPrimary(a wire.Address) bool {
	another := func(b wire.Address) bool { return b != a && b.Addr.Is4() == a.Addr.Is4() }
	return a.Addr.Is4() == ps.Primary.Addr.Addr().Is4() && !slices.ContainsFunc(ps.Offer, another) && int(a.Cost) >= ps.Pairs[0].theirCost
}

// Listening returns a route with the port that the peer listens on at that address.
// Routing rules that name a port mean that one, so all of a pair's paths are routed as it is.
func (ps *Set) Listening(route underlay.Path) underlay.Path {
	if route.Addr.Addr() == ps.Primary.Addr.Addr() {
		route.Addr = ps.Primary.Addr
	} else {
		route.Addr = netip.AddrPortFrom(route.Addr.Addr(), ps.ListenPort)
	}
	return route
}

func (ps *Set) Hops(route underlay.Path) []int {
	return ps.host.Links.Hops(ps.Listening(route), ps.ByBackups)
}

// drawn returns one of a pair's routes as it is to be tried.
func (ps *Set) drawn(route underlay.Path) underlay.Path {
	if !ps.ByHops {
		return route
	}
	return route.ByHop(ps.Hops(route))
}

// ListenPaths returns the paths between the listen ports for a round of a search, as a NAT or an ACL may admit no others.
// They are the primary path, its like by each next hop, and that of one of some other pairs, which take turns.
func (ps *Set) ListenPaths(pairs []*Pair, round int) []underlay.Path {
	routes := append(ps.Primary.ByOtherHops(ps.Hops(ps.Primary)), ps.Primary)
	if others := slices.DeleteFunc(slices.Clone(pairs), func(pr *Pair) bool { return pr == ps.Pairs[0] }); len(others) > 0 && round > 1 {
		routes = append(routes, others[round%len(others)].Route)
	}
	return routes
}

// WayBack returns the route of an answer to a message that came on a path.
func (ps *Set) WayBack(from underlay.Path) underlay.Path {
	back := ps.host.Links.Answer(ps.Listening(from))
	back.Addr = from.Addr
	return back
}

// OwnCost returns what our end of a route costs, for a probe to tell the peer.
func (ps *Set) OwnCost(route underlay.Path) uint8 {
	return uint8(ps.host.Links.Cost(ps.Listening(route)))
}

// Permitted reports whether anything at all may be sent on a route.
func (ps *Set) Permitted(route underlay.Path) bool {
	return route.Fixed() || ps.OwnCost(route) != uplink.Gone && ps.Allow(route.Addr.Addr()) && ps.host.Links.HoldsFor(ps.Listening(route), route.Addr.Port())
}

// Forbidden reports whether a lane must leave a route. The primary path's addresses may be ones that only the peer has chosen.
func (ps *Set) Forbidden(route underlay.Path) bool {
	if SamePair(route, ps.Primary) {
		return route != ps.Primary && !ps.Permitted(route)
	}
	return !ps.host.Links.Chosen(ps.Listening(route)) || !ps.Allow(route.Addr.Addr())
}

func (ps *Set) Cost(pr *Pair) int {
	if pr == nil || !pr.Route.Fixed() && !ps.Allow(pr.Route.Addr.Addr()) {
		return uplink.Unusable
	}
	links := ps.host.Links
	cost := links.PairCost(pr.Route, pr.theirCost)
	// With no private pair to tie with, the lower cost would only shut out the other public links.
	asPrivate := cost - uplink.PublicCost
	ties := func(other *Pair) bool {
		return other.Proved && !other.dead() && links.PairCost(other.Route, other.theirCost) == asPrivate
	}
	if links.JoinsPrivate(pr.Route) && slices.ContainsFunc(ps.Pairs, ties) {
		return asPrivate
	}
	return cost
}

func (ps *Set) CostOf(route underlay.Path) int {
	return ps.Cost(ps.PairOf(route)) + ps.Surcharge(route)
}

func (ps *Set) Surcharge(route underlay.Path) int {
	return ps.host.Links.Surcharge(ps.Listening(route))
}

// Learn notes the path that an authentic probe came on, and reports whether it is new and of use.
func (ps *Set) Learn(from underlay.Path, theirCost int, now mono.Time) bool {
	if from.Fixed() {
		return false
	}
	pr := ps.PairOf(from)
	if pr == nil { // a NAT may have taken back the addresses that earlier probes came from
		ps.Pairs = slices.DeleteFunc(ps.Pairs, func(old *Pair) bool {
			return old != ps.Pairs[0] && len(old.learnt) > 0 && !old.Offered && old.Silent(now.Add(-stalePair))
		})
	}
	if pr == nil && len(ps.Pairs) < maxPairs && !ps.Forbidden(from) {
		pr = ps.add(ps.Listening(from))
	}
	if pr == nil {
		return false
	}
	if pr == ps.Pairs[0] && !pr.Offered && pr.theirCost != theirCost {
		ps.links = nil // the primary path may not be the address that it was taken for
	}
	pr.theirCost = theirCost
	if !pr.Proved && len(pr.learnt) == 0 {
		pr.Retry = path.Backoff{} // the peer has just opened its firewall to us
	}
	return pr.learn(from, ps.learntLimit(), now) && pr.Filtered()
}

func (ps *Set) learntLimit() int { return max(MaxLearnt/len(ps.Pairs), minLearnt) }

// Asked notes a probe on a path.
func (ps *Set) Asked(p *path.Path, now mono.Time) {
	if pr := ps.PairOf(p.Route); pr != nil && pr.asked == 0 {
		pr.asked, pr.overdue = now, now.Add(p.RTT.Patience())
	}
}

// Answered notes that a route works.
func (ps *Set) Answered(route underlay.Path, now mono.Time) {
	if pr := ps.PairOf(route); pr != nil {
		if !pr.Proved {
			pr.Proved, pr.Retry = true, path.Backoff{At: pr.Retry.At}
		}
		if pr.asked = 0; route.Port != 0 && !pr.hasLearnt(route) { // one that the peer has opened says nothing of the rest
			pr.poolLost, pr.presumed = 0, false
		}
		// No probe can show a path whose other direction is dead, and the next search may need it.
		if pr.presumed && !route.SameEnds(pr.Route) && !pr.hasLearnt(route) {
			pr.learn(route, ps.learntLimit(), now)
		}
	}
}

// Filtered reports whether our pool does not seem to get through to the peer's primary path.
func (ps *Set) Filtered() bool { return ps.Pairs[0].Filtered() }

// Open returns the pairs that cost no more than a limit. The silent ones are left out, unless all are
// silent. While the limit shows that the base works, so is one that has been asked and has never answered.
func (ps *Set) Open(limit int, now mono.Time) []*Pair {
	open := slices.DeleteFunc(slices.Clone(ps.Pairs), func(pr *Pair) bool {
		return ps.Cost(pr) > limit || limit != AnyCost && !pr.Proved && pr.asked != 0
	})
	if slices.ContainsFunc(open, func(pr *Pair) bool { return !pr.Silent(now) }) {
		open = slices.DeleteFunc(open, func(pr *Pair) bool { return pr.Silent(now) })
	}
	return open
}

// Next returns up to n paths that are free and that want accepts, different ones each time, and shared evenly among some pairs.
func (ps *Set) Next(pairs []*Pair, n int, guess *path.RTT, want func(*path.Path) bool) []*path.Path {
	return ps.Draw(pairs, n, Unlimited, guess, nil, want)
}

// Spares is Next for paths that so many transfers may choose among.
func (ps *Set) Spares(pairs []*Pair, n, flows int, guess *path.RTT, now mono.Time, want func(*path.Path) bool) []*path.Path {
	return ps.Draw(pairs, n, ps.spare(flows, now), guess, nil, want)
}

// Draw is next, but keeps each pair within a limit. Paths that lose probes, or have been tried, come last.
func (ps *Set) Draw(pairs []*Pair, n int, limit Limit, guess *path.RTT, tried []*path.Path, want func(*path.Path) bool) (found []*path.Path) {
	if ps.Primary.Fixed() {
		return nil
	}
	take := func(route underlay.Path) bool {
		p := ps.Get(ps.drawn(route), guess)
		ok := route != ps.Primary && p.Route != ps.Primary && !p.InUse && !slices.Contains(found, p) && want(p)
		if ok {
			found = append(found, p)
		}
		return ok
	}
	spent := func(route underlay.Path) bool {
		return ps.losing(route) || slices.Contains(tried, ps.known.find(ps.drawn(route)))
	}
	first := ps.turn
	for i := range pairs {
		pr, left, ports := pairs[(first+i)%len(pairs)], len(pairs)-i, len(ps.host.Pool)
		if !pr.Proved || pr != ps.Pairs[0] && pr.asked != 0 && pr.asked <= pr.Tried { // from many ports, unanswered probes look like a scan
			ports = min(ports, PairTrials)
		}
		room := limit.sound
		for place := range pr.reach {
			if !ps.losing(pr.poolRoute(place, ports, ps.ListenPort)) {
				room--
			}
		}
		if pr == ps.Pairs[0] {
			room = min(room, limit.most-pr.reach)
			if limit.spare && ps.Closed() {
				ports = 0
			}
		}
		pr.draw((n-len(found)+left-1)/left, room, ports, ps.ListenPort, spent, take)
	}
	ps.turn += len(found)
	return found
}

func (ps *Set) losing(route underlay.Path) bool {
	p := ps.known.find(ps.drawn(route))
	return p != nil && p.Losing()
}

// Cross returns up to n free paths between the two hosts' pools. Where most of the network's paths are dead, one pool reaches too few for every lane.
func (ps *Set) Cross(pairs []*Pair, n int, guess *path.RTT) (found []*path.Path) {
	for _, pr := range pairs {
		for _, route := range pr.crossRoutes(n/len(pairs), len(ps.host.Pool), ps.host.Random) {
			if p := ps.Get(ps.drawn(route), guess); !p.InUse {
				found = append(found, p)
			}
		}
	}
	return found
}

// Unopened returns up to n free paths from our pool to some of the peer's ports, for which our NAT holds no session.
func (ps *Set) Unopened(ports []uint16, n int, guess *path.RTT) (found []*path.Path) {
	for i := 0; i < len(ports)*len(ps.host.Pool) && len(found) < n; i++ {
		route := ps.ToPort(ports[i%len(ports)])
		if route.Port = i / len(ports); ps.host.Sessions.holds(route) {
			continue
		}
		if p := ps.Get(ps.drawn(route), guess); !p.InUse {
			found = append(found, p)
		}
	}
	return found
}

// NextPoolRoute returns the next route from our pool to the peer's primary path. That is a new one while the limit allows.
func (ps *Set) NextPoolRoute(limit Limit) underlay.Path {
	pr := ps.Pairs[0]
	return ps.drawn(pr.nextPoolRoute(pr.reach < min(limit.sound, limit.most), len(ps.host.Pool), ps.ListenPort))
}

// ToPort returns the route from our listen port to one of the peer's pool, at its primary address.
func (ps *Set) ToPort(port uint16) underlay.Path {
	route := ps.Primary
	route.Port, route.Addr = 0, netip.AddrPortFrom(route.Addr.Addr(), port)
	return route
}

// Standby returns the routes that are kept open in our NAT for the peer to send on, or to fall back on. If there are no spares yet, and
// mayOpen allows, it draws n and has open tell the peer of each. Spares are left out while their sessions will outlast as long a wait again.
func (ps *Set) Standby(n int, mayOpen func() bool, open func(underlay.Path), now mono.Time) (kept []underlay.Path) {
	pr := ps.Pairs[0]
	if pr.standby == nil && mayOpen() {
		for place := 0; place < len(ps.host.Pool) && len(pr.standby) < n; place++ {
			pr.reach = max(pr.reach, place+1)
			if route := ps.drawn(ps.poolRoute(place)); route != ps.Primary {
				pr.standby = append(pr.standby, route)
				open(route)
			}
		}
	}
	if pr.refreshed == 0 || now.Sub(pr.refreshed) >= TrustedLife/2 {
		kept, pr.refreshed = slices.Clone(pr.standby), now
	}
	if in := ps.WayIn(); ps.OwnNAT != wire.NoNAT && !in.SameEnds(ps.Primary) && !slices.Contains(kept, in) {
		kept = append(kept, in)
	}
	return slices.DeleteFunc(kept, func(route underlay.Path) bool { return !ps.Permitted(route) })
}

// ForgetStandby has the next call of Standby draw anew.
func (ps *Set) ForgetStandby() { ps.Pairs[0].standby = nil }

// Expedite lets the next Refresh run at once.
func (ps *Set) Expedite() { ps.refreshes = path.Backoff{} }

// poolRoute returns a route from our pool to the peer's primary address, by its place in the order.
func (ps *Set) poolRoute(place int) underlay.Path {
	return ps.Pairs[0].poolRoute(place, len(ps.host.Pool), ps.ListenPort)
}

// Succeed takes over from the Set of a tunnel that is being replaced, so that the same NAT sessions serve both.
func (ps *Set) Succeed(old *Set, now mono.Time) {
	ps.Declare(old.ListenPort, old.Offer)
	ps.Reflect(old.Peer)
	ps.Inherit(old.Save(), now)
	if pr, was := ps.Pairs[0], old.Pairs[0]; ps.OwnNAT != wire.NoNAT || old.Closed() {
		pr.first, pr.reach, ps.searchPorts = was.first, was.reach, old.searchPorts
	}
}
