package gate

import (
	"net/netip"
	"time"

	"laneway/internal/mono"
)

const (
	// Once a gateway has been awaited for gatewayLead, the route's others are called. They stand in only after
	// gatewayPatience, as a connection that begins behind one gateway's NAT cannot move to another's.
	gatewayLead     = 150 * time.Millisecond
	gatewayPatience = 2 * time.Second
	// restartPatience is how long a connection waits for a gateway that has lost its tunnel.
	restartPatience = 1200 * time.Millisecond
)

// Hedge reports whether a gateway has been awaited for so long that the route's others should be called, and notes that.
func (s *Set[Q]) Hedge(addr netip.Addr, now mono.Time) bool {
	g := s.gates[addr]
	if g == nil || now.Sub(g.asked) < gatewayLead {
		return false
	}
	g.hedged = true
	return true
}

// MayYetAnswer reports whether such a gateway's new flows still wait for it, though another has answered.
func (s *Set[Q]) MayYetAnswer(addr netip.Addr, now mono.Time) bool {
	g := s.gates[addr]
	return g != nil && g.hedged && now.Sub(g.asked) < gatewayPatience
}

// Overdue reports whether a gateway has been awaited for too long to be only restarting.
func (s *Set[Q]) Overdue(addr netip.Addr, now mono.Time) bool {
	g := s.gates[addr]
	return g != nil && g.asked != 0 && now.Sub(g.asked) >= restartPatience
}

// rerouteDue returns when the next wait for g's gateway ends. After the last, a stand-in may still answer late.
func (s *Set[Q]) rerouteDue(g *Gate[Q]) mono.Time {
	if g.asked == 0 || !s.Host.SharesRoute(g.addr) {
		return mono.Never
	}
	for _, wait := range []time.Duration{gatewayLead, restartPatience, gatewayPatience} {
		if due := g.asked.Add(wait); due > g.rerouted {
			return due
		}
	}
	return g.rerouted.Add(gatewayLead)
}

// Reroute returns the queues that have packets at g, once each time that such a wait ends.
func (s *Set[Q]) Reroute(g *Gate[Q], now mono.Time) (queues []Q) {
	if s.rerouteDue(g) <= now {
		g.rerouted = now
		for _, line := range g.lines {
			queues = append(queues, line.queue)
		}
	}
	return queues
}

// Take removes some of q's packets from a gateway's gate, for another gateway to carry.
func (s *Set[Q]) Take(addr netip.Addr, q Q, wanted func(Packet) bool) (taken []Packet) {
	g := s.gates[addr]
	line := g.lineOf(q)
	if line < 0 {
		return nil
	}
	var rest []Packet
	for _, p := range g.lines[line].packets {
		if wanted(p) {
			taken = append(taken, p)
		} else {
			rest = append(rest, p)
		}
	}
	s.shorten(g, line, taken, rest)
	return taken
}
