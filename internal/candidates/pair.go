package candidates

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/underlay"
)

// Pair is one of our addresses and one of the peer's, and the routes between them. Those are our pool ports to the peer's
// listen.port, and the reverse of paths that the peer has probed, which are the only ones open when it is behind a NAT or firewall.
type Pair struct {
	// Route is the one between the listen ports.
	Route underlay.Path
	// theirCost is what the peer says that its end costs. offered says that its Hello has the address.
	theirCost int
	Offered   bool
	// Proved says that it is the primary path, or that a probe on it has been echoed.
	Proved bool

	learnt []learnt
	// shown is the latest of theirs.
	shown mono.Time
	// standby has the routes that we keep open for the peer to learn. They were last due a punch at refreshed.
	standby   []underlay.Path
	refreshed mono.Time
	// The pool's routes are in an order that begins at the slot first. Each that is sent on holds a session in any NAT
	// or firewall on the way, so draws go round the first reach of them, and reach further only when those will not do.
	first, reach int
	// poolCursor, learntCursor and redrawn run on from call to call.
	poolCursor, learntCursor, redrawn int
	// poolLost counts the pool routes handed out since one of them last answered.
	poolLost int
	// presumed says that the peer has named a NAT, and none has answered since.
	presumed bool

	// asked is when the first probe left that none has been answered since, or 0. Its answer is overdue at overdue.
	asked, overdue mono.Time
	// Retry spaces out the trials of a pair that is not in use. The last of them left at Tried.
	Retry  path.Backoff
	Trials []*path.Path
	Tried  mono.Time
	// Narrow counts the trials in a row that have answered, but not at full size.
	Narrow int
}

// learnt is the reverse of a path that the peer has probed: in ICE's terms, a pair with a peer-reflexive candidate.
type learnt struct {
	route underlay.Path
	// shown is when a probe last came by it. drawn says that it has been handed out since it was new, or had long been idle.
	shown mono.Time
	drawn bool
}

// SamePair reports whether two routes join the same two addresses.
func SamePair(a, b underlay.Path) bool { return a.Local == b.Local && a.Addr.Addr() == b.Addr.Addr() }

// Silent reports whether no port has answered for longer than any timeout.
func (pr *Pair) Silent(now mono.Time) bool { return pr.asked != 0 && now > pr.overdue }

// dead reports whether it was already Silent at its last trial, and still is. One overdue probe may be chance, and a trial comes only once lanes can do without it.
func (pr *Pair) dead() bool { return pr.Silent(pr.Tried) }

// Answering reports whether the latest probes, and the latest from our pool, have been answered.
func (pr *Pair) Answering() bool { return pr.asked == 0 && pr.poolLost == 0 }

// Filtered reports whether our pool does not seem to get through.
func (pr *Pair) Filtered() bool { return pr.poolLost > maxPoolLost }

// learn notes the reverse of a path that an authentic probe came on, and reports whether it was new.
func (pr *Pair) learn(from underlay.Path, limit int, now mono.Time) bool {
	pr.shown = now
	if i := slices.IndexFunc(pr.learnt, func(l learnt) bool { return l.route == from }); i >= 0 {
		l := &pr.learnt[i]
		l.shown, l.drawn = now, l.drawn && now.Sub(l.shown) <= TrustedLife
		return false
	}
	pr.learnt = append(pr.learnt[max(0, len(pr.learnt)-limit+1):], learnt{route: from, shown: now})
	return true
}

func (pr *Pair) hasLearnt(route underlay.Path) bool {
	return slices.ContainsFunc(pr.learnt, func(l learnt) bool { return route.SameEnds(l.route) })
}

// draw passes routes to take, different ones each time, until it has taken n. It adds no more than room to those
// that hold sessions, and only when the rest are spent or refused.
func (pr *Pair) draw(n, room, ports int, listenPort uint16, spent, take func(underlay.Path) bool) {
	learnt := func(leave int) {
		for i := 0; i < len(pr.learnt) && n > leave; i++ {
			if pr.learntCursor++; take(pr.learnt[pr.learntCursor%len(pr.learnt)].route) {
				n--
			}
		}
	}
	pool := func(tries int, extend, evenSpent bool) {
		for ; tries > 0 && n > 0; tries-- {
			if route := pr.nextPoolRoute(extend, ports, listenPort); (evenSpent || !spent(route)) && take(route) {
				n, pr.poolLost = n-1, pr.poolLost+1
			}
		}
	}
	if pr.Filtered() {
		leave := n / 4
		for i := 0; i < len(pr.learnt) && n > min(leave, 1); i++ { // those that the peer has just opened come first
			if l := &pr.learnt[i]; !l.drawn && pr.shown.Sub(l.shown) <= TrustedLife && take(l.route) {
				l.drawn, n = true, n-1
			}
		}
		learnt(leave)
	}
	pool(min(pr.reach, ports), false, false)
	pool(min(room, ports-pr.reach), true, true)
	pool(min(pr.reach, ports), false, true)
	learnt(0)
}

// nextPoolRoute returns the next of the routes within reach, or else extends that by one.
func (pr *Pair) nextPoolRoute(extend bool, ports int, listenPort uint16) underlay.Path {
	switch {
	case pr.reach >= ports:
		pr.poolCursor++
	case extend:
		pr.poolCursor, pr.reach = pr.reach, pr.reach+1
	default:
		pr.poolCursor = (pr.poolCursor + 1) % pr.reach
	}
	return pr.poolRoute(pr.poolCursor, ports, listenPort)
}

// poolRoute returns a route by its place in the order. The peer's primary path is its listen.port as we
// see it, unless it answered from another port; so if that differs from what it declares, both are tried.
func (pr *Pair) poolRoute(place, ports int, listenPort uint16) underlay.Path {
	route := pr.Route
	route.Port = (pr.first + place) % ports
	if listenPort != 0 && (place+place/ports)%4 == 3 {
		route.Addr = netip.AddrPortFrom(route.Addr.Addr(), listenPort)
	}
	return route
}

// firstPorts returns the numbers of the pool's ports that come first in the order.
func (pr *Pair) firstPorts(numbers []uint16) (ports []uint16) {
	for place := range min(MaxSearchPorts, len(numbers)) {
		if slot := pr.poolRoute(place, len(numbers), 0).Port; slot != 0 {
			ports = append(ports, numbers[slot])
		}
	}
	return ports
}

// crossRoutes returns up to n routes from our pool to the ports that the peer has probed from, other than its listen port.
func (pr *Pair) crossRoutes(n, ports int, random *rand.Rand) (routes []underlay.Path) {
	theirs := slices.DeleteFunc(slices.Clone(pr.learnt), func(l learnt) bool { return l.route.Addr == pr.Route.Addr })
	for len(routes) < n && len(theirs) > 0 {
		route := theirs[random.IntN(len(theirs))].route
		route.Port = random.IntN(ports)
		routes = append(routes, route)
	}
	return routes
}
