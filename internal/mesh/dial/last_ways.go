package dial

import (
	"net/netip"
	"slices"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/plane"
)

// lastWays has the ways to peers that stopped answering, and that neither the config nor a lighthouse can find. Such a peer may only
// have been cut off. If it is idle, it keeps its NAT open for a tunnel that we have ended, and does not call. The last MaxDials are kept.
type lastWays struct {
	// byPeer has the zero Path for a peer that came by one of our own relays.
	byPeer map[netip.Addr]plane.Path
	order  []netip.Addr
}

func (w *lastWays) add(peer netip.Addr, way plane.Path) {
	if w.forget(peer); len(w.order) == MaxDials {
		w.forget(w.order[0])
	}
	w.byPeer[peer], w.order = way, append(w.order, peer)
}

func (w *lastWays) forget(peer netip.Addr) {
	if _, known := w.byPeer[peer]; known {
		delete(w.byPeer, peer)
		w.order = slices.DeleteFunc(w.order, func(a netip.Addr) bool { return a == peer })
	}
}

func (w *lastWays) relayed(peer netip.Addr) bool {
	way, known := w.byPeer[peer]
	return known && !way.Addr.IsValid()
}

// RememberWay takes a primary that is to end because its peer is silent, and reports whether it is all that shows the way there.
func (d *Dialer) RememberWay(t *hostmap.Tunnel) bool {
	way, findable := t.Path(), d.discovery.CanFind(t.Cert)
	if t.Fixed() {
		way, findable = plane.Path{}, len(d.discovery.Relays(t.Peer.Addr)) > 0
	}
	if !findable {
		for _, addr := range t.Cert.Addrs {
			d.lastWays.add(addr, way)
		}
	}
	return !findable
}

// remotes returns the addresses to dial a host at.
func (d *Dialer) remotes(addr netip.Addr) []netip.AddrPort {
	remotes, last, dl := d.discovery.Candidates(addr), d.lastWays.byPeer[addr].Addr, d.byAddr[addr]
	if len(remotes) == 0 && last.IsValid() && (dl == nil || dl.wrong != last) && d.Self.Allows([]netip.Addr{addr}, last.Addr()) {
		return []netip.AddrPort{last}
	}
	return remotes
}
