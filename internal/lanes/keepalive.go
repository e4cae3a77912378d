package lanes

import (
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// A NAT or firewall before the peer forgets a path that nothing uses, and some forget one on which the peer itself sends nothing.
// So lanes into one are kept alive while the tunnel carries data. On an idle tunnel they lapse, and take no flow until they answer.

const (
	// keepaliveGap is the time between a lane's keepalives.
	keepaliveGap = 10 * time.Second
)

// keepalives keeps the lanes' sessions in the peer's NAT.
type keepalives struct {
	*env
}

// lapses returns when the peer's NAT or firewall may have forgotten the path of a lane that no flow uses.
func (ka *keepalives) lapses(l *lane) mono.Time {
	if l.number == 0 || l.path == nil || l.load.Bulk+l.load.Chatty > 0 || !ka.paths.Filtered() {
		return mono.Never
	}
	return max(l.path.Answered, l.timed, l.movedAt).Add(candidates.TrustedLife)
}

// keepLanesAlive also has lapsed lanes probed or replaced once a flow has use for them. It returns when it is next due.
func (ka *keepalives) keepLanesAlive(now mono.Time) mono.Time {
	next := mono.Never
	// A peer that is paused looks filtered too, as it answers no port.
	needed := ka.paths.Filtered() && ka.tunnel.Primary() && ka.lanes[0].working(now)
	for _, l := range ka.lanes[1:] {
		if lapses := ka.lapses(l); now < lapses {
			next = min(next, lapses)
		} else if ka.demand.heavy {
			l.path.MarkPotentiallyFailed()
		}
		if needed && l.path != nil {
			next = min(next, ka.keepAlive(l, now))
		}
	}
	return next
}

// keepAlive sends a probe on a lane's path, and a Punch with no ports, which the peer answers on that same path. It returns when it is next due.
func (ka *keepalives) keepAlive(l *lane, now mono.Time) mono.Time {
	if due := max(l.keptAlive, l.movedAt).Add(keepaliveGap); now < due {
		return due
	}
	if act := ka.tunnel.Activity(); now.Sub(max(act.DataSpoke, act.DataHeard, l.movedAt)) >= idleClose {
		return mono.Never
	}
	if l.keptAlive = now; ka.host.Budget.Spend(path.Handshake, 2, 0, now) {
		ka.send(l.path.Route, &wire.Punch{}, 0, now)
		ka.probe(l.path, wire.Probe{}, 0, now)
	}
	return now.Add(keepaliveGap)
}
