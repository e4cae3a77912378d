package trunk

import (
	"math"
	"time"

	"laneway/internal/mono"
)

const (
	// mostExcess bounds what one sample may add to the queue, in seconds. One host's pause must not pass for the trunk's queue.
	mostExcess = 0.015
	// A step's mean counts in full only if the last was within rise of it.
	rise = 0.003
	// emptyQueue is too short to tell from none, and unevenIdle a large share of trains to meet one.
	emptyQueue, unevenIdle = time.Millisecond, 0.2
	// Up to mostUnread counts toward the round trip. Some hosts answer in time while others wait for a core, and theirs is the news that steers.
	mostUnread = 10 * time.Millisecond
	// longestMemory is the seconds for which a long queue shows that there is room for one.
	longestMemory = 2
	// leastStep is the shortest time whose samples are judged together, in seconds.
	leastStep = 0.003
	// Up to pathsOwnLoss may be lost in any pattern, and be no sign of congestion.
	pathsOwnLoss = 0.06
)

// tally is bytes whose fate is known.
type tally struct{ acked, lost, truncated int }

func (t *tally) add(more tally) {
	t.acked, t.lost, t.truncated = t.acked+more.acked, t.lost+more.lost, t.truncated+more.truncated
}

// gauge sums up what the trains of all a trunk's legs have met, in steps of a quarter of a round trip. Times are in seconds.
type gauge struct {
	// These are of the step that began at stepped.
	tally            tally
	sum              float64
	samples, empties int
	stepped          mono.Time

	// trip is the smoothed round trip, and gap the length of a step.
	trip, gap float64
	// late is the smoothed time for which hosts leave a train and its acknowledgement unread.
	late float64
	// lag is how long a change of rate takes to show, and part how much of that the last step was.
	lag, part float64
	// mean is the last step's queue, latest the same without a sudden rise, and standing what the step before had too.
	mean, latest, standing float64
	// queue is latest, smoothed, and longest the most that this has lately been.
	queue, longest float64
	// idle is the smoothed share of trains that meet an emptyQueue. uneven says that in the last step many did, while others waited long.
	idle   float64
	uneven bool
	// loss and overflow are smoothed shares. The second is of truncated trains.
	loss, overflow float64
	carried        rates
}

// rates is what has arrived in a second, over about 0.7, 2 and 5 lags.
type rates struct {
	quick, mid, slow float64
	// quick is the ratio of these, so that a step that a pause has made long or short counts for no more than its time.
	bytes, time float64
}

func (g *gauge) sample(queue, roundTrip, unread time.Duration) {
	g.late += (min(unread.Seconds(), 10*lateHosts) - g.late) / 64
	roundTrip -= max(0, unread-mostUnread)
	g.sum, g.samples = g.sum+min(queue.Seconds(), g.queue+mostExcess), g.samples+1
	if queue < emptyQueue {
		g.empties++
	}
	g.trip += (min(roundTrip.Seconds(), 2*g.trip+0.01) - g.trip) / 8
}

// due reports whether the step is over.
func (g *gauge) due(now mono.Time) bool {
	return g.samples > 0 && now.Sub(g.stepped).Seconds() >= max(g.trip/4, leastStep)
}

func (g *gauge) beginStep(now mono.Time) {
	g.tally, g.sum, g.samples, g.empties, g.stepped = tally{}, 0, 0, 0, now
}

// endStep returns the step's length. Senders act on a change after a delay, and send trains of a length. What arrives is taken to be no more than most.
func (g *gauge) endStep(delay, most float64, train int, now mono.Time) (took float64) {
	took = now.Sub(g.stepped).Seconds()
	g.gap += (min(took, 0.2) - g.gap) / 4
	g.lag = g.trip + 2*max(g.gap, leastStep) + delay
	g.part = min(took/g.lag, 0.5)

	mean := g.sum / float64(g.samples)
	g.mean, g.latest, g.standing = mean, min(mean, g.mean+rise), min(mean, g.mean)
	g.queue += (g.latest - g.queue) * 2 * g.part
	g.longest = max(g.queue, g.longest*math.Exp(-took/longestMemory))
	empty := float64(g.empties) / float64(g.samples)
	g.idle += (empty - g.idle) * g.part
	g.uneven = empty > unevenIdle && mean > usualTarget/2

	sent := float64(max(g.tally.acked+g.tally.lost, train))
	g.loss += (float64(g.tally.lost)/sent - g.loss) * g.part
	g.overflow += (float64(g.tally.truncated)/sent - g.overflow) * g.part

	c, keep := &g.carried, math.Exp(-1.5*g.gap/g.lag)
	c.bytes, c.time = c.bytes*keep+float64(g.tally.acked), c.time*keep+took
	c.quick = min(c.bytes/c.time, most)
	c.mid += (c.quick - c.mid) * g.part / 1.5
	c.slow += (c.quick - c.slow) * g.part / 4
	g.beginStep(now)
	return took
}

// congestion returns about the share of its packets that a TCP would lose to full queues.
func (g *gauge) congestion() float64 { return max(g.overflow, (g.loss-pathsOwnLoss)/2) }
