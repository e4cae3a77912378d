package lanes

import (
	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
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

// Signal sends a message that draws no answer from the peer, and so would not show that its path is dead.
// It therefore also takes the spare paths that either host keeps open in its NAT.
func (m *Manager) Signal(t *plane.Tunnel, msg wire.LaneMessage, now mono.Time) {
	if k := m.links[t]; k != nil && k.paths.Peer.Seen.IsValid() {
		k.tell(msg, now, k.paths.Alternates()...)
	}
}

// SignalAnew sends a message from a port that has not lately sent to the peer, and so opens a session in our NAT.
func (m *Manager) SignalAnew(t *plane.Tunnel, msg wire.LaneMessage, now mono.Time) {
	k := m.links[t]
	if k == nil {
		return
	}
	route := k.paths.Primary
	for range m.host.Ports[1:] {
		if route.Port = m.host.unused.NextPooled(len(m.host.Ports)); k.paths.Unused(route) {
			k.send(route, msg, 0, now)
			return
		}
	}
}

// NATSessions returns those that lanes.nat.sessions bounds.
func (m *Manager) NATSessions() *candidates.Sessions { return &m.host.Sessions }

// Poll asks a silent peer for a sign of life by other paths than the base's. It answers on each, and neither host begins a search.
func (m *Manager) Poll(t *plane.Tunnel, now mono.Time) {
	k := m.links[t]
	if k == nil || k.fixed() {
		return
	}
	if routes := append(k.paths.Alternates(), k.paths.NextPoolRoute(k.sessions(now))); k.host.Budget.Spend(path.Handshake, len(routes), 0, now) {
		for _, route := range routes {
			k.send(route, &wire.Punch{}, 0, now)
		}
	}
}
