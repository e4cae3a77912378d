package lanes

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// pair is one of our addresses and one of the peer's, and the routes between them. Those are our pool ports to the peer's
// listen.port, and the reverse of paths that the peer has probed, which are the only ones open when it is behind a NAT or firewall.
type pair struct {
	// route is the one between the listen ports.
	route plane.Path
	// theirCost is what the peer says that its end costs. offered says that its Hello has the address.
	theirCost int
	offered   bool
	// proved says that it is the primary path, or that a probe on it has been echoed.
	proved bool

	learnt []plane.Path
	// standby has the routes that we keep open for the peer to learn.
	standby []plane.Path
	// The pool's routes are in an order that begins at the slot first. Each that is sent on holds a session in any NAT
	// or firewall on the way, so draws go round the first reach of them, and reach further only when those will not do.
	first, reach int
	// poolCursor and learntCursor run on from call to call.
	poolCursor, learntCursor int
	// poolLost counts the pool routes handed out since one of them last answered.
	poolLost int

	// asked is when the first probe left that none has been answered since, or 0. Its answer is overdue at overdue.
	asked, overdue mono.Time
	// retry spaces out the trials of a pair that is not in use. The last of them left at tried.
	retry  path.Backoff
	trials []*path.Path
	tried  mono.Time
	// narrow counts the trials in a row that have answered, but not at full size.
	narrow int
}

func samePair(a, b plane.Path) bool { return a.Local == b.Local && a.Addr.Addr() == b.Addr.Addr() }

// silent reports whether no port has answered for longer than any timeout.
func (pr *pair) silent(now mono.Time) bool { return pr.asked != 0 && now > pr.overdue }

// filtered reports whether our pool does not seem to get through.
func (pr *pair) filtered() bool { return pr.poolLost > batchLanes }

// learn notes the reverse of a path that an authentic probe came on, and reports whether it was new.
func (pr *pair) learn(from plane.Path, limit int) bool {
	if slices.Contains(pr.learnt, from) {
		return false
	}
	pr.learnt = append(pr.learnt[max(0, len(pr.learnt)-limit+1):], from)
	return true
}

// draw passes routes to take, different ones each time, until it has taken n. It adds no more than room to those
// that hold sessions, and only when the rest are spent or refused.
func (pr *pair) draw(n, room, ports int, listenPort uint16, spent, take func(plane.Path) bool) {
	learnt := func(leave int) {
		for i := 0; i < len(pr.learnt) && n > leave; i++ {
			if pr.learntCursor++; take(pr.learnt[pr.learntCursor%len(pr.learnt)]) {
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
	if pr.filtered() {
		learnt(n / 4)
	}
	pool(min(pr.reach, ports), false, false)
	pool(min(room, ports-pr.reach), true, true)
	pool(min(pr.reach, ports), false, true)
	learnt(0)
}

// nextPoolRoute returns the next of the routes within reach, or else extends that by one.
func (pr *pair) nextPoolRoute(extend bool, ports int, listenPort uint16) plane.Path {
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
func (pr *pair) poolRoute(place, ports int, listenPort uint16) plane.Path {
	route := pr.route
	route.Port = (pr.first + place) % ports
	if listenPort != 0 && (place+place/ports)%4 == 3 {
		route.Addr = netip.AddrPortFrom(route.Addr.Addr(), listenPort)
	}
	return route
}

// firstPorts returns the numbers of the pool's ports that come first in the order.
func (pr *pair) firstPorts(numbers []uint16) (ports []uint16) {
	for place := range min(maxSearchPorts, len(numbers)) {
		if slot := pr.poolRoute(place, len(numbers), 0).Port; slot != 0 {
			ports = append(ports, numbers[slot])
		}
	}
	return ports
}

// crossRoutes returns up to n routes from our pool to the ports that the peer has probed from, other than its listen port.
func (pr *pair) crossRoutes(n, ports int, random *rand.Rand) (routes []plane.Path) {
	theirs := slices.DeleteFunc(slices.Clone(pr.learnt), func(route plane.Path) bool { return route.Addr == pr.route.Addr })
	for len(routes) < n && len(theirs) > 0 {
		route := theirs[random.IntN(len(theirs))]
		route.Port = random.IntN(ports)
		routes = append(routes, route)
	}
	return routes
}
