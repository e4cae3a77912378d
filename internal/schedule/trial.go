package schedule

import (
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// trials times the moves that rest on a guess: that a lane would do better on a path with no queue. Other hosts see the same
// idle path, and would all take it. So each moves only in its turn, which comes at a random time and begins with a train
// that shows what the others have done (compare Berenbrink and others, "Distributed selfish load balancing").
type trials struct {
	// turn is when the next may begin, or when this one goes on. began is when its train left, or 0.
	turn, began mono.Time
	// wait is how long its train may be in a queue.
	wait time.Duration
	// wanted says that a turn could be of use.
	wanted bool
	// vain counts the turns whose moves have gained nothing, since the last that did.
	vain int
	// moved says that a turn's moves are yet to be judged, against best: the most that the lanes have carried through those turns.
	// harmed says that they now carry much less.
	moved, harmed bool
	best          float64
}

// Burst is full-size probes to send back to back.
type Burst struct {
	Path   *path.Path
	Length int
}

func (m *model) goodput() (sum float64) {
	for _, l := range m.lanes[1:] {
		sum += l.Goodput
	}
	return sum
}

// pause returns a random time to wait until. Its mean leaves time to see another host's move, and for the data that pays
// for a train. That doubles with each vain try.
func (s *Scheduler) pause(vain int, now mono.Time) mono.Time {
	paid := min(8*s.trainCost()/path.ProbeShare/s.fastest, 1)
	mean := max(minTurn, turnRTTs*s.rtt, time.Duration(paid*float64(time.Second)))
	mean = min(mean<<min(max(vain, 0), maxDoublings), 2*capacityMemory)
	return now.Add(time.Duration(2 * s.random.Float64() * float64(mean)))
}

func (s *Scheduler) endTurn(now mono.Time) {
	s.trials.turn, s.trials.began = s.pause(s.trials.vain-freeMoves*s.loaded, now), 0
}

// turnDue reports whether to begin a turn. Its train is answered by the time that rates have settled.
func (s *Scheduler) turnDue(now mono.Time) bool {
	t := &s.trials
	return t.wanted && t.began == 0 && now >= t.turn && now.Sub(s.changed) > s.settleTime()-s.rtt
}

func (s *Scheduler) inTurn() bool { return s.trials.began != 0 }

// Deadline returns when Rebalance has something to do with no further news, or mono.Never.
func (s *Scheduler) Deadline() mono.Time {
	if !s.inTurn() {
		return mono.Never
	}
	return max(s.trials.turn, s.trials.began.Add(s.rtt+s.trials.wait), s.changed.Add(s.settleTime()+1))
}

// takeTurn judges the last turn's moves, and reports whether it is time for the next's.
func (s *Scheduler) takeTurn(m *model) bool {
	t := &s.trials
	t.wanted = slices.ContainsFunc(m.loaded, func(i int) bool { return price*m.lanes[i].Goodput < m.prior || s.mayLook(m.now) }) ||
		slices.ContainsFunc(s.candidates, m.timedFaster)
	if !m.settled {
		return false
	}
	total, margin := m.goodput(), (price-1)*t.best/float64(max(1, s.loaded))
	switch {
	case t.moved && total < t.best-margin/price && !t.harmed:
		t.turn, t.harmed = m.now, true // the way back need not wait
	case t.moved && total <= t.best+margin:
		t.vain, t.harmed, t.best = t.vain+1, total < t.best-margin/price, max(t.best, total)
	case t.moved || t.vain == 0 && !t.harmed:
		t.vain, t.harmed, t.best = 0, false, total
	}
	t.moved = false
	return m.now >= s.Deadline()
}

// timedFaster reports whether a look has timed a free path as worth some lane's move. The turn that looked may not have been able to make it.
func (m *model) timedFaster(c *candidate) bool {
	most := c.burst.most(m.now)
	return most > 0 && !math.IsInf(most, 1) && m.free(c) &&
		slices.ContainsFunc(m.loaded, func(i int) bool { return price*m.lanes[i].Goodput < m.capacity(c) })
}

// promising returns the calmest path that nothing is known against, if a lane is held back beside it, and the least goodput of those lanes.
func (m *model) promising(spare []*candidate) (best *candidate, rate float64) {
	for _, c := range spare {
		known := m.now.Sub(c.measured) < capacityMemory || c.burst.recent(m.now)
		if !known && c.samples > 1 && m.free(c) && (best == nil || c.wait() < best.wait()) {
			best = c
		}
	}
	for _, i := range m.loaded {
		if l := m.lanes[i]; best != nil && !l.Striped && m.holdsBack(i, best) && (rate == 0 || l.Goodput < rate) {
			rate = l.Goodput
		}
	}
	if rate == 0 {
		return nil, 0
	}
	return best, rate
}

// vacant reports whether a promising path would carry more than a rate. One that was first probed in a queue only looks calm.
func (m *model) vacant(c *candidate, rate float64) bool {
	return m.worth(c, 1, 0) > price*rate && max(c.RTT.Latest, c.RTT.Smoothed)-m.rtt < path.StandingQueue
}

// prepare returns what must be sent on a promising path before a lane of some goodput may move there. If a lane has been
// known to do better, that is one probe of some size, unless one has passed since stale. If not, it is a look at whether the path is faster than any yet.
func (s *Scheduler) prepare(m *model, c *candidate, rate float64, size int, stale mono.Time) Burst {
	switch better := m.worth(c, 1, 0) > price*rate; {
	case better && c.Validated <= stale:
		return Burst{c.Path, 1}
	case !better && s.mayLook(m.now):
		return Burst{c.Path, burstLength(rate, size)}
	}
	return Burst{}
}

// Sent notes that a plan's Burst has left. The turn goes on once that is answered.
func (s *Scheduler) Sent(b Burst, now mono.Time) {
	s.trials.turn, s.trials.began, s.trials.wait = now, now, b.Path.RTT.Smoothed+2*b.Path.RTT.Variation-s.rtt+path.Granularity
	if b.Length == 1 {
		return
	}
	s.byPath[b.Path].burst = burst{sent: now, length: b.Length}
	site := s.site
	switch {
	case b.Length != untimed:
		site.probes, s.trials.wait = site.probes+b.Length, s.trials.wait+2*burstTime
	case s.deepest > s.rtt: // the move that follows costs more than any burst
		site.probes += maxBurst
	default: // and if it halves a window, that will not fill the path for seconds
		site.probes, site.vain = site.probes+freeProbes+1, site.vain+costlyLook
	}
	if site.probes > freeProbes {
		site.vain++
		site.look = s.pause(site.vain, now)
	}
}

// mayLook reports whether it is time to look for a faster path. The more lanes a tunnel has, the less likely that all are on slow ones.
func (s *Scheduler) mayLook(now mono.Time) bool {
	return now >= s.site.look && now.Sub(s.began) > minTurn<<min(2*(s.loaded-1), maxDoublings)
}
