package mesh

import (
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// A lighthouse speaks only when it is spoken to, so no packet of its own would go unanswered when a host dies.
// Silence alone proves nothing, as it does not know the host's lighthouse.interval. So it polls a host that has fallen silent.
const (
	// pollAfter is two updates at the default interval, and less than the 30 s for which NATs keep an idle session.
	pollAfter = 20 * time.Second
	// A host is absent once more than missedPolls are unanswered. The last has only just left.
	missedPolls = 2
)

// poll tests a silent host of this lighthouse. Unlike other tests, these do not end the tunnel when they fail:
// a host that was only cut off would not know, and could not be found until its next update.
func (l *liveness) poll(t *hostmap.Tunnel, now mono.Time) {
	p, heard := livenessOf(t), t.Activity().Heard
	if now.Sub(max(heard, t.Created)) < pollAfter || !l.discovery.SendsUpdates(t.Cert) {
		return
	}
	if p.polledAfter != heard {
		p.polledAfter, p.polls = heard, 0
	}
	p.polls++
	l.Out.Test(t, now)
	p.seen.Spoke = t.Activity().Spoke
}

// absent reports whether a host of this lighthouse has stopped answering its polls.
func absent(t *hostmap.Tunnel) bool {
	p := livenessOf(t)
	return p.polls > missedPolls && p.polledAfter == t.Activity().Heard
}
