package plane

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Gossip returns the sender and the body of a message that a peer gave to SendGossip, if e is one.
func (e Event) Gossip() (from netip.Addr, body []byte, ok bool) {
	if e.Kind != EventLaneControl || len(e.Body) == 0 || e.Body[0] != wire.KindGossip {
		return netip.Addr{}, nil, false
	}
	return e.Tunnel.addrs[0], e.Body[1:], true
}

// SendGossip sends a message to a peer, unless that runs Nebula. It reports whether there is a tunnel.
func (p *Plane) SendGossip(to netip.Addr, body []byte, now mono.Time) bool {
	t := p.peers.primary(to)
	if t != nil && t.Laneway() {
		t.SendControl(*t.route(), append([]byte{wire.KindGossip}, body...), now)
	}
	return t != nil
}

// LanewayPeers returns the first address of each peer that runs Laneway, in no order.
func (p *Plane) LanewayPeers() (addrs []netip.Addr) {
	p.peers.mu.RLock()
	defer p.peers.mu.RUnlock()
	for addr, t := range p.peers.primaries {
		if t.Laneway() && addr == t.addrs[0] {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
