package candidates

import (
	"hash/crc32"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// minClosed of our pool's ports must have been kept out, for a peer that names no NAT to be taken to have a firewall.
const minClosed = 4

// Reflection returns what our Hello says of the primary path.
func (ps *Set) Reflection() wire.Reflection {
	if ps.Primary.Fixed() {
		return wire.Reflection{}
	}
	return wire.Reflection{Seen: ps.Primary.Addr, NAT: ps.OwnNAT}
}

// Reflect takes what the peer's Hello says of it.
func (ps *Set) Reflect(r wire.Reflection) {
	if r.NAT != wire.NoNAT && ps.Peer.NAT == wire.NoNAT {
		ps.Pairs[0].presumeClosed()
	}
	switch ps.Peer = r; {
	case !r.Seen.IsValid() || ps.host.Owns(r.Seen.Addr()):
		ps.OwnNAT = wire.NoNAT
	case r.Seen.Port() == ps.host.Pool[0] || r.Seen.Port() == ps.host.Pool[ps.Primary.Port]:
		ps.OwnNAT = wire.KeepsPorts
	default:
		ps.OwnNAT = wire.ChangesPorts
	}
	ps.fixOrder()
}

// fixOrder has every tunnel to a peer, in any process, begin at the same place in the pool, if a NAT on the way may ration its sessions.
// An order that has been drawn on stays, as its ports already hold sessions.
func (ps *Set) fixOrder() {
	if ps.OwnNAT != wire.ChangesPorts && ps.Peer.NAT != wire.ChangesPorts {
		return
	}
	first := 1 + int(crc32.ChecksumIEEE(ps.Primary.Addr.Addr().AsSlice())>>16^uint32(ps.Primary.Addr.Port()))%len(ps.host.Pool)
	if pr := ps.Pairs[0]; pr.first != first && pr.reach <= 1 {
		pr.first = first
		ps.searchPorts = pr.firstPorts(ps.host.Pool)
	}
}

// presumeClosed takes a pair to admit only the paths that the peer opens, until one from our pool is answered.
func (pr *Pair) presumeClosed() { pr.poolLost, pr.presumed = maxPoolLost+1, true }

// Closed reports whether there is evidence that only the paths which the peer opens reach it.
// Filtered is also true while the first answers are still on their way.
func (ps *Set) Closed() bool {
	pr, closed := ps.Pairs[0], 0
	if !pr.Filtered() {
		return false
	}
	for place := range pr.reach {
		if p := ps.known.find(ps.drawn(ps.poolRoute(place))); p != nil && p.Answered == 0 && p.Losing() {
			closed++
		}
	}
	return pr.presumed || closed >= minClosed
}

// MixedNATs reports whether one host's NAT keeps ports and the other's changes them, so that only a scan can open a way between them.
func (ps *Set) MixedNATs() bool {
	return ps.OwnNAT != wire.NoNAT && ps.Peer.NAT != wire.NoNAT && ps.OwnNAT != ps.Peer.NAT
}

// NeedsScan reports whether our own NAT keeps out the peer's pool, whose ports its NAT changes, so that no request can name them.
func (ps *Set) NeedsScan(now mono.Time) bool {
	_, fromListen := ps.opened(now)
	return ps.OwnNAT == wire.KeepsPorts && ps.Peer.NAT == wire.ChangesPorts && fromListen < minClosed
}

// AdjacentPorts reports whether the peer has been seen at several ports, all close to that of its primary path.
func (ps *Set) AdjacentPorts() bool {
	furthest := 0
	for _, l := range ps.Pairs[0].learnt {
		gap := int(l.route.Addr.Port()) - int(ps.Primary.Addr.Port())
		furthest = max(furthest, gap, -gap)
	}
	return furthest > 0 && furthest <= wire.AdjacentPorts
}

// Alternates returns the first paths that a peer behind a NAT has shown. They are the spares that it keeps open, if it does.
func (ps *Set) Alternates() (routes []underlay.Path) {
	const mostSpares = 3
	if pr := ps.Pairs[0]; pr.presumed {
		for _, l := range pr.learnt {
			if len(routes) < mostSpares && !l.route.SameEnds(ps.Primary) {
				routes = append(routes, l.route)
			}
		}
	}
	return routes
}

// WayIn returns the reverse of the path by which the peer last sent.
func (ps *Set) WayIn() underlay.Path {
	if SamePair(ps.Inbound, ps.Primary) && ps.Permitted(ps.Inbound) {
		return ps.Inbound
	}
	return ps.Primary
}

// OnlyWayIn reports whether a route is one that a peer behind a NAT has opened. A search does better to repeat it than to try our pool.
func (ps *Set) OnlyWayIn(route underlay.Path) bool {
	return ps.Pairs[0].presumed && ps.Pairs[0].hasLearnt(route)
}
