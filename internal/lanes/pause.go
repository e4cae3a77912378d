package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Paused takes word that this process has been stopped. A receiver closes its lanes alone once their sender has been silent for
// idleClose, and could say so only after our backlog had left on them. So after nearly as long a pause they are closed here too.
// Word comes only with our next packet. A peer that has sent data meanwhile has said so itself, or is using them.
func (m *Manager) Paused(t *plane.Tunnel, now mono.Time) {
	k := m.links[t]
	if k == nil || len(k.lanes) == 1 || min(t.Paused(), now.Sub(t.Activity().DataHeard)) < idleClose*9/10 {
		return
	}
	k.opener.closeLanes(now)
	refusal := k.greeting.own
	refusal.Lanes = 0 // which has the peer close any that it still has
	k.greeting.declare(refusal)
	k.wake(now)
}
