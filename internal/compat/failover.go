package compat

import (
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// strangerPorts of ours are tried toward another address than the one in use. It may not be the peer's, and more would look like a scan.
const strangerPorts = 4

// failover is what a Monitor keeps beside its path.Manager.
type failover struct {
	// Each pair of addresses has its turn with one slot of the pool, and then with the next.
	pool       path.Pool
	slot, turn int
	// drawn is the last other path on which a test was answered, and so where the peer is.
	drawn *path.Path
	// wide is one at another address that has passed a long probe, and is yet to be tested.
	wide *path.Path
	// origin is the last path that the peer is known to have used, after a move for a reason that it has yet to follow.
	origin *plane.Path
	reason path.Fault
	// narrow spaces out the searches for a wider path, as every path may be as narrow.
	narrow path.Backoff
	// foundNoWider is when such a search last gave up, and longPassed when the path in use last answered a long probe.
	foundNoWider, longPassed mono.Time
	// strayed says that a search has given up, and that its tests may have left the peer at another port.
	strayed bool
	opening opening
}

// IsAlias reports whether the peer answers the path in use from another address, which is the one given.
func (w *Monitor) IsAlias(addr netip.AddrPort) bool {
	return w.record.Alias == path.Alias{Of: w.current.Route.Addr, Is: addr} && addr.IsValid()
}

// source is a Monitor as its path.Manager sees it.
type source struct {
	*Monitor
	View
}

// manage encodes what the path.Manager asks for, and returns when it is next due.
func (w *Monitor) manage(v View, now mono.Time) mono.Time {
	if w.failed(path.Narrow, now) && !w.searching() && now < w.failover.narrow.At || w.failed(path.Lossy, now) && !flowing(v, lightInterval, now) {
		w.current.Reset()
	}
	w.tests.silent = w.tests.silent && w.current.MayHaveFailed(now)
	// Once the peer is drawn to a path no other may be taken, so that one must be fit to take.
	if p := w.failover.wide; p == nil || !w.searching() {
		w.failover.wide = nil
	} else if w.manager.Outdoes(p, w.current) && (source{w, v}).Allows(0, p, now) {
		w.failover.wide = nil
		w.do(w.prober.testElsewhere(p, now))
	}
	w.tryOpening(now)
	actions, next := w.manager.Step(w.view(v, now), now)
	for _, a := range actions {
		switch a.Kind {
		case path.Send, path.Seek:
			w.encode(v, a, now)
		case path.Move:
			why, _ := w.current.Fault()
			w.failback.left(w.current, v.Cost(a.Path.Route) > v.Cost(w.current.Route), now)
			if w.move(a.Path, why, now); w.failover.reason == path.Silent {
				w.failback.holdToHop(v, a.Path.Route.Link)
			}
		case path.Measure: // Nebula has no slices, so the tunnel stays as it is
			if s := w.manager.Failover(); s.Exhausted() || s.Overdue() && !w.narrowBack(now) { // which tries one path a round
				w.backOffNarrow(now)
				w.current.Reset()
				w.current.LongSent, w.failover.foundNoWider, next = 0, now, now
			}
		case path.GiveUp:
			w.current.Reset()
			w.tests = tests{covered: v.Datagrams, last: now}
			w.failover.strayed = w.prober.roamed >= w.manager.Failover().Began
		case path.Unreachable:
			if s := w.manager.Failover(); v.DataHeard < s.Began || s.Exhausted() {
				w.do(Action{Kind: Overdue})
			}
		case path.SearchBegan:
			w.failover.drawn = nil
		case path.Recovered, path.Dead, path.Slow, path.Answering:
		}
	}
	return min(next, w.recall(now), w.failover.opening.due())
}

// recall draws a peer that has strayed to the path in use, once it would roam back. It awaits no reply, or the search would begin again.
func (w *Monitor) recall(now mono.Time) mono.Time {
	if !w.failover.strayed {
		return mono.Never
	}
	if due := w.prober.roamed.Add(RoamBack + w.timeout()); now < due {
		return due
	}
	w.failover.strayed = false
	w.do(Action{Kind: Test, Route: w.current.Route})
	return mono.Never
}

func (w *Monitor) view(v View, now mono.Time) path.View {
	rtt := &w.current.RTT
	breadth, patience := path.Wide, rtt.PTO()
	// Silence on every path is more likely an overload, of this host or the peer. Little data is not worth adding to that.
	switch {
	case v.Crowded:
		breadth, patience = path.Sparing, w.timeout()
	case w.wary(v, now):
		if breadth, patience = path.Sparing, w.timeout(); w.vanished(v, now) {
			breadth = path.Light
		} else if w.manager.Failover().Exhausted() && now.Sub(w.crowded) < memory {
			patience = crowdedGap
		}
	case w.light() && v.ManySilent:
		breadth = path.Steady
	case w.timeout() >= longSilence: // the wait for a deep queue has left little time
		patience = minSilence
	}
	// A narrow path has no queue. But a queue passes some long probe between two searches, so without one the route has only become longer.
	queued := rtt.Latest-rtt.Min >= standingQueue && w.failover.longPassed >= w.failover.foundNoWider
	return path.View{
		Source: source{w, v}, Budget: v.Budget, Lanes: []*path.Path{w.current}, Breadth: breadth, Migrating: w.migrating(v, now),
		Timeout: patience, Slowest: w.timeout() - path.MaxAckDelay*2/3, // Nebula delays no reply on purpose
		Guessed: w.narrowBack(now) && now.Sub(w.gaps.lastLong) > memory || queued,
		Size:    max(v.Longest, wire.Overhead), Passed: mono.Never, Spoke: max(v.DataSpoke, v.DataHeard), Costlier: source{w, v}.costlier,
	}
}

// wary reports whether the tunnel carries little, and nothing shows that a silence is not the peer's overload.
func (w *Monitor) wary(v View, now mono.Time) bool {
	return w.light() && !v.DeadPaths && now.Sub(w.unloaded) > memory
}

// vanished reports whether the peer has gone wholly silent, and gave no sign of an overload before. That would let something through.
func (w *Monitor) vanished(v View, now mono.Time) bool {
	s := w.manager.Failover()
	return s.Rounds > 0 && w.manager.SilentSince(s.Began) && v.DataHeard < s.Began && !w.strained(now) && now.Sub(w.crowded) > memory
}

func (s source) costlier(p *path.Path) bool { return s.Cost(p.Route) > s.Cost(s.current.Route) }

func (w *Monitor) light() bool { return w.load.peak < lightRate }

func (w *Monitor) searching() bool { return w.manager.Failover().Rounds > 0 }

func (w *Monitor) failed(why path.Fault, now mono.Time) bool {
	fault, _ := w.current.Fault()
	return w.current.State(now) == path.Failed && fault == why
}

// narrowBack reports whether the path in use has failed for the peer's long datagrams, rather than for ours.
func (w *Monitor) narrowBack(now mono.Time) bool { return w.current.NarrowBack(now) }

func (w *Monitor) backOffNarrow(now mono.Time) {
	w.failover.narrow.Forgive(memory, now)
	w.failover.narrow.Fail(nil, Interval, maxBackoff, now)
}

// migrating reports whether other paths must be probed with tests. Those draw the peer away, so
// probes come first: for two rounds if it has left one unanswered while nothing was being lost.
func (w *Monitor) migrating(v View, now mono.Time) bool {
	s, pr := w.manager.Failover(), &w.prober
	unheeded := s.Rounds >= 2 && w.mtu.next.Tries > 0 && now.Sub(pr.lastLost) > memory || s.Rounds > 0 && now.Sub(s.Began) >= max(probeOnlyTime, w.timeout())
	return !v.AcceptsRecvErrors || !pr.answers && (unheeded || pr.mayHaveStranded(now))
}

// encode sends one as a test or a probe.
func (w *Monitor) encode(v View, a path.Action, now mono.Time) {
	p, own, pr, size := a.Path, w.current.Route, &w.prober, a.Size
	if w.manager.Failover().Overdue() && !w.failed(path.Narrow, now) { // every path may be narrow
		size = min(size, wire.Overhead)
	}
	// Any Nebula answers a probe, and private addresses overlap, so at another address only a sealed reply shows who is there.
	stranger := size > 0 && (p.Route.Addr != own.Addr || p.Route.Local != own.Local || p.Route.Link != own.Link)
	// A test would draw the peer to a backup whose run may yet lose a probe.
	unproved := stranger && w.failed(path.Lossy, now) && source{w, v}.costlier(p)
	// Each test may draw the peer away, so one will do while probes may yet be answered.
	drawing := a.Kind == path.Seek && w.migrating(v, now) &&
		(pr.roamed != now || !v.AcceptsRecvErrors || !w.wary(v, now) || !w.manager.Failover().Overdue())
	switch {
	case p == w.current && (size == 0 || !w.probesWork(v)):
		w.ask(v, now)
	case drawing, stranger && (size == wire.Overhead && !unproved || !w.probesWork(v)):
		w.do(pr.testElsewhere(p, now))
	case stranger:
		w.do(pr.probeBeforeTest(p, size, now))
	case v.AcceptsRecvErrors:
		w.do(pr.probe(p, size, now))
	}
}

// Draw implements path.Source. It passes over the paths that are held down.
func (s source) Draw(n int, _ path.Need, now mono.Time) (paths []*path.Path) {
	f, own := &s.failover, s.current.Route
	if own.Fixed() {
		return nil
	}
	if s.narrowBack(now) { // the first of several to answer may share that way back, which has no queue
		n = 1
	}
	own.Port, own.Whole = 0, false
	// The kernel goes on fragmenting for ten minutes after a path was last narrow, and many networks drop fragments.
	// So once a search has found no wider path, the next ones try every other port without them.
	whole := s.failed(path.Narrow, now) && !s.narrowBack(now) && f.narrow.Tries > 0
	rounds := s.manager.Failover().Rounds
	// A link that still answers is left for a backup only if a run of probes can show that to be better, and not for being full.
	costly := rounds > 1 && (!s.failed(path.Lossy, now) || !s.migrating(s.View, now) && !s.current.RTT.Queued())
	pairs := s.Pairs(costly)
	if !slices.Contains(pairs, own) {
		pairs = append(pairs, own)
	}
	if aliased := (plane.Path{Addr: s.record.Alias.Is, Local: own.Local, Link: own.Link}); s.IsAlias(aliased.Addr) && !slices.Contains(pairs, aliased) {
		pairs = append(pairs, aliased) // no roam will lead there
	}
	take := func(route plane.Path) {
		if p := s.prober.path(route, s.current); p != s.current && p.State(now) != path.Failed && !slices.Contains(paths, p) {
			paths = append(paths, p)
		}
	}
	if route, ok := f.opening.next(own, now); ok {
		take(route)
	}
	for tries := len(pairs) * s.Ports; tries > 0 && len(paths) < n+len(pairs)-1; tries-- {
		if f.turn >= len(pairs) {
			f.turn, f.slot = 0, f.pool.Next(s.Ports)
		}
		route := pairs[f.turn]
		if f.turn, route.Port = f.turn+1, f.slot; route.Addr.Addr() != own.Addr.Addr() {
			route.Port %= strangerPorts
		}
		if rounds > 1 { // the kernel's choice of a next hop may be dead
			route = route.ByHop(s.Hops(route, costly))
		}
		route.Whole = whole && f.slot%2 == 1
		take(route)
	}
	// A NAT or an ACL may admit only the ports in use. A reply does not show which hop its test took, so tests take turns.
	others := s.current.Route.ByOtherHops(s.Hops(own, costly))
	for _, pair := range pairs {
		if rounds > 1 && pair.Addr == own.Addr && pair.Local != own.Local {
			pair.Port = s.current.Route.Port
			others = append(others, pair)
		}
	}
	for i, route := range others {
		if i == rounds%len(others) || !s.migrating(s.View, now) {
			take(route)
		}
	}
	return paths
}

// Allows implements path.Source. A peer that a test has drawn to one path may refuse to come back to another.
func (s source) Allows(_ int, p *path.Path, now mono.Time) bool {
	drawn := s.failover.drawn
	return drawn == nil || drawn == p || drawn.State(now) != path.Active || drawn.Validated < s.manager.Failover().Began
}

// move puts the data on another path. Only a sealed reply there shows that the peer has followed.
func (w *Monitor) move(to *path.Path, why path.Fault, now mono.Time) {
	f, from := &w.failover, w.current.Route
	if why == path.Narrow { // nothing can show that the new way back is wider
		w.backOffNarrow(now)
	}
	if from == w.failback.primary {
		w.failback.lostRareLong = why == path.Narrow && w.light()
	}
	if f.reason = why; f.origin == nil {
		f.origin = &from
	}
	switch {
	case why == "":
		w.do(Action{Kind: Move, Route: to.Route})
	case w.tests.silent || why == path.Silent:
		f.reason = path.Silent
		w.do(Action{Kind: FailOver, Route: to.Route, Since: w.proven})
	default: // the tests have proved nothing of the data
		w.do(Action{Kind: FailOver, Route: to.Route, Delivers: true})
	}
	w.use(to, why, now)
	w.tests.needed, w.mtu.next.At = true, now
}
