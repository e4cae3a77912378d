package lanes

import (
	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Candidates returns what is known of the paths and NATs between this host and a tunnel's peer, or nil if that is not a Laneway.
func (m *Manager) Candidates(t *plane.Tunnel) *candidates.Set {
	if k := m.links[t]; k != nil {
		return k.paths
	}
	return nil
}

// Signal sends a message that only a peer which knows of NATs can read.
func (m *Manager) Signal(t *plane.Tunnel, msg wire.LaneMessage, now mono.Time) {
	k := m.links[t]
	if k == nil || !k.paths.Peer.Seen.IsValid() {
		return
	}
	// A relayed peer scans only ports that the lighthouse has seen to be adjacent. A copy follows each sample, as their paths may be slower.
	var samples []plane.Path
	if r, ok := msg.(*wire.Rendezvous); ok && r.Need == wire.NeedDirect && !r.Seen.IsValid() && r.NAT == wire.ChangesPorts {
		samples = k.paths.Samples()
		k.puncher.punch(samples, now)
	}
	k.tell(msg, now, samples...)
}

// TestFilter has the peer send from so many of its pool's ports, and reports false if that would not now show whether this host has a firewall.
func (m *Manager) TestFilter(t *plane.Tunnel, ports int, now mono.Time) bool {
	k := m.links[t]
	if k == nil || !k.paths.CanTestFilter(now) {
		return false
	}
	k.tell(&wire.OpenPaths{Pool: uint8(ports)}, now)
	return true
}

// NATSessions counts those that lanes.nat.sessions bounds.
func (m *Manager) NATSessions(now mono.Time) int { return m.host.Sessions.Len(now) }
