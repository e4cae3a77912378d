package lanes

import (
	"slices"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// This file carries out what a candidates.Listener decides.

// watchStream probes the base's path once when a run of the peer's data stops, and returns when it is next due.
func (k *driver) watchStream(now mono.Time) mono.Time {
	listener, act := &k.failover.listener, k.tunnel.Activity()
	listener.Heard(act.DataHeard)
	if k.relayed() || !k.tunnel.Primary() {
		return mono.Never
	}
	stopped, due := listener.Stopped(act, k.host.lag.delay(now), now)
	if stopped {
		k.listen(now)
	}
	return due
}

// Sought takes a lighthouse's word that the peer has asked where we are. One that has a tunnel does so when nothing answers it.
func (m *Manager) Sought(t *plane.Tunnel, now mono.Time) {
	k := m.links[t]
	if k == nil || k.relayed() || !k.failover.listener.Notice(t.Activity(), now) {
		return
	}
	if k.paths.OwnNAT != wire.NoNAT { // so the peer is alive, and depends on the width of our search
		k.manager.Urged = now
	}
	k.listen(now)
	k.wake(now)
}

// Standby returns the routes, with n spares, to keep open in our NAT with punches, as an idle host gets neither sign unless some path is open.
// The peer learns of each from one probe.
func (m *Manager) Standby(t *plane.Tunnel, n int, now mono.Time) []plane.Path {
	k := m.links[t]
	if k == nil || k.relayed() {
		return nil
	}
	return k.paths.Standby(n,
		func() bool { return k.host.Budget.Spend(path.Handshake, n, 0, now) },
		func(route plane.Path) { k.punch([]plane.Path{route}, now) })
}

// listen sends a probe that is awaited as data is. Its answer comes by the peer's path, so a search follows if that is dead.
func (k *driver) listen(now mono.Time) {
	if p := k.base(); !p.MayHaveFailed(now) && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
		k.probe(p, wire.Probe{}, 0, now)
		p.Sent(now.Add(k.delay.allowed()))
		if !slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.outstanding() > 0 }) {
			k.failover.listener.Probed = now
		}
	}
}

func (k *driver) listening() bool { return k.failover.listener.Waiting(k.tunnel.Activity()) }

// Requested takes word that t has sent a message that needs an answer, as data does. From now on the peer's silence counts against it.
func (m *Manager) Requested(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.failover.listener.Requested = now
	}
}

func (k *driver) announce(now mono.Time) {
	switch k.failover.listener.Announce(k.tunnel.Activity(), now) {
	case candidates.Query:
		k.host.Query(k.tunnel, now)
	case candidates.Update:
		k.host.UpdateLighthouses(now)
	case candidates.NoAnnouncement:
	}
}

// showAddress tests the tunnel's own path while listening, and returns when it is next due. Our NAT may have forgotten its sessions.
// Only a packet on that path moves the sender to the new one, or draws a recv_error, and so a call, if it has dropped the tunnel.
func (k *driver) showAddress(now mono.Time) mono.Time {
	if !k.listening() || k.relayed() || !k.tunnel.Primary() {
		return mono.Never
	}
	show, due := k.failover.listener.Show(now)
	if show {
		k.tunnel.SendOn(k.tunnel.Path(), wire.TypeTest, wire.SubtypeTestRequest, nil, now)
		k.announce(now)
	}
	return due
}

// ListenPort returns the port that t's peer says it listens on. A NAT may show another.
func (m *Manager) ListenPort(t *plane.Tunnel) (port uint16, known bool) {
	if k := m.links[t]; k != nil {
		port = k.paths.ListenPort
	}
	return port, port != 0
}

// Listening reports whether the last that t sent was only to open paths for a silent sender.
func (m *Manager) Listening(t *plane.Tunnel) bool {
	k := m.links[t]
	return k != nil && k.listening()
}

// deserted reports whether such a sender has been silent for so long that it should have closed the lanes.
func (k *driver) deserted(now mono.Time) bool {
	return k.listening() && now.Sub(k.tunnel.Activity().Heard) >= idleClose
}
