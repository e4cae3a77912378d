// Package failover steps a tunnel to stock Nebula around a dead path.
//
// A stock peer sends no reports and knows one address for us, but it answers
// test requests, and it roams to the source of any packet that it accepts. So
// while data flows a Watch asks a few times a second, and when the answers stop
// it searches among other local ports, which routers hash onto other paths. A reply
// comes to the port that asked, and so proves both directions.
//
// A path may also answer every request, and yet drop all that is longer or be full of
// others' traffic. The data's own losses show that, and start a search too.
package failover

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Interval is the pause between a test reply and the next request. Replies cannot be
	// told apart, so a request is timed only once those before it have been answered.
	Interval        = 150 * time.Millisecond
	thriftyInterval = 3 * Interval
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
	// Knocks are the slots to knock from: to send what the peer answers without roaming.
	Knocks []int
	// Port is the slot that the tunnel sends from now.
	Port int
	// Lost says that moving has not helped: the peer may be gone or elsewhere.
	Lost bool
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
	delay  delay
	// cursor is the last pool slot tried.
	cursor int
	search *search
	// fault is why the last search began.
	fault Fault
	gauge gauge
}

// Fault returns why the last search began.
func (w *Watch) Fault() Fault { return w.fault }

// Searching reports whether the tunnel's port is only being tried, and if so
// the port that the search began from.
func (w *Watch) Searching() (origin int, ok bool) {
	if w.search == nil {
		return 0, false
	}
	return w.search.origin, true
}

// Proven returns the time after which data may have been lost.
func (w *Watch) Proven() mono.Time { return w.proven }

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
	w.stepped, w.awake = now, true
	w.thrifty = v.Thrift > 0 || w.delay.long() || w.fruitless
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
	return w.begin(now, v, Silent)
}

func (w *Watch) interval() time.Duration {
	if w.thrifty {
		return thriftyInterval
	}
	return Interval
}

// next returns when to begin another wait. A late reply to the last would end it falsely soon.
func (w *Watch) next(now mono.Time) mono.Time { return max(now.Add(w.interval()), w.delay.drained()) }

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

// Reply takes a test reply that came to a port slot. It returns false if that changes nothing.
func (w *Watch) Reply(now mono.Time, slot int, v View) (Plan, bool) {
	asked, current := w.asked, v.Port
	w.fruitless = false
	switch s := w.search; {
	case asked == 0:
		w.delay.reply()
		return Plan{Port: current, Next: w.next(now)}, w.awake
	case s == nil:
		prompt := now.Sub(asked) < leastPatience/2+w.delay.slowest && !w.thrifty
		if fault := w.gauge.read(v.Signs, prompt, now); fault != sound && v.Ports > 1 && !v.Lighthouse {
			w.proven = 0 // the replies proved nothing of the data
			return w.begin(now, v, fault), true
		}
		plan := Plan{Port: current}
		if w.waited < 0 {
			plan.Late = now.Sub(asked)
		} else {
			// An answer after a search may only have ended an outage, and a pause of our own is no delay either.
			w.delay.answered(min(now.Sub(asked), w.waited+w.gap+retry), now)
		}
		w.asked, w.proven, plan.Next = 0, asked, w.next(now)
		return plan, true
	case slot == s.origin && w.shuns():
		return Plan{}, false
	case slot == current || slot == s.origin:
		plan := Plan{Port: slot, Next: now.Add(retry)}
		if slot == s.origin {
			plan.Late = now.Sub(asked)
		}
		w.end(slot)
		return plan, true
	default:
		s.found = slot
		return Plan{}, false
	}
}

// Reset forgets the unanswered requests, because the tunnel has a new address.
func (w *Watch) Reset() { w.search, w.asked, w.awake, w.gauge.calm = nil, 0, false, 0 }
