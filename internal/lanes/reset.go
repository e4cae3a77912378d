package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// resetPause is how long a recv_error puts off the search for another path. It covers the
// handshake with a hub that all its peers are calling, and yet a forged one leaves time to fail over.
const resetPause = 2 * time.Second

// HeardReset takes the peer's unauthenticated word that it lacks a tunnel. No probe would then be answered
// on any path, and the dial finds its own. Only the first in each of the peer's silences counts.
func (m *Manager) HeardReset(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil && k.failover.reset <= t.Activity().Heard {
		k.failover.reset, k.failover.resumes = now, now.Add(resetPause)
	}
}

// HeardLater takes the peer's word that the handshake to replace a tunnel waits its turn. After a reset,
// that prolongs the pause: the searches of thousands of old tunnels would keep a restarted hub from making the new ones.
func (m *Manager) HeardLater(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.failover.resumes = now.Add(path.MaxQueue)
	}
}

// awaitsNewTunnel reports whether such a pause is under way.
func (f *failover) awaitsNewTunnel(now mono.Time) bool {
	return now < f.resumes && f.reset > f.tunnel.Activity().Heard
}
