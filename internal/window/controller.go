// Package window decides how much one leg of a lane may have in flight, and how fast it may leave, so that the path
// keeps a short queue and the rest waits at the sender. It has no clock, lock or allocation. Sizes are in bytes.
//
// Once a round trip the window is set to what the path delivers in a bare round trip and a target delay, as in FAST and Swift.
// Loss counts only beyond what the path loses anyway. Delay is no guide where others keep the queue long, or where a policer
// drops with no queue. There the window is one TCP connection's. journal/window-controller.md has the designs that lost.
package window

import (
	"cmp"
	"time"

	"laneway/internal/judge"
	"laneway/internal/mono"
)

const (
	// Datagram is about the size of a full one.
	Datagram = 1400

	initialWindow, minWindow, maxWindow = 64 * Datagram, 2 * Datagram, 1 << 29
	// target is the longest queue that a full path is held at.
	target = 2 * time.Millisecond
	// leastDepth is the shortest queue that delay can keep from overflowing.
	leastDepth = target * 3 / 2
	// minSpan stands in for shorter round trips, which say more about the hosts' scheduling than about the path.
	minSpan = 4 * time.Millisecond
	// With no queue the window grows by a share each round, which rises from the first of these to the second.
	minGrowth, maxGrowth = 0.02, 0.25
	// epoch is how often the queue is drained. All legs of a host do so together, as they read one clock.
	epoch = 4 * time.Second
	// longMemory is how many times as long the least delay is kept beside other hosts' queues.
	// A leg yields to those every retestEpochs, to see whether they have gone.
	longMemory, retestEpochs = 16, 4
	// A leg competes once a long queue has held it under squeezedShare of its best rate for squeezedRounds.
	squeezedShare, squeezedRounds = 0.7, 3
	// Overflows that are within policedRounds of each other show that delay gives no warning.
	policedRounds = 16
	// overflowEpochs outlasts the time between a TCP's losses, on most paths.
	overflowEpochs = 3
)

type state uint8

const (
	// unmeasured has had no sample, and is not paced.
	unmeasured state = iota
	// starting doubles the window each round trip.
	starting
	// steady holds the queue at the target.
	steady
	// draining empties the queue, to renew the least delay. Steady follows, which tests whether the states below are still needed.
	draining
	// competing is steady, but yields no further than TCP would.
	competing
	// policed takes neither less nor more than TCP would.
	policed
	// transparent leaves the share to the connections inside.
	transparent
)

// Controller is the window and pace of one leg. Its zero value is ready for use.
type Controller struct {
	state        state
	size, growth float64
	fair         cubic
	paced        mono.Time
	// connections is as in SetConnections, and 0 stands for 1.
	connections float64
	// yields is 1 less the standing that SetStanding was given.
	yields float64
	// expected is as in Expect.
	expected time.Duration

	delays     delays
	background background
	trial      trial
	policer    policer
	bursts     dispersion
	round      round
	queue      pathQueue
	level      level
	saturation saturation
	// full says that the window or the pace was the last round's limit.
	full bool
	// These are rates: the last round's, the smoothed one, and the highest that this has lately been.
	last, rate, best float64
	// peak is the highest round's rate, and cliff the one at the last overflow.
	peak, cliff float64
	// squeezed counts rounds in a row. After an overflow, wary and held count down rounds, and overflowing epochs.
	squeezed, wary, held, overflowing int
	// recovery is when the window was last cut. What was sent before then cannot cut it again.
	recovery mono.Time
}

// Rate returns the bytes a second that have lately arrived.
func (c *Controller) Rate() float64 { return c.rate }

// Active reports whether Rate is up to date.
func (c *Controller) Active(now mono.Time) bool {
	return c.rate > 0 && now.Sub(c.round.began) < 4*(c.delays.smoothed+4*minSpan)
}

// Queued reports whether a queue on the path is what has just held the leg back.
func (c *Controller) Queued() bool { return c.full && c.queue.Verdict(noise) == judge.Standing }

// SetConnections says how many TCP connections the leg stands for, which sets its share of a contested path.
// Less than one marks a connection that has other legs too. A path that nobody contests is filled all the same.
func (c *Controller) SetConnections(n float64) { c.connections = n }

func (c *Controller) weight() float64 { return cmp.Or(c.connections, 1) * c.standing() }

// RTT returns the smoothed round trip and its mean deviation (RFC 9002, 5.3).
func (c *Controller) RTT() (smoothed, variation time.Duration) {
	if c.state == unmeasured && c.expected > 0 {
		return c.expected, c.expected / 2
	}
	if c.state == unmeasured {
		return max(initialRTT, c.delays.bare), initialRTT / 4
	}
	return c.delays.smoothed, c.delays.variation
}

// Expect gives a round trip that stands in until the first sample.
func (c *Controller) Expect(rtt time.Duration) { c.expected = rtt }

// Update takes what the peer has reported.
func (c *Controller) Update(f Feedback, now mono.Time) {
	before, fell := c.delays.queue, time.Duration(0)
	if f.Sent != 0 {
		fell = c.delays.add(f.Sample)
	}
	if c.state == unmeasured {
		if f.Sent != 0 {
			c.state, c.size = starting, c.allowed()+float64(f.Acked)
			c.beginRound(f, now)
		}
		return
	}
	queue := max(0, c.delays.queue-c.timeFor(f.Behind))
	if f.Sent != 0 {
		c.queue.Shift(fell)
		c.queue.Add(c.delays.queue, c.delays.queue-queue)
	}
	// A full queue drops when it is at its longest, so what is lost between two short samples has another cause.
	c.round.add(f, queue, c.delays.queue, max(before, c.delays.queue) <= c.calm())
	if c.state == starting && c.trial.phase != growing {
		c.start(f, queue)
	}
	if f.Sent >= c.round.began && now.Sub(c.round.began) >= minSpan {
		c.endRound(now)
		c.beginRound(f, now)
	}
}

func (c *Controller) beginRound(f Feedback, now mono.Time) {
	c.round = round{began: now, from: f.Arrived, shortest: forever, quickest: forever, peak: f.InFlight}
}

// calm returns the longest queue that is too short to be dropping.
func (c *Controller) calm() time.Duration {
	return max(min(max(c.delays.usual, c.policer.depth*3/4, min(c.queue.Floor(), target)+target/2), 3*target), c.queue.Ceiling()-target)
}

// span returns the seconds that a window lasts, with a standing queue on the path.
func (c *Controller) span(queue time.Duration) float64 {
	return (max(c.delays.bare, minSpan) + c.queue.ripple + queue).Seconds()
}

func (c *Controller) endRound(now mono.Time) {
	r := &c.round
	rate := r.rate(now)
	carried := max(rate, c.last) / (1 - c.OwnLoss()) // so that a moment's stall costs nothing
	c.queue.endRound(r, rate)
	c.last, c.peak = rate, max(c.peak, rate)
	c.policer.acked += r.acked
	c.rate += (rate - c.rate) / 4
	c.best, c.wary, c.held = max(c.best, c.rate), max(0, c.wary-1), max(0, c.held-1)
	used := max(float64(r.peak), rate*c.span(c.queue.Length()))

	c.full = r.backlogged && used > c.size/2
	c.weighRound()
	c.checkDispersion(rate)
	switch {
	case c.rerouted(rate, now.Sub(r.began)):
		c.takeLongerRoute(carried)
	case c.tryLoss(used, now):
	case r.began == c.recovery:
	case c.overflowed():
		c.backOff(carried, used)
		c.policer.overflowed(now)
		c.recovery = now
	default:
		c.background.learn(r.total, r.calm)
		if c.full {
			c.steer(carried, used, now.Sub(r.began))
		} else {
			c.keepUp(used, now.Sub(r.began))
		}
	}
	if c.trial.phase != growing && (c.state == transparent || c.starved()) {
		c.state = transparent
		c.standAside(carried, now.Sub(r.began))
	}
	c.size = min(max(c.size, minWindow), maxWindow)
	switch {
	case now/mono.Time(epoch) != r.began/mono.Time(epoch):
		c.beginEpoch(now)
	case c.state == draining && now.Sub(0)%epoch > 4*minSpan:
		c.state, c.recovery, c.last = steady, now, carried
	}
}

func (c *Controller) beginEpoch(now mono.Time) {
	// A delay that fell when the leg yielded is a queue, which others may keep for minutes. It must not come to pass for distance.
	number, othersQueue := now/mono.Time(epoch), c.state == competing && c.queue.fell >= 2*target
	if !othersQueue || number%longMemory == 0 {
		c.delays.age()
		c.queue.Age()
	}
	c.overflowing = max(0, c.overflowing-1)
	if othersQueue && number%retestEpochs != 0 {
		return
	}
	c.queue.opening, c.queue.fell = c.queue.Length(), 0
	switch c.state {
	case unmeasured, starting, transparent:
		return
	case policed:
		switch {
		case c.rate < c.best/3: // the losses that it yields to may be the path's own
		case c.overflowing == overflowEpochs-1 && c.size > initialWindow/4 && c.policer.depth < leastDepth: // the limit is still there, and a TCP of this size would feel the test for long
			return
		default:
			c.wary = 2 * policedRounds // so that the test costs others one loss, not two
		}
		c.best = c.rate
	case competing:
		c.best = c.rate
	case steady, draining:
		c.best, c.peak, c.fair = c.best*0.95, c.peak*0.95, newCubic(c.size)
	}
	c.state, c.squeezed = draining, 0
}

// Timeout says that nothing was acknowledged for a probe timeout, for the nth time in a row.
// After three, what was known of the path is dropped (RFC 9002, 7.6).
func (c *Controller) Timeout(n int, now mono.Time) {
	c.rate, c.recovery = c.rate/2, now
	if n == 3 && c.state != unmeasured && c.state != transparent {
		c.bursts = dispersion{}
		c.state, c.size = starting, max(min(c.size, initialWindow), c.size/4)
	}
}

// Inherit is called on a leg that has sent nothing, when a flow comes to it from another, which may be on the same path.
// Another path starts at half the rate, so a move costs a round trip and not a slow start.
func (c *Controller) Inherit(from *Controller, samePath bool, _ mono.Time) {
	switch {
	case samePath:
		*c = *from
		return
	case from.state == starting && from.recovery == 0: // nothing has held the flow back, and a wait now would end its slow start
		c.size, c.delays.bare = from.size, from.delays.bare
	default:
		c.peak = from.peak
		first := min(max(from.allowed(), initialWindow/16), initialWindow) // a flow from a slow path may well find another
		c.size, c.delays.bare = max(from.rate*from.span(0)/2, first), from.delays.bare
	}
	c.background.accept(from.background.own) // paths to one peer mostly share their lossy link, and a review ends it if they do not
}
