package plane

import (
	"net/netip"

	"laneway/internal/gate"
	"laneway/internal/mono"
)

// gated is a packet at a gate.
type gated = gate.Packet

func (p *Plane) gateHost() gate.Host {
	return gate.Host{
		Overflows: &p.Overflows, Memory: &p.memory, Alarm: p.cfg.Alarm,
		Want:        func(addr netip.Addr) bool { return p.notify(Event{Kind: EventWanted, Addr: addr}) },
		SharesRoute: func(addr netip.Addr) bool { return p.routes.Load().SharesRoute(addr) },
	}
}

// state returns that of addr's gate, with the tunnel that is to be validated, if any. The caller holds the lock.
func (d *directory) state(addr netip.Addr, now mono.Time) (gate.State, *Tunnel) {
	t := d.primaries[addr]
	if t == nil {
		return gate.NoTunnel, nil
	}
	if path := t.route(); path.Relay != nil {
		entry, held := relayOf(path).InUse(now)
		if held {
			return gate.RelayShut, nil
		}
		if !entry.hop.valid() {
			return gate.Validating, entry.hop
		}
	}
	if !t.valid() {
		return gate.Validating, t
	}
	if t.validation.fenced.Load() {
		return gate.Fenced, nil
	}
	return gate.Open, nil
}

// lookup returns addr's primary tunnel, and whether a packet of q may pass its gate.
func (d *directory) lookup(addr netip.Addr, q *Ingress, now mono.Time) (t *Tunnel, passes bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	state, _ := d.state(addr, now)
	return d.primaries[addr], d.gates.Passes(addr, state, q)
}

// shut reports whether addr's gate is.
func (d *directory) shut(addr netip.Addr, now mono.Time) bool {
	_, passes := d.lookup(addr, nil, now)
	return !passes
}

// await keeps a copy of q's packet at addr's gate, or with no packet only asks for what the gate lacks.
// If the packet may pass after all, it returns the tunnel instead.
func (p *Plane) await(addr netip.Addr, q *Ingress, b gated, now mono.Time) *Tunnel {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	state, unvalidated := d.state(addr, now)
	if d.gates.Passes(addr, state, q) {
		return d.primaries[addr]
	}
	if unvalidated != nil {
		unvalidated.askValidation()
	}
	p.drop(DropNoTunnel, d.gates.Keep(addr, state, q, b, now))
	return nil
}

// keepFirst is gate.Set.KeepFirst. The caller has locked q.
func (d *directory) keepFirst(addr netip.Addr, q *Ingress, packets []gated) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gates.KeepFirst(addr, q, packets)
	d.version.Add(1) // for flows that have found it open
}

// Abandon takes the failure of a handshake, and drops the packets that wait for addr if it has no tunnel.
// If the first of them came after the handshake began, they are given one of their own.
func (p *Plane) Abandon(addr netip.Addr, began, now mono.Time) {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.primaries[addr] == nil {
		p.drop(DropNoTunnel, d.gates.Abandon(addr, began))
	}
}

// releaseGates sends what may leave the open gates, and returns when it is next due.
func (o *Outbound) releaseGates(now mono.Time) mono.Time {
	d := &o.plane.peers
	return d.gates.Expire(func(g *gate.Gate[*Ingress]) mono.Time {
		for {
			o.reroute(g, now)
			q, due := d.review(g, now)
			if q == nil {
				return due
			}
			o.releaseLine(g, q, now)
		}
	})
}

// review is gate.Set.Review.
func (d *directory) review(g *gate.Gate[*Ingress], now mono.Time) (*Ingress, mono.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	state, unvalidated := d.state(g.Addr(), now)
	if state == gate.Open && d.primaries[g.Addr()].peer.pacer.Draining() {
		state = gate.Draining
	}
	q, due := d.gates.Review(g, state, now)
	if unvalidated != nil && due != mono.Never {
		unvalidated.askValidation()
	}
	return q, due
}

// releaseLine keeps q locked until all that it has taken is stamped, as q's next packets may find the gate open.
func (o *Outbound) releaseLine(g *gate.Gate[*Ingress], q *Ingress, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	d := &o.plane.peers
	d.mu.Lock()
	taken := d.gates.Release(g, q)
	d.mu.Unlock()
	o.sendTaken(taken, func(b gated) { o.admitGated(q, b, now) }, now)
}

// sendTaken sends, in batches, what admit makes of packets from a gate.
func (o *Outbound) sendTaken(taken []gated, admit func(gated), now mono.Time) {
	for i, b := range taken {
		admit(b)
		o.packets, o.bytes = o.packets+1, o.bytes+len(b.Raw)
		if o.Full() || i == len(taken)-1 {
			o.Stamp()
			o.send(now)
		}
	}
	clear(taken)
}

func (o *Outbound) admitGated(q *Ingress, b gated, now mono.Time) {
	o.gated = true
	o.admit(q, b.Raw, now)
	o.gated = false
}

// pastGate reports whether the packet in hand has been through its gate. If it waited there again, it would come back behind the rest of its flow.
func (o *Outbound) pastGate() bool { return o.gated || o.releasing != nil }
