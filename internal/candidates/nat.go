package candidates

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// minClosed of our pool's ports must have been kept out, for a peer that names no NAT to be taken to have a firewall.
const minClosed = 4

// Reflection returns what our Hello says of the primary path.
func (ps *Set) Reflection() wire.Reflection {
	if ps.Primary.Relay != nil {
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

// MayBeFiltered reports whether a NAT or firewall of our own may keep out all but the paths that we open, toward a peer that answers keepalives.
func (ps *Set) MayBeFiltered() bool {
	return ps.Primary.Relay == nil && ps.Peer.Seen.IsValid() && (ps.OwnNAT != wire.NoNAT || !ps.admitsPool)
}

// CanTestFilter reports whether a probe from the peer's pool would show that this host has neither, as in RFC 5780, section 4.4.
func (ps *Set) CanTestFilter(now mono.Time) bool {
	const longestSession = 5 * time.Minute
	return ps.OwnNAT == wire.NoNAT && (ps.toPool == 0 || now.Sub(ps.toPool) > longestSession)
}

// leadsToPool reports whether a route joins our listen port to the peer's pool.
func (ps *Set) leadsToPool(route underlay.Path) bool {
	return route.Port == 0 && SamePair(route, ps.Primary) && route.Addr != ps.Primary.Addr && route.Addr.Port() != ps.ListenPort
}

// InboundMayLapse reports whether the peer's base takes a session in our NAT that nothing else keeps open.
func (ps *Set) InboundMayLapse() bool {
	return ps.OwnNAT != wire.NoNAT && SamePair(ps.Inbound, ps.Primary) && !ps.Inbound.SameEnds(ps.Primary) && ps.Permitted(ps.Inbound)
}

// Samples returns a few routes from our pool, by which the peer can see how our NAT hands out its ports.
func (ps *Set) Samples() []underlay.Path {
	return []underlay.Path{ps.drawn(ps.poolRoute(0)), ps.drawn(ps.poolRoute(1))}
}

// OnlyWayIn reports whether a route is one that a peer behind a NAT has opened. A search does better to repeat it than to try our pool.
func (ps *Set) OnlyWayIn(route underlay.Path) bool {
	return ps.Pairs[0].presumed && ps.Pairs[0].hasLearnt(route)
}
