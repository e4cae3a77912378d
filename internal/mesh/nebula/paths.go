// Package nebula does for a tunnel with Nebula what a Laneway peer would do or report by itself.
//
//	Paths   keeps it on a path that works, by driving a compat.Monitor, and keeps its data in order across a move or a change of tunnel
//	Prober  tries a better path without making Nebula take it
//	Closer  repeats the close of an old tunnel until Nebula has it, after a crash too
package nebula

import (
	"cmp"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

const (
	// When some path has failed, idle tunnels are tested revalidationGap apart, and not again for revalidationRest.
	revalidationGap  = 2 * time.Millisecond
	revalidationRest = 2 * time.Second
	// That leaves out those idle for revalidationMemory, since a test keeps either end from dropping them as inactive.
	revalidationMemory = 10 * time.Minute
	// Searches for light data are wide for widenAfterFailure, in which the other tunnels that the same fault has hit find it.
	widenAfterFailure = 10 * time.Second
)

// pathState is what Paths keeps for each tunnel.
type pathState struct {
	// monitor is nil unless the tunnel is the primary to a Nebula peer.
	monitor *compat.Monitor
	step    *timer.Timer
	prefix  wire.Index
	spare   compat.Spare
	// wasPrimary says that the tunnel has had a monitor, and so may have data on its path.
	wasPrimary bool
	// forced says that its last move was, and that its path has not been proved since. skipped says that it has made such a move as a spare.
	forced, skipped bool
	// rescued is when it last left a dead path.
	rescued mono.Time
	// fenceLabel marks the tests that follow its replacement, and returnLabel, unless 0, one that is to prove Nebula's return to it.
	fenceLabel, returnLabel wire.Label
}

func pathStateOf(t *hostmap.Tunnel) *pathState { return hostmap.StateOf[pathState](t) }

// Paths is the PathController for Nebula peers. It gives each primary tunnel a compat.Monitor, and carries out its plans.
type Paths struct {
	hostmap.Env
	mesh   Mesh
	closer *Closer

	byPrefix     map[wire.Index]*hostmap.Tunnel
	revalidation *timer.Timer
	rested       mono.Time
	// silent holds the tunnels whose peers have stopped answering, and failed is when a path was last found dead.
	silent map[*hostmap.Tunnel]bool
	failed mono.Time
	fences fences
}

// NewPaths returns a controller with no tunnels.
func NewPaths(env hostmap.Env, mesh Mesh, closer *Closer) *Paths {
	n := &Paths{Env: env, mesh: mesh, closer: closer, byPrefix: map[wire.Index]*hostmap.Tunnel{}, silent: map[*hostmap.Tunnel]bool{}}
	n.fences = fences{byPeer: map[netip.Addr]*fence{}, byIndex: map[wire.Index]*fence{}}
	n.revalidation = env.Timers.New(n.revalidate)
	return n
}

// Len counts the monitors.
func (n *Paths) Len() int { return len(n.byPrefix) }

func (n *Paths) controls(t *hostmap.Tunnel) bool { return t.Controller() == hostmap.PathController(n) }

// Start gives a primary its monitor.
func (n *Paths) Start(t *hostmap.Tunnel, now mono.Time) {
	s := pathStateOf(t)
	s.prefix = compat.ProbePrefix(hostmap.FreeIndex(n.Rand, func(i wire.Index) bool { return n.byPrefix[compat.ProbePrefix(i)] == nil }))
	s.monitor, n.byPrefix[s.prefix] = compat.NewMonitor(&t.Peer.Paths, t.Path(), t.RTT, s.prefix, n.Rand), t
	if t.Retried > 0 {
		s.monitor.Waited(t.Retried, now)
	}
	s.wasPrimary, s.skipped = true, false
	t.Nebula().ExpectProbes(s.prefix)
	s.step = n.Timers.New(func(now mono.Time) { n.step(t, now) })
	t.Nebula().SetDrain(t.RTT)
	n.raiseFence(t, now)
	n.step(t, now)
}

// Stop ends a tunnel's monitor and its drain.
func (n *Paths) Stop(t *hostmap.Tunnel, now mono.Time) {
	n.rememberEnded(t, now)
	n.release(t)
	if drainOf(t.Peer).tunnel == t {
		n.drained(t.Peer, now)
	}
}

// RTT returns what a primary's monitor has last measured.
func (n *Paths) RTT(t *hostmap.Tunnel) (rtt time.Duration, known bool) {
	if monitor := pathStateOf(t).monitor; monitor != nil {
		return monitor.RTT().Latest, monitor.RTT().Known
	}
	return 0, false
}

func (n *Paths) release(t *hostmap.Tunnel) {
	s := pathStateOf(t)
	if s.monitor == nil {
		return
	}
	if s.monitor.Unproven() {
		s.spare.Moved()
	}
	s.step.Stop()
	t.Nebula().SetIntake(0)
	t.Nebula().UnexpectProbes(s.prefix)
	delete(n.byPrefix, s.prefix)
	delete(n.silent, t)
	t.RTT = t.RoundTrip()
	s.monitor = nil
}

// Handle wakes a monitor that waits for data, or finds out whether the peer has gone back to a tunnel.
func (n *Paths) Handle(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	if e.Kind == plane.EventActive && pathStateOf(t).monitor != nil {
		n.step(t, now)
	} else if e.Kind == plane.EventReturned {
		n.testReturn(t, now)
	}
}

// Check tests the path of a tunnel that carries no data.
func (n *Paths) Check(t *hostmap.Tunnel, at mono.Time) {
	if s := pathStateOf(t); s.monitor != nil {
		s.monitor.Need()
		s.step.Set(at)
	}
}

func (n *Paths) step(t *hostmap.Tunnel, now mono.Time) {
	s := pathStateOf(t)
	if drainOf(t.Peer).tunnel != nil { // tests would be held too
		return
	}
	n.obeyRoutes(t, now)
	view := compat.View{
		Counters: t.Nebula().Counters(), MTU: n.Self.Config.Tun.MTU, Ports: len(n.Self.Ports), Pairs: func(costly bool) []plane.Path { return n.mesh.Pairs(t, costly) }, Cheaper: n.Self.Cheaper,
		AcceptsRecvErrors: n.Self.Config.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()), Budget: n.Budget, Cost: n.Self.Links.Cost, Hops: n.Self.Links.Hops,
		ManySilent: len(n.silent) > hostmap.Few, Crowded: len(n.silent) > hostmap.Few && now.Sub(n.failed) > revalidationRest, DeadPaths: n.failed != 0 && now.Sub(n.failed) < widenAfterFailure,
	}
	plan := s.monitor.Step(view, now)
	t.Nebula().SetUnproved(view.DataSpoke > s.monitor.Proven())
	if delete(n.silent, t); s.monitor.Silent() {
		n.silent[t] = true
	}
	for _, a := range plan.Actions {
		n.act(t, a, now)
	}
	n.openNAT(t, now)
	if s.step.Set(plan.Next); plan.Sleep {
		// A datagram that came before this has raised no event.
		if t.Sleep(); t.Nebula().Counters().Datagrams != view.Datagrams {
			s.step.Set(now)
		}
	}
}

func (n *Paths) act(t *hostmap.Tunnel, a compat.Action, now mono.Time) {
	switch a.Kind {
	case compat.Test:
		n.test(t, a.Route, a.Label, now)
	case compat.Probe:
		n.SendProbe(a.Route, a.Index, a.Size, now)
	case compat.Drain:
		n.Drain(t, now)
	case compat.Move, compat.FailOver:
		if t.Path().Addr != a.Route.Addr {
			n.mesh.Leaving(t, now)
		}
		t.Nebula().SetDrain(a.Wait)
		// Not by Move, which would tell the monitor that its plan has been overruled.
		if a.Kind == compat.Move {
			n.move(t, a.Route, hostmap.AfterDrain, now)
		} else {
			n.failOver(t, a.Route, a.Delivers, a.Since, now)
		}
	case compat.Moved:
		n.Out.Count.PortMoves++
		n.mesh.Moved(t, a.Route, cmp.Or(string(a.Fault), "the listen port works again"), now)
		if a.Fault == path.Silent {
			pathStateOf(t).rescued = now
			n.PathFailed(now)
		}
	case compat.Overdue:
		n.mesh.Verify(t, hostmap.Unreachable, now)
	case compat.Proved:
		pathStateOf(t).forced = false
		t.Nebula().SetDrain(a.Wait)
		t.Nebula().RepeatTail(pathStateOf(t).monitor.Proven().Add(-compat.AckDelay), now)
		n.leadSpares(t, now)
	case compat.Pace:
		t.Nebula().SetRate(a.Rate)
	case compat.Intake:
		t.Nebula().SetIntake(a.Rate)
	}
}

// ProbeAnswered takes a recv_error, which may answer a probe.
func (n *Paths) ProbeAnswered(index wire.Index, now mono.Time) {
	if t := n.byPrefix[compat.ProbePrefix(index)]; t != nil {
		pathStateOf(t).monitor.ProbeAnswered(index, n.Budget, now)
		n.step(t, now)
	}
	n.refused(index, now)
	for _, t := range n.Table.WithRemoteIndex(index) {
		if t == drainOf(t.Peer).tunnel && !t.Primary() { // the peer has dropped it, and refuses its stragglers
			n.drained(t.Peer, now)
		}
	}
}

// Replied takes a test reply.
func (n *Paths) Replied(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	label, from := wire.LabelOf(e.Body), e.From
	n.fenceReplied(t, label, now)
	returnReplied(t, label, e.Header.Counter)
	switch s, d := pathStateOf(t), drainOf(t.Peer); {
	case d.tunnel == t && d.label == label:
		n.forget(t.Peer.Addr, d.follows, now)
		n.drained(t.Peer, now)
	case s.monitor != nil && label < hostmap.FirstDrainLabel:
		s.monitor.Replied(label, e.Header.Counter, from, now)
		n.step(t, now)
	case s.monitor == nil && from.Port == t.Path().Port:
		s.spare.Settled()
	}
}

// Refused takes a recv_error that names a tunnel. If our close has arrived, there is nothing left to keep on the primary's path.
func (n *Paths) Refused(t *hostmap.Tunnel) {
	if t.Stage() == hostmap.Closing {
		pathStateOf(t).spare.Settled()
	}
}

// leadSpares brings the peer's other tunnels to a primary's path, which has just been proved.
func (n *Paths) leadSpares(t *hostmap.Tunnel, now mono.Time) {
	for _, spare := range t.Peer.Tunnels() {
		if spare == t || !n.controls(spare) || spare.Fixed() || t.Fixed() {
			continue
		}
		if spare.Path() != t.Path() {
			spare.FailOver(t.Path(), false, now, now)
			pathStateOf(spare).spare.Moved()
		}
		for _, route := range pathStateOf(spare).spare.Call(t.Path(), len(n.Self.Ports)) {
			n.Out.TestOn(spare, route, now)
		}
	}
}

// PathFailed takes the news that some path has failed, which makes what is known of the idle tunnels stale.
// A Nebula peer cannot leave a dead path by itself, and if it spoke first there we would not hear it.
func (n *Paths) PathFailed(now mono.Time) {
	n.failed = now
	if !n.revalidation.Armed() && len(n.byPrefix) > 0 {
		n.revalidation.Set(max(now, n.rested))
	}
}

// DeadPaths reports whether this host has lately found one.
func (n *Paths) DeadPaths(now mono.Time) bool {
	return n.failed != 0 && now.Sub(n.failed) < revalidationMemory
}

func (n *Paths) revalidate(now mono.Time) {
	memory, at := revalidationMemory, now
	if n.Self.Config.Tunnels.DropInactive {
		memory = min(memory, n.Self.Config.Tunnels.InactivityTimeout)
	}
	for _, t := range n.Table.All() {
		if pathStateOf(t).monitor != nil && !t.Fixed() && !t.Flowing(time.Second, now) && t.Flowing(memory, now) {
			n.Check(t, at)
			at = at.Add(revalidationGap)
		}
	}
	n.rested = at.Add(revalidationRest)
}

// Prefer has a tunnel's monitor move it to a route once that is proved.
func (n *Paths) Prefer(t *hostmap.Tunnel, route plane.Path, now mono.Time) {
	if s := pathStateOf(t); s.monitor.SetPreferred(route, now) {
		s.step.Set(now)
	}
}

// obeyRoutes takes a tunnel off a path that its search had found before the routes changed.
func (n *Paths) obeyRoutes(t *hostmap.Tunnel, now mono.Time) {
	if current := t.Path(); n.Self.Links.Cost(current) == uplink.Gone {
		if to := n.Self.Cheaper(current); to != current {
			t.Move(to, hostmap.Forced, now)
			pathStateOf(t).monitor.Need()
		}
		t.Reconsider()
	}
}
