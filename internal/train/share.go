package train

import (
	"cmp"
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

// Trains meet on a path by chance, so each finds another queue, and only their mean says how full the path is. The rate moves
// by that error for each second that passes. If it moved for each sample, a fast leg would grow faster than a slow one.
// Times here are in seconds.

const (
	// target is the mean queue for a host of usualRate, which keeps a path of 100 Mbit/s about 93% full. It is
	// fairness longer for each halving of the rate, so that shares even out.
	target, usualRate, fairness = 0.006, 300e3, 0.002
	// An error of fullError changes the rate by a factor of e in a second. Beyond a round trip of longPath that takes longer in proportion.
	fullError, longPath = 0.008, 0.050
	// While trains meet less than emptyQueue, growth gathers pace by hurry for each second.
	emptyQueue, hurry = 0.4 * target, 8
	// One sample stands for no more than longestStep, and changes the rate's logarithm by no more than these.
	longestStep, mostCut, mostGrowth = 0.3, -0.5, 0.7
	// A leg starts at firstShare of a train in each span, and grows by startGrowth in each round trip until it meets its target.
	firstShare, startGrowth = 0.6, 0.4
	// floorRise is how fast a delay that never goes away ceases to count as the crowd's queue.
	floorRise = 0.004
	// A train that met no queue may lose pathsOwnLoss by chance. The rate falls by lossCut of any other loss.
	pathsOwnLoss, lossCut = 0.1, 0.4
	// One that loses more than overflow did not fit the queue, so the next is shorter by shortening. Each other makes up half a datagram.
	overflow, shortening = 0.25, 0.1
	minRate              = 8e3
)

// share is a leg's estimate of what its host may send.
type share struct {
	// rate is in bytes a second, as if all the host's legs had this one's path. It is 0 while nothing is known.
	rate float64
	// yields is 1 less its standing, as in qos.Rank.
	yields float64
	// shortened is how much less than Longest fits the path's queue.
	shortened float64
	// began is when the start did, or 0 once that is over. What was sent earlier cannot end it.
	began mono.Time

	// acked and lost count the bytes since the last sample was judged.
	acked, lost float64
	judged      mono.Time
	rtt         float64 // with no queue
	// floor is the part of the delay that every train meets: its own length on a slow link, or a queue that others keep full.
	floor float64
	// empty is for how long trains have met no queue.
	empty float64
}

// span returns the longest that a train should be in flight.
func (s *share) span() float64 { return s.rtt + s.floor + 4*target }

// judge takes about a train's worth of feedback, whose last datagram met a queue.
func (s *share) judge(sample window.Sample, met time.Duration, now mono.Time) {
	lost, queue := s.lost/(s.acked+s.lost), met.Seconds()
	s.rtt = max((sample.RTT - sample.Held - met).Seconds(), 0.001)
	step := min(now.Sub(s.judged).Seconds(), longestStep)
	if s.judged == 0 {
		step = s.rtt
	}
	s.judged, s.acked, s.lost = now, 0, 0
	s.rate, s.floor = cmp.Or(s.rate, firstShare*Longest/s.span()), min(queue, s.floor+floorRise*step)
	if lost > overflow {
		s.shortened += (Longest - s.shortened) * shortening
	} else {
		s.shortened = max(0, s.shortened-window.Datagram/2)
	}

	rounds, lossy := min(1, step/(s.rtt+target)), lost > pathsOwnLoss
	aim := max(target/2, target+fairness*math.Log2(usualRate*(1-s.yields)/s.rate))
	change := s.followQueue(queue-s.floor, aim, step, lossy)
	if calm := queue-s.floor < aim && !lossy; s.began != 0 && calm {
		change = max(change, startGrowth*rounds)
	} else if sample.Sent > s.began {
		s.began = 0
	}
	if lossy || !sample.Backlogged {
		change = min(change, 0)
	}
	if queue < 2*target {
		lost = max(0, lost-pathsOwnLoss)
	}
	s.rate = max(minRate, s.rate*math.Exp(min(max(change, mostCut), mostGrowth))*(1-lossCut*lost*rounds))
}

// followQueue returns by how much the rate's logarithm should change, after a step of time.
func (s *share) followQueue(queue, aim, step float64, lossy bool) float64 {
	speed := (aim - queue) / fullError
	if queue > emptyQueue || lossy {
		s.empty = 0
	} else {
		speed, s.empty = speed+hurry*s.empty, s.empty+step
	}
	return speed * step / max(1, s.rtt/longPath)
}
