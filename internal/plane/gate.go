package plane

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// A sealed packet is lost with its tunnel. So while it is not known which tunnel works, the packets for
// an overlay address wait at its gate: unsealed, and ahead of the pacers and caps. See journal/gate.md.

const (
	maxGates = 8192
	// maxGateBytes is shared by all gates. Each may hold surePackets, and more while half the bytes are free.
	maxGateBytes = 64 << 20
	surePackets  = 100
	// maxNoTunnel bounds the packets for a host that may not exist.
	maxNoTunnel = 1024

	// wantedAgain is when EventWanted is repeated, in case its handshake ended without a word. The gap then grows with the wait.
	wantedAgain = time.Second
	// Once a gateway has been awaited for gatewayLead, the route's others are called. They stand in only after
	// gatewayPatience, as a connection that begins behind one gateway's NAT cannot move to another's.
	gatewayLead     = 150 * time.Millisecond
	gatewayPatience = 2 * time.Second
)

// gateState follows from an address's primary tunnel and its path, so that no change of either can leave a gate shut.
type gateState uint8

const (
	// gateOpen lets a packet pass, unless earlier ones of its queue are still being released.
	gateOpen gateState = iota
	// gateNoTunnel lasts until SetPrimary or Abandon. It raises EventWanted.
	gateNoTunnel
	// gateRelayShut lasts as long as the Hold of the relay entry that the tunnel takes.
	gateRelayShut
	// gateValidating lasts until the tunnel, and its relay's, are Validated. It raises EventUnvalidated.
	gateValidating
	// gateFenced lasts as long as the tunnel's Fence.
	gateFenced
)

// gate exists only while something waits at it. The directory's lock guards it.
type gate struct {
	addr netip.Addr
	// lines are never empty.
	lines   []gateLine
	packets int

	// asked is when EventWanted was first raised, and again when it may be repeated.
	asked, again mono.Time
	hedged       bool
	// rerouted is when its packets were last offered to other gateways.
	rerouted mono.Time

	release gateRelease
	listed  bool // in directory.watched
}

// gateLine is one queue's packets. They leave through that queue, so that each flow keeps its one stamp, and its cap.
type gateLine struct {
	queue   *Ingress
	packets []gated
}

type gated struct {
	raw      []byte // with its virtio header
	segments int
}

// state returns that of addr's gate, with the tunnel that is to be validated, if any.
func (d *directory) state(addr netip.Addr, now mono.Time) (gateState, *Tunnel) {
	t := d.primaries[addr]
	if t == nil {
		return gateNoTunnel, nil
	}
	if path := t.route(); path.Relay != nil {
		entry, held := relayOf(path).InUse(now)
		if held {
			return gateRelayShut, nil
		}
		if !entry.hop.valid() {
			return gateValidating, entry.hop
		}
	}
	if !t.valid() {
		return gateValidating, t
	}
	if t.validation.fenced.Load() {
		return gateFenced, nil
	}
	return gateOpen, nil
}

// lineOf returns the index of q's line, or -1. The gate may be nil.
func (g *gate) lineOf(q *Ingress) int {
	if g == nil {
		return -1
	}
	return slices.IndexFunc(g.lines, func(l gateLine) bool { return l.queue == q })
}

// lookup returns addr's primary tunnel, and whether a packet of q may pass its gate.
func (d *directory) lookup(addr netip.Addr, q *Ingress, now mono.Time) (t *Tunnel, passes bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	state, _ := d.state(addr, now)
	return d.primaries[addr], state == gateOpen && d.gates[addr].lineOf(q) < 0
}

// await keeps a copy of q's packet at addr's gate, or with no packet only asks for what the gate lacks.
// If the packet may pass after all, it returns the tunnel instead.
func (p *Plane) await(addr netip.Addr, q *Ingress, b gated, now mono.Time) *Tunnel {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.gates[addr]
	state, unvalidated := d.state(addr, now)
	if state == gateOpen && g.lineOf(q) < 0 {
		return d.primaries[addr]
	}
	if g == nil {
		if p.Overflows.Full(bound.WaitingPackets, len(d.gates), maxGates) {
			p.drop(DropNoTunnel, 1)
			return nil
		}
		g = &gate{addr: addr}
		d.gates[addr] = g
	}
	p.ask(g, state, unvalidated, now)
	if (state != gateNoTunnel || p.rerouteDue(g) != mono.Never) && d.watched.Add(g, &g.listed) {
		p.cfg.Alarm(now)
	}
	room := p.TableLimit(maxGateBytes)
	if g.packets >= surePackets {
		room /= 2
	}
	switch {
	case state == gateNoTunnel && g.asked == 0: // nobody knows of this gate, so nobody would remove it
		p.drop(DropNoTunnel, 1+d.removeGate(g))
	case b.raw == nil:
	case state == gateNoTunnel && g.packets >= maxNoTunnel || p.Overflows.Full(bound.WaitingPackets, d.gateBytes+len(b.raw), room):
		p.drop(DropNoTunnel, 1)
	default:
		d.keep(g, q, gated{bytes.Clone(b.raw), b.segments})
	}
	return nil
}

// ask tells the control plane what a gate waits for, unless it has lately been told.
func (p *Plane) ask(g *gate, state gateState, unvalidated *Tunnel, now mono.Time) {
	switch {
	case state == gateValidating:
		unvalidated.askValidation()
	case state == gateNoTunnel && now >= g.again && p.notify(Event{Kind: EventWanted, Addr: g.addr}):
		g.asked = cmp.Or(g.asked, now)
		g.again = now.Add(max(wantedAgain, 8*now.Sub(g.asked)))
	}
}

func (d *directory) keep(g *gate, q *Ingress, b gated) {
	i := g.lineOf(q)
	if i < 0 {
		i, g.lines = len(g.lines), append(g.lines, gateLine{queue: q})
	}
	g.lines[i].packets = append(g.lines[i].packets, b)
	g.packets++
	g.release.joined += b.segments
	d.gateBytes += len(b.raw)
}

// shut reports whether addr's gate is.
func (d *directory) shut(addr netip.Addr, now mono.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	state, _ := d.state(addr, now)
	return state != gateOpen
}

// keepFirst puts packets that have passed a gate back at the front of q's line. The caller has locked q. They have been in memory all along, so there is always room.
func (d *directory) keepFirst(addr netip.Addr, q *Ingress, packets []gated) {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := cmp.Or(d.gates[addr], &gate{addr: addr})
	d.gates[addr] = g
	for _, b := range packets {
		d.keep(g, q, b)
	}
	line := &g.lines[g.lineOf(q)].packets
	*line = slices.Concat(packets, (*line)[:len(*line)-len(packets)])
	d.version.Add(1) // for flows that have found it open
	d.watched.Add(g, &g.listed)
}

// shorten leaves only rest in one of g's lines, from which taken have gone.
func (d *directory) shorten(g *gate, line int, taken, rest []gated) {
	g.packets -= len(taken)
	for _, b := range taken {
		d.gateBytes -= len(b.raw)
	}
	g.lines[line].packets = rest
	if len(rest) == 0 {
		g.lines = slices.Delete(g.lines, line, line+1)
	}
}

// removeGate returns how many packets g held.
func (d *directory) removeGate(g *gate) int {
	n := g.packets
	for len(g.lines) > 0 {
		d.shorten(g, 0, g.lines[0].packets, nil)
	}
	if d.gates[g.addr] == g {
		delete(d.gates, g.addr)
	}
	return n
}

// Abandon takes the failure of a handshake, and drops the packets that wait for addr if it has no tunnel.
// If the first of them came after the handshake began, they are given one of their own.
func (p *Plane) Abandon(addr netip.Addr, began, now mono.Time) {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.gates[addr]
	if g == nil || d.primaries[addr] != nil {
		return
	}
	if g.asked <= began || !p.notify(Event{Kind: EventWanted, Addr: addr}) {
		p.drop(DropNoTunnel, d.removeGate(g))
	}
}

// takeFlows removes some flows' packets from a gateway's gate, for another gateway to carry. It calls wanted with d locked.
func (d *directory) takeFlows(addr netip.Addr, q *Ingress, wanted func(packet.Flow) bool) (taken []gated) {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.gates[addr]
	line := g.lineOf(q)
	if line < 0 {
		return nil
	}
	var rest []gated
	for _, b := range g.lines[line].packets {
		var s offload.Super
		if s.Parse(b.raw) == nil && wanted(q.fragments.flowOf(&s.Info)) {
			taken = append(taken, b)
		} else {
			rest = append(rest, b)
		}
	}
	d.shorten(g, line, taken, rest)
	return taken
}

// hedge reports whether a gateway has been awaited for so long that the route's others should be called, and notes that.
func (d *directory) hedge(addr netip.Addr, now mono.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.gates[addr]
	if g == nil || now.Sub(g.asked) < gatewayLead {
		return false
	}
	g.hedged = true
	return true
}

// mayYetAnswer reports whether such a gateway's flows still wait for it, though another has answered.
func (d *directory) mayYetAnswer(addr netip.Addr, now mono.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	g := d.gates[addr]
	return g != nil && g.hedged && now.Sub(g.asked) < gatewayPatience
}
