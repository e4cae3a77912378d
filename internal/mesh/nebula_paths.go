package mesh

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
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
	// test sends a test on a path. It is nil unless the tunnel has been the primary to a Nebula peer.
	test func(plane.Path, mono.Time)
}

// nebulaPaths gives each primary tunnel to a Nebula peer a compat.Monitor, and carries out its plans.
type nebulaPaths struct {
	self   *self
	out    *messenger
	plane  *plane.Plane
	timers *timer.Queue
	rand   *rand.Rand
	budget *path.Budget
	table  *table
	// pairs lists the pairs of addresses that may reach a tunnel's peer.
	pairs func(t *tunnel, costly bool) []plane.Path
	// moved is told of each move that the peer has followed, and overdue of each search that finds nothing.
	moved   func(t *tunnel, from plane.Path, why string, now mono.Time)
	overdue func(*tunnel, mono.Time)

	byPrefix     map[wire.Index]*tunnel
	revalidation *timer.Timer
	rested       mono.Time
	// silent holds the tunnels whose peers have stopped answering, and failed is when a path was last found dead.
	silent map[*tunnel]bool
	failed mono.Time
}

func (n *nebulaPaths) controls(t *tunnel) bool { return t.Controller() == PathController(n) }

// Start gives a primary its monitor.
func (n *nebulaPaths) Start(t *tunnel, now mono.Time) {
	s := &t.nebula
	s.prefix = compat.ProbePrefix(freeIndex(n.rand, func(i wire.Index) bool { return n.byPrefix[compat.ProbePrefix(i)] == nil }))
	s.monitor, n.byPrefix[s.prefix] = compat.NewMonitor(&t.peer.paths, t.Path(), t.rtt, s.prefix, n.rand), t
	if t.retried > 0 {
		s.monitor.Waited(t.retried, now)
	}
	s.test = func(to plane.Path, now mono.Time) { n.out.testOn(t, to, now) }
	t.ExpectProbes(s.prefix)
	s.step = n.timers.New(func(now mono.Time) { n.step(t, now) })
	t.SetDrain(t.rtt)
	n.step(t, now)
}

// Stop ends a tunnel's monitor and its drain.
func (n *nebulaPaths) Stop(t *tunnel, now mono.Time) {
	n.release(t)
	if t.peer.drain.tunnel == t {
		n.drained(t.peer, now)
	}
}

// RTT returns what a primary's monitor has last measured.
func (n *nebulaPaths) RTT(t *tunnel) (rtt time.Duration, known bool) {
	if monitor := t.nebula.monitor; monitor != nil {
		return monitor.RTT().Latest, monitor.RTT().Known
	}
	return 0, false
}

func (n *nebulaPaths) release(t *tunnel) {
	s := &t.nebula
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

// heldDown returns how much longer a primary to a Nebula keeps its data off the listen port's path.
func (t *tunnel) heldDown(now mono.Time) time.Duration {
	if t.nebula.monitor == nil {
		return 0
	}
	return t.nebula.monitor.HeldDown(now)
}

// firstPath returns where a new tunnel begins. A handshake is short and is repeated, so it also
// arrives by a narrow or lossy path. If a Nebula's primary has left that for one that works, the new tunnel joins it there.
func (r *lifecycle) firstPath(peer netip.Addr, laneway bool, arrival plane.Path, now mono.Time) plane.Path {
	if old := r.table.primaries[peer]; old != nil && !laneway && old.heldDown(now) > 0 && old.flowing(path.MaxQueue, now) && !old.nebula.monitor.Silent() {
		if used := old.Path(); arrival.Port == 0 && arrival.Addr == used.Addr && !old.relayed() {
			return used
		}
	}
	if old := r.table.primaries[peer]; !laneway && old.hasAlias(arrival.Addr) && !old.nebula.monitor.Silent() {
		return old.Path()
	}
	return r.keepHop(peer, arrival)
}

// hasAlias reports whether a primary, which may be nil, has left an address of a Nebula that still answers from it.
func (t *tunnel) hasAlias(addr netip.AddrPort) bool {
	return t != nil && t.nebula.monitor != nil && t.nebula.monitor.IsAlias(addr)
}

// Handle wakes a monitor that waits for data.
func (n *nebulaPaths) Handle(t *tunnel, e plane.Event, now mono.Time) {
	if e.Kind == plane.EventActive && t.nebula.monitor != nil {
		n.step(t, now)
	}
}

// Check tests the path of a tunnel that carries no data.
func (n *nebulaPaths) Check(t *tunnel, at mono.Time) {
	if s := &t.nebula; s.monitor != nil {
		s.monitor.Need()
		s.step.Set(at)
	}
}

func (n *nebulaPaths) step(t *tunnel, now mono.Time) {
	s := &t.nebula
	if t.peer.drain.tunnel != nil { // tests would be held too
		return
	}
	n.obeyRoutes(t, now)
	view := compat.View{
		Counters: t.Counters(), Ports: len(n.self.ports), Pairs: func(costly bool) []plane.Path { return n.pairs(t, costly) }, Cheaper: n.self.cheaper,
		AcceptsRecvErrors: n.self.cfg.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()), Budget: n.budget, Cost: n.self.links.Cost, Hops: n.self.links.Hops,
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
		n.out.count.Tx.TestRequest++
		t.SendOn(a.Route, wire.TypeTest, wire.SubtypeTestRequest, a.Label.Body(), now)
	case compat.Probe:
		n.sendProbe(a, now)
	case compat.Drain:
		n.drain(t, now)
	case compat.Move, compat.FailOver:
		if old := t.Path().Addr; old != a.Route.Addr {
			t.roaming.left, t.roaming.leftAt = old, now
		}
		t.SetDrain(a.Wait)
		// Not by Move, which would tell the monitor that its plan has been overruled.
		if a.Kind == compat.Move {
			n.drain(t, now)
			t.SetPath(a.Route)
		} else {
			t.failOver(a.Route, a.Delivers, a.Since, now)
		}
	case compat.Moved:
		n.out.count.PortMoves++
		n.moved(t, a.Route, cmp.Or(string(a.Fault), "the listen port works again"), now)
		if a.Fault == path.Silent {
			n.pathFailed(now)
		}
	case compat.Overdue:
		n.overdue(t, now)
	case compat.Proved:
		t.SetDrain(a.Wait)
		t.RepeatTail(t.nebula.monitor.Proven().Add(-compat.AckDelay), now)
		n.callSpares(t, now)
	case compat.Pace:
		t.SetRate(a.Rate)
	}
}

// sendProbe sends what looks like a sealed message for a tunnel that the peer has lost. Of
// the types that may be long, lighthouse messages are the ones that no release acts on unread.
func (n *nebulaPaths) sendProbe(a compat.Action, now mono.Time) {
	datagram := wire.Header{Type: wire.TypeLighthouse, Index: a.Index, Counter: wire.FirstCounter}.Append(make([]byte, 0, a.Size+8))
	for len(datagram) < a.Size {
		datagram = binary.BigEndian.AppendUint64(datagram, n.rand.Uint64())
	}
	n.plane.SendRaw(a.Route, datagram[:a.Size], now)
}

// probeAnswered takes a recv_error, which may answer a probe.
func (n *nebulaPaths) probeAnswered(index wire.Index, now mono.Time) {
	if t := n.byPrefix[compat.ProbePrefix(index)]; t != nil {
		t.nebula.monitor.ProbeAnswered(index, n.budget, now)
		n.step(t, now)
	}
	for _, t := range n.table.byRemote[index] {
		if t == t.peer.drain.tunnel && !t.primary() { // the peer has dropped it, and refuses its stragglers
			n.drained(t.peer, now)
		}
	}
}

// replied takes a test reply.
func (n *nebulaPaths) replied(t *tunnel, e plane.Event, now mono.Time) {
	label, from := wire.LabelOf(e.Body), e.From
	if s, d := &t.nebula, &t.peer.drain; label >= firstDrainLabel {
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

// callSpares brings the peer's other tunnels to a primary's path, which has just been proved.
func (n *nebulaPaths) callSpares(t *tunnel, now mono.Time) {
	for _, spare := range t.peer.tunnels {
		if spare == t || !n.controls(spare) || spare.relayed() || t.relayed() {
			continue
		}
		if spare.Path() != t.Path() {
			spare.FailOver(t.Path(), false, now, now)
			spare.nebula.spare.Moved()
		}
		for _, route := range spare.nebula.spare.Call(t.Path(), len(n.self.ports)) {
			n.out.testOn(spare, route, now)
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
	if n.self.cfg.Tunnels.DropInactive {
		memory = min(memory, n.self.cfg.Tunnels.InactivityTimeout)
	}
	for _, t := range n.table.all() {
		if t.nebula.monitor != nil && !t.relayed() && !t.flowing(time.Second, now) && t.flowing(memory, now) {
			n.Check(t, at)
			at = at.Add(revalidationGap)
		}
	}
	n.rested = at.Add(revalidationRest)
}
