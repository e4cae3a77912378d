package mesh

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// When some path has failed, idle tunnels are tested revalidationGap apart, and not again for revalidationRest.
	revalidationGap  = 2 * time.Millisecond
	revalidationRest = 2 * time.Second
	// That leaves out those idle for revalidationMemory, since a test keeps either end from dropping them as inactive.
	revalidationMemory = 10 * time.Minute
)

// watched is the watcher's part of a tunnel.
type watched struct {
	// watch is nil unless the tunnel is the primary to a stock peer.
	watch  *compat.Watch
	step   *timer.Timer
	prefix wire.Index
	spare  compat.Spare
}

// watcher gives each primary tunnel to a stock peer a compat.Watch, and carries out its plans.
type watcher struct {
	self   *self
	out    *outbox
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

func (w *watcher) adopt(t *tunnel, now mono.Time) {
	if t.Laneway() || w.self.stock {
		return
	}
	s := &t.watched
	s.prefix = compat.KnockPrefix(freeIndex(w.rand, func(i wire.Index) bool { return w.byPrefix[compat.KnockPrefix(i)] == nil }))
	s.watch, w.byPrefix[s.prefix] = compat.NewWatch(t.Path(), t.rtt, s.prefix, w.rand), t
	t.ExpectKnocks(s.prefix)
	s.step = w.timers.New(func(now mono.Time) { w.step(t, now) })
	t.SetDrain(t.rtt)
	w.step(t, now)
}

func (w *watcher) release(t *tunnel) {
	s := &t.watched
	if s.watch == nil {
		return
	}
	if s.watch.Unproven() {
		s.spare.Moved()
	}
	s.step.Stop()
	t.UnexpectKnocks(s.prefix)
	delete(w.byPrefix, s.prefix)
	delete(w.silent, t)
	s.watch = nil
}

// wake starts a watch that waits for data.
func (w *watcher) wake(t *tunnel, now mono.Time) {
	if s := &t.watched; s.watch != nil {
		w.step(t, now)
	}
}

// check tests the path of a tunnel that carries no data.
func (w *watcher) check(t *tunnel, at mono.Time) {
	if s := &t.watched; s.watch != nil {
		s.watch.Need()
		s.step.Set(at)
	}
}

func (w *watcher) step(t *tunnel, now mono.Time) {
	s := &t.watched
	if t.peer.drain.tunnel != nil { // tests would be held too
		return
	}
	w.obeyRoutes(t, now)
	view := compat.View{
		Signs: t.Signs(), Ports: len(w.self.ports), Pairs: func(costly bool) []plane.Path { return w.pairs(t, costly) }, Cheaper: w.self.cheaper,
		Knocks: w.self.cfg.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()), Budget: w.budget,
		Crowded: len(w.silent) > few && now.Sub(w.failed) > revalidationRest, DeadPaths: w.deadPaths(now),
	}
	plan := s.watch.Step(view, now)
	if delete(w.silent, t); s.watch.Silent() {
		w.silent[t] = true
	}
	for _, a := range plan.Actions {
		w.act(t, a, now)
	}
	if s.step.Set(plan.Next); plan.Sleep {
		// A datagram that came before this has raised no event.
		if t.Sleep(); t.Signs().Datagrams != view.Datagrams {
			s.step.Set(now)
		}
	}
}

func (w *watcher) act(t *tunnel, a compat.Action, now mono.Time) {
	switch a.Kind {
	case compat.Test:
		w.out.count.Tx.TestRequest++
		t.SendOn(a.Route, wire.TypeTest, wire.SubtypeTestRequest, a.Label.Body(), now)
	case compat.Knock:
		w.knock(a, now)
	case compat.Drain:
		w.drain(t, now)
	case compat.Move, compat.FailOver:
		if old := t.Path().Addr; old != a.Route.Addr {
			t.course.left, t.course.leftAt = old, now
		}
		t.relist(a.Route)
		if t.SetDrain(a.Wait); a.Kind == compat.Move {
			w.drain(t, now)
			t.Tunnel.SetPath(a.Route)
		} else {
			t.FailOver(a.Route, a.Delivers, a.Since, now)
		}
	case compat.Moved:
		w.out.count.PortMoves++
		w.moved(t, a.Route, cmp.Or(string(a.Fault), "the listen port works again"), now)
		if a.Fault == path.Silent {
			w.pathFailed(now)
		}
	case compat.Overdue:
		w.overdue(t, now)
	case compat.Proved:
		t.SetDrain(a.Wait)
		w.callSpares(t, now)
	case compat.Pace:
		t.SetRate(a.Rate)
	}
}

// knock sends what looks like a sealed message for a tunnel that the peer has lost. Of
// the types that may be long, lighthouse messages are the ones that no release acts on unread.
func (w *watcher) knock(a compat.Action, now mono.Time) {
	datagram := wire.Header{Type: wire.TypeLighthouse, Index: a.Index, Counter: wire.FirstCounter}.Append(make([]byte, 0, a.Size+8))
	for len(datagram) < a.Size {
		datagram = binary.BigEndian.AppendUint64(datagram, w.rand.Uint64())
	}
	w.plane.SendRaw(a.Route, datagram[:a.Size], now)
}

// knocked takes a recv_error, which may answer a knock.
func (w *watcher) knocked(index wire.Index, now mono.Time) {
	if t := w.byPrefix[compat.KnockPrefix(index)]; t != nil {
		t.watched.watch.Knocked(index, now)
		w.step(t, now)
	}
	for _, t := range w.table.byRemote[index] {
		if t == t.peer.drain.tunnel && !t.primary() { // the peer has dropped it, and refuses its stragglers
			w.drained(t.peer, now)
		}
	}
}

// replied takes a test reply.
func (w *watcher) replied(t *tunnel, e plane.Event, now mono.Time) {
	label, from := wire.LabelOf(e.Body), e.From
	if s, d := &t.watched, &t.peer.drain; label >= firstDrainLabel {
		if d.tunnel == t && d.label == label {
			w.drained(t.peer, now)
		}
	} else if s.watch != nil {
		s.watch.Replied(label, e.Header.Counter, from, now)
		w.step(t, now)
	} else if from.Port == t.Path().Port {
		s.spare.Settled()
	}
}

// callSpares brings the peer's other tunnels to a primary's path, which has just been proved.
func (w *watcher) callSpares(t *tunnel, now mono.Time) {
	for _, spare := range t.peer.tunnels {
		if spare == t || spare.stage == unconfirmed || spare.Laneway() || spare.relayed() || t.relayed() {
			continue
		}
		if spare.Path() != t.Path() {
			spare.FailOver(t.Path(), false, now, now)
			spare.watched.spare.Moved()
		}
		for _, route := range spare.watched.spare.Call(t.Path(), len(w.self.ports)) {
			w.out.testOn(spare, route, now)
		}
	}
}

// pathFailed takes the news that some path has failed, which makes what is known of the idle tunnels stale.
// A stock peer cannot leave a dead path by itself, and if it spoke first there we would not hear it.
func (w *watcher) pathFailed(now mono.Time) {
	w.failed = now
	if !w.revalidation.Armed() && len(w.byPrefix) > 0 {
		w.revalidation.Set(max(now, w.rested))
	}
}

// deadPaths reports whether this host has lately found one.
func (w *watcher) deadPaths(now mono.Time) bool {
	return w.failed != 0 && now.Sub(w.failed) < revalidationMemory
}

func (w *watcher) revalidate(now mono.Time) {
	memory, at := revalidationMemory, now
	if w.self.cfg.Tunnels.DropInactive {
		memory = min(memory, w.self.cfg.Tunnels.InactivityTimeout)
	}
	for _, t := range w.table.all() {
		if t.watched.watch != nil && !t.relayed() && !t.flowing(time.Second, now) && t.flowing(memory, now) {
			w.check(t, at)
			at = at.Add(revalidationGap)
		}
	}
	w.rested = at.Add(revalidationRest)
}
