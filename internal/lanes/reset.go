package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// resetPause is how long a recv_error puts off the search for another path. It covers the
// handshake with a hub that all its peers are calling, and yet a forged one leaves time to fail over.
const resetPause = 2 * time.Second

// HeardReset takes the peer's unauthenticated word that it lacks a tunnel. If that came by the base's path, the
// path works, and no probe would be answered on any other. Only the first in each of the peer's silences counts.
func (m *Manager) HeardReset(t *plane.Tunnel, from plane.Path, now mono.Time) {
	k := m.links[t]
	if k == nil || k.failover.reset > t.Activity().Heard {
		return
	}
	if base := k.base().Route; from.Port == base.Port && from.Addr == base.Addr {
		k.failover.reset = now
	}
}

// awaitsNewTunnel reports whether a resetPause is under way.
func (f *failover) awaitsNewTunnel(now mono.Time) bool {
	return now.Sub(f.reset) < resetPause && f.reset > f.tunnel.Activity().Heard
}
