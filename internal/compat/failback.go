package compat

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// failback brings a tunnel back to the listen port, which firewalls keep open and lighthouses hand out, and off a backup link.
//
// A test from there makes the peer roam even if nothing can come back. So where probes are answered, the test
// waits for a clean run of them, the last as long as the data, which a flapping or narrow path does not pass. Only the test's reply moves the tunnel.
//
// One bad path is no reason to stay on a backup link, so from there the primary's link is also tried by the ports of the pool, and then a better backup.
// Those are tried without end, so a lossy one would pass any run by luck. They are probed until the peer's record shows how they compare with the link in use.
type failback struct {
	primary plane.Path
	// port is that of this attempt.
	port int
	pool path.Pool
	// backup is the route of an attempt by a better backup. They take turns.
	backup plane.Path
	turn   int
	// leavesBackup says that this attempt is by a cheaper link than the one in use.
	leavesBackup bool
	// lostRareLong says that the primary was last left for being narrow, on the slow evidence of light traffic.
	lostRareLong bool
	// retry is when the next attempt begins, or the next probe of this one leaves.
	retry path.Backoff
	stage stage
	// probes counts those of this attempt, and answers those that were answered.
	probes, answers int
	// probed is when the latest left.
	probed mono.Time
}

// stage is how far an attempt has come.
type stage uint8

const (
	// probing sends short probes, validating has sent one as long as the data, and testing has sent the test.
	probing stage = iota
	validating
	testing
	// confirmed has had the test's reply.
	confirmed
)

func onListenPort(route plane.Path) plane.Path {
	route.Port, route.Whole = 0, false
	return route
}

// heldDown returns how much longer data is kept off a route.
func (w *Monitor) heldDown(route plane.Path, now mono.Time) time.Duration {
	h := w.record.Path(route)
	if fault := h.LeftFor(holdDown, now); fault == "" || fault == path.Silent {
		return 0
	}
	return h.Left.Add(holdDown).Sub(now)
}

// HeldDown returns how much longer data is kept off the listen port's path.
func (w *Monitor) HeldDown(now mono.Time) time.Duration { return w.heldDown(w.failback.primary, now) }

func (f *failback) on(port int) plane.Path {
	route := f.primary
	route.Port = port
	return route
}

// target returns the route of this attempt.
func (f *failback) target() plane.Path { return cmp.Or(f.backup, f.on(f.port)) }

// gap is the least time between probes.
func (f *failback) gap() time.Duration {
	if f.leavesBackup {
		return linkProbeGap
	}
	return Interval / 3
}

func (f *failback) tested() bool { return f.stage >= testing }

func (f *failback) endAttempt() {
	f.stage, f.port, f.backup, f.probes, f.answers = probing, 0, plane.Path{}, 0, 0
}

// betterBackups returns the other routes to the primary's address that cost less than the current one.
func (f *failback) betterBackups(v View, current plane.Path) (routes []plane.Path) {
	for _, pair := range v.Pairs(true) {
		if pair.Addr == f.primary.Addr {
			routes = append(append(routes, pair), pair.ByOtherHops(v.Hops(pair, true))...)
		}
	}
	return slices.DeleteFunc(routes, func(r plane.Path) bool { return r == f.primary || v.Cost(r) >= v.Cost(current) })
}

// left notes that the tunnel is leaving a path, perhaps for a costlier link.
func (f *failback) left(p *path.Path, forBackup bool, now mono.Time) {
	if p.Route != f.primary && !forBackup {
		return
	}
	f.retry.Forgive(2*maxBackoff, now)
	f.retry.Fail(nil, failbackGap, maxBackoff, now)
	f.stage, f.probes, f.answers = probing, 0, 0
}

// holdToHop holds an IPv6 primary to one of its route's next hops, if possible the one in use. Left to the kernel it would pass
// its probes by another hop while its own is known to be dead, and go back to that each time that the kernel forgets.
func (f *failback) holdToHop(v View, inUse int) {
	if f.primary.Link != 0 || !f.primary.Addr.Addr().Is6() {
		return
	}
	if hops := v.Hops(f.primary, false); len(hops) > 0 {
		f.primary.Link = hops[max(0, slices.Index(hops, inUse))]
	}
}

// nextHop gives a held primary's turn to another of its route's next hops, and returns how many take turns.
func (f *failback) nextHop(v View) int {
	hops := slices.DeleteFunc(slices.Clone(v.Hops(f.primary, false)), func(link int) bool { return link == 0 })
	i := slices.Index(hops, f.primary.Link)
	if i < 0 {
		return 1
	}
	f.primary.Link = hops[(i+1)%len(hops)]
	return len(hops)
}

// found takes an answer on another path than the one in use, and reports whether an attempt was waiting for it.
func (f *failback) found(p *path.Path, sealed bool) bool {
	if p.Route != f.target() || f.probes == 0 {
		return false
	}
	// The timeout may be far too long, as the first probe by a repaired link waits for ARP.
	if f.answers++; !p.Awaited() && !f.tested() {
		f.retry.At = min(f.retry.At, f.probed.Add(f.gap()))
	}
	if sealed {
		f.stage = confirmed
	}
	return true
}

// failBack returns when it is next due.
func (w *Monitor) failBack(v View, now mono.Time) mono.Time {
	f, pr := &w.failback, &w.prober
	if f.primary = v.Cheaper(f.primary); w.current.Route == f.primary {
		return mono.Never
	}
	f.leavesBackup = v.Cost(w.current.Route) > v.Cost(f.primary)
	if f.target() != f.primary && (!f.leavesBackup || f.port == 0 && v.Cost(f.backup) >= v.Cost(w.current.Route)) { // a failover has overtaken the attempt
		f.endAttempt()
	}
	target := pr.path(f.target(), w.current)
	if f.stage == confirmed {
		f.endAttempt()
		w.move(target, "", now)
		return mono.Never
	}
	if f.retry.At == 0 {
		f.retry.At = now.Add(failbackGap)
	}
	if now < f.retry.At {
		return f.retry.At
	}
	idle, probesWork := !flowing(v, f.idleAfter(), now), w.probesWork(v)
	unanswered := f.probes > 0 && target.Answered < f.probed
	switch {
	case w.searching() || f.tested():
		w.abandon(v, target, now)
	case f.probes == 0 && (target.State(now) == path.Failed || !idle && f.target() == f.primary && w.HeldDown(now) > 0):
		w.abandon(v, target, now)
	case f.leavesBackup && probesWork && f.answers > 0 && f.stage == probing:
		w.compareLinks(v, target, now)
	case unanswered && f.answers > 0 && now.Sub(f.probed) < minSilence && !w.light(): // a busy tunnel allows for a brief stall of the peer
		f.retry.At = now.Add(Interval / 3)
	case unanswered:
		w.abandon(v, target, now)
	case f.stage == probing && probesWork && f.probes == f.run()-1:
		w.validateTarget(v, target, now)
	case f.stage == probing && (probesWork || v.AcceptsRecvErrors && f.probes == 0):
		w.probeTarget(v, target, 0, now)
	default:
		w.do(Action{Kind: Drain})
		w.do(pr.testElsewhere(target, now))
		f.stage, f.probes, f.retry.At = testing, f.probes+1, now.Add(RoamBack)
		w.tests.needed = true
	}
	return f.retry.At
}

// idleAfter is how long a tunnel must be without data to return in spite of a hold-down.
func (f *failback) idleAfter() time.Duration {
	if f.lostRareLong {
		return rareGap
	}
	return 2 * memory
}

// run returns how many probes in a row a path must answer, on the link that is in use.
func (f *failback) run() int {
	if f.retry.Tries == 0 { // only a handshake has left it, perhaps for a slow peer
		return firstProbes
	}
	return failbackProbes
}

// compareLinks goes on probing a cheaper link that answers, until the record decides.
func (w *Monitor) compareLinks(v View, target *path.Path, now mono.Time) {
	f := &w.failback
	switch verdict := w.record.CompareLinks(target.Route, w.current.Route, now); {
	case verdict == path.AsGood && f.probes >= f.run()-1:
		w.validateTarget(v, target, now)
	case verdict == path.Worse && f.probes-f.answers >= freshLosses && !target.Awaited(), f.probes >= linkProbes, f.probed.Sub(target.Answered) > minSilence:
		w.abandon(v, target, now)
	default:
		// Every link may share the loss, and tests alone are too few to show that in time.
		both := f.answers < f.probes
		burst := min(1+int(w.current.RTT.Min/linkProbeGap), maxBurst)
		if f.retry.Tries == 0 && f.answers >= firstProbes && !both { // only a link that has failed is watched for long enough to show bursts of loss
			burst = maxBurst
		}
		for range burst {
			w.probeTarget(v, target, 0, now)
			if both && v.Budget.Spend(path.Handshake, 1, 0, now) {
				w.do(w.prober.probe(w.current, 0, now))
			}
		}
		// To wait out the timeout would count a burst of loss as one probe.
		f.retry.At = min(f.retry.At, now.Add(max(2*target.RTT.Latest, linkProbeGap)))
	}
}

func (w *Monitor) validateTarget(v View, target *path.Path, now mono.Time) {
	w.failback.stage = validating
	w.probeTarget(v, target, v.Longest, now)
}

// probeTarget sends one of an attempt's probes. If the budget refuses it, the attempt ends as if it had been lost.
func (w *Monitor) probeTarget(v View, target *path.Path, size int, now mono.Time) {
	f, pr := &w.failback, &w.prober
	f.probes, f.probed, f.retry.At = f.probes+1, now, now.Add(max(target.RTT.PTO(), Interval/3))
	if !v.Budget.Spend(path.Handshake, 1, 0, now) {
		return
	}
	if !w.probesWork(v) { // the peer may answer none, which one on the path in use shows, so no answer is owed
		w.do(pr.probe(&path.Path{Route: w.current.Route}, 0, now))
		f.probed = 0
	}
	w.do(pr.probe(target, size, now))
}

// abandon ends an attempt, and chooses the next one's route and time.
func (w *Monitor) abandon(v View, target *path.Path, now mono.Time) {
	f := &w.failback
	tried, tested := f.target(), f.tested()
	f.endAttempt()
	switch f.retry.At = now.Add(failbackGap); {
	case tested || !flowing(v, 2*memory, now): // probes are cheap, but a test that fails has cost the data a moment
		hops := 1
		if f.leavesBackup && !w.probesWork(v) { // betterBackups needs probes
			hops = f.nextHop(v)
		}
		f.retry.Fail(nil, failbackGap, max(failbackGap, maxBackoff/time.Duration(hops)), now)
	case !f.leavesBackup || tried != f.on(tried.Port):
	case w.record.Link(f.primary).LeftFor(holdDown, now) == path.Narrow: // it may drop the peer's long datagrams, which no probe shows
	case tried == f.primary && v.Ports > 1:
		f.port, f.retry.At = f.pool.NextPooled(v.Ports), now
	default:
		if better := f.betterBackups(v, w.current.Route); len(better) > 0 {
			f.backup, f.turn, f.retry.At = better[f.turn%len(better)], f.turn+1, now
		}
	}
	target.Reset()
}
