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
	// Once some path has answered, it and a few more are finalists. Each of the last chances of the path in use is
	// one for them too, and at verdict the tunnel moves to the one with most answers, unless a silent path has answered.
	finalists []finalist
	chances   int
	verdict   mono.Time
	// origin is the last path that the peer is known to have used, after a move for a reason that it has yet to follow.
	origin *plane.Path
	reason path.Fault
	// unproven is the paths between other addresses on which a knock has been answered, perhaps by another host.
	unproven []*path.Path
	// cursor counts the routes tried.
	cursor int
}

type finalist struct {
	*path.Path
	answers int
}

func (s *search) begin(fault path.Fault, now mono.Time) {
	s.Search, s.fault, s.finalists, s.chances, s.verdict = path.Search{Began: now}, fault, nil, 0, 0
}

// due reports whether a search has begun that has had no round.
func (s *search) due() bool { return s.fault != "" && s.Rounds == 0 && s.finalists == nil }

// leave begins a search for a path that still answers. Every other may be as bad, so those for one fault grow rarer.
func (w *Watch) leave(fault path.Fault, now mono.Time) {
	rest := &w.rests[0]
	if fault == path.Narrow {
		rest = &w.rests[1]
	}
	if w.search.fault == "" && (now >= rest.At || fault == path.Lossy) {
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
	switch i := slices.IndexFunc(s.finalists, func(f finalist) bool { return f.Path == p }); {
	case s.fault == "":
	case !sealed && i < 0 && !w.reachesPeer(p.Route):
		s.unproven = append(s.unproven, p)
	case sealed || s.finalists == nil: // after a test, that is where the peer is
		s.finalists = []finalist{{Path: p}}
		if s.fault == path.Narrow { // whose way back has no queue, and so is likely to answer first
			s.finalists[0].answers--
		}
	case i >= 0:
		s.finalists[i].answers++
	}
}

// reachesPeer reports whether a route differs from the one in use by our port alone. Any Nebula answers
// a knock, and private addresses overlap, so on any other only a sealed reply shows who is there.
func (w *Watch) reachesPeer(route plane.Path) bool {
	own := w.current.Route
	return route.Addr == own.Addr && route.Local == own.Local && route.Link == own.Link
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
	if s.fault != "" && s.finalists == nil {
		for _, p := range s.unproven {
			w.do(w.prober.test(p, now))
		}
	}
	switch s.unproven = nil; {
	case s.fault == "":
		return mono.Never
	case s.finalists == nil:
	case now < s.verdict:
		return s.verdict
	case s.chances < lastChances:
		w.chance(v, now)
		return s.verdict
	default:
		w.current.Fail(s.fault, now)
		w.failback.left(w.current, s.fault, now)
		w.move(slices.MaxFunc(s.finalists, func(a, b finalist) int { return a.answers - b.answers }).Path, s.fault, now)
		return mono.Never
	}
	round, ok := s.Step(pto, now)
	switch {
	case !ok:
	case round.Overdue && s.fault != path.Silent:
		s.fault = ""
		return mono.Never
	case s.Exhausted() && !flowing(v, lightInterval, now):
		s.fault, w.train, w.usage = "", train{}, usage{covered: v.Datagrams, tested: now}
		return mono.Never
	default:
		w.probe(v, round, now)
	}
	return s.Due(pto)
}

// chance probes the path in use and the finalists. The peer is answering now, so it can bear that.
func (w *Watch) chance(v View, now mono.Time) {
	s := &w.search
	if s.fault == path.Silent {
		w.ask(now)
	}
	if v.Knocks && w.prober.answers && s.chances%2 == 0 {
		for _, p := range w.others(v, finalists-len(s.finalists), now) {
			if w.reachesPeer(p.Route) {
				s.finalists = append(s.finalists, finalist{Path: p})
			}
		}
		for _, f := range s.finalists {
			w.do(w.prober.knock(f.Path, w.knockSize(v, now), now))
		}
	}
	s.verdict = now.Add(path.Jitter(w.rand, chanceGap))
	if s.chances++; s.chances == lastChances {
		s.verdict = now.Add(w.timeout() - path.MaxAckDelay*2/3) // Nebula delays no reply on purpose
	}
}

// knockSize returns the padding of a search's knocks.
func (w *Watch) knockSize(v View, now mono.Time) int {
	if w.search.fault == path.Narrow && now.Sub(w.validation.knocked) < memory {
		return v.Longest
	}
	return 0
}

// probe sends one round.
func (w *Watch) probe(v View, round path.Round, now mono.Time) {
	pr, size := &w.prober, w.knockSize(v, now)
	sealed := !v.Knocks || !pr.answers && (w.search.Rounds > 2 || pr.mayHaveStranded(now))
	if sealed {
		size = 0
	}
	// The budget is too deep to save a host whose own queue is what silences its peers.
	if v.Crowded {
		round.Others = 2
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

// strangerPorts of ours are tried toward another address than the one in use. It may not be the peer's, and more would look like a scan.
const strangerPorts = 4

// others returns up to n paths that are not held down. It takes every pair of addresses in turn, and each time with the next port.
func (w *Watch) others(v View, n int, now mono.Time) (others []*path.Path) {
	if w.current.Route.Relay != nil || n <= 0 {
		return nil
	}
	own := w.current.Route
	own.Port = 0
	pairs := v.Pairs(w.search.Rounds > 1 && w.search.fault != path.Lossy) // a backup is not for a link that still answers
	if !slices.Contains(pairs, own) {
		pairs = append(pairs, own)
	}
	for tries := len(pairs) * v.Ports; tries > 0 && len(others) < n+len(pairs)-1; tries-- {
		route := pairs[w.search.cursor%len(pairs)]
		route.Port = w.search.cursor / len(pairs) % v.Ports
		if route.Addr.Addr() != own.Addr.Addr() {
			route.Port %= strangerPorts
		}
		w.search.cursor++
		if p := w.prober.path(route, w.current); p != w.current && p.State(now) != path.Failed && !slices.Contains(others, p) {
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
	switch why {
	case "":
		w.do(Action{Kind: Move, Route: to.Route})
	case path.Silent:
		w.do(Action{Kind: FailOver, Route: to.Route, Since: w.proven})
	default: // the tests have proved nothing of the data
		w.do(Action{Kind: FailOver, Route: to.Route, Delivers: true})
	}
	w.use(to, why, now)
	w.usage.needed, w.validation.next, w.validation.balance = true, path.Backoff{At: now}, 0
}
