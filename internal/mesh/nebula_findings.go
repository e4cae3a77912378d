package mesh

import (
	"net/netip"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// What a tunnel's monitor has found out, for the machines that follow a peer or choose a route.

// monitors reports whether a tunnel, which may be nil, is the primary to a Nebula.
func (n *nebulaPaths) monitors(t *tunnel) bool { return t != nil && pathStateOf(t).monitor != nil }

// hasAlias reports whether a primary, which may be nil, has left an address of a Nebula that still answers from it.
func (n *nebulaPaths) hasAlias(t *tunnel, addr netip.AddrPort) bool {
	return n.monitors(t) && pathStateOf(t).monitor.IsAlias(addr)
}

// expects reports whether the monitor's own search explains a packet from another path, which is then no sign that the peer has roamed.
func (n *nebulaPaths) expects(t *tunnel, from plane.Path, now mono.Time) bool {
	return n.monitors(t) && pathStateOf(t).monitor.Expects(from, now)
}

// preferred returns the path that a monitored tunnel goes back to after a failover.
func (n *nebulaPaths) preferred(t *tunnel) plane.Path { return pathStateOf(t).monitor.Home() }

// loss returns what has been measured of a tunnel's loss.
func (n *nebulaPaths) loss(t *tunnel, now mono.Time) (loss compat.Loss) {
	if n.monitors(t) {
		loss = pathStateOf(t).monitor.Loss(now)
	}
	return loss
}

// sharesPath reports whether a new tunnel should begin on the path of the primary, which may be nil, and not where its handshake arrived.
// A handshake is short and is repeated, so it also arrives by a narrow or lossy path that the primary has left for one that works.
func (n *nebulaPaths) sharesPath(primary *tunnel, arrival plane.Path, now mono.Time) bool {
	if !n.monitors(primary) {
		return false
	}
	monitor := pathStateOf(primary).monitor
	leftPort := monitor.HeldDown(now) > 0 && primary.flowing(path.MaxQueue, now) && arrival.Port == 0 && arrival.Addr == primary.Path().Addr && !primary.relayed()
	return (leftPort || monitor.IsAlias(arrival.Addr)) && !monitor.Silent()
}
