package lanes

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/path"
	"laneway/internal/plane"
)

// pathSet is the paths to one peer, and the source of new ones. Those are our pool ports to the peer's
// listen.port, and the reverse of paths that the peer has probed, which are the only ones open when it is behind a NAT or firewall.
type pathSet struct {
	home plane.Path
	// listenPort is the one that the peer declares, and ports how many slots we have.
	listenPort uint16
	ports      int

	known  map[plane.Path]*path.Path
	learnt []plane.Path
	// poolCursor and learntCursor run on from call to call.
	poolCursor, learntCursor int
	// poolLost counts the pool paths handed out since one of them last answered.
	poolLost int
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
func (ps *pathSet) prune() {
	maps.DeleteFunc(ps.known, func(_ plane.Path, p *path.Path) bool { return !p.InUse })
	ps.known = maps.Clone(ps.known) // which gives back the room
}

// learn notes the reverse of a path that an authentic probe came on, and reports whether it was new.
func (ps *pathSet) learn(from plane.Path) bool {
	if slices.Contains(ps.learnt, from) {
		return false
	}
	ps.learnt = append(ps.learnt[max(0, len(ps.learnt)-maxLearnt+1):], from)
	return true
}

// answered notes that a route works.
func (ps *pathSet) answered(route plane.Path) {
	if route.Port != 0 {
		ps.poolLost = 0
	}
}

// walled reports whether our pool does not seem to get through.
func (ps *pathSet) walled() bool { return ps.poolLost > batchLanes }

// next returns up to n paths that are free and that want accepts, different ones each time.
func (ps *pathSet) next(n int, guess *path.RTT, want func(*path.Path) bool) (found []*path.Path) {
	if ps.home.Relay != nil {
		return nil
	}
	add := func(route plane.Path) bool {
		p := ps.get(route, guess)
		ok := route != ps.home && !p.InUse && !slices.Contains(found, p) && want(p)
		if ok {
			found = append(found, p)
		}
		return ok
	}
	learnt := func(n int) {
		for i := 0; i < len(ps.learnt) && len(found) < n; i++ {
			ps.learntCursor++
			add(ps.learnt[ps.learntCursor%len(ps.learnt)])
		}
	}
	if ps.walled() {
		learnt(n - n/4)
	}
	for i := 0; i < ps.ports && len(found) < n; i++ {
		if add(ps.nextPoolRoute()) {
			ps.poolLost++
		}
	}
	learnt(n)
	return found
}

// nextPoolRoute returns the next route from our pool. The peer's home is its listen.port as we
// see it, unless it answered from another port; so if that differs from what it declares, both are tried.
func (ps *pathSet) nextPoolRoute() plane.Path {
	ps.poolCursor++
	route := ps.home
	route.Port = ps.poolCursor % ps.ports
	if ps.listenPort != 0 && (ps.poolCursor+ps.poolCursor/ps.ports)%4 == 0 {
		route.Addr = netip.AddrPortFrom(route.Addr.Addr(), ps.listenPort)
	}
	return route
}
