package firewall

import (
	"net/netip"
	"sync"

	"laneway/internal/config"
	"laneway/internal/mono"
)

// maxDeparted bounds the addresses of departed peers. Past it, a peer is forgotten with its last tunnel.
const maxDeparted = 1 << 15

// departed holds the peers that have no tunnel but may still have flows, by each of their addresses.
type departed struct {
	mu     sync.Mutex
	byAddr map[netip.Addr]departure
}

type departure struct {
	peer  *Peer
	until mono.Time // when its last flow has expired. The first sweep sets it
}

// Depart records that a peer has lost its last tunnel.
func (f *Firewall) Depart(peer *Peer) {
	d := &f.departed
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byAddr == nil {
		d.byAddr = map[netip.Addr]departure{}
	}
	for _, addr := range peer.addrs {
		delete(d.byAddr, addr)
		if len(d.byAddr) < maxDeparted {
			d.byAddr[addr] = departure{peer: peer}
		}
	}
}

// Departed returns the peer that had an address until its last tunnel ended, or nil if it can have no flow left.
func (f *Firewall) Departed(addr netip.Addr) *Peer {
	f.departed.mu.Lock()
	defer f.departed.mu.Unlock()
	return f.departed.byAddr[addr].peer
}

// Arrive records that a peer has proved its key on a new tunnel. current is the one on its primary tunnel, or nil.
// If only its name has changed, it keeps its flows.
func (f *Firewall) Arrive(peer, current *Peer, now mono.Time) {
	if current == nil {
		current = f.Departed(peer.addrs[0])
	}
	if peer.renames(current) {
		f.flows.copyHost(current.host, peer.host, now)
	}
	f.departed.mu.Lock()
	defer f.departed.mu.Unlock()
	for _, addr := range peer.addrs {
		delete(f.departed.byAddr, addr)
	}
}

// AwaitsFlows reports whether Arrive will give a peer the flows of one that has departed.
func (f *Firewall) AwaitsFlows(peer *Peer) bool { return peer.renames(f.Departed(peer.addrs[0])) }

func (d *departed) sweep(t config.Conntrack, now mono.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for addr, left := range d.byAddr {
		if left.until == 0 {
			d.byAddr[addr] = departure{left.peer, now.Add(max(t.TCPTimeout, t.UDPTimeout, t.DefaultTimeout))}
		} else if left.until <= now {
			delete(d.byAddr, addr)
		}
	}
	if len(d.byAddr) == 0 {
		d.byAddr = nil
	}
}
