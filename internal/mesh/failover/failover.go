// Package failover steps a tunnel to stock Nebula around a dead path.
//
// A stock peer sends no reports and knows one address for us, but it answers
// test requests, and it roams to the source of any packet that it accepts. So
// while data flows a Watch asks a few times a second, and when the answers stop
// it asks from other local ports, which routers hash onto other paths. A reply
// comes to the port that asked, and so proves both directions.
//
// A path may also answer every request and drop all that is longer. The data's own
// losses show that, and start a search that passes over the present port.
//
// The peer ignores a roam back to its previous address for 2 s. So each round
// ends on the port that data takes, and a port that the peer will not return to
// is first pushed out of its memory by requests from others.
package failover

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Interval is the pause between a test reply and the next request. Replies cannot be
	// told apart, so a request is timed only once those before it have been answered.
	Interval = 150 * time.Millisecond
	// retry is the pause between them once one is overdue.
	retry = 15 * time.Millisecond
	// mostRetries spreads them over a long patience, which a queue has caused.
	mostRetries = 25
	// idleHalfLife is how fast an idle tunnel forgets its slowest answer.
	idleHalfLife = 2 * time.Second

	// leastPatience is a dozen lost requests in a row. With Interval and a round
	// or two, it ends before TCP's retry at 0.6 s.
	leastPatience = 200 * time.Millisecond
	// hearingPatience is added while the peer's packets still arrive, since a
	// full queue looks just like that.
	hearingPatience = 100 * time.Millisecond
	// mostPatience leaves a search time to end before TCP's retry at 3 s.
	mostPatience = 1800 * time.Millisecond
	// lighthousePatience is long, since a lighthouse hands out the port it last saw.
	lighthousePatience = 1400 * time.Millisecond

	// longestTrip bounds what a long round trip adds to one wait.
	longestTrip = 500 * time.Millisecond

	// widestRound ends a search: 1 + 2 + ... + 64 ports is the whole default pool.
	widestRound = 64
	// thriftyRound ends a search that needs only to step around one dead path of several.
	thriftyRound = 4
	// widePause gives a peer that is only busy time to answer, before the rounds that cost it most.
	widePause  = 150 * time.Millisecond
	mostRounds = 16
	// lostRound is when a search has failed for long enough to doubt the peer itself.
	lostRound = 5
	// shunRounds is how long a search passes over a port that answers but carries no data.
	shunRounds = 2
	// rest follows a search that found nothing.
	rest = 2 * time.Second
)

// View is what the caller knows of the tunnel.
type View struct {
	// Port is the local port slot that the tunnel sends from, of Ports in all.
	// With one port, or through a relay, there is nowhere to move.
	Port, Ports int
	// Flowing says that data has passed lately, and Hearing that any packet
	// from the peer has just arrived.
	Flowing, Hearing bool
	Lighthouse       bool
	RTT              time.Duration
	Signs            Signs
	// Thrift, if not zero, is how much longer to wait, and says to send little meanwhile.
	Thrift time.Duration
	// Queued says that answers have lately come late.
	Queued bool
}

// Plan is what the caller must do, in the order of the fields.
type Plan struct {
	// Tests are the port slots to send one test request from, in order.
	Tests []int
	// Port is the slot that the tunnel sends from now.
	Port int
	// Lost says that moving has not helped: the peer may be gone or elsewhere.
	Lost bool
	// Since, if not zero, says that a search has ended, and that data sent after this time may be lost.
	Since mono.Time
	// Late, if not zero, is how long an answer took that had been given up.
	Late time.Duration
	// Next is when to call Step. mono.Never means when data flows again.
	Next mono.Time
}

// Watch follows one tunnel. The zero Watch is ready.
type Watch struct {
	// asked is when the oldest unanswered request left, or 0.
	asked   mono.Time
	stepped mono.Time
	// gap is the pause that the last Step asked for.
	gap time.Duration
	// proven is when the last request that was answered without a search left.
	proven mono.Time
	// awake says that another Step is due.
	awake bool
	// thrifty says that more requests may only lengthen a queue.
	thrifty bool
	// fruitless says that nothing has been answered since a search failed.
	fruitless bool
	// waited counts only time in which this process ran. It is negative during a rest.
	waited time.Duration
	delay delay
	// cursor is the last pool slot tried.
	cursor int
	search *search
	gauge  gauge
	narrow bool
}

type search struct {
	origin, round, width int
	// found is a slot that was answered while data took another, or -1.
	found int
	// returned says that the last round went back to such a slot. If that fails,
	// the peer is taken to be refusing the roam.
	returned bool
}

// Narrow reports whether the last search began because the path answered tests but did not carry data.
func (w *Watch) Narrow() bool { return w.narrow }

// shuns reports whether the present round passes over the origin.
func (w *Watch) shuns() bool { return w.narrow && w.search.round <= shunRounds }

// Searching reports whether the tunnel's port is only being tried, and if so
// the port that the search began from.
func (w *Watch) Searching() (origin int, ok bool) {
	if w.search == nil {
		return 0, false
	}
	return w.search.origin, true
}

// Waiting reports whether a request is unanswered, so that the peer's idea of our port is not known.
func (w *Watch) Waiting() bool { return w.asked != 0 }

// Overdue reports whether a request and its first retry have both gone unanswered.
func (w *Watch) Overdue(rtt time.Duration, now mono.Time) bool {
	return w.asked != 0 && now.Sub(w.asked) > retry+firstWait(rtt)
}

// firstWait is short enough that on a long path a request is repeated before the answer can come. Otherwise one loss would use up the patience.
func firstWait(rtt time.Duration) time.Duration { return max(retry, min(2*rtt, Interval/2)) }

// Step is called when data starts to flow, and then at each Plan's Next.
func (w *Watch) Step(now mono.Time, v View) Plan {
	elapsed := now.Sub(w.stepped)
	if !w.awake {
		w.delay.slowest >>= elapsed / idleHalfLife
	}
	w.stepped, w.awake, w.thrifty = now, true, v.Thrift > 0 || w.delay.long() || w.fruitless
	switch {
	case w.search != nil:
		return w.round(now, v)
	case !v.Flowing && (w.asked == 0 || w.waited < 0):
		w.asked, w.awake = 0, false
		return Plan{Port: v.Port, Next: mono.Never}
	case w.asked == 0:
		w.asked, w.waited = now, 0
		w.delay.begin()
		return w.ask(v, firstWait(v.RTT), now)
	case w.waited < 0:
		gap := w.interval()
		w.waited += gap
		return w.ask(v, gap, now)
	}
	// After a pause of our own, the answer may be waiting in the socket.
	w.waited += min(elapsed, w.gap+retry)
	if patience := w.patience(v); w.waited < patience {
		gap := max(retry, patience/mostRetries)
		if w.thrifty {
			gap = max(gap, min(2*w.waited, leastPatience*2, patience-w.waited))
		}
		return w.ask(v, gap, now)
	}
	if v.Ports < 2 {
		w.waited = -rest
		return Plan{Port: v.Port, Lost: true, Next: now.Add(Interval)}
	}
	return w.begin(now, v, false)
}

func (w *Watch) begin(now mono.Time, v View, narrow bool) Plan {
	w.search, w.narrow, w.gauge.calm = &search{origin: v.Port, width: 1, found: -1}, narrow, 0
	return w.round(now, v)
}

func (w *Watch) interval() time.Duration {
	if w.thrifty {
		return 3 * Interval
	}
	return Interval
}

func (w *Watch) ask(v View, gap time.Duration, now mono.Time) Plan {
	w.gap = gap
	w.delay.requests++
	return Plan{Tests: []int{v.Port}, Port: v.Port, Next: now.Add(gap)}
}

func (w *Watch) patience(v View) time.Duration {
	patience := leastPatience + 3*max(w.delay.slowest, v.RTT) + v.Thrift
	if v.Hearing {
		patience += hearingPatience
	}
	if v.Lighthouse {
		patience = max(patience, lighthousePatience)
	}
	return min(patience, mostPatience)
}

// round asks from twice as many ports as the last one did, or returns to a port
// that answered. It asks from the origin first, so a false alarm ends there.
func (w *Watch) round(now mono.Time, v View) Plan {
	s := w.search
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
		tests, s.found, s.returned = []int{s.found}, -1, true
	case s.returned:
		tests, s.returned = append(tests, w.fresh(v), w.fresh(v), v.Port), false
	default:
		for range min(s.width, v.Ports-1) {
			tests = append(tests, w.fresh(v))
		}
		s.width *= 2
	}
	wait := 60*time.Millisecond + min(v.RTT*3/2, longestTrip)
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

// Reply takes a test reply that came to a port slot. It returns false if that changes nothing.
func (w *Watch) Reply(now mono.Time, slot int, v View) (Plan, bool) {
	asked, current := w.asked, v.Port
	w.fruitless = false
	switch s := w.search; {
	case asked == 0:
		w.delay.reply()
		return Plan{Port: current, Next: now.Add(w.interval())}, w.awake
	case s == nil:
		if w.gauge.read(v.Signs, now.Sub(asked) < leastPatience/2+w.delay.slowest && !w.thrifty, now) && v.Ports > 1 && !v.Lighthouse {
			w.proven = 0 // the replies proved nothing of the data
			return w.begin(now, v, true), true
		}
		plan := Plan{Port: current, Next: now.Add(w.interval())}
		if w.waited < 0 {
			plan.Late = now.Sub(asked)
		} else {
			// An answer after a search may only have ended an outage, and a pause of our own is no delay either.
			w.delay.answered(min(now.Sub(asked), w.waited+w.gap+retry))
		}
		w.asked, w.proven = 0, asked
		return plan, true
	case slot == s.origin && w.shuns():
		return Plan{}, false
	case slot == current || slot == s.origin:
		plan := Plan{Port: slot, Since: max(w.proven, mono.Start), Next: now.Add(retry)}
		if slot == s.origin {
			plan.Late = now.Sub(asked)
		}
		w.search, w.asked = nil, 0
		return plan, true
	default:
		s.found = slot
		return Plan{}, false
	}
}

// Reset forgets the unanswered requests, because the tunnel has a new address.
func (w *Watch) Reset() { w.search, w.asked, w.awake, w.gauge.calm = nil, 0, false, 0 }
