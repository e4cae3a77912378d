package plane

import (
	"net/netip"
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

// restartPatience is how long a connection waits for a gateway that has lost its tunnel. It moves with its next packet after that.
// TCP's retries double their gaps, so that comes within twice as long and one timeout, which is under 3 s.
const restartPatience = 1200 * time.Millisecond

// overdue reports whether a gateway has been awaited for all of restartPatience.
func (d *directory) overdue(addr netip.Addr, now mono.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	g := d.gates[addr]
	return g != nil && g.asked != 0 && now.Sub(g.asked) >= restartPatience
}
