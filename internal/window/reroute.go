package window

import "time"

// A route that has become longer looks like a standing queue, to which a leg would yield for nothing. But a queue's length follows
// what is sent into it, while distance is a floor that the delay rests on at any rate. A full queue is as level, but drops more.
const (
	// The delay must rest on one floor for levelTime and levelRounds, at rates that differ by levelSpread.
	levelTime, levelRounds, levelSpread = 500 * time.Millisecond, 8, 1.5
	// Fewer than levelDatagrams cannot show a full queue's loss, and each leg of a crowd sends so few.
	levelDatagrams = 400
)

// level follows a delay that has been long in every round. It is zero otherwise.
type level struct {
	// before is what the path lost until then, and total what it has lost since.
	before background
	total  tally
	floor  floor
}

// floor sums up the rounds whose shortest delay was about the lowest.
type floor struct {
	delay, held time.Duration
	// missed counts the rounds since the last of them.
	rounds, missed   int
	slowest, fastest float64
}

// rerouted takes a round, and reports whether its delay has proved to be distance.
func (c *Controller) rerouted(rate float64, took time.Duration) bool {
	l, f, r := &c.level, &c.level.floor, &c.round
	if r.shortest < 2*target || c.state == starting {
		*l = level{}
		return false
	}
	if f.rounds == 0 {
		l.before = c.background
	}
	l.total = l.total.plus(r.total)
	margin := noise + c.queue.Scatter()/2
	// A round that was late by chance, just before the route changed, has left too low a floor.
	if f.rounds == 0 || r.quickest < f.delay-margin || f.missed >= f.rounds*levelRounds {
		*f = floor{delay: r.quickest, slowest: rate}
	} else if r.quickest > f.delay+margin {
		f.missed++
		return false
	}
	f.held, f.rounds, f.missed = f.held+min(took, 2*c.delays.smoothed), f.rounds+1, 0
	f.slowest, f.fastest = min(f.slowest, rate), max(f.fastest, rate)
	return f.held >= levelTime && f.rounds >= levelRounds && f.fastest > levelSpread*f.slowest &&
		l.total.all >= levelDatagrams && l.total.runs <= l.before.chance(2*l.before.runs, l.total.all)
}

// takeLongerRoute undoes what was concluded from taking distance for a queue.
func (c *Controller) takeLongerRoute(carried float64) {
	added := c.level.floor.delay
	c.delays.oneWay.Set(c.delays.oneWay.Value() + added)
	c.delays.roundTrip.Set(c.delays.roundTrip.Value() + added)
	c.delays.bare, c.delays.usual = c.delays.bare+added, 0
	c.queue.Excuse()
	c.queue.opening, c.queue.fell = 0, 0
	c.background, c.level = c.level.before, level{}
	c.state, c.size, c.growth = steady, carried*c.span(0), maxGrowth/2
	c.fair, c.squeezed, c.wary, c.held, c.overflowing = newCubic(c.size), 0, 0, 0, 0
}
