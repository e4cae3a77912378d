// Package compat holds what is particular to a Nebula peer. Its machines are given events and
// the time, and return what to do.
//
// Nebula sends no reports and knows one address for us, but three things tell of a path to it.
// It answers a test request, though with nothing to match the reply by, and it roams to the source
// of every packet that it accepts. It answers a knock, which is a datagram with an index that it
// lacks, with a recv_error that copies the index, and does not roam. And the gaps in its counter
// show what the way back has lost. A Watch turns these into the events of package path.
package compat

import (
	"cmp"
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// View is what the caller knows of the tunnel and the host.
type View struct {
	plane.Signs
	// Ports is how many local ports there are. Pairs returns the pairs of addresses that may reach the peer, on slot 0.
	// It adds those on backup links if costly is set. Cheaper returns a route, or its like on a better link.
	Ports   int
	Pairs   func(costly bool) []plane.Path
	Cheaper func(plane.Path) plane.Path
	// Knocks says that the peer's recv_errors are accepted.
	Knocks bool
	// Crowded says that many peers are silent and no path is known to have failed, so that the cause may be an overload.
	Crowded bool
	Budget  *path.Budget
}

// Kind is what an Action does.
type Kind uint8

// The kinds of Action.
const (
	// Test sends a sealed, empty test request on Route.
	Test Kind = iota
	// Knock sends a datagram of Size bytes with Index on Route.
	Knock
	// Drain holds the data back until its path has drained, as the next test may overtake it and make the peer roam.
	Drain
	// Move sends the data on Route once the old path has drained.
	Move
	// FailOver does so at once, unless the old path still Delivers, and refuses stragglers. What left after Since may be lost.
	FailOver
	// Moved says that the peer has followed a move from Route. Fault is why, or empty for a return to the listen port.
	Moved
	// Overdue says that a few dead paths do not explain the silence.
	Overdue
	// Proved says that a train has been answered on the path in use.
	Proved
	// Pace sets the pacer's Rate.
	Pace
)

// Action is one thing to do.
type Action struct {
	Kind     Kind
	Route    plane.Path
	Index    wire.Index
	Size     int
	Since    mono.Time
	Delivers bool
	// Wait is the longest that a datagram is expected to take on the path in use, before any move.
	Wait  time.Duration
	Rate  float64
	Fault path.Fault
}

// Plan is what to do, in order, and when to call Step again.
type Plan struct {
	Actions []Action
	Next    mono.Time
	// Sleep asks for a Step as soon as data flows, too.
	Sleep bool
}

// Watch keeps one tunnel on a path that works. Step must follow each other call that tells it something.
type Watch struct {
	rand    *rand.Rand
	actions []Action

	current *path.Path
	// proven is when the last thing left that is known to have arrived.
	proven     mono.Time
	usage      usage
	train      train
	gauge      gauge
	gaps       gaps
	pace       pace
	prober     prober
	validation validation
	search     search
	failback   failback
	// rests space out the searches for loss, and those for length.
	rests [2]path.Backoff
}

// NewWatch begins on a route, whose round trip is 0 if unknown. Its knocks take indexes that have the KnockPrefix of prefix.
func NewWatch(route plane.Path, rtt time.Duration, prefix wire.Index, rng *rand.Rand) *Watch {
	w := &Watch{rand: rng, prober: prober{prefix: KnockPrefix(prefix)}}
	if w.Roamed(route); rtt > 0 {
		w.current.RTT.Sample(rtt)
	}
	return w
}

// Roamed puts the tunnel on a route that the peer has chosen.
func (w *Watch) Roamed(route plane.Path) {
	w.use(w.prober.path(route, w.current), "", 0)
	w.search = search{cursor: w.search.cursor}
	route.Port = 0
	w.failback = failback{home: route}
}

func (w *Watch) use(p *path.Path, why path.Fault, now mono.Time) {
	if w.current != nil {
		w.current.Leave()
	}
	w.current, p.InUse = p, true
	p.Reset()
	w.train = train{}
	w.gauge.restart(why)
	w.gaps.restart(why, now)
}

// Expects reports whether a packet on a route shows no choice of the peer's: the route has failed, or our tests may have drawn it there.
func (w *Watch) Expects(from plane.Path, now mono.Time) bool {
	p := w.prober.find(from)
	return p != nil && (p.State(now) == path.Failed || w.prober.mayHaveStranded(now))
}

// RTT returns the estimate for the path in use.
func (w *Watch) RTT() path.RTT { return w.current.RTT }

// Silent reports whether the peer has not answered for so long that a search is under way.
func (w *Watch) Silent() bool { return w.search.fault == path.Silent }

// Unproven reports whether the peer may know another port than the one in use.
func (w *Watch) Unproven() bool { return w.train.silent() || w.search.origin != nil }

// Need asks for a test of the path, though no data has used it.
func (w *Watch) Need() { w.usage.needed = true }

// Resume says that the tunnel's datagrams have been held back, so that the silence of late was our own.
func (w *Watch) Resume() { w.train, w.usage.needed = train{}, true }

// Asked notes a test request that the caller has sent on the path in use.
func (w *Watch) Asked(now mono.Time) {
	if w.train.stale(w.current, now) {
		w.train = train{}
	}
	w.train.add(now)
}

// Replied takes a test reply.
func (w *Watch) Replied(from plane.Path, now mono.Time) {
	p, own := w.prober.find(from), w.current.Route
	switch {
	// A peer with several addresses may answer from another.
	case p == w.current || p == nil && from.Port == own.Port && cmp.Or(own.Local, from.Local) == from.Local && from.Relay == own.Relay:
		w.train.answer(now)
		w.answered()
	case p != nil: // the peer has roamed there, so the path works both ways
		w.prober.tested(p, now)
		w.found(p, true, now)
	}
}

// Knocked takes a recv_error with the Watch's prefix.
func (w *Watch) Knocked(index wire.Index, now mono.Time) {
	switch probe, ok := w.prober.knocked(index, now); {
	case !ok:
	case probe.Path.Route == w.current.Route:
		w.validation.answered(probe.Long)
	case w.train.searched && w.train.answered > 0:
		// The path in use has answered first, so the whole peer was late. Unlike a test reply, this shows how late.
		w.current.RTT.Sample(now.Sub(probe.Left))
	case probe.Sent >= w.search.Began:
		w.found(probe.Path, false, now)
	}
}

// Step returns what is due. The Actions are good until the next call.
func (w *Watch) Step(v View, now mono.Time) Plan {
	w.actions = w.actions[:0]
	next := min(w.prober.ledger.Expire(now), w.watchGaps(v, now))
	next = min(next, w.look(v, now)) // first, since a move begins a train
	next = min(next, w.failBack(v, now))
	tests := w.test(v, now)
	next = min(next, tests, w.validate(v, now))
	if w.search.due() {
		next = now
	}
	if next == mono.Never {
		w.prober.forget(w.current, now)
	}
	return Plan{Actions: w.actions, Next: next, Sleep: tests == mono.Never && !w.train.watched}
}

func (w *Watch) do(a Action) {
	if rtt := &w.current.RTT; rtt.Known {
		a.Wait = rtt.PTO() - path.MaxAckDelay*5/6 // Nebula delays no reply on purpose
	}
	w.actions = append(w.actions, a)
}

// WorstFailover returns the longest time from the death of a busy tunnel's path, which had no queue, until its
// data takes another, if some round of the search up to the one given, counted from 0, finds one that works. The
// terms are: the wait for a test, the patience, the rounds that fail, the answer to the last, and the last chances.
func WorstFailover(pto time.Duration, round int) time.Duration {
	return max(Interval, pto) + patience(pto) + path.SearchTime(pto, round) + pto + lastChances*chanceGap + pto
}
