package lighthouse

import (
	"net/netip"

	"laneway/internal/pki"
)

// Reported returns the addresses and relays of a peer's last update, which only a lighthouse has.
func (d *Discovery) Reported(peer *pki.Peer) ([]netip.AddrPort, []netip.Addr) {
	if t := d.tunnels.of(peer); t != nil {
		return t.reported, t.relays
	}
	return nil, nil
}

// Inherit takes what Reported gave in another process. It follows TunnelUp.
func (d *Discovery) Inherit(peer *pki.Peer, addrs []netip.AddrPort, relays []netip.Addr) {
	d.served.Lock()
	defer d.served.Unlock()
	if t := d.tunnels.of(peer); t != nil {
		t.reported, t.relays = addrs, relays
	}
}
