package nebula

import (
	"time"

	"laneway/internal/mesh/hostmap"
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
)

// drain is a wait for the answer to a test that has followed the last data on some tunnel and path. Meanwhile the peer is sent nothing.
type drain struct {
	// tunnel is nil unless a drain is under way.
	tunnel *hostmap.Tunnel
	path   plane.Path
	way    way
	label  wire.Label
	limit  *timer.Timer
}

func (d *drain) nextLabel() wire.Label { return otherLabel(d.label) }

// otherLabel returns the second of the two that drains take, given either.
func otherLabel(l wire.Label) wire.Label { return hostmap.FirstDrainLabel + l%2 }

// follows reports whether the drain's answer will show that a former tunnel's data has arrived.
func (d *drain) follows(f former) bool {
	return d.tunnel != nil && (f.tunnel == d.tunnel || f.way == d.way)
}

func drainOf(p *hostmap.Peer) *drain { return hostmap.PeerStateOf[drain](p) }

// SpareLabel lends the label that a peer's next drain will not use. All others have owners.
func (n *Paths) SpareLabel(p *hostmap.Peer) wire.Label {
	return otherLabel(drainOf(p).nextLabel())
}

// LeavesRelay reports whether a peer's last data through a relay is being waited for.
func (n *Paths) LeavesRelay(p *hostmap.Peer) bool {
	d := drainOf(p)
	return d.tunnel != nil && d.path.Relay != nil
}

// Drain begins a drain on a primary's path, if there may be data on it and it can be expected to answer.
func (n *Paths) Drain(t *hostmap.Tunnel, now mono.Time) {
	d, monitor := drainOf(t.Peer), pathStateOf(t).monitor
	if monitor == nil || d.tunnel != nil || !t.Flowing(path.MaxQueue, now) || monitor.Silent() || n.mesh.Health(t).Symptom >= hostmap.GotRecvError {
		return
	}
	*d = drain{tunnel: t, path: t.Path(), way: wayOf(t.Path()), label: d.nextLabel()}
	limit := drainRoundTrip(t) + drainLimit
	if plane.HoldsFrames(t.Path(), now) {
		limit += holdDelay
	}
	d.limit = n.Timers.New(func(now mono.Time) { n.undrained(t.Peer, now) })
	d.limit.Set(now.Add(limit))
	t.Nebula().Drain(d.label, now)
}

// drainRoundTrip returns t's round trip. A tunnel that we answered has none at first, and then goes by the longest of its peer's others.
func drainRoundTrip(t *hostmap.Tunnel) time.Duration {
	rtt := t.RoundTrip()
	if rtt == 0 {
		for _, other := range t.Peer.Tunnels() {
			rtt = max(rtt, other.RoundTrip())
		}
	}
	return rtt
}

// drained ends a drain, and lets what it has held take the primary's path.
func (n *Paths) drained(p *hostmap.Peer, now mono.Time) {
	d := drainOf(p)
	d.limit.Stop()
	defer d.tunnel.Nebula().Drained(now) // behind any fence
	d.tunnel = nil
	if t := p.Primary(); n.Monitors(t) {
		n.raiseFence(t, now)
		pathStateOf(t).monitor.Resume()
		pathStateOf(t).step.Set(now)
	}
}

// undrained ends a drain that was never answered. Its move is then a forced one.
func (n *Paths) undrained(p *hostmap.Peer, now mono.Time) {
	if t := drainOf(p).tunnel; !t.Primary() {
		n.bringAlong(t, p.Primary().Path(), now)
	} else if t.Path() != drainOf(p).path {
		n.failOver(t, t.Path(), false, 0, now)
	}
	n.drained(p, now)
}

// Replaced takes a tunnel that is no longer primary. With no drain, its last data may still be on the way.
func (n *Paths) Replaced(old *hostmap.Tunnel, now mono.Time) {
	n.release(old)
	t := old.Peer.Primary()
	if old.Stage() != hostmap.Live || !n.controls(t) {
		return
	}
	old.Nebula().ResendRetries(t.Path(), now) // a long outage ends with a new tunnel
	switch {
	case old.Path() == t.Path():
	case drainOf(old.Peer).tunnel == nil:
		n.bringAlong(old, t.Path(), now)
	case n.mesh.HasEntries(old) && !t.Relayed(): // so that its entries move between two relay tunnels on one path
		old.SetPath(t.Path())
		pathStateOf(old).spare.Moved()
	}
}

// bringAlong takes a replaced tunnel that has lately been in use to the primary's path, and has the peer follow.
func (n *Paths) bringAlong(t *hostmap.Tunnel, to plane.Path, now mono.Time) {
	if t.Flowing(path.MaxQueue, now) {
		n.skip(t, to, now)
		pathStateOf(t).spare.Moved()
		n.test(t, to, pathStateOf(t).fenceLabel, now)
	}
}

// skip puts a replaced tunnel on a path. Its next message moves the peer's replay window past any data that may straggle.
func (n *Paths) skip(t *hostmap.Tunnel, to plane.Path, now mono.Time) {
	t.FailOver(to, false, now, now)
	pathStateOf(t).skipped = true
}

// failOver is FailOver for a primary. The tunnels that it has replaced may have data on the old path too.
func (n *Paths) failOver(t *hostmap.Tunnel, to plane.Path, delivers bool, since, now mono.Time) {
	t.Nebula().Fence(n.fences.byPeer[t.Peer.Addr] != nil, now)
	for _, spare := range t.Peer.Tunnels() {
		if spare != t && pathStateOf(spare).wasPrimary && spare.Path() != to && (to.Relay == nil || !n.mesh.HasEntries(spare)) {
			n.bringAlong(spare, to, now)
		}
	}
	t.FailOver(to, delivers, since, now)
	pathStateOf(t).forced = true
	n.raiseFence(t, now)
}

// Move takes a tunnel to a path that its monitor has not chosen.
func (n *Paths) Move(t *hostmap.Tunnel, to plane.Path, mode hostmap.MoveMode, now mono.Time) {
	monitor := pathStateOf(t).monitor
	if monitor == nil { // a spare carries no data
		t.SetPath(to)
		return
	}
	n.move(t, to, mode, now)
	monitor.Roamed(to)
}

func (n *Paths) move(t *hostmap.Tunnel, to plane.Path, mode hostmap.MoveMode, now mono.Time) {
	if mode == hostmap.AfterDrain {
		n.Drain(t, now)
	}
	if mode != hostmap.Immediate && drainOf(t.Peer).tunnel == nil && to != t.Path() {
		n.failOver(t, to, true, pathStateOf(t).monitor.Proven(), now)
	}
	t.SetPath(to)
}
