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
type failback struct {
	primary plane.Path
	// port is that of this attempt.
	port int
	pool path.Pool
	// backup is the route of an attempt by a better backup. They take turns.
	backup plane.Path
	turn   int
	// narrow is until when the pool is left alone, as the whole link may drop the peer's long datagrams, which no probe shows.
	narrow mono.Time
	// lossy says that loss has driven the tunnel to a backup.
	lossy bool
	// retry is when the next attempt begins, and shunned until when none does while data flows.
	retry    path.Backoff
	heldDown mono.Time
	// probes counts those of this attempt, and answers those that were answered or forgiven.
	probes, answers, forgiven int
	// probed is when the latest left.
	probed mono.Time
	// proved says that a test has been answered.
	proved bool
}

func (f *failback) on(port int) plane.Path {
	route := f.primary
	route.Port = port
	return route
}

// target returns the route of this attempt.
func (f *failback) target() plane.Path { return cmp.Or(f.backup, f.on(f.port)) }

// run returns how many probes in a row this attempt takes at most.
func (f *failback) run() int {
	if f.backup != (plane.Path{}) || f.lossy {
		return backupProbes
	}
	return failbackProbes
}

// gap is the least time between probes, and burst how many may leave in one round trip. Together they make a longer run take no longer.
func (f *failback) gap() time.Duration { return Interval / 3 * failbackProbes / time.Duration(f.run()) }

func (f *failback) burst(rtt time.Duration) int {
	return 1 + min(int(rtt/f.gap()), (f.run()-1)/failbackProbes)
}

func (f *failback) tested() bool { return f.probes > f.run() }

func (f *failback) endAttempt() {
	f.proved, f.port, f.backup, f.probes, f.answers, f.forgiven = false, 0, plane.Path{}, 0, 0, 0
}

// lenient reports whether the run may go on without a few answers. Its last probe, which is long, needs its own.
func (f *failback) lenient() bool {
	return f.lossy && f.backup == (plane.Path{}) && f.answers > 0 && f.probes < f.run()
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
func (f *failback) left(p *path.Path, why path.Fault, forBackup bool, now mono.Time) {
	if p.Route != f.on(p.Route.Port) && !forBackup {
		return
	}
	if f.narrow = 0; why == path.Narrow {
		f.narrow = now.Add(holdDown)
	}
	if p.Route != f.primary && !forBackup {
		return
	}
	f.lossy = forBackup && why == path.Lossy
	f.retry.Forgive(2*maxBackoff, now)
	f.retry.Fail(nil, failbackGap, maxBackoff, now)
	if f.probes, f.answers, f.forgiven = 0, 0, 0; why != path.Silent && p.Route == f.primary {
		f.heldDown = now.Add(holdDown)
	}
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

// nextHop gives a held primary's turn to another of its route's next hops.
func (f *failback) nextHop(v View) {
	hops := slices.DeleteFunc(slices.Clone(v.Hops(f.primary, false)), func(link int) bool { return link == 0 })
	if i := slices.Index(hops, f.primary.Link); i >= 0 {
		f.primary.Link = hops[(i+1)%len(hops)]
	}
}

// found takes an answer on another path than the one in use, and reports whether an attempt was waiting for it.
func (f *failback) found(p *path.Path, sealed bool) bool {
	if p.Route != f.target() || f.probes == 0 {
		return false
	}
	// The timeout may be far too long, as the first probe by a mended link waits for ARP.
	if f.answers++; f.answers == f.probes && !f.tested() {
		f.retry.At = min(f.retry.At, f.probed.Add(f.gap()))
	}
	f.proved = sealed
	return true
}

// failBack returns when it is next due.
func (w *Monitor) failBack(v View, now mono.Time) mono.Time {
	f, pr := &w.failback, &w.prober
	if f.primary = v.Cheaper(f.primary); w.current.Route == f.primary {
		return mono.Never
	}
	onBackup := v.Cost(w.current.Route) > v.Cost(f.primary)
	// A hold-down with no failure has come through a renewal or an upgrade, which keep no reason.
	f.lossy = f.lossy || onBackup && f.retry.Tries == 0 && now < f.heldDown && f.probes == 0
	if f.target() != f.primary && (!onBackup || f.port == 0 && v.Cost(f.backup) >= v.Cost(w.current.Route)) { // a failover has overtaken the attempt
		f.endAttempt()
	}
	target := pr.path(f.target(), w.current)
	if f.proved {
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
	idle, probesWork := !flowing(v, 2*memory, now), w.probesWork(v)
	needed := f.run()
	if f.retry.Tries == 0 && needed == failbackProbes { // only a handshake has left it, perhaps for a slow peer
		needed = firstProbes
	}
	switch missed := f.probes - f.answers; {
	case missed > 0 && f.lenient() && f.forgiven+missed <= forgivenProbes:
		f.forgiven, f.answers, f.retry.At = f.forgiven+missed, f.probes, now
	case 0 < f.answers && f.answers < f.probes && now.Sub(f.probed) < minSilence && !w.light(): // a hiccup, unless this is one of a slow hub's many callers
		f.retry.At = now.Add(Interval / 3)
	case f.answers < f.probes || w.searching() || target.State(now) == path.Failed && f.probes == 0 || now < f.heldDown && !idle && f.target() == f.primary:
		tried, tested := f.target(), f.tested()
		f.endAttempt()
		switch f.retry.At = now.Add(failbackGap); {
		case idle || tested: // probes are cheap, but a test that fails has cost the data a moment
			f.retry.Fail(nil, failbackGap, maxBackoff, now)
			if onBackup && !probesWork { // betterBackups needs probes
				f.nextHop(v)
			}
		case !onBackup || now < f.narrow || tried != f.on(tried.Port):
		case tried == f.primary && v.Ports > 1:
			f.port, f.retry.At = f.pool.NextPooled(v.Ports), now
		default:
			if better := f.betterBackups(v, w.current.Route); len(better) > 0 {
				f.backup, f.turn, f.retry.At = better[f.turn%len(better)], f.turn+1, now
			}
		}
		target.Reset()
	case f.probes < needed && (probesWork || v.AcceptsRecvErrors && f.probes == 0):
		for range min(f.burst(w.current.RTT.Min), needed-f.probes) {
			if v.Budget.Spend(path.Handshake, 1, 0, now) {
				if !probesWork { // its answer shows that the peer answers probes at all
					w.do(pr.probe(&path.Path{Route: w.current.Route}, 0, now))
					f.answers++
				}
				size := 0
				if f.probes == needed-1 {
					size = v.Longest
				}
				w.do(pr.probe(target, size, now))
			}
			f.probes, f.probed = f.probes+1, now
		}
		f.retry.At = now.Add(max(target.RTT.PTO(), Interval/3))
		if f.lenient() && probesWork { // a longer wait would count a burst of loss as one probe
			f.retry.At = min(f.retry.At, now.Add(max(2*target.RTT.Latest, f.gap())))
		}
	default:
		w.do(Action{Kind: Drain})
		w.do(pr.testElsewhere(target, now))
		f.probes, f.answers, f.retry.At = f.run()+1, 0, now.Add(RoamBack)
		w.tests.needed = true
	}
	return f.retry.At
}
