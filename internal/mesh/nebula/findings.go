package nebula

import (
	"net/netip"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// What a tunnel's monitor has found out, for the machines that follow a peer or choose a route.

// Monitors reports whether a tunnel, which may be nil, is the primary to a Nebula.
func (n *Paths) Monitors(t *hostmap.Tunnel) bool { return t != nil && pathStateOf(t).monitor != nil }

// HasAlias reports whether a primary, which may be nil, has left an address of a Nebula that still answers from it.
func (n *Paths) HasAlias(t *hostmap.Tunnel, addr netip.AddrPort) bool {
	return n.Monitors(t) && pathStateOf(t).monitor.IsAlias(addr)
}

// Expects reports whether the monitor's own search explains a packet from another path, which is then no sign that the peer has roamed.
func (n *Paths) Expects(t *hostmap.Tunnel, from plane.Path, now mono.Time) bool {
	return n.Monitors(t) && pathStateOf(t).monitor.Expects(from, now)
}

// Preferred returns the path that a monitored tunnel goes back to after a failover.
func (n *Paths) Preferred(t *hostmap.Tunnel) plane.Path { return pathStateOf(t).monitor.Preferred() }

// Rescued returns when a tunnel last left a dead path, or 0.
func (n *Paths) Rescued(t *hostmap.Tunnel) mono.Time { return pathStateOf(t).rescued }

// Loss returns what has been measured of a tunnel's loss.
func (n *Paths) Loss(t *hostmap.Tunnel, now mono.Time) (loss compat.Loss) {
	if n.Monitors(t) {
		loss = pathStateOf(t).monitor.Loss(now)
	}
	return loss
}

// SharesPath reports whether a new tunnel should begin on the path of the primary, which may be nil, and not where its handshake arrived.
// A handshake is short and is repeated, so it also arrives by a narrow or lossy path that the primary has left for one that works.
func (n *Paths) SharesPath(primary *hostmap.Tunnel, arrival plane.Path, now mono.Time) bool {
	if !n.Monitors(primary) {
		return false
	}
	monitor := pathStateOf(primary).monitor
	leftPort := monitor.HeldDown(now) > 0 && primary.Flowing(path.MaxQueue, now) && arrival.Port == 0 && arrival.Addr == primary.Path().Addr && !primary.Fixed()
	return (leftPort || monitor.IsAlias(arrival.Addr)) && !monitor.Silent()
}

// Sought takes a lighthouse's word of how many hosts seek the peer of a primary, which may be nil. All would, if it were overloaded.
func (n *Paths) Sought(t *hostmap.Tunnel, by wire.Callers, now mono.Time) {
	if !n.Monitors(t) {
		return
	}
	switch monitor := pathStateOf(t).monitor; {
	case by == wire.ManyCallers:
		monitor.Crowded(now)
	case by == wire.FewCallers && monitor.Silent() && !n.mesh.BehindNAT(t) && !n.mesh.HasEntries(t):
		monitor.NotOverloaded(now)
	}
}

// openNAT has a peer open its NAT or firewall, if that may be what keeps the monitor's search out. Its addresses need not show one.
func (n *Paths) openNAT(t *hostmap.Tunnel, now mono.Time) {
	monitor := pathStateOf(t).monitor
	if monitor != nil && len(n.Self.Config.Lighthouse.Hosts) > 0 && monitor.ShutOut(now) && (!isOpen(t) || n.mesh.BehindNAT(t)) {
		n.mesh.AskToOpen(t, monitor.Opening(len(n.Self.Ports), now), now)
	}
}
