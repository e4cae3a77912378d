// Package schedule chooses the paths of a tunnel's lanes.
//
// Nothing tells a host which of the network's paths a port pair takes, so trains of probes find out
// which candidates wait in one queue: shared-bottleneck detection, as in RFC 8382, but from the
// order of arrivals. One figure then ranks every path, its worth to one more flow. It places new flows,
// moves lanes, and calls for more of them.
//
// A Scheduler is given measurements and the time, and returns what to do.
package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// Lane is what a Scheduler needs to know of a lane that has a path.
type Lane struct {
	Path *path.Path
	// Flows counts its transfers, the slow ones as fractions.
	Flows float64
	// Goodput is in bit/s. Full says that the path limits it, by a queue or by loss.
	Goodput float64
	Full    bool
}

// Plan is what to do. Lanes are named by their place in the list that was given.
type Plan struct {
	Moves []Move
	// Validate is paths that a lane may soon want, which first need a full-size probe.
	Validate []*path.Path
	// Grow says that more lanes would fill more paths.
	Grow bool
}

// Move puts a lane on another path.
type Move struct {
	Lane   int
	To     *path.Path
	Reason Reason
}

// Reason is why a lane moves, in words for the operator.
type Reason string

// The reasons.
const (
	Shared  Reason = "shared a bottleneck"
	Slow    Reason = "trying another path"
	Quicker Reason = "found a quicker path"
)

// New returns a Scheduler with no candidates, for paths of about some round trip, on a tunnel that has sent so many bytes.
func New(rtt time.Duration, sent uint64, now mono.Time) *Scheduler {
	return &Scheduler{byPath: map[*path.Path]*candidate{}, rtt: rtt, began: now, changed: now, sent: sent, sentAtChange: sent, sentAtTrain: sent}
}

// Scheduler serves one direction of one tunnel.
type Scheduler struct {
	candidates []*candidate
	// length is how many candidates the most flows so far have called for.
	length int
	byPath map[*path.Path]*candidate
	trains []train
	// rtt and fastest are the rtt and prior of the last model.
	rtt     time.Duration
	fastest float64
	// deepest is the longest queue that a lane was in.
	deepest time.Duration

	began, changed, trained         mono.Time
	sent, sentAtChange, sentAtTrain uint64

	// failed is when the candidates' probation began. wanted is those that a lane may soon move to, and asked when they were last probed for it.
	failed, asked mono.Time
	wanted        []*candidate
	// moved and baseMoved are the times up to which moves have been paid for.
	moved, baseMoved mono.Time
	// filled says that every sound candidate shares a lane's queue, so that trains need only watch for a change of route.
	filled bool
	// grewAt is the total goodput when lanes were last added.
	grewAt float64
}

// load is what lanes put on a candidate's bottleneck.
type load struct{ flows, goodput float64 }

// model is the paths as they are believed to be at one time.
type model struct {
	lanes []Lane
	on    []*candidate // by lane
	loads []load       // by slot
	// prior is the capacity of a path that has not been measured: that of the best lane.
	prior float64
	// calmest is the least queue.
	calmest, rtt time.Duration
	// settled says that rates have had time to show the last change.
	settled bool
	now     mono.Time
}

func (s *Scheduler) model(lanes []Lane, now mono.Time) *model {
	for _, l := range lanes {
		s.Add(l.Path)
	}
	m := &model{lanes: lanes, loads: make([]load, len(s.candidates)), prior: 1, calmest: math.MaxInt64, rtt: path.MaxQueue, now: now}
	s.deepest = 0
	for _, l := range lanes {
		s.deepest = max(s.deepest, s.byPath[l.Path].queue())
		m.on, m.prior = append(m.on, s.byPath[l.Path]), max(m.prior, l.Goodput)
		s.charge(m, l, 1)
	}
	for _, c := range s.candidates {
		if c.Delay.Known {
			m.calmest, m.rtt = min(m.calmest, c.queue()), min(m.rtt, c.RTT.Min)
		}
	}
	m.rtt = max(m.rtt, path.Granularity)
	s.rtt, s.fastest = m.rtt, m.prior
	return m
}

func (s *Scheduler) charge(m *model, l Lane, sign float64) {
	if l.Flows == 0 {
		return
	}
	on := s.byPath[l.Path]
	for _, c := range s.candidates {
		share := sign * c.shares(on)
		m.loads[c.slot].flows += share * l.Flows
		m.loads[c.slot].goodput += share * l.Goodput
	}
}

func (m *model) free(c *candidate) bool { return m.loads[c.slot].flows <= 1.0/sharedScore }

// queue leaves out one that has just drained.
func (c *candidate) queue() time.Duration { return min(c.Delay.Queue(), c.Delay.Latest-c.Delay.Base()) }

// worth returns the rate that a path adds for some flows that join others on it, in the sense of proportional
// fairness (Kelly, 1997): all of its capacity if they are alone, and a quarter if they halve as many others.
func (m *model) worth(c *candidate, flows, others float64) float64 {
	on, capacity := m.loads[c.slot], m.prior
	if m.now.Sub(c.measured) < capacityMemory {
		capacity = c.capacity
	} else if c.Delay.Known {
		capacity = max(capacity, c.burst.least(m.now))
		// A queue that our own lanes do not explain is other hosts' flows.
		queue := float64(c.queue() - m.calmest)
		others += max(0, 1-on.flows) * queue / (queue + float64(m.rtt))
	}
	n := max(0, others) / flows
	return max(capacity, on.goodput) * math.Pow(n/(n+1), n) / (n + 1)
}

// Penalties returns how much worse than the best each lane is for a new flow, from 0 to 1. It leaves out
// the lane's own flows, which whoever places the flow knows better.
func (s *Scheduler) Penalties(lanes []Lane, now mono.Time) []float64 {
	m, penalties, best := s.model(lanes, now), make([]float64, len(lanes)), 1.0
	for i, c := range m.on {
		penalties[i] = m.worth(c, 1, m.loads[c.slot].flows-lanes[i].Flows)
		best = max(best, penalties[i])
	}
	for i, worth := range penalties {
		penalties[i] = 1 - worth/best
	}
	return penalties
}

// Rebalance plans the moves that are worth their price. The first lane is the base, which carries light flows.
// A lane's path last failed at a time, which made all that was known before it stale.
func (s *Scheduler) Rebalance(lanes []Lane, stale, now mono.Time) (plan Plan) {
	m := s.model(slices.Clone(lanes), now)
	if m.settled = now.Sub(s.changed) > max(minSettle, settleRTTs*m.rtt); m.settled {
		s.measure(m)
	}
	if stale.Sub(s.failed) > 2*probation*path.ReportInterval { // a run of failures must leave time to earn a record
		s.failed = stale
		for _, c := range s.candidates {
			c.clean = 0
		}
	}
	var spare, ready []*candidate
	for _, c := range s.candidates {
		if !c.Sound(now) {
			c.clean = 0
		}
		if c.InUse || !c.Sound(now) || !c.Delay.Known {
			continue
		}
		if spare = append(spare, c); c.Validated > stale && c.trusted(s.failed, now) {
			ready = append(ready, c)
		}
	}
	loaded := 0
	for _, l := range lanes[1:] {
		if l.Flows > 0 {
			loaded++
		}
	}
	for range loaded {
		move, ok := s.bestMove(m, ready, loaded)
		if !ok {
			break
		}
		plan.Moves = append(plan.Moves, move)
		s.apply(m, move)
		taken := func(c *candidate) bool { return c.Path == move.To }
		ready, spare = slices.DeleteFunc(ready, taken), slices.DeleteFunc(spare, taken)
	}

	worths := make([]float64, len(s.candidates))
	for _, c := range spare {
		worths[c.slot] = m.worth(c, 1, m.loads[c.slot].flows)
	}
	slices.SortStableFunc(spare, func(a, b *candidate) int { return cmp.Compare(worths[b.slot], worths[a.slot]) })
	wanted := slices.DeleteFunc(slices.Clone(spare[:min(len(spare), loaded)]), func(c *candidate) bool { return !m.free(c) })
	s.filled = loaded > 0 && !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Sound(now) && m.free(c) })
	plan.Grow = len(spare) > 0 && s.grow(m, spare[0])
	if c := s.quickest(m, spare); c != nil && slices.Contains(ready, c) {
		s.baseMoved = pay(s.baseMoved, moveGap, now)
		plan.Moves = append(plan.Moves, Move{0, c.Path, Quicker})
	} else if c != nil {
		wanted = append(wanted, c)
	}
	s.wanted = wanted
	for _, c := range wanted {
		if c.Validated <= stale {
			plan.Validate = append(plan.Validate, c.Path)
		}
	}
	return plan
}

// measure takes what full lanes carry for the capacity of every candidate in their queues.
func (s *Scheduler) measure(m *model) {
	for i, l := range m.lanes {
		for _, c := range s.candidates {
			if i > 0 && l.Flows > 0 && l.Full && c.shares(m.on[i]) == 1 {
				c.capacity, c.measured = m.loads[c.slot].goodput, m.now
			}
		}
	}
}

func (s *Scheduler) bestMove(m *model, ready []*candidate, loaded int) (best Move, ok bool) {
	gain := price
	for i, l := range m.lanes {
		from := m.on[i]
		others, why := m.loads[from.slot].flows-l.Flows, Slow
		if others > l.Flows/sharedScore && s.sharing(m, i) {
			why = Shared
		} else if others = 0; m.now.Sub(from.measured) > maxTrainGap {
			continue
		}
		// A move by choice off a path that may have died would wait for markers that never come.
		if i == 0 || l.Flows == 0 || !affords(s.moved, why == Shared, m.now) || from.Unsure(m.now) {
			continue
		}
		staying := m.worth(from, l.Flows, others)
		for _, c := range ready {
			share := c.shares(from)
			if g := m.worth(c, l.Flows, m.loads[c.slot].flows-share*l.Flows) / staying; g > gain && share < 1.0/sharedScore {
				best, gain, ok = Move{i, c.Path, why}, g, true
			}
		}
	}
	if ok {
		s.moved = pay(s.moved, moveGap/time.Duration(loaded), m.now)
	}
	return best, ok
}

// sharing reports whether the evidence that a lane shares its queue is enough to move it. Transfers that began
// together can keep separate queues equally long, so after slow start it takes more for a lane that is as fast as any.
func (s *Scheduler) sharing(m *model, lane int) bool {
	if m.now.Sub(s.began) < settleRTTs*m.rtt || m.lanes[lane].Goodput < m.prior/price {
		return true
	}
	return slices.ContainsFunc(m.on[1:], func(c *candidate) bool { return c.scores[m.on[lane].slot] == maxScore })
}

// affords reports whether the bucket allows a move. One that parts flows may overdraw it, or guesses would use up what those need.
func affords(empty mono.Time, parts bool, now mono.Time) bool {
	return empty <= now || parts && empty <= now.Add(moveBurst*moveGap)
}

// pay is a token bucket, kept as the time up to which it is empty.
func pay(empty mono.Time, cost time.Duration, now mono.Time) mono.Time {
	return max(empty, now.Add(-moveBurst*moveGap)).Add(cost)
}

// apply changes the model as a move will. What the other lanes carry may change with it, so they are measured again.
func (s *Scheduler) apply(m *model, move Move) {
	l := &m.lanes[move.Lane]
	s.charge(m, *l, -1)
	for _, c := range s.candidates {
		if !m.free(c) {
			c.measured = 0
		}
	}
	l.Path, m.on[move.Lane] = move.To, s.byPath[move.To]
	s.charge(m, *l, 1)
	s.changed, s.sentAtChange = m.now, s.sent
}

// grow reports whether some lane has flows to spare for a free path. Without delays to prove that the path is
// another, it must not be as delayed as the lanes are, and the last lanes to be added must have gained.
func (s *Scheduler) grow(m *model, best *candidate) bool {
	crowded, full, apart, total := false, true, !best.Delay.Standing(), 0.0
	for i, l := range m.lanes[1:] {
		crowded, full, total = crowded || l.Flows > 1.5, full && l.Full, total+l.Goodput
		apart = apart && best.scores[m.on[i+1].slot] <= overtakenScore
	}
	delayed := s.deepest > path.Granularity && best.RTT.Smoothed-m.rtt > s.deepest/2
	if !crowded || !m.free(best) || !apart && !(m.settled && full && !delayed && total > price*s.grewAt) {
		return false
	}
	s.grewAt = total
	return true
}

// quickest returns a path for the base that has less delay by more than the noise, if there is one.
func (s *Scheduler) quickest(m *model, spare []*candidate) *candidate {
	base := m.on[0]
	if len(spare) == 0 || !base.Delay.Known || base.Unsure(m.now) {
		return nil
	}
	worst := func(c *candidate) time.Duration { return c.Delay.Smoothed + 2*c.Delay.Variation }
	c := slices.MinFunc(spare, func(a, b *candidate) int { return cmp.Compare(worst(a), worst(b)) })
	if worst(c)+path.Granularity/2 > base.Delay.Smoothed || c.shares(base) == 1 || !affords(s.baseMoved, !m.free(base) && m.free(c), m.now) {
		return nil
	}
	return c
}

// Shares reports whether two paths are known to wait in one queue.
func (s *Scheduler) Shares(a, b *path.Path) bool {
	return s.Has(a) && s.Has(b) && s.byPath[a].shares(s.byPath[b]) == 1
}
