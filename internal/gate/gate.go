// Package gate keeps packets while it is not known which tunnel works, since a sealed packet is lost with its tunnel.
// Those for an overlay address wait at its gate: unsealed, and ahead of the pacers and caps. See journal/gate.md.
//
// The type parameter Q is a queue that packets came from. They leave through that queue, so that each flow keeps its one stamp, and its cap.
package gate

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/turn"
)

const (
	maxGates = 8192
	// maxBytes is shared by all gates. Each may hold surePackets, and more while half the bytes are free.
	maxBytes    = 64 << 20
	surePackets = 100
	// maxNoTunnel bounds the packets for a host that may not exist.
	maxNoTunnel = 1024

	// wantedAgain is when a tunnel is asked for again, in case its handshake ended without a word. The gap then grows with the wait.
	wantedAgain = time.Second
)

// State follows from an address's primary tunnel and its path. The caller works it out for each call, so that no change of either can leave a gate shut.
type State uint8

const (
	// Open lets a packet pass, unless earlier ones of its queue are still being released.
	Open State = iota
	// NoTunnel lasts until Opened or Abandon. The Host is asked for one.
	NoTunnel
	// RelayShut lasts as long as the hold of the relay entry that the tunnel takes.
	RelayShut
	// Validating lasts until the tunnel, and its relay's, are known to work.
	Validating
	// Fenced lasts while the tunnel's data could pass that of an earlier one.
	Fenced
	// Draining only holds up a release. A drain would keep the packets sealed, and lose them if it failed.
	Draining
)

// Host is what a Set needs of the data path. Its functions are called under the Set's lock.
type Host struct {
	Overflows *bound.Counts
	Memory    *bound.Memory
	// Want asks for a tunnel, and returns false if nobody has heard.
	Want func(netip.Addr) bool
	// SharesRoute reports whether an address is a gateway that others may stand in for.
	SharesRoute func(netip.Addr) bool
	// Alarm asks for a call of Expire.
	Alarm func(mono.Time)
}

// Set is one host's gates. The lock under which the caller works out a State guards it, and is held for all methods but Expire.
type Set[Q comparable] struct {
	Host Host

	gates map[netip.Addr]*Gate[Q]
	bytes int
	// watched is the gates that Expire visits: all but those that wait only for Opened.
	watched turn.Waitlist[*Gate[Q]]
}

// Gate exists only while something waits at it.
type Gate[Q comparable] struct {
	addr netip.Addr
	// lines are never empty, and have so many packets in all.
	lines   []line[Q]
	packets int

	// asked is when a tunnel was first asked for, or 0, and again is when that may be repeated.
	asked, again mono.Time
	// hedged says that the route's other gateways have been called since.
	hedged bool
	// rerouted is when its packets were last offered to other gateways.
	rerouted mono.Time

	release release
	listed  bool // in Set.watched
}

type line[Q comparable] struct {
	queue   Q
	packets []Packet
}

// Packet is one read from a device, with its virtio header.
type Packet struct {
	Raw      []byte
	Segments int
}

// Addr returns the address that g's packets wait for.
func (g *Gate[Q]) Addr() netip.Addr { return g.addr }

// lineOf returns the index of q's line, or -1. The gate may be nil.
func (g *Gate[Q]) lineOf(q Q) int {
	if g == nil {
		return -1
	}
	return slices.IndexFunc(g.lines, func(l line[Q]) bool { return l.queue == q })
}

// Passes reports whether a packet of q need not wait at addr's gate.
func (s *Set[Q]) Passes(addr netip.Addr, state State, q Q) bool {
	return state == Open && s.gates[addr].lineOf(q) < 0
}

// Keep takes a copy of a packet that has not passed, or with the zero Packet only asks for a tunnel. It returns how many packets it has dropped.
func (s *Set[Q]) Keep(addr netip.Addr, state State, q Q, p Packet, now mono.Time) (dropped int) {
	if s.gates[addr] == nil && s.Host.Overflows.Full(bound.WaitingPackets, len(s.gates), maxGates) {
		return 1
	}
	g := s.gateOf(addr)
	s.ask(g, state, now)
	if needsTimer := state != NoTunnel || s.rerouteDue(g) != mono.Never; needsTimer && s.watched.Add(g, &g.listed) {
		s.Host.Alarm(now)
	}
	switch {
	case state == NoTunnel && g.asked == 0: // nobody knows of this gate, so nobody would remove it
		return 1 + s.remove(g)
	case p.Raw == nil:
	case !s.hasRoom(g, state, len(p.Raw)):
		return 1
	default:
		s.add(g, q, Packet{bytes.Clone(p.Raw), p.Segments})
	}
	return 0
}

// KeepFirst puts packets that have passed a gate back at the front of q's line. They have been in memory all along, so there is always room.
func (s *Set[Q]) KeepFirst(addr netip.Addr, q Q, packets []Packet) {
	g := s.gateOf(addr)
	for _, p := range packets {
		s.add(g, q, p)
	}
	line := &g.lines[g.lineOf(q)].packets
	*line = slices.Concat(packets, (*line)[:len(*line)-len(packets)])
	s.watched.Add(g, &g.listed)
}

func (s *Set[Q]) gateOf(addr netip.Addr) *Gate[Q] {
	if s.gates == nil {
		s.gates = map[netip.Addr]*Gate[Q]{}
	}
	if s.gates[addr] == nil {
		s.gates[addr] = &Gate[Q]{addr: addr}
	}
	return s.gates[addr]
}

func (s *Set[Q]) hasRoom(g *Gate[Q], state State, size int) bool {
	if state == NoTunnel && g.packets >= maxNoTunnel {
		return false
	}
	room := s.Host.Memory.Limit(maxBytes)
	if g.packets >= surePackets {
		room /= 2
	}
	return !s.Host.Overflows.Full(bound.WaitingPackets, s.bytes+size, room)
}

// ask has a tunnel made for a gate that lacks one, unless that has lately been asked.
func (s *Set[Q]) ask(g *Gate[Q], state State, now mono.Time) {
	if state == NoTunnel && now >= g.again && s.Host.Want(g.addr) {
		g.asked = cmp.Or(g.asked, now)
		g.again = now.Add(max(wantedAgain, 8*now.Sub(g.asked)))
	}
}

func (s *Set[Q]) add(g *Gate[Q], q Q, p Packet) {
	i := g.lineOf(q)
	if i < 0 {
		i, g.lines = len(g.lines), append(g.lines, line[Q]{queue: q})
	}
	g.lines[i].packets = append(g.lines[i].packets, p)
	g.packets++
	g.release.joined += p.Segments
	s.bytes += len(p.Raw)
}

// shorten leaves only rest in one of g's lines, from which taken have gone.
func (s *Set[Q]) shorten(g *Gate[Q], line int, taken, rest []Packet) {
	g.packets -= len(taken)
	for _, p := range taken {
		s.bytes -= len(p.Raw)
	}
	g.lines[line].packets = rest
	if len(rest) == 0 {
		g.lines = slices.Delete(g.lines, line, line+1)
	}
}

// remove returns how many packets g held.
func (s *Set[Q]) remove(g *Gate[Q]) int {
	n := g.packets
	for len(g.lines) > 0 {
		s.shorten(g, 0, g.lines[0].packets, nil)
	}
	if s.gates[g.addr] == g {
		delete(s.gates, g.addr)
	}
	return n
}

// Opened says that addr has been given a tunnel, and reports whether it has a gate. Expire is then due.
func (s *Set[Q]) Opened(addr netip.Addr) bool {
	g := s.gates[addr]
	if g != nil {
		g.asked, g.again, g.hedged = 0, 0, false
		s.watched.Add(g, &g.listed)
	}
	return g != nil
}

// Abandon takes the failure of a handshake with an address that has no tunnel, and returns how many packets it has dropped.
// If the first of them came after the handshake began, they are given one of their own.
func (s *Set[Q]) Abandon(addr netip.Addr, began mono.Time) (dropped int) {
	g := s.gates[addr]
	if g == nil || g.asked > began && s.Host.Want(addr) {
		return 0
	}
	return s.remove(g)
}

// Size returns how many packets wait.
func (s *Set[Q]) Size() (packets int) {
	for _, g := range s.gates {
		packets += g.packets
	}
	return packets
}
