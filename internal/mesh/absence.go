package mesh

import (
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A server or a lighthouse speaks only when it is spoken to, so no packet of its own goes unanswered when a host vanishes.
// Silence alone proves nothing, as the host may be idle. So a silent host is polled, and its tunnel ends if it never answers.
const (
	// A lighthouse polls after updatesMissed. That is two updates at the default interval, and less than the 30 s for which NATs keep an idle session.
	updatesMissed = 20 * time.Second
	// Any other host polls pollAfterData after a tunnel's last data. Both ends then wait for longer
	// than tunnels.inactivity_timeout, by idleMargin, so that the polls do not defeat a peer's tunnels.drop_inactive.
	pollAfterData, idleMargin = 3 * time.Minute, time.Minute
	// A host is absent once more than missedPolls are unanswered. The last has only just left.
	missedPolls = 2
	// It has vanished after vanishedAfter of silence, with polls for the last pollFor. A Laneway behind a NAT
	// that has forgotten the session hears none of them, but its own poll comes within that time.
	vanishedAfter, pollFor = 5 * time.Minute, 2 * time.Minute
)

// poll tests a silent host, and reports whether it has vanished. Unlike other tests, these take minutes to end a tunnel,
// and start no handshake: a host that was only cut off would not know, and a lighthouse could not find it until its next update.
func (l *liveness) poll(t *hostmap.Tunnel, now mono.Time) (vanished bool) {
	p, act := livenessOf(t), t.Activity()
	silence := now.Sub(max(act.Heard, t.Created))
	if silence < l.pollAfter(t) {
		return false
	}
	if p.polledAfter != act.Heard {
		p.polledAfter, p.polls = act.Heard, 0
	}
	if absent(t) && silence >= vanishedAfter && p.polls >= int(pollFor/l.Self.Config.Timers.ConnectionAlive) {
		if !l.isNamed(t) {
			return true
		} else if now.Sub(act.Spoke) < pollAfterData {
			return false
		}
	}
	if p.polls++; p.polls > 1 {
		l.lanes.Poll(t.Tunnel, now)
	}
	l.Out.Test(t, now)
	p.seen.Spoke = t.Activity().Spoke
	return false
}

// endVanished ends the tunnels of a peer that answers no poll. One that could not be found again is not told:
// if it does hear us, it would stop keeping its NAT open.
func (l *liveness) endVanished(t *hostmap.Tunnel, now mono.Time) {
	if l.dialer.RememberWay(t) {
		l.lifecycle.remove(t, "no answer", now)
	} else {
		l.lifecycle.closePeer(t.Peer, "no answer", now)
	}
}

// keepNATOpen takes a primary that is to end because its peer is silent. With no lighthouse, nothing could ask this host to let a static peer
// in again. So its punches go on until that has a tunnel.
func (l *liveness) keepNATOpen(t *hostmap.Tunnel, now mono.Time) {
	if c := l.lanes.Candidates(t.Tunnel); c == nil || c.OwnNAT == wire.NoNAT {
		return
	}
	var next *timer.Timer
	peer, way := t.Peer.Addr, t.Path()
	next = l.Timers.New(func(now mono.Time) {
		if cfg := l.Self.Config; cfg.Punchy.Punch && len(cfg.Lighthouse.Hosts) == 0 && l.discovery.IsStatic(peer) && l.Table.Primary(peer) == nil {
			l.sendPunch(way, now)
			next.Set(hostmap.OnGrid(now.Add(cfg.Timers.ConnectionAlive)))
		}
	})
	next.Set(now)
}

// isNamed reports whether this host calls a peer because its config says so. Such tunnels cannot pile up,
// and when the peer returns it may have no way to call us through our NAT.
func (l *liveness) isNamed(t *hostmap.Tunnel) bool {
	return l.discovery.IsStatic(t.Peer.Addr) && !l.discovery.SendsUpdates(t.Cert) || slices.Contains(l.Self.Config.Relay.Relays, t.Peer.Addr)
}

// pollAfter returns how long a peer may be silent before it is polled.
func (l *liveness) pollAfter(t *hostmap.Tunnel) time.Duration {
	act, tunnels := t.Activity(), l.Self.Config.Tunnels
	polled := act.Heard.Sub(max(act.DataHeard, act.DataSpoke, t.Created)) > pollAfterData-hostmap.SlowGap
	switch {
	case l.discovery.SendsUpdates(t.Cert):
		return updatesMissed
	case polled || tunnels.DropInactive:
		return max(tunnels.InactivityTimeout, pollAfterData) + idleMargin
	case l.Self.Config.Lighthouse.AmLighthouse: // its first update may be minutes off
		return updatesMissed
	}
	return pollAfterData
}

// absent reports whether a host has stopped answering its polls.
func absent(t *hostmap.Tunnel) bool {
	p := livenessOf(t)
	return p.polls > missedPolls && p.polledAfter == t.Activity().Heard
}

// markAbsent has a host count as absent until it is next heard.
func markAbsent(t *hostmap.Tunnel) {
	p := livenessOf(t)
	p.polls, p.polledAfter = missedPolls+1, t.Activity().Heard
}
