package mesh

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Nebula delivers whatever its replay window admits, so it falls to the sender to keep order across a move.
// See journal/stock-order.md.

const (
	// drainLimit is how much longer than its round trip an old path may take to answer, before it is taken for dead.
	drainLimit = 400 * time.Millisecond
	// holdDelay is added if the test must wait for a relay hold to end, and for its frames to leave.
	holdDelay = 1500 * time.Millisecond
	// Drains take the two highest labels in turn, since the answer to one's last test may come during the next.
	firstDrainLabel = compat.Labels + 1
)

// drain is a wait for the answer to a test that has followed the last data on some tunnel and path. Meanwhile the peer is sent nothing.
type drain struct {
	// tunnel is nil unless a drain is under way.
	tunnel *tunnel
	path   plane.Path
	label  wire.Label
	limit  *timer.Timer
}

func (d *drain) nextLabel() wire.Label { return firstDrainLabel + d.label%2 }

func drainOf(p *peer) *drain { return PeerStateOf[drain](p) }

// spareLabel lends the label that a peer's next drain will not use. All others have owners.
func (n *nebulaPaths) spareLabel(p *peer) wire.Label {
	return firstDrainLabel + drainOf(p).nextLabel()%2
}

// leavesRelay reports whether a peer's last data through a relay is being waited for.
func (n *nebulaPaths) leavesRelay(p *peer) bool {
	d := drainOf(p)
	return d.tunnel != nil && d.path.Relay != nil
}

// drain begins a drain on a primary's path, if there may be data on it and it can be expected to answer.
func (n *nebulaPaths) drain(t *tunnel, now mono.Time) {
	d, monitor := drainOf(t.peer), pathStateOf(t).monitor
	if monitor == nil || d.tunnel != nil || !t.flowing(path.MaxQueue, now) || monitor.Silent() || n.mesh.Health(t).Symptom >= gotRecvError {
		return
	}
	*d = drain{tunnel: t, path: t.Path(), label: d.nextLabel()}
	limit := t.roundTrip() + drainLimit
	if plane.HoldsFrames(t.Path(), now) {
		limit += holdDelay
	}
	d.limit = n.Timers.New(func(now mono.Time) { n.undrained(t.peer, now) })
	d.limit.Set(now.Add(limit))
	t.Drain(d.label, now)
}

// drained ends a drain, and lets what it has held take the primary's path.
func (n *nebulaPaths) drained(p *peer, now mono.Time) {
	drainOf(p).limit.Stop()
	drainOf(p).tunnel.Drained(now)
	drainOf(p).tunnel = nil
	if t := p.primary; t != nil && pathStateOf(t).monitor != nil {
		pathStateOf(t).monitor.Resume()
		pathStateOf(t).step.Set(now)
	}
}

// undrained ends a drain that was never answered. Its move is then a forced one.
func (n *nebulaPaths) undrained(p *peer, now mono.Time) {
	if t := drainOf(p).tunnel; !t.primary() {
		n.refuseStragglers(t, p.primary.Path(), now)
	} else if t.Path() != drainOf(p).path {
		n.failOver(t, t.Path(), false, 0, now)
	}
	n.drained(p, now)
}

// Replaced takes a tunnel that is no longer primary. With no drain, its last data may still be on the way.
func (n *nebulaPaths) Replaced(old *tunnel, now mono.Time) {
	n.release(old)
	t := old.peer.primary
	if old.stage != live || !n.controls(t) {
		return
	}
	old.ResendRetries(t.Path(), now) // a long outage ends with a new tunnel
	switch {
	case old.Path() == t.Path():
	case drainOf(old.peer).tunnel == nil:
		n.refuseStragglers(old, t.Path(), now)
	case n.mesh.HasEntries(old) && !t.relayed(): // so that its entries move between two hops on one path
		old.SetPath(t.Path())
		pathStateOf(old).spare.Moved()
	}
}

// refuseStragglers moves the peer's replay window for a replaced tunnel past all its data, ahead of the primary's on the same path.
func (n *nebulaPaths) refuseStragglers(t *tunnel, to plane.Path, now mono.Time) {
	if t.flowing(path.MaxQueue, now) {
		t.FailOver(to, false, now, now)
		pathStateOf(t).spare.Moved()
		n.Out.testOn(t, to, now)
	}
}

// failOver is FailOver for a primary. The tunnels that it has replaced may have data on the old path too.
func (n *nebulaPaths) failOver(t *tunnel, to plane.Path, delivers bool, since, now mono.Time) {
	for _, spare := range t.peer.tunnels {
		if spare != t && pathStateOf(spare).wasPrimary && spare.Path() != to && (to.Relay == nil || !n.mesh.HasEntries(spare)) {
			n.refuseStragglers(spare, to, now)
		}
	}
	t.FailOver(to, delivers, since, now)
}

// Move takes a tunnel to a path that its monitor has not chosen.
func (n *nebulaPaths) Move(t *tunnel, to plane.Path, mode MoveMode, now mono.Time) {
	monitor := pathStateOf(t).monitor
	if monitor == nil { // a spare carries no data
		t.SetPath(to)
		return
	}
	if mode == AfterDrain {
		n.drain(t, now)
	}
	if mode != Immediate && drainOf(t.peer).tunnel == nil && to != t.Path() {
		n.failOver(t, to, true, monitor.Proven(), now)
	}
	t.SetPath(to)
	monitor.Roamed(to)
}
