package compat

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// search looks for a path to take the place of the one in use. It knocks if it can, so that the peer roams only once.
type search struct {
	path.Search
	// fault is why it began, or empty if there is no search.
	fault path.Fault
	// candidate has answered. The tunnel moves there at verdict, unless a silent path has answered by then.
	candidate *path.Path
	verdict   mono.Time
	chances   int
	// origin is the last path that the peer is known to have used, after a move for a reason that it has yet to follow.
	origin *plane.Path
	reason path.Fault
	// cursor counts the routes tried.
	cursor int
}

func (s *search) begin(fault path.Fault, now mono.Time) {
	s.Search, s.fault, s.candidate = path.Search{Began: now, Next: now}, fault, nil
}

// due reports whether a search has begun that has had no round.
func (s *search) due() bool { return s.fault != "" && s.Rounds == 0 }

// leave begins a search for a path that still answers. Every other may be as bad, so those for one fault grow rarer.
func (w *Watch) leave(fault path.Fault, now mono.Time) {
	w.gauge.excess, w.gauge.strikes = 0, 0
	rest := &w.rests[0]
	if fault == path.Narrow {
		rest = &w.rests[1]
	}
	if w.search.fault == "" && now >= rest.At {
		rest.Forgive(memory, now)
		rest.Fail(nil, Interval, maxBackoff, now)
		w.search.begin(fault, now)
	}
}

// answered takes a test reply on the path in use.
func (w *Watch) answered() {
	s := &w.search
	if w.current.Acked(); s.fault == path.Silent {
		s.fault = ""
	}
}

// found takes an answer on another path, which the peer has roamed to if it was sealed.
func (w *Watch) found(p *path.Path, sealed bool, now mono.Time) {
	s := &w.search
	if p.State(now) == path.Failed || w.failback.found(p, sealed) {
		return
	}
	if sealed && s.fault == "" && w.train.silent() {
		s.begin(path.Silent, now)
	}
	if s.fault != "" && s.candidate == nil {
		s.candidate, s.verdict, s.chances = p, 0, 0
	} else if s.fault != "" && sealed { // which is where the peer is now
		s.candidate = p
	}
}

// look runs the search, and returns when it is next due.
func (w *Watch) look(v View, now mono.Time) mono.Time {
	s, pto := &w.search, w.current.RTT.PTO()
	if s.origin != nil && w.train.answered > 0 {
		if *s.origin != w.current.Route {
			w.do(Action{Kind: Moved, Route: *s.origin, Fault: s.reason})
		}
		s.origin = nil
	}
	switch {
	case s.fault == "":
		return mono.Never
	case s.candidate == nil:
	case now < s.verdict:
		return s.verdict
	case s.fault == path.Silent && s.chances < w.chances(v, now):
		// The peer is answering now, so a few more tests show whether the path is at fault.
		w.ask(now)
		s.verdict, s.Rounds = now.Add(path.Jitter(w.rand, chanceGap)), max(s.Rounds, 1)
		if s.chances++; s.chances == w.chances(v, now) {
			s.verdict = now.Add(w.timeout())
		}
		return s.verdict
	default:
		w.current.Fail(s.fault, now)
		w.failback.left(w.current, s.fault, now)
		w.move(s.candidate, s.fault, now)
		return mono.Never
	}
	round, ok := s.Step(pto, now)
	if ok && round.Overdue && s.fault != path.Silent {
		s.fault = ""
		return mono.Never
	}
	if ok {
		w.probe(v, round, now)
	}
	return s.Due(pto)
}

// chances returns how many more tests a silent path gets once another has answered. A queue that the
// tunnel keeps full drops many, but lets the peer's data through.
func (w *Watch) chances(v View, now mono.Time) int {
	if w.gauge.congested && now.Sub(v.DataHeard) < Interval {
		return 2 * trainLength
	}
	return trainLength * 2 / 3
}

// probe sends one round.
func (w *Watch) probe(v View, round path.Round, now mono.Time) {
	pr, size := &w.prober, 0
	if w.search.fault == path.Narrow && now.Sub(w.prober.longAt) < memory {
		size = v.Longest
	}
	sealed := !v.Knocks || !pr.answers && (w.search.Rounds > 2 || pr.mayHaveStranded(now))
	if sealed { // each makes the peer roam
		round.Others, size = min(round.Others, 2), 0
	}
	for _, p := range w.others(v, round.Others, now) {
		switch {
		case !v.Budget.Spend(round.Priority, 1, size, now):
		case sealed:
			w.do(pr.test(p, now))
		default:
			w.do(pr.knock(p, size, now))
		}
	}
	if w.search.fault == path.Silent {
		if w.search.Rounds > 1 {
			w.ask(now)
		}
		if round.Overdue {
			w.do(Action{Kind: Overdue})
		}
	}
}

// others returns up to n paths that are not held down. It takes every pair of addresses in turn, and each time with the next port.
func (w *Watch) others(v View, n int, now mono.Time) (others []*path.Path) {
	if w.current.Route.Relay != nil {
		return nil
	}
	own := w.current.Route
	own.Port = 0
	pairs := v.Pairs(w.search.Rounds > 1)
	if !slices.Contains(pairs, own) {
		pairs = append(pairs, own)
	}
	for tries := len(pairs) * v.Ports; tries > 0 && len(others) < n+len(pairs)-1; tries-- {
		route := pairs[w.search.cursor%len(pairs)]
		route.Port = w.search.cursor / len(pairs) % v.Ports
		w.search.cursor++
		if p := w.prober.path(route, w.current); p != w.current && p.State(now) != path.Failed {
			others = append(others, p)
		}
	}
	return others
}

// move puts the data on another path. Only a sealed reply there shows that the peer has followed.
func (w *Watch) move(to *path.Path, why path.Fault, now mono.Time) {
	s, from := &w.search, w.current.Route
	if w.train.silent() {
		w.gauge.count(0, 0, w.train.sent, w.train.sent, 1)
	}
	if s.fault, s.reason = "", why; s.origin == nil {
		s.origin = &from
	}
	if why == path.Silent || why == path.Narrow {
		w.do(Action{Kind: FailOver, Route: to.Route, Since: w.lostSince(why)})
	} else {
		w.do(Action{Kind: Move, Route: to.Route})
	}
	w.use(to)
	w.gauge.restart(why, now)
	w.usage.needed, w.prober.validation = true, path.Backoff{At: now}
}

// lostSince returns the time after which data may have been lost to a fault.
func (w *Watch) lostSince(why path.Fault) mono.Time {
	if why == path.Narrow { // short tests have proved nothing
		return 0
	}
	return w.proven
}
