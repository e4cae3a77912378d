package failover

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	// leastRound is the wait for a round's answers, beyond the round trip. longestTrip bounds what that adds.
	leastRound  = 60 * time.Millisecond
	longestTrip = 500 * time.Millisecond

	// knocks is how many ports are knocked from. Beyond knockTrip, a round for that costs too much time.
	knocks    = 4
	knockTrip = 250 * time.Millisecond

	// widestRound ends a search: 1 + 2 + ... + 64 ports is the whole default pool.
	widestRound = 64
	// thriftyRound ends a search that needs only to step around one dead path of several.
	thriftyRound = 4
	// widePause gives a peer that is only busy time to answer, before the rounds that cost it most.
	widePause  = 150 * time.Millisecond
	mostRounds = 16
	// lostRound is when a search has failed for long enough to doubt the peer itself.
	lostRound = 5
	// shunRounds is how long a search passes over a port that is known to be bad.
	shunRounds = 2
)

// Fault is why a search began, in words for the operator.
type Fault string

// Only a Silent path has stopped answering tests.
const (
	sound  Fault = ""
	Silent Fault = "the path stopped answering"
	Narrow Fault = "the path lost long packets"
	Lossy  Fault = "the path lost too many packets"
)

// search looks for a port that works. Its round 0 only knocks, so that the peer
// roams once, to a port that has answered. Not every peer answers knocks, so later rounds send tests.
//
// Each test makes the peer roam, and it ignores a roam back to its previous address for 2 s.
// So each round ends on the port that data takes, and a port that the peer will not return
// to is first pushed out of its memory by requests from others.
type search struct {
	origin, round, width int
	// knocked holds the slots of round 0, and alive says that the peer has answered one.
	knocked []int
	alive   bool
	// found is a slot that was answered while data took another, or -1.
	found int
	// returned says that the last round went to such a slot. If that fails,
	// the peer is taken to be refusing the roam.
	returned bool
}

func (w *Watch) begin(now mono.Time, v View, fault Fault) Plan {
	s := &search{origin: v.Port, width: 1, found: -1}
	w.search, w.fault, w.gauge.calm = s, fault, 0
	n := min(knocks, v.Ports-1)
	switch {
	case fault == Silent && v.RTT > knockTrip:
		return w.round(now, v)
	case fault == Narrow: // such a path has no queue, so of several it would answer first
		n = 1
	}
	for range n {
		if slot := w.fresh(v); slot != v.Port {
			s.knocked = append(s.knocked, slot)
		}
	}
	return Plan{Knocks: s.knocked, Port: v.Port, Next: now.Add(roundTime(v))}
}

func (w *Watch) end(slot int) {
	if w.fault != Silent && slot == w.search.origin {
		w.gauge.giveUp(w.fault)
	}
	w.search, w.asked = nil, 0
}

func roundTime(v View) time.Duration { return leastRound + min(v.RTT*3/2, longestTrip) }

// Knocked takes the answer to a knock from a port slot. Anyone on the path could forge
// that, so only a test reply ends the search. It returns false if it changes nothing.
func (w *Watch) Knocked(now mono.Time, slot int, v View) (Plan, bool) {
	s := w.search
	if s == nil || s.round > 0 || !slices.Contains(s.knocked, slot) {
		return Plan{}, false
	}
	s.found, s.alive = slot, true
	return w.round(now, v), true
}

// shuns reports whether the present round passes over the origin, since the alarm is known to be true.
func (w *Watch) shuns() bool {
	return (w.fault != Silent || w.search.alive) && w.search.round <= shunRounds
}

// round asks from twice as many ports as the last one did, or goes to a port
// that answered. It asks from the origin first, so a false alarm ends there.
func (w *Watch) round(now mono.Time, v View) Plan {
	s := w.search
	if w.fault == Lossy && s.round == 0 && s.found < 0 { // a path that half works is better than a guess
		w.end(s.origin)
		return Plan{Port: s.origin, Next: now.Add(retry)}
	}
	widest := widestRound
	if v.Queued || w.delay.long() || w.fruitless {
		widest = thriftyRound
	}
	if s.round++; s.round > mostRounds || s.found < 0 && !s.returned && s.width > widest || v.Ports < 2 {
		w.search, w.waited, w.fruitless = nil, -rest, true
		return Plan{Tests: []int{s.origin}, Port: s.origin, Lost: true, Next: now.Add(Interval)}
	}
	var tests []int
	if !w.shuns() {
		tests = append(tests, s.origin)
	}
	switch {
	case s.found >= 0:
		tests, s.found, s.returned = []int{s.found, s.found}, -1, true
	case s.returned:
		tests, s.returned = append(tests, w.fresh(v), w.fresh(v), v.Port), false
	default:
		for range min(s.width, v.Ports-1) {
			tests = append(tests, w.fresh(v))
		}
		s.width *= 2
	}
	wait := roundTime(v)
	if len(tests) > thriftyRound+1 && s.round <= lostRound {
		wait += widePause
	}
	return Plan{Tests: tests, Port: tests[len(tests)-1], Lost: s.round == lostRound, Next: now.Add(wait)}
}

// fresh returns the next pool slot in rotation.
func (w *Watch) fresh(v View) int {
	w.cursor = w.cursor%(v.Ports-1) + 1
	if w.shuns() && w.cursor == w.search.origin {
		w.cursor = w.cursor%(v.Ports-1) + 1
	}
	return w.cursor
}
