package plane

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/firewall"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Gateways that masquerade reset a TCP connection that moves between them. The firewall has an entry for
// each gateway that a connection has used, and those say where it was made.

// gatewayOf returns the gateway through which the packet's connection was made, whose tunnel may have ended since.
// If none is known it returns own. established is false then, and once a stand-in has taken over.
// A SYN withdraws those that went before it unanswered.
func (p *Plane) gatewayOf(info *packet.Info, own netip.Addr, others []netip.Addr, now mono.Time) (gateway netip.Addr, established bool) {
	if len(others) == 0 || info.Proto != packet.TCP || info.LaterFragment {
		return own, false
	}
	if info.TCPFlags&(packet.SYN|packet.ACK) == packet.SYN {
		p.withdraw(info, own)
		p.withdraw(info, others...)
	}
	gateway = own
	if peer, up := p.lastPeer(own); peer != nil {
		open, answered := p.cfg.Firewall.Carries(peer, info, now)
		if established = answered; open && up {
			return own, established
		}
	}
	moved := false
	for _, other := range others {
		if peer, up := p.lastPeer(other); peer != nil {
			if open, answered := p.cfg.Firewall.Carries(peer, info, now); answered && up {
				return other, true
			} else if answered {
				gateway, established = other, true
			} else if open && up {
				moved = true
			}
		}
	}
	return gateway, established && !moved
}

func (p *Plane) withdraw(syn *packet.Info, gateways ...netip.Addr) {
	for _, gateway := range gateways {
		if peer, _ := p.lastPeer(gateway); peer != nil {
			p.cfg.Firewall.Withdraw(peer, syn)
		}
	}
}

// lastPeer returns the peer whose flows go by an address, or nil, and whether it has a tunnel.
func (p *Plane) lastPeer(addr netip.Addr) (peer *firewall.Peer, up bool) {
	if t := p.peers.primary(addr); t != nil {
		return t.filter, true
	}
	return p.cfg.Firewall.Departed(addr), false
}

// restartPatience is how long a connection waits for a gateway that has lost its tunnel.
const restartPatience = 1200 * time.Millisecond

// overdue reports whether a gateway has been awaited for all of restartPatience.
func (d *directory) overdue(addr netip.Addr, now mono.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	g := d.gates[addr]
	return g != nil && g.asked != 0 && now.Sub(g.asked) >= restartPatience
}

// rerouteDue returns when g's restartPatience ends, unless reroute has seen to that. The caller holds the directory's lock.
func (p *Plane) rerouteDue(g *gate) mono.Time {
	due := g.asked.Add(restartPatience)
	if g.asked == 0 || due <= g.rerouted || !p.routes.Load().SharesRoute(g.addr) {
		return mono.Never
	}
	return due
}

// reroute then routes g's packets anew, as their flows may have nothing more to send until those have arrived.
func (o *Outbound) reroute(g *gate, now mono.Time) {
	p := o.plane
	hasStandIn := func(f packet.Flow) bool {
		via, others, _ := p.routes.Load().Lookup(&f)
		return slices.ContainsFunc(append([]netip.Addr{via}, others...), func(a netip.Addr) bool { return p.peers.primaries[a] != nil })
	}
	for _, q := range p.queuesToReroute(g, now) {
		q.mu.Lock()
		o.sendTaken(p.peers.takeFlows(g.addr, q, hasStandIn), func(b gated) { o.admit(q, b.raw, now) }, now)
		q.mu.Unlock()
	}
}

func (p *Plane) queuesToReroute(g *gate, now mono.Time) (queues []*Ingress) {
	p.peers.mu.Lock()
	defer p.peers.mu.Unlock()
	if p.rerouteDue(g) <= now {
		g.rerouted = now
		for _, line := range g.lines {
			queues = append(queues, line.queue)
		}
	}
	return queues
}
