package mesh

import (
	"cmp"
	"time"

	"laneway/internal/compat"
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

// nebulaPathState is what nebulaPaths keeps for each tunnel.
type nebulaPathState struct {
	// monitor is nil unless the tunnel is the primary to a Nebula peer.
	monitor *compat.Monitor
	step    *timer.Timer
	prefix  wire.Index
	spare   compat.Spare
	// wasPrimary says that the tunnel has had a monitor, and so may have data on its path.
	wasPrimary bool
}

func pathStateOf(t *tunnel) *nebulaPathState { return StateOf[nebulaPathState](t) }

// nebulaPaths is the PathController for Nebula peers. It gives each primary tunnel a compat.Monitor, and carries out its plans.
type nebulaPaths struct {
	Env
	mesh nebulaMesh

	byPrefix     map[wire.Index]*tunnel
	revalidation *timer.Timer
	rested       mono.Time
	// silent holds the tunnels whose peers have stopped answering, and failed is when a path was last found dead.
	silent map[*tunnel]bool
	failed mono.Time
}

// newNebulaPaths returns a controller with no tunnels.
func newNebulaPaths(env Env, mesh nebulaMesh) *nebulaPaths {
	n := &nebulaPaths{Env: env, mesh: mesh, byPrefix: map[wire.Index]*tunnel{}, silent: map[*tunnel]bool{}}
	n.revalidation = env.Timers.New(n.revalidate)
	return n
}

// Len counts the monitors.
func (n *nebulaPaths) Len() int { return len(n.byPrefix) }

func (n *nebulaPaths) controls(t *tunnel) bool { return t.Controller() == PathController(n) }

// Start gives a primary its monitor.
func (n *nebulaPaths) Start(t *tunnel, now mono.Time) {
	s := pathStateOf(t)
	s.prefix = compat.ProbePrefix(freeIndex(n.Rand, func(i wire.Index) bool { return n.byPrefix[compat.ProbePrefix(i)] == nil }))
	s.monitor, n.byPrefix[s.prefix] = compat.NewMonitor(&t.peer.paths, t.Path(), t.rtt, s.prefix, n.Rand), t
	if t.retried > 0 {
		s.monitor.Waited(t.retried, now)
	}
	s.wasPrimary = true
	t.ExpectProbes(s.prefix)
	s.step = n.Timers.New(func(now mono.Time) { n.step(t, now) })
	t.SetDrain(t.rtt)
	n.step(t, now)
}

// Stop ends a tunnel's monitor and its drain.
func (n *nebulaPaths) Stop(t *tunnel, now mono.Time) {
	n.release(t)
	if drainOf(t.peer).tunnel == t {
		n.drained(t.peer, now)
	}
}

// RTT returns what a primary's monitor has last measured.
func (n *nebulaPaths) RTT(t *tunnel) (rtt time.Duration, known bool) {
	if monitor := pathStateOf(t).monitor; monitor != nil {
		return monitor.RTT().Latest, monitor.RTT().Known
	}
	return 0, false
}

func (n *nebulaPaths) release(t *tunnel) {
	s := pathStateOf(t)
	if s.monitor == nil {
		return
	}
	if s.monitor.Unproven() {
		s.spare.Moved()
	}
	s.step.Stop()
	t.UnexpectProbes(s.prefix)
	delete(n.byPrefix, s.prefix)
	delete(n.silent, t)
	t.rtt = t.roundTrip()
	s.monitor = nil
}

// Handle wakes a monitor that waits for data.
func (n *nebulaPaths) Handle(t *tunnel, e plane.Event, now mono.Time) {
	if e.Kind == plane.EventActive && pathStateOf(t).monitor != nil {
		n.step(t, now)
	}
}

// Check tests the path of a tunnel that carries no data.
func (n *nebulaPaths) Check(t *tunnel, at mono.Time) {
	if s := pathStateOf(t); s.monitor != nil {
		s.monitor.Need()
		s.step.Set(at)
	}
}

func (n *nebulaPaths) step(t *tunnel, now mono.Time) {
	s := pathStateOf(t)
	if drainOf(t.peer).tunnel != nil { // tests would be held too
		return
	}
	n.obeyRoutes(t, now)
	view := compat.View{
		Counters: t.Counters(), Ports: len(n.Self.ports), Pairs: func(costly bool) []plane.Path { return n.mesh.Pairs(t, costly) }, Cheaper: n.Self.cheaper,
		AcceptsRecvErrors: n.Self.cfg.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()), Budget: n.Budget, Cost: n.Self.links.Cost, Hops: n.Self.links.Hops,
		Crowded: len(n.silent) > few && now.Sub(n.failed) > revalidationRest, DeadPaths: n.failed != 0 && now.Sub(n.failed) < widenAfterFailure,
	}
	plan := s.monitor.Step(view, now)
	if delete(n.silent, t); s.monitor.Silent() {
		n.silent[t] = true
	}
	for _, a := range plan.Actions {
		n.act(t, a, now)
	}
	if s.step.Set(plan.Next); plan.Sleep {
		// A datagram that came before this has raised no event.
		if t.Sleep(); t.Counters().Datagrams != view.Datagrams {
			s.step.Set(now)
		}
	}
}

func (n *nebulaPaths) act(t *tunnel, a compat.Action, now mono.Time) {
	switch a.Kind {
	case compat.Test:
		n.Out.count.Tx.TestRequest++
		t.SendOn(a.Route, wire.TypeTest, wire.SubtypeTestRequest, a.Label.Body(), now)
	case compat.Probe:
		sendProbe(n.Env, a.Route, a.Index, a.Size, now)
	case compat.Drain:
		n.drain(t, now)
	case compat.Move, compat.FailOver:
		if t.Path().Addr != a.Route.Addr {
			n.mesh.Leaving(t, now)
		}
		t.SetDrain(a.Wait)
		// Not by Move, which would tell the monitor that its plan has been overruled.
		if a.Kind == compat.Move {
			n.drain(t, now)
			t.SetPath(a.Route)
		} else {
			n.failOver(t, a.Route, a.Delivers, a.Since, now)
		}
	case compat.Moved:
		n.Out.count.PortMoves++
		n.mesh.Moved(t, a.Route, cmp.Or(string(a.Fault), "the listen port works again"), now)
		if a.Fault == path.Silent {
			n.pathFailed(now)
		}
	case compat.Overdue:
		n.mesh.Verify(t, unreachable, now)
	case compat.Proved:
		t.SetDrain(a.Wait)
		t.RepeatTail(pathStateOf(t).monitor.Proven().Add(-compat.AckDelay), now)
		n.callSpares(t, now)
	case compat.Pace:
		t.SetRate(a.Rate)
	}
}

// probeAnswered takes a recv_error, which may answer a probe.
func (n *nebulaPaths) probeAnswered(index wire.Index, now mono.Time) {
	if t := n.byPrefix[compat.ProbePrefix(index)]; t != nil {
		pathStateOf(t).monitor.ProbeAnswered(index, n.Budget, now)
		n.step(t, now)
	}
	for _, t := range n.Table.byRemote[index] {
		if t == drainOf(t.peer).tunnel && !t.primary() { // the peer has dropped it, and refuses its stragglers
			n.drained(t.peer, now)
		}
	}
}

// replied takes a test reply.
func (n *nebulaPaths) replied(t *tunnel, e plane.Event, now mono.Time) {
	label, from := wire.LabelOf(e.Body), e.From
	if s, d := pathStateOf(t), drainOf(t.peer); label >= firstDrainLabel {
		if d.tunnel == t && d.label == label {
			n.drained(t.peer, now)
		}
	} else if s.monitor != nil {
		s.monitor.Replied(label, e.Header.Counter, from, now)
		n.step(t, now)
	} else if from.Port == t.Path().Port {
		s.spare.Settled()
	}
}

// refused takes a recv_error that names a tunnel. If our close has arrived, there is nothing left to keep on the primary's path.
func (n *nebulaPaths) refused(t *tunnel) {
	if t.stage == closing {
		pathStateOf(t).spare.Settled()
	}
}

// callSpares brings the peer's other tunnels to a primary's path, which has just been proved.
func (n *nebulaPaths) callSpares(t *tunnel, now mono.Time) {
	for _, spare := range t.peer.tunnels {
		if spare == t || !n.controls(spare) || spare.relayed() || t.relayed() {
			continue
		}
		if spare.Path() != t.Path() {
			spare.FailOver(t.Path(), false, now, now)
			pathStateOf(spare).spare.Moved()
		}
		for _, route := range pathStateOf(spare).spare.Call(t.Path(), len(n.Self.ports)) {
			n.Out.testOn(spare, route, now)
		}
	}
}

// pathFailed takes the news that some path has failed, which makes what is known of the idle tunnels stale.
// A Nebula peer cannot leave a dead path by itself, and if it spoke first there we would not hear it.
func (n *nebulaPaths) pathFailed(now mono.Time) {
	n.failed = now
	if !n.revalidation.Armed() && len(n.byPrefix) > 0 {
		n.revalidation.Set(max(now, n.rested))
	}
}

// deadPaths reports whether this host has lately found one.
func (n *nebulaPaths) deadPaths(now mono.Time) bool {
	return n.failed != 0 && now.Sub(n.failed) < revalidationMemory
}

func (n *nebulaPaths) revalidate(now mono.Time) {
	memory, at := revalidationMemory, now
	if n.Self.cfg.Tunnels.DropInactive {
		memory = min(memory, n.Self.cfg.Tunnels.InactivityTimeout)
	}
	for _, t := range n.Table.all() {
		if pathStateOf(t).monitor != nil && !t.relayed() && !t.flowing(time.Second, now) && t.flowing(memory, now) {
			n.Check(t, at)
			at = at.Add(revalidationGap)
		}
	}
	n.rested = at.Add(revalidationRest)
}

// prefer has a tunnel's monitor move it to a route once that is proved.
func (n *nebulaPaths) prefer(t *tunnel, route plane.Path, now mono.Time) {
	if s := pathStateOf(t); s.monitor.SetHome(route, now) {
		s.step.Set(now)
	}
}

// obeyRoutes takes a tunnel off a path that its search had found before the routes changed.
func (n *nebulaPaths) obeyRoutes(t *tunnel, now mono.Time) {
	if current := t.Path(); n.Self.links.Cost(current) == uplink.Gone {
		if to := n.Self.cheaper(current); to != current {
			t.Move(to, Forced, now)
			pathStateOf(t).monitor.Need()
		}
		t.Reconsider()
	}
}
