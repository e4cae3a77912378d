package nebula

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/handover"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// AbortDrain makes a forced move of a peer's drain, if it has one. The next process would not wait for it.
func (n *Paths) AbortDrain(p *hostmap.Peer, now mono.Time) {
	if drainOf(p).tunnel != nil {
		n.undrained(p, now)
	}
}

// Save notes when a path was last found dead, and the closes that are due.
func (n *Paths) Save(state *handover.State, now mono.Time) {
	state.Closes = n.closer.ended()
	if n.failed != 0 {
		state.PathFailed = max(1, now.Sub(n.failed))
	}
}

// Inherit takes what Save has noted.
func (n *Paths) Inherit(state *handover.State, now mono.Time) {
	_ = n.closer.CloseLost(state.Closes, now) // which fails only if there are none, as from 0.2.0
	if state.PathFailed > 0 {
		n.failed = max(1, now.Add(-state.PathFailed))
	}
}

// SaveTunnel notes what a tunnel's monitor knows.
func (n *Paths) SaveTunnel(t *hostmap.Tunnel, saved *handover.Tunnel, now mono.Time) {
	if monitor := pathStateOf(t).monitor; monitor != nil {
		monitor.Save(saved, now)
		saved.Watched = t.Flowing(2*time.Second, now) || monitor.Unproven() || monitor.Silent()
	}
}

// InheritTunnel takes what SaveTunnel has noted, before the tunnel becomes primary.
func (n *Paths) InheritTunnel(t *hostmap.Tunnel, saved *handover.Tunnel, now mono.Time) {
	compat.Inherit(&t.Peer.Paths, saved, n.Self.Cheaper(t.Path()), now)
}

// ResumeTests tests the paths that the last process was watching. If one has died, no more data may come to wake its monitor.
func (n *Paths) ResumeTests(watched []*hostmap.Tunnel, now mono.Time) {
	at := now.Add(compat.Interval)
	for _, t := range watched {
		// A timer of its own, or the monitor would do nothing until its turn.
		n.Timers.New(func(now mono.Time) { n.Check(t, now) }).Set(at)
		at = at.Add(revalidationGap)
	}
}
