package mesh

import (
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Only a host behind a NAT can open a path in it. If all that it keeps open die while it is idle, nobody can tell it so.
// A lighthouse's silence shows in the updates. The path from any other Laneway in static_host_map is probed at each idle check.
// Such a probe belongs to no tunnel, so it keeps none from being dropped as inactive.

// A peer that answers none of the first muteAfter probes is taken to send no recv_errors.
const muteAfter = 3

// wayIn is the state of those probes on one tunnel.
type wayIn struct {
	// overdue is armed while one awaits its answer.
	overdue       *timer.Timer
	sent, answers int
}

// watchWayIn probes the path by which an idle peer would send, and has the lanes look for another unless that is answered.
func (l *liveness) watchWayIn(t *hostmap.Tunnel, now mono.Time) {
	c, w, peer := l.lanes.Candidates(t.Tunnel), &livenessOf(t).wayIn, t.Peer.Addr
	switch {
	case c == nil || c.OwnNAT == wire.NoNAT || !l.Self.Config.Punchy.Punch:
	case !l.discovery.IsStatic(peer) || l.discovery.IsLighthouse(peer):
	case l.lanes.Listening(t.Tunnel) || w.answers == 0 && w.sent >= muteAfter:
	default:
		w.overdue.Stop()
		w.overdue = l.Timers.New(func(now mono.Time) { l.lanes.Listen(t.Tunnel, now) })
		w.overdue.Set(now.Add(queryWait + t.RoundTrip()))
		w.sent++
		l.prober.Ask(t, c.WayIn(), func(mono.Time) {
			w.overdue.Stop()
			w.answers++
		}, now)
	}
}
