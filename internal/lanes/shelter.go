package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A sender can take only the paths that the receiver's NAT or firewall has open, which for light traffic is one. When that dies,
// the sender cannot say so, and only the receiver's own search opens others. This file has the two signs that start it.

const (
	// streamGap is the longest pause in a stream. It lets a datagram a second be late.
	streamGap = 1300 * time.Millisecond
	// A peer that has been heard within soughtSilence has a way to us, and can say by itself what it lacks.
	soughtSilence = 250 * time.Millisecond
	// A silent sender is shown our address each showGap, or once in showRatio of its silence if that is longer.
	showGap   = time.Second
	showRatio = 120
	// Each of the announcements costs the sender a search. After them, early updates show the lighthouses our address.
	announcements = 3
)

// stream is the peer's latest run of data, from its first datagram to its last.
type stream struct{ first, last mono.Time }

// watchStream probes the base's path once when a stream that has lasted stops, and returns when it is next due.
func (k *driver) watchStream(now mono.Time) mono.Time {
	s, act := &k.failover.stream, k.tunnel.Activity()
	if act.DataHeard > s.last {
		if s.first == 0 || act.DataHeard.Sub(s.last) > streamGap {
			s.first = act.DataHeard
		}
		s.last = act.DataHeard
	}
	if s.first == 0 || s.last.Sub(s.first) < streamGap || k.relayed() || !k.tunnel.Primary() {
		return mono.Never
	}
	if due := s.last.Add(streamGap + k.host.lag.delay(now)); now < due {
		return due
	}
	if s.first = 0; now.Sub(act.Heard) >= soughtSilence {
		k.failover.missed, k.failover.queries = now, path.Backoff{}
		k.listen(now)
	}
	return mono.Never
}

// Sought takes a lighthouse's word that the peer has asked where we are. One that has a tunnel does so when nothing answers it.
func (m *Manager) Sought(t *plane.Tunnel, now mono.Time) {
	k := m.links[t]
	if k == nil || k.relayed() || now.Sub(t.Activity().Heard) < soughtSilence || now.Sub(k.failover.sought) < slowInterval {
		return
	}
	k.failover.sought = now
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
			k.failover.listened = now
		}
	}
}

// listening reports whether nothing has come since listen's probe, no data has left, and no request is unanswered. The peer may only be paused or cut off.
// A host with nothing to send would not call it again, so its silence must not end the tunnel, which may be its only way to us.
func (k *driver) listening() bool {
	act := k.tunnel.Activity()
	return k.failover.listened > max(act.Heard, act.DataSpoke) && k.failover.requested <= act.Heard
}

// Requested takes word that t has sent a message that needs an answer, as data does. From now on the peer's silence counts against it.
func (m *Manager) Requested(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.failover.requested = now
	}
}

// announce asks the lighthouses for a silent sender. That shows them our address, which may be new, and they have the sender open its NAT to it.
// Only the end of a stream is a reason: if being sought were one, two idle hosts would seek each other for ever.
func (k *driver) announce(now mono.Time) {
	if f := &k.failover; f.missed > k.tunnel.Activity().Heard && now >= f.queries.At {
		f.queries.Fail(nil, showGap, time.Hour, now)
		if f.queries.Tries <= announcements {
			k.host.Query(k.tunnel, now)
		} else {
			k.host.UpdateLighthouses(now)
		}
	}
}

// showAddress tests the tunnel's own path while listening, and returns when it is next due. Our NAT may have forgotten its sessions.
// Only a packet on that path moves the sender to the new one, or draws a recv_error, and so a call, if it has dropped the tunnel.
func (k *driver) showAddress(now mono.Time) mono.Time {
	f := &k.failover
	if !k.listening() || k.relayed() || !k.tunnel.Primary() {
		return mono.Never
	}
	if now >= f.showDue() {
		k.tunnel.SendOn(k.tunnel.Path(), wire.TypeTest, wire.SubtypeTestRequest, nil, now)
		f.shown = now
		k.announce(now)
	}
	return f.showDue()
}

func (f *failover) showDue() mono.Time {
	last := max(f.listened, f.shown)
	return last.Add(max(showGap, last.Sub(f.listened)/showRatio))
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
