// Package compat is the probe transport for a Nebula peer: it feeds a path.Manager, which gives the
// verdicts and runs the search. Its machines are given events and the time, and return what to do.
//
// Nebula sends no reports and knows one address for us, but three things tell of a path to it.
// It answers a test request with a reply of the same length, and it roams to the source
// of every packet that it accepts. It answers a probe, which here is a datagram with an index that it
// lacks, with a recv_error that copies the index, and does not migrate. And the gaps in its counter
// show what the way back has lost.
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
	plane.Counters
	// MTU is that of this host's device.
	MTU int
	// Ports is how many local ports there are. Pairs returns the pairs of addresses that may reach the peer, on slot 0.
	// It adds those on backup links if costly is set. Cheaper returns a route, or its like on a better link.
	Ports   int
	Pairs   func(costly bool) []plane.Path
	Cheaper func(plane.Path) plane.Path
	// Cost is that of a route's link.
	Cost func(plane.Path) int
	// Hops returns the next hops that a route may be held to, if it has several.
	Hops func(route plane.Path, costly bool) []int
	// AcceptsRecvErrors says that the peer's recv_errors are accepted.
	AcceptsRecvErrors bool
	// Crowded says that many peers are silent and no path is known to have failed, so that the cause may be an overload.
	Crowded bool
	// ManySilent says that many peers are silent, for whatever reason.
	ManySilent bool
	// DeadPaths says that some of this host's paths, to any peer, have lately been found dead.
	DeadPaths bool
	Budget    *path.Budget
}

// Kind is what an Action does.
type Kind uint8

// The kinds of Action.
const (
	// Test sends a sealed test request with Label on Route.
	Test Kind = iota
	// Probe sends a datagram of Size bytes with Index on Route.
	Probe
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
	// Proved says that a test has been answered on the path in use.
	Proved
	// Pace sets the pacer's Rate.
	Pace
	// Intake limits the peer's transfers to Rate, or with 0 lifts the limit.
	Intake
)

// Action is one thing to do.
type Action struct {
	Kind     Kind
	Route    plane.Path
	Label    wire.Label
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

// Monitor keeps one tunnel on a path that works. Step must follow each other call that tells it something.
type Monitor struct {
	rand    *rand.Rand
	actions []Action
	// record is the peer's.
	record *path.Record

	current *path.Path
	// proven is when the last thing left that is known to have arrived.
	proven mono.Time
	// replied says that a test has been answered on the path in use since the last Step. judged is prober.lost as of then.
	replied bool
	judged  uint64
	// lastCopy is the round trip of a repeated handshake's last copy, until a test has been timed.
	lastCopy time.Duration
	// excused says that lost tests are now no evidence against the path.
	excused bool
	// unloaded is when the peer was last known not to be overloaded, and crowded when many hosts last sought it, or 0.
	unloaded, crowded mono.Time

	manager  path.Manager
	prober   prober
	tests    tests
	mtu      pathMTU
	gaps     gaps
	load     load
	pace     pace
	plateau  plateau
	intake   intake
	failover failover
	failback failback
}

// NewMonitor begins on a route, whose round trip is 0 if unknown. Its probes take indexes that have the ProbePrefix of prefix.
func NewMonitor(record *path.Record, route plane.Path, rtt time.Duration, prefix wire.Index, rng *rand.Rand) *Monitor {
	w := &Monitor{rand: rng, record: record, prober: prober{prefix: ProbePrefix(prefix)}}
	w.manager.Record, w.prober.ledger = record, &w.manager.Probes
	if w.Roamed(route); rtt > 0 {
		w.current.RTT.Sample(rtt)
	}
	if w.IsAlias(record.Alias.Is) { // the peer's own choice is returned to once it works
		w.failback.primary.Addr = record.Alias.Is
	}
	return w
}

// Waited notes the whole time of a handshake that had to be repeated, whose round trip may therefore be far too short (Karn's algorithm).
func (w *Monitor) Waited(d time.Duration, now mono.Time) {
	w.lastCopy, w.current.RTT = w.current.RTT.Latest, path.Guess(min(d, afterPause))
	w.manager.Waited(d, now)
}

// Roamed puts the tunnel on a route that the peer has chosen.
func (w *Monitor) Roamed(route plane.Path) {
	w.use(w.prober.path(route, w.current), "", 0)
	w.failover.origin = nil
	w.failback = failback{primary: onListenPort(route)}
}

func (w *Monitor) use(p *path.Path, why path.Fault, now mono.Time) {
	if old := w.current; old != nil {
		old.Leave()
		old.Caution = 0
	}
	w.current, p.InUse, p.Caution, p.LongSent = p, true, caution, 0
	w.record.Assign(0, p.Route)
	p.Reset()
	w.forgetTests()
	w.manager.Forget()
	w.gaps.back.Reset()
	w.plateau = plateau{}
	w.gaps.moved, w.load.stray, w.load.voided, w.tests.resumed = true, 0, 0, 0
	// The new path may be the old one by another name, so it starts under suspicion.
	if why != "" {
		p.SuspectLoss(1)
	}
	if why == path.Narrow || p.Route == w.failback.primary && w.failback.lostRareLong {
		w.suspectWayBack(w.gaps.last.Datagrams, now)
	}
}

// forgetTests stops waiting for those that are out.
func (w *Monitor) forgetTests() {
	for i := range w.prober.labels {
		w.prober.labels[i].awaited = false
	}
	w.tests.unanswered, w.tests.silent, w.judged = 0, false, w.prober.lost
}

// Expects reports whether a packet on a route is no reason to move there: the route is an alias, it has failed or is
// held down, or our tests may have drawn the peer to it.
func (w *Monitor) Expects(from plane.Path, now mono.Time) bool {
	if w.IsAlias(from.Addr) || w.heldDown(from, now) > 0 && !w.Silent() {
		return true
	}
	p := w.prober.find(from)
	return p != nil && (p.State(now) == path.Failed || w.prober.mayHaveStranded(now))
}

// probesWork reports whether probes are known to be of use.
func (w *Monitor) probesWork(v View) bool { return v.AcceptsRecvErrors && w.prober.answers }

// Preferred returns the route that the tunnel returns to after a failover.
func (w *Monitor) Preferred() plane.Path { return w.failback.primary }

// SetPreferred reports whether a route's listen port is a new preferred route, which is then tried at once.
func (w *Monitor) SetPreferred(route plane.Path, now mono.Time) bool {
	if route = onListenPort(route); route == w.failback.primary {
		return false
	}
	w.failback = failback{primary: route, retry: path.Backoff{At: now}}
	return true
}

// AnswersProbes reports whether the peer is known to send recv_errors.
func (w *Monitor) AnswersProbes() bool { return w.prober.answers }

// RTT returns the estimate for the path in use.
func (w *Monitor) RTT() path.RTT { return w.current.RTT }

// Silent reports whether the peer has not answered for so long that a search is under way.
func (w *Monitor) Silent() bool { return w.tests.silent }

// Unproven reports whether the peer may know another port than the one in use.
func (w *Monitor) Unproven() bool { return w.tests.unanswered > 0 || w.failover.origin != nil }

// Proven returns when the last thing left that is known to have arrived.
func (w *Monitor) Proven() mono.Time { return w.proven }

// Need asks for a test of the path, though no data has used it.
func (w *Monitor) Need() { w.tests.needed = true }

// NotOverloaded says that the peer has just answered on another path, or that few others miss it. Its silence then earns a wide search.
func (w *Monitor) NotOverloaded(now mono.Time) { w.unloaded, w.manager.Busy = now, 0 }

// Crowded says that many hosts seek the peer, as they would if it were overloaded.
func (w *Monitor) Crowded(now mono.Time) { w.crowded = now }

// Resume says that the tunnel's datagrams have been held back, so that the silence of late was our own.
func (w *Monitor) Resume() {
	w.forgetTests()
	w.Need()
}

// Replied takes a test reply, and the counter that it was sealed with.
func (w *Monitor) Replied(label wire.Label, counter uint64, from plane.Path, now mono.Time) {
	p, own, t := w.prober.find(from), w.current.Route, &w.tests
	if p != nil && label == 0 && (w.searching() || w.failback.tested()) {
		p = w.prober.lastTested(p)
	}
	if label == 0 && w.searching() && from.Port != own.Port && (p == nil || p.Answered < w.manager.Failover().Began) {
		if tested := w.prober.onlyTestedFrom(from.Port); tested != nil && tested.Route.Addr != from.Addr {
			p, w.record.Alias = tested, path.Alias{Of: tested.Route.Addr, Is: from.Addr}
		}
	}
	// A peer with several addresses may answer from another, though just after a move that may be a late reply.
	// And a search may have a record of the path in use that names its local address.
	same := from.Port == own.Port && cmp.Or(own.Local, from.Local) == from.Local && from.Relay == own.Relay
	inUse := p == w.current || same && (p == nil || label != 0 && (from.Addr == own.Addr || w.IsAlias(from.Addr) || w.failover.origin == nil))
	switch {
	case inUse && label != 0 && label <= Labels:
		var left mono.Time
		left, t.unanswered, t.since = w.prober.replied(label, counter, max(w.current.RTT.Smoothed, w.current.RTT.Latest)*5/4, now)
		if rtt := &w.current.RTT; rtt.Latest < rtt.Smoothed/8 && rtt.Smoothed > path.InitialRTT { // a long queue has gone
			rtt.Smoothed, rtt.Variation = rtt.Latest, rtt.Latest/2
		}
		if w.current.Acked(); label < Labels {
			// If that copy was answered as promptly as this test, the peer had been away and not busy.
			if (now.Sub(left)-w.lastCopy).Abs() < w.lastCopy/4+suspectGap && w.lastCopy != 0 {
				w.manager.Busy = 0
			}
			w.manager.Replied(now.Sub(left), now)
			w.proven, w.lastCopy = max(w.proven, left), 0
		}
		w.replied, t.heard, t.silent, t.resumed = true, now, false, min(t.resumed, now)
	case !inUse && p != nil: // the peer has roamed there, so the path works both ways
		w.prober.answeredElsewhere(p, now)
		if p.State(now) != path.Failed && !w.failback.found(p, true) {
			// The late reply to a search that is over says nothing of the tests that left after it.
			if w.failover.drawn = p; t.unanswered > 0 && !w.searching() && (label != 0 || p.Answered >= t.since) {
				w.markSilent()
			}
		}
	}
}

// ProbeAnswered takes a recv_error with the Monitor's prefix, and credits it to the host's budget.
func (w *Monitor) ProbeAnswered(index wire.Index, budget *path.Budget, now mono.Time) {
	probe, ok := w.prober.probeAnswered(index, now)
	if !ok {
		return
	}
	if budget.Answered(probe.Size); probe.Long && probe.Path == w.current {
		w.failover.longPassed = now
	}
	switch {
	case probe.Size > 0 && !probe.Long:
		w.failover.wide = probe.Path
	case probe.Path == w.current && probe.Long && w.failed(path.Narrow, now) && !w.narrowBack(now):
		w.backOffNarrow(now) // a full queue dropped the others, for a narrow path passes none
		w.current.Reset()
	case probe.Path.Route == w.current.Route || probe.Path.State(now) == path.Failed || w.failback.found(probe.Path, false):
	case !w.searching() && probe.Sent < w.tests.heard && probe.Sent >= w.tests.silentAt:
		// The path in use has answered first, so the whole peer was late. That answer may not have shown how late.
		w.current.RTT.Sample(max(now.Sub(probe.Left), w.current.RTT.Latest))
	}
}

// Step returns what is due. The Actions are good until the next call.
func (w *Monitor) Step(v View, now mono.Time) Plan {
	w.actions = w.actions[:0]
	w.discountPause()
	w.discountDelay(v, now)
	// Other tunnels have shown that the silence of many is due to dead paths. A trial for each would overload this host.
	if w.current.Caution = caution; v.ManySilent && !v.Crowded && w.light() {
		w.current.Caution = 0
	}
	if v.Datagrams > sparedDatagrams {
		w.manager.Busy = 0
	}
	next := min(w.read(v, now), w.prober.ledger.Expire(now))
	if w.replied {
		w.settle(v, now)
	}
	w.review(v.Pacing, now)
	before := w.current
	if next = min(next, w.manage(v, now), w.failBack(v, now)); w.current != before { // tests wait until the caller has moved
		return Plan{Actions: w.actions, Next: now}
	}
	tests := w.test(v, now)
	if next = min(next, tests, w.checkMTU(v, now)); next == mono.Never {
		w.prober.forget(w.current, now)
		w.record.Trim(holdDown, now)
	}
	return Plan{Actions: w.actions, Next: next, Sleep: tests == mono.Never && !w.Silent()}
}

// settle follows a reply on the path in use. It comes after the ledger's turn, so that one outage only raises a suspicion.
func (w *Monitor) settle(v View, now mono.Time) {
	t, lost := &w.tests, w.prober.lost-w.judged
	// A gap in the peer's counter may be the reply. Enough data is then a better sample of the way back than more tests.
	sampled := lost == 1 && v.Lost != t.gaps && w.gaps.came-w.gaps.asked >= lightRate*memory.Seconds()/2
	if t.gaps = v.Lost; lost > 0 && !w.excused && !sampled {
		w.current.SuspectLoss(float64(min(lost-1, 1)))
	}
	w.followRoute(lost > 0 || w.Loss(now).In > path.FairLoss, now)
	if s := &w.failover; s.origin != nil && *s.origin != w.current.Route {
		w.do(Action{Kind: Moved, Route: *s.origin, Fault: s.reason})
	}
	t.needed = t.needed || w.prober.roamed >= t.last // a search's last test has drawn the peer away
	w.replied, w.judged, w.failover.origin = false, w.prober.lost, nil
	w.do(Action{Kind: Proved})
}

func (w *Monitor) do(a Action) {
	if rtt := &w.current.RTT; rtt.Known {
		a.Wait = rtt.PTO() - path.MaxAckDelay*5/6 // Nebula delays no reply on purpose
	}
	w.actions = append(w.actions, a)
}
