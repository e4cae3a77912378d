package candidates

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Each path that is sent on holds a session in any NAT on the way. This file bounds them. journal/nat-sessions.md has the arithmetic.

const (
	// Each transfer is worth pathsPerFlow, of which poolPerFlow lead to the sender's listen port. Eight transfers then
	// miss one of eight hashed routes once in 200 times. Fewer than minFlows count as so many.
	pathsPerFlow, poolPerFlow, minFlows = 7, 4, 4
	// leastPool is how many of our pool's ports any peer may have. With the primary path, that is 16 to one port.
	leastPool = poolPerFlow*minFlows - 1
	// SearchPaths are tried for a path that is only degraded. They miss the one good route of eight once in 120 times.
	SearchPaths = 36
	// plainSearch is about how many any unanswered search opens. Where the ration is larger, each of two rounds opens up to
	// wideRound more. All then miss the one good route of eight, in one direction or the other, once in 500 times.
	plainSearch, wideRound = 48, 176
	// redraws at a time, once a second, use up the default ration.
	redraws = 2
	// sessionLife is how long an unused session counts. Linux keeps an unanswered one for so long.
	sessionLife = 30 * time.Second
	noLimit     = 1 << 16
)

// Limit bounds how many of our pool's ports a pair sends from.
type Limit struct {
	// sound leaves out those that lose probes, and most does not. Only the primary path's pair, whose NAT is known, has a most.
	sound, most int
	// spare says that the paths are only for speed, so that ports which the peer's NAT keeps out are not worth trying.
	spare bool
}

// Unlimited is for an outage. A tunnel is worth every session that the NAT will give.
var Unlimited = Limit{sound: noLimit, most: noLimit}

// Relaxed is for a search that has found nothing to try within a Limit. It keeps only what a known NAT calls for.
func (l Limit) Relaxed() Limit { return Limit{sound: noLimit, most: l.most} }

// Token is for a peer that answers, and whose NAT keeps out our pool. More probes would only count against paths that it opens later.
func (l Limit) Token() Limit { return Limit{sound: l.sound, most: min(l.most, EarlyPorts)} }

// forFlows returns how many paths so many transfers are worth.
func forFlows(flows int) int { return pathsPerFlow * max(flows, minFlows) }

// ForSpeed returns how many paths a peer is asked to open for so many transfers. width is how many the scheduler has proved
// a use for. Slow start is over before that proof, so some are opened on trust.
func ForSpeed(flows, width int) int {
	const least = 18
	return min(forFlows(flows), max(width, least, min(flows*least/minFlows, SearchPaths)))
}

// Brief returns the Limit of a young search by so many lanes. Most are false alarms, raised by a host's stall
// or a full queue, and must make do with the paths that are open. overdue says that the first rounds have brought nothing.
func (ps *Set) Brief(lanes int, overdue bool, now mono.Time) Limit {
	const spareSessions = 7
	sound := max(2*lanes-1, leastPool)
	most := ps.Lasting(lanes, now).most
	if ps.OwnNAT != wire.NoNAT && ps.requests.named >= spareSessions { // the paths to the peer's pool are the spares
		most = min(most, max(sound, ps.Pairs[0].reach))
	}
	if ps.OwnNAT == wire.NoNAT || overdue {
		sound += spareSessions
	}
	return Limit{sound: sound, most: most}
}

// Lasting returns the Limit of a search that goes on while the tunnel still works.
func (ps *Set) Lasting(lanes int, now mono.Time) Limit {
	return Limit{sound: noLimit, most: max(leastPool, ps.afford(max(2*lanes, SearchPaths)-1-ps.requests.named, now))}
}

// Widening returns how many paths to add to a late round of an unanswered search. Behind a NAT that changes ports, the peer
// can answer only on a path that it has heard, so one must work in both directions.
func (ps *Set) Widening(now mono.Time) int {
	if ps.OwnNAT != wire.ChangesPorts {
		return 0
	}
	return min(max(0, ps.room(now)-plainSearch), wideRound)
}

// Redraw returns a few more routes to try from behind a NAT, as far as the ration allows, for a peer that a whole search has not found.
// They go round the pool slowly enough for their sessions to end. A NAT that changes ports then gives each another way through the network.
func (ps *Set) Redraw(now mono.Time) (routes []underlay.Path) {
	if ps.OwnNAT == wire.NoNAT {
		return nil
	}
	pr, n := ps.Pairs[0], min(redraws, ps.room(now))
	for tries := len(ps.host.Pool); tries > 0 && len(routes) < n; tries-- {
		pr.redrawn++ // searches begin at the other end of the order
		if route := ps.drawn(ps.poolRoute(len(ps.host.Pool) - 1 - pr.redrawn%len(ps.host.Pool))); ps.Unused(route) {
			routes = append(routes, route)
		}
	}
	return routes
}

// spare returns the Limit on the paths that so many transfers choose among.
func (ps *Set) spare(flows int, now mono.Time) Limit {
	want := leastPool
	if flows > 0 {
		want = forFlows(flows) - 1
	}
	return Limit{sound: noLimit, most: ps.afford(want, now), spare: true}
}

// afford returns how many pool ports the primary path's pair may send from, if it has use for so many.
func (ps *Set) afford(want int, now mono.Time) int {
	if ps.OwnNAT == wire.NoNAT {
		return noLimit
	}
	room := ps.room(now)
	return min(want, ps.Pairs[0].reach+room)
}

// session is one of our ports, by its slot, and where it has sent to.
type session struct {
	port int
	to   netip.AddrPort
}

// Sessions is what a host holds in a NAT that changes ports, beside its tunnels' primary paths. A gateway
// that rations sessions gives each host a block of its ports, so one that keeps ports is taken to have no ration.
type Sessions struct {
	// Max is lanes.nat.sessions.
	Max   int
	used  map[session]mono.Time
	swept mono.Time
}

// Len returns how many have been used within sessionLife.
func (s *Sessions) Len(now mono.Time) int {
	if now.Sub(s.swept) >= time.Second {
		s.swept = now
		maps.DeleteFunc(s.used, func(_ session, used mono.Time) bool { return now.Sub(used) > sessionLife })
	}
	return len(s.used)
}

func (s *Sessions) holds(route underlay.Path) bool {
	return s.used[session{route.Port, route.Addr}] != 0
}

// Unused reports whether our NAT has no session for a route to the peer's primary address.
func (ps *Set) Unused(route underlay.Path) bool {
	return !ps.host.Sessions.holds(route) && !route.SameEnds(ps.Primary) && !slices.ContainsFunc(ps.Pairs[0].standby, route.SameEnds)
}

// Sent notes that something has left on a route.
func (ps *Set) Sent(route underlay.Path, now mono.Time) {
	if ps.OwnNAT != wire.ChangesPorts || !SamePair(route, ps.Primary) || route.SameEnds(ps.Primary) {
		return
	}
	s := &ps.host.Sessions
	if s.Len(now) == 0 {
		s.used = map[session]mono.Time{}
	}
	s.used[session{route.Port, route.Addr}] = now
}

// room returns how many more sessions the host may take. The pool's ports whose sessions have expired must be afforded anew.
func (ps *Set) room(now mono.Time) int {
	if ps.OwnNAT != wire.ChangesPorts {
		return noLimit
	}
	s, pr := &ps.host.Sessions, ps.Pairs[0]
	held := s.Len(now)
	for pr.reach > 0 && !s.holds(ps.poolRoute(pr.reach-1)) {
		pr.reach--
	}
	return max(0, s.Max-held)
}
