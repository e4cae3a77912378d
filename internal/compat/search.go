package compat

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// search looks for a path to take the place of the one in use. It knocks if it can, so that the peer roams only once.
type search struct {
	path.Search
	// fault is why it began, or empty if there is no search.
	fault path.Fault
	// Once some path has answered, it and a few more are on trial. steps counts the trial's probes of each, and the next is due at next.
	// sealed says that the one on trial has answered a test, so that the peer is there.
	trial  []candidate
	sealed bool
	steps  int
	next   mono.Time
	// origin is the last path that the peer is known to have used, after a move for a reason that it has yet to follow.
	origin *plane.Path
	reason path.Fault
	// unproven is the paths between other addresses on which a knock has been answered, perhaps by another host.
	unproven []*path.Path
	// cursor counts the routes tried.
	cursor int
	// rests space out the searches that gain nothing: those for loss, and those for length.
	rests [2]path.Backoff
}

func (s *search) begin(fault path.Fault, now mono.Time) {
	s.Search, s.fault, s.trial = path.Search{Began: now}, fault, nil
}

// rest returns the back-off for a fault, and its bound. That for loss must not outlast the promise.
func (s *search) rest(fault path.Fault) (*path.Backoff, time.Duration) {
	if fault == path.Narrow {
		return &s.rests[1], maxBackoff
	}
	return &s.rests[0], lightInterval
}

// end ends a search that may have gained nothing.
func (s *search) end(now mono.Time) {
	rest, limit := s.rest(s.fault)
	rest.Forgive(memory, now)
	rest.Fail(nil, Interval, limit, now)
	s.fault = ""
}

// found takes an answer on another path, which the peer has roamed to if it was sealed.
func (w *Watch) found(p *path.Path, sealed bool, now mono.Time) {
	s := &w.search
	if p.State(now) == path.Failed || w.failback.found(p, sealed) {
		return
	}
	if sealed && s.fault == "" && w.tests.unanswered > 0 {
		w.current.Doubt()
		s.begin(path.Silent, now)
	}
	switch i := slices.IndexFunc(s.trial, func(c candidate) bool { return c.Path == p }); {
	case s.fault == "":
	case s.trial == nil && !sealed && !w.reachesPeer(p.Route):
		s.unproven = append(s.unproven, p)
	case s.trial == nil:
		s.steps, s.next = 0, 0
		fallthrough
	case sealed && (i < 0 || !s.sealed):
		s.trial, s.sealed = []candidate{{Path: p}}, sealed
	case i >= 0 && !sealed:
		s.trial[i].answers++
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
	if fault, _ := w.current.Fault(); s.fault == "" && w.current.State(now) == path.Failed && fault != path.Silent {
		if rest, _ := s.rest(fault); now >= rest.At && flowing(v, lightInterval, now) {
			s.begin(fault, now)
		} else {
			w.current.Reset()
		}
	}
	unproven := s.unproven
	if s.unproven = nil; s.fault == "" {
		return mono.Never
	} else if s.trial != nil {
		return w.try(v, now)
	}
	for _, p := range unproven {
		w.do(w.prober.scout(p, now))
	}
	round, ok := s.Step(pto, now)
	switch {
	case !ok:
	case round.Overdue && s.fault != path.Silent:
		w.stay(now)
		return now
	case s.Exhausted() && !flowing(v, 2*lightInterval, now):
		s.fault, w.tests = "", tests{covered: v.Datagrams, last: now}
		return mono.Never
	default:
		w.probe(v, round, now)
	}
	return s.Due(pto)
}

// stay ends a search that has found nothing better than a path that still answers. The loss may be on every path.
func (w *Watch) stay(now mono.Time) {
	if w.losesLongKnocks() && w.search.trial == nil {
		w.prober.answers = false // the peer may have stopped answering knocks
	}
	w.prober.ledger.LeftLossy()
	w.search.end(now)
	w.current.Reset()
	w.current.LongSent = 0
}

// losesLongKnocks reports whether the search is for a narrow way there, rather than back.
func (w *Watch) losesLongKnocks() bool {
	_, there := w.current.Fault()
	_, back := w.gaps.back.Fault()
	return w.search.fault == path.Narrow && there != back
}

// knock returns one for a search.
func (w *Watch) knock(v View, p *path.Path, now mono.Time) Action {
	if w.losesLongKnocks() {
		return w.prober.knock(p, v.Longest, now)
	}
	return w.prober.knock(p, 0, now)
}

// probe sends one round.
func (w *Watch) probe(v View, round path.Round, now mono.Time) {
	s, pr := &w.search, &w.prober
	// Tests draw the peer away, so knocks come first: two rounds if it has left one unanswered while nothing was being lost.
	unheeded := s.Rounds > 2 && w.mtu.next.Tries > 0 && now.Sub(pr.lastLost) > memory || now.Sub(s.Began) >= knockTime
	sealed := !v.Knocks || !pr.answers && (unheeded || pr.mayHaveStranded(now))
	// Silence on every path is more likely an overload, of this host or the peer. Little data is not worth adding to that.
	if light := w.load.peak < lightRate && !v.DeadPaths; light && round.Overdue {
		round.Others = 1
	} else if light || v.Crowded {
		round.Others = 2
	}
	if s.fault == path.Silent && s.Rounds > 1 {
		w.ask(v, now)
	}
	if s.fault == path.Silent && round.Overdue && (v.DataHeard < s.Began || s.Exhausted()) {
		w.do(Action{Kind: Overdue})
	}
	for _, p := range w.others(v, round.Others, now) {
		switch {
		case !v.Budget.Spend(round.Priority, 1, 0, now):
		case sealed:
			w.do(pr.scout(p, now))
		default:
			w.do(w.knock(v, p, now))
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
	if why == path.Lossy && !w.prober.answers { // nothing has shown the new path to be better
		w.prober.ledger.LeftLossy()
	}
	if why == path.Narrow { // nor can anything show that of its way back
		s.end(now)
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
	w.tests.needed, w.mtu.next.At = true, now
}
