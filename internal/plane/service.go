package plane

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// ServiceMessage is a lane control message to or from a peer, which is named by an overlay address.
type ServiceMessage struct {
	Peer    netip.Addr
	Service wire.Service
	Body    []byte
	// Addrs and Groups have all of the sender's, in a message that has arrived.
	Addrs  []netip.Addr
	Groups []string
}

// ServiceMessage returns what a peer gave to SendService, if e is that.
func (e Event) ServiceMessage() (m ServiceMessage, ok bool) {
	if e.Kind != EventLaneControl || len(e.Body) == 0 || wire.Service(e.Body[0]) < wire.ServiceGossip {
		return m, false
	}
	return ServiceMessage{e.Tunnel.addrs[0], wire.Service(e.Body[0]), e.Body[1:], e.Tunnel.addrs, e.Tunnel.filter.Groups()}, true
}

// SendService sends a message, unless its peer runs Nebula. It reports whether there is a tunnel.
func (p *Plane) SendService(m ServiceMessage, now mono.Time) bool {
	t := p.peers.primary(m.Peer)
	if t != nil && t.Laneway() {
		t.Lanes().SendControl(*t.route(), append([]byte{byte(m.Service)}, m.Body...), now)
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
