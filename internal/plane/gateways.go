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
// If none is known it returns own, through which a connection from before this host's start was most likely made.
// established is false for one that has yet to be answered, and once a stand-in has taken over.
// A SYN withdraws those that went before it unanswered.
func (p *Plane) gatewayOf(info *packet.Info, own netip.Addr, others []netip.Addr, now mono.Time) (gateway netip.Addr, established bool) {
	if len(others) == 0 || info.Proto != packet.TCP || info.LaterFragment {
		return own, false
	}
	forgotten := info.TCPFlags&(packet.SYN|packet.ACK) != packet.SYN
	if !forgotten {
		p.withdraw(info, own)
		p.withdraw(info, others...)
	}
	gateway = own
	if peer, up := p.lastPeer(own); peer != nil {
		open, answered := p.cfg.Firewall.Carries(peer, info, now)
		if established, forgotten = answered, forgotten && !open; open && up {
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
	return gateway, (established || forgotten) && !moved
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

// callStandIns asks for tunnels to a route's other gateways, once via has had its lead.
func (p *Plane) callStandIns(via netip.Addr, others []netip.Addr, q *Ingress, now mono.Time) {
	if len(others) > 0 && p.peers.hedge(via, now) {
		for _, other := range others {
			p.await(other, q, gated{}, now)
		}
	}
}

// rerouteDue returns when the next wait for g's gateway ends. After the last, a stand-in may still answer late. The caller holds the directory's lock.
func (p *Plane) rerouteDue(g *gate) mono.Time {
	if g.asked == 0 || !p.routes.Load().SharesRoute(g.addr) {
		return mono.Never
	}
	for _, wait := range []time.Duration{gatewayLead, restartPatience, gatewayPatience} {
		if due := g.asked.Add(wait); due > g.rerouted {
			return due
		}
	}
	return g.rerouted.Add(gatewayLead)
}

// reroute then does for g's packets what their flows' next would, as those may have nothing more to send until these have arrived.
func (o *Outbound) reroute(g *gate, now mono.Time) {
	p := o.plane
	for _, q := range p.queuesToReroute(g, now) {
		var uncalled []netip.Addr
		hasStandIn := func(f packet.Flow) bool {
			via, others, _ := p.routes.Load().Lookup(&f)
			others = slices.DeleteFunc(append([]netip.Addr{via}, others...), func(a netip.Addr) bool { return a == g.addr || !a.IsValid() })
			if slices.ContainsFunc(others, func(a netip.Addr) bool { return p.peers.primaries[a] != nil }) {
				return true
			}
			uncalled = append(uncalled, slices.DeleteFunc(others, func(a netip.Addr) bool { return slices.Contains(uncalled, a) })...)
			return false
		}
		q.mu.Lock()
		o.sendTaken(p.peers.takeFlows(g.addr, q, hasStandIn), func(b gated) { o.admit(q, b.raw, now) }, now)
		p.callStandIns(g.addr, uncalled, q, now)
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
