package plane

import (
	"net/netip"
	"slices"

	"laneway/internal/firewall"
	"laneway/internal/gate"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// Gateways that masquerade reset a TCP connection that moves between them. The firewall has an entry for
// each gateway that a connection has used, and those say where it was made.

// SharesRoute reports whether a peer is one of several gateways of some route.
func (p *Plane) SharesRoute(peer netip.Addr) bool { return p.routes.Load().SharesRoute(peer) }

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

// awaitsGateway reports whether a flow still waits for a gateway that has no tunnel, though another could stand in.
// That of an established connection may only be restarting.
func (o *Outbound) awaitsGateway(via netip.Addr, established bool, now mono.Time) bool {
	d := &o.plane.peers
	d.mu.RLock()
	defer d.mu.RUnlock()
	if established {
		return !o.pastGate() && !d.gates.Overdue(via, now)
	}
	return d.gates.MayYetAnswer(via, now)
}

// callStandIns asks for tunnels to a route's other gateways, once via has had its lead.
func (p *Plane) callStandIns(via netip.Addr, others []netip.Addr, q *Ingress, now mono.Time) {
	if len(others) == 0 {
		return
	}
	p.peers.mu.Lock()
	due := p.peers.gates.Hedge(via, now)
	p.peers.mu.Unlock()
	for i := 0; due && i < len(others); i++ {
		p.await(others[i], q, gated{}, now)
	}
}

// takeFlows removes some flows' packets from a gateway's gate, for another gateway to carry. It calls wanted with d locked.
func (d *directory) takeFlows(addr netip.Addr, q *Ingress, wanted func(packet.Flow) bool) []gated {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.gates.Take(addr, q, func(b gated) bool {
		var s offload.Super
		return s.Parse(b.Raw) == nil && wanted(q.fragments.FlowOf(&s.Info))
	})
}

// reroute does for the packets that have waited long at a gateway's gate what their flows' next would, as those may have nothing more to send until these have arrived.
func (o *Outbound) reroute(g *gate.Gate[*Ingress], now mono.Time) {
	p := o.plane
	p.peers.mu.Lock()
	queues := p.peers.gates.Reroute(g, now)
	p.peers.mu.Unlock()
	for _, q := range queues {
		var uncalled []netip.Addr
		hasStandIn := func(f packet.Flow) bool {
			via, others, _ := p.routes.Load().Lookup(&f)
			others = slices.DeleteFunc(append([]netip.Addr{via}, others...), func(a netip.Addr) bool { return a == g.Addr() || !a.IsValid() })
			if slices.ContainsFunc(others, func(a netip.Addr) bool { return p.peers.primaries[a] != nil }) {
				return true
			}
			uncalled = append(uncalled, slices.DeleteFunc(others, func(a netip.Addr) bool { return slices.Contains(uncalled, a) })...)
			return false
		}
		q.mu.Lock()
		o.sendTaken(p.peers.takeFlows(g.Addr(), q, hasStandIn), func(b gated) { o.admit(q, b.Raw, now) }, now)
		p.callStandIns(g.Addr(), uncalled, q, now)
		q.mu.Unlock()
	}
}
