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

// senderWatch searches on behalf of a sender that has fallen silent.
type senderWatch struct {
	*env

	listener candidates.Listener
}

// watchStream probes the base's path once when a run of the peer's data stops, and returns when it is next due.
func (sw *senderWatch) watchStream(now mono.Time) mono.Time {
	listener, act := &sw.listener, sw.tunnel.Activity()
	listener.Heard(act.DataHeard)
	if sw.fixed() || !sw.tunnel.Primary() {
		return mono.Never
	}
	stopped, due := listener.Stopped(act, sw.host.lag.delay(now), now)
	if stopped {
		sw.listen(now)
	}
	return due
}

// Sought takes a lighthouse's word that the peer has asked where we are. One that has a tunnel does so when nothing answers it.
func (m *Manager) Sought(t *plane.Tunnel, now mono.Time) {
	k := m.links[t]
	if k == nil || k.fixed() || !k.senderWatch.listener.Notice(t.Activity(), now) {
		return
	}
	if k.paths.OwnNAT != wire.NoNAT { // so the peer is alive, and depends on the width of our search
		k.manager.Urged = now
	}
	k.senderWatch.listen(now)
	k.wake(now)
}

// Listen takes some other sign that what t's peer sends may not arrive.
func (m *Manager) Listen(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil && !k.fixed() {
		k.senderWatch.listen(now)
		k.wake(now)
	}
}

// Standby returns the routes, with n spares, to keep open in our NAT with punches, as an idle host gets neither sign unless some path is open.
// The peer learns of each from one probe.
func (m *Manager) Standby(t *plane.Tunnel, n int, now mono.Time) []plane.Path {
	k := m.links[t]
	if k == nil || k.fixed() {
		return nil
	}
	return k.paths.Standby(n,
		func() bool { return k.host.Budget.Spend(path.Handshake, n, 0, now) },
		func(route plane.Path) { k.puncher.punch([]plane.Path{route}, now) }, now)
}

// listen sends a probe that is awaited as data is. Its answer comes by the peer's path, so a search follows if that is dead.
func (sw *senderWatch) listen(now mono.Time) {
	if p := sw.base(); !p.MayHaveFailed(now) && sw.host.Budget.Spend(path.Handshake, 1, 0, now) {
		sw.probe(p, wire.Probe{}, 0, now)
		p.Sent(now.Add(sw.delay.allowed()))
		if !slices.ContainsFunc(sw.lanes, func(l *lane) bool { return l.outstanding() > 0 }) {
			sw.listener.Probed = now
		}
	}
}

func (sw *senderWatch) listening() bool { return sw.listener.Waiting(sw.tunnel.Activity()) }

// Requested takes word that t has sent a message that needs an answer, as data does. From now on the peer's silence counts against it.
func (m *Manager) Requested(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.senderWatch.listener.Requested = now
	}
}

func (sw *senderWatch) announce(now mono.Time) {
	switch sw.listener.Announce(sw.tunnel.Activity(), now) {
	case candidates.Query:
		sw.raise(Event{Kind: EventQuery}, now)
	case candidates.Update:
		if sw.paths.OwnNAT != wire.NoNAT { // any other host sees its address change
			sw.raise(Event{Kind: EventAnnounce}, now)
		}
	case candidates.NoAnnouncement:
	}
}

// showAddress tests the tunnel's own path while listening, and returns when it is next due. Our NAT may have forgotten its sessions.
// Only a packet on that path moves the sender to the new one, or draws a recv_error, and so a call, if it has dropped the tunnel.
func (sw *senderWatch) showAddress(now mono.Time) mono.Time {
	if !sw.listening() || sw.fixed() || !sw.tunnel.Primary() {
		return mono.Never
	}
	show, due := sw.listener.Show(now)
	if show {
		sw.tunnel.SendOn(sw.tunnel.Path(), wire.TypeTest, wire.SubtypeTestRequest, nil, now)
		sw.announce(now)
		sw.redraw(now)
	}
	return due
}

// redraw goes on, slowly, with a search that has ended. Only this host can open another way in, and it has no data that would start another search.
func (sw *senderWatch) redraw(now mono.Time) {
	if sw.manager.Phase() != path.Idle {
		return
	}
	for _, route := range sw.paths.Redraw(now) {
		if sw.host.Budget.Spend(path.Handshake, 1, 0, now) {
			sw.probe(sw.paths.Get(route, &sw.base().RTT), wire.Probe{Urgent: true}, 0, now)
		}
	}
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
	return k != nil && k.senderWatch.listening()
}

// deserted reports whether such a sender has been silent for so long that it should have closed the lanes.
func (sw *senderWatch) deserted(now mono.Time) bool {
	return sw.listening() && now.Sub(sw.tunnel.Activity().Heard) >= idleClose
}
