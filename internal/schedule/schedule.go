// Package schedule chooses the paths of a tunnel's lanes.
//
// Nothing tells a host which of the network's paths a port pair takes, so trains of probes find out
// which candidates wait in one queue: shared-bottleneck detection, as in RFC 8382, but from the
// order of arrivals. One figure then ranks every path, its worth to one more flow. It places new flows,
// moves lanes, and calls for more of them. Other hosts' flows show only as queues that our own lanes do not explain.
//
// A Scheduler is given measurements and the time, and returns what to do.
package schedule

import (
	"cmp"
	"math/rand/v2"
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
	// Goodput is in bit/s. Full says that the path limits it, by a queue or by loss, and Policed that it does so by loss alone.
	Goodput       float64
	Full, Policed bool
	// Eased is how long ago a Full lane last showed it, and Dropped when it was last found to have lost data.
	Eased   time.Duration
	Dropped mono.Time
	// Rising says that a Policed lane has not met its limit of late, and may have more room.
	Rising bool
	// Prompt says that Goodput is a window's, which follows a change within a few round trips.
	Prompt bool
	// Striped says that its transfers take other lanes too. A low Goodput is then no fault of the path, and another lane would add to theirs.
	Striped bool
	// Careful says that it has a slow flow, which a flapping path would cost more than a late move.
	Careful bool
	// Yields says that it gives way to a higher class, so that its window is small by choice.
	Yields bool
}

// throttled reports whether a policer holds l further below some rate than a few other flows could.
func (l Lane) throttled(rate float64) bool { return l.Policed && throttleRatio*l.Goodput < rate }

// Plan is what to do. Lanes are named by their place in the list that was given.
type Plan struct {
	Moves []Move
	// Relieved is the lanes whose bottleneck a move may have left.
	Relieved []int
	// Validate is paths that a lane may soon want, which first need a full-size probe.
	Validate []*path.Path
	// ForBase, if set, is such a path for the base. It gains no goodput, so it must not use up what transfers need.
	ForBase *path.Path
	// Burst, if it has a path, prepares a move there. The caller tells Sent if it leaves.
	Burst Burst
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
	Shared    Reason = "shared a bottleneck"
	Slow      Reason = "trying another path"
	Exchanged Reason = "changed places with another lane"
	Quicker   Reason = "found a quicker path"
)

// New returns a Scheduler with no candidates, for paths of about some round trip, on a tunnel that has sent so many bytes.
func New(sites *Sites, random *rand.Rand, rtt time.Duration, sent uint64, now mono.Time) *Scheduler {
	return &Scheduler{
		sites: sites, random: random, byPath: map[*path.Path]*candidate{}, rtt: rtt, fastest: 1,
		began: now, changed: now, sent: sent, sentAtChange: sent, sentAtTrain: sent,
	}
}

// Scheduler serves one direction of one tunnel.
type Scheduler struct {
	sites  *Sites
	random *rand.Rand

	candidates []*candidate
	// length is how many candidates the most flows so far have called for, and width how many on firm proof.
	length, width int
	byPath        map[*path.Path]*candidate
	trains        []train
	trials        trials
	slumps        slumps
	// The base has a vetting of its own, as it moves for another reason.
	vetting, baseVetting vetting
	// rtt and fastest are the rtt and prior of the last model, and site is the one at that round trip.
	site    *site
	rtt     time.Duration
	fastest float64
	// deepest is the longest queue that a lane was in.
	deepest time.Duration
	// loaded counts the lanes that have transfers.
	loaded int
	// prompt says that all of those are Prompt.
	prompt bool

	began, changed, trained         mono.Time
	sent, sentAtChange, sentAtTrain uint64

	// failed is when the candidates' probation began. wanted is those that a lane may soon move to, and asked when they were last probed for it.
	failed, asked mono.Time
	wanted        []*candidate
	// moved and baseMoved are the times up to which moves have been paid for.
	moved, baseMoved mono.Time
	// filled says that every sound candidate shares a lane's queue, so that trains need only watch for a change of route.
	filled bool
	// policed says that a slow lane loses packets with no queue, so that trains cannot tell how many paths there are.
	policed evidence
	// manyQueues says that candidates lead to more than two.
	manyQueues evidence
	// queued says that crowded lanes wait in queues. Most of them have lost data from time to time, from firstDrop to lastDrop.
	queued              evidence
	firstDrop, lastDrop mono.Time
	// grewAt is the total goodput when more lanes were last called for, and grewFrom how many there were. The caller may have added none.
	grewAt   float64
	grewFrom int
}

// Penalties returns how much worse than the best each lane is for a new flow, from 0 to 1. It leaves out
// the lane's own flows, which whoever places the flow knows better.
func (s *Scheduler) Penalties(lanes []Lane, now mono.Time) []float64 {
	m, penalties, best := s.model(lanes, now), make([]float64, len(lanes)), 1.0
	for i, c := range m.on {
		others := m.loads[c.slot].flows - lanes[i].Flows
		// A new flow was placed on old news, and soon hides other hosts' queues behind its own. The first train after it began shows what it found,
		// unless the path is so short that the flow has made a queue of its own by then.
		if lanes[i].Flows > 0 && c.RTT.Min > firstTrain && c.sampled >= s.began && now.Sub(s.began) < s.settleTime() {
			others += m.flowsFor(c.found - path.Granularity/2)
		}
		penalties[i] = m.worth(c, 1, others)
		best = max(best, penalties[i])
	}
	for i, worth := range penalties {
		penalties[i] = 1 - worth/best
	}
	return penalties
}

// Rebalance plans the moves that are worth their price. The first lane is the base, which carries light flows.
// Data needs probes of some size. A lane's path last failed at a time, which made all that was known before it stale.
func (s *Scheduler) Rebalance(lanes []Lane, size int, stale, now mono.Time) (plan Plan) {
	m := s.model(slices.Clone(lanes), now)
	s.forget(stale)
	s.slumps.watch(m)
	if s.loaded = len(m.loaded); m.settled {
		s.measure(m)
		// Before any move, which would leave a lane's loss beside another path's evidence. Lanes on trial leave one look for each turn.
		s.policed.note(m.policed(), lasting/2, now)
	}
	if stale.Sub(s.failed) > 2*probation*path.ReportInterval { // a run of failures must leave time to earn a record
		s.failed = stale
		for _, c := range s.candidates {
			c.clean = 0
		}
	}
	spare, ready := s.spares(stale, now)
	s.vetting.compare(m, s.failed)
	s.baseVetting.compare(m, s.failed)
	turn := s.takeTurn(m)
	if plan.Moves, plan.Validate = s.moves(m, ready, turn); len(plan.Moves) > 0 {
		plan.Relieved = slices.DeleteFunc(slices.Clone(m.loaded), func(i int) bool { return !s.relieves(plan.Moves, lanes, i) })
		spare = slices.DeleteFunc(spare, func(c *candidate) bool { return slices.Contains(m.on, c) })
	}
	promising, rate := m.promising(spare)
	if promising != nil && m.vacant(promising, rate) {
		s.site.vacant = now
	}
	if turn && len(plan.Moves)+len(plan.Validate) == 0 {
		if s.endTurn(now); promising != nil {
			plan.Burst = s.prepare(m, promising, rate, size, stale)
		}
	}
	if turn && s.vetting.until > now { // the lane that waits for it has not had its turn
		s.trials.turn = min(s.trials.turn, s.vetting.until)
	}

	worths := make([]float64, len(s.candidates))
	for _, c := range spare {
		worths[c.slot] = m.worth(c, 1, m.contenders(c, m.loaded...))
	}
	slices.SortStableFunc(spare, func(a, b *candidate) int { return cmp.Compare(worths[b.slot], worths[a.slot]) })
	// Lanes that are found to share must part at once, so paths are made ready for all but one.
	wanted := slices.DeleteFunc(slices.Clone(spare[:min(len(spare), max(0, s.loaded-1))]), func(c *candidate) bool { return !m.free(c) })
	// So is the best, if a lane would take it in its turn. After a failure it needs more probes than trains would send.
	if _, ok := s.bestMove(m, m.loaded, spare[:min(len(spare), 1)], true); ok && !slices.Contains(wanted, spare[0]) {
		wanted = append(wanted, spare[0])
	}
	// The best changes with each train's noise, so one that has been timed keeps its place.
	if i := slices.IndexFunc(s.candidates, m.timedFaster); i >= 0 && slices.Contains(spare, s.candidates[i]) && !slices.Contains(wanted, s.candidates[i]) {
		wanted = append(wanted, s.candidates[i])
	}
	s.filled = s.loaded > 0 && !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Answered == 0 || c.Stable(now) && m.free(c) })
	plan.Grow = s.crowded(m, spare, stale) && len(spare) > 0 && s.grow(m, spare[0])
	for _, c := range wanted {
		if c.Validated <= stale {
			plan.Validate = append(plan.Validate, c.Path)
		}
	}
	if c := s.vettedForBase(m, spare); c != nil && (!slices.Contains(ready, c) || !c.Proved(now)) {
		wanted = append(wanted, c)
		if c.Validated <= stale || slices.Contains(ready, c) { // or else it awaits only its probation
			plan.ForBase = c.Path
		}
	} else if c != nil {
		s.baseMoved = pay(s.baseMoved, moveGap, now)
		plan.Moves = append(plan.Moves, Move{0, c.Path, Quicker})
	}
	if s.wanted = wanted; promising != nil {
		s.wanted = append(wanted, promising)
	}
	return plan
}

// relieves reports whether some moves of lanes may leave more room for one of them. Only their rates hint at which lanes share a policer.
func (s *Scheduler) relieves(moves []Move, lanes []Lane, lane int) bool {
	return slices.ContainsFunc(moves, func(move Move) bool {
		mover := lanes[move.Lane]
		return s.Shares(mover.Path, lanes[lane].Path) || mover.Policed && price*lanes[lane].Goodput < s.fastest
	})
}

// spares returns the candidates that no lane has and that answer well, and those of them that a lane may move to at once.
func (s *Scheduler) spares(stale, now mono.Time) (spare, ready []*candidate) {
	for _, c := range s.candidates {
		if !c.Stable(now) {
			c.clean = 0
		}
		if c.InUse || !c.Stable(now) || !c.Delay.Known {
			continue
		}
		if spare = append(spare, c); c.Validated > stale && c.trusted(s.failed, now) {
			ready = append(ready, c)
		}
	}
	return spare, ready
}

// moves returns those of the lanes with transfers, each at most once, and applies them to the model.
// For those that must wait for a full-size probe, it returns the paths instead.
func (s *Scheduler) moves(m *model, ready []*candidate, turn bool) (moves []Move, probe []*path.Path) {
	lanes, ready := slices.Clone(m.loaded), slices.Clone(ready)
	// A trial is judged by the rates that follow it, so only one lane in lanesPerTrial makes one.
	for move, ok := s.bestMove(m, lanes, ready, turn); ok; move, ok = s.bestMove(m, lanes, ready, turn && (len(moves)+len(probe))*lanesPerTrial < s.loaded) {
		lanes = slices.DeleteFunc(lanes, func(i int) bool { return i == move.Lane })
		if move, ok = s.vetted(m, move, ready, turn); !ok {
			continue
		}
		if move.To.Proved(m.now) {
			moves = append(moves, move)
			s.apply(m, move)
		} else {
			probe = append(probe, move.To)
		}
		ready = slices.DeleteFunc(ready, func(c *candidate) bool { return c.Path == move.To })
	}
	if turn && moves == nil && probe == nil {
		moves = m.exchange(slices.DeleteFunc(lanes, func(i int) bool { return m.lanes[i].Careful || m.lanes[i].Yields }))
		if probe = unproved(moves, m.now); probe != nil {
			return nil, probe
		}
		for _, move := range moves {
			s.apply(m, move)
		}
	}
	return moves, probe
}

// bestMove returns the move of one of some lanes that gains most. Lanes of ours that share a queue may part at any time. Any other move waits for a turn.
func (s *Scheduler) bestMove(m *model, lanes []int, ready []*candidate, turn bool) (best Move, ok bool) {
	gain := price
	for _, i := range lanes {
		l, from := m.lanes[i], m.on[i]
		// A move by choice off a path that may have died would wait for markers that never come.
		if from.MayHaveFailed(m.now) {
			continue
		}
		// In slow start, lanes part before sharing has cost them anything.
		if m.now.Sub(s.began) >= settleRTTs*m.rtt && !m.suffers(i, s.failed) {
			continue
		}
		why, staying := Slow, m.loads[from.slot].goodput
		if others := m.loads[from.slot].flows - l.Flows; others > l.Flows/sharedScore && s.sharing(m, i) && affords(s.moved, true, m.now) {
			why, staying = Shared, m.worth(from, l.Flows, others)
		} else if !turn || l.Striped && !l.Policed {
			continue
		}
		for _, c := range ready {
			if why == Slow && !m.free(c) && s.slumps.changeable(m.now) {
				continue
			}
			if l.Striped && !m.free(c) { // its transfers have that path already
				continue
			}
			share := c.shares(from)
			g := m.worth(c, l.Flows, m.contenders(c, i)-share*l.Flows) / staying
			escapes := share < 1.0/sharedScore || why == Slow && l.throttled(m.prior) // a throttle may act on one port pair alone
			if g > gain && escapes && (why == Shared || m.holdsBack(i, c)) {
				best, gain, ok = Move{i, c.Path, why}, g, true
			}
		}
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
	if move.Reason == Shared {
		s.moved = pay(s.moved, moveGap/time.Duration(s.loaded), m.now)
	} else {
		s.trials.moved = true
	}
	l := &m.lanes[move.Lane]
	s.charge(m, *l, -1)
	m.on[move.Lane].standing, m.on[move.Lane].height = 0, 0
	for _, c := range s.candidates {
		c.peak = 0
		if !m.free(c) {
			c.measured, c.policed = 0, 0
		}
	}
	l.Path, m.on[move.Lane] = move.To, s.byPath[move.To]
	s.charge(m, *l, 1)
	m.on[move.Lane].burst.count = 0 // the lane's own rate will tell more
	s.changed, s.sentAtChange = m.now, s.sent
	s.trials.began = 0
	if s.trials.moved {
		s.endTurn(m.now)
	}
}

// crowded reports whether there are lanes with several transfers, and their paths have gone on holding most of them back, by queues or
// by loss. What was lost before a path failed is put down to that.
func (s *Scheduler) crowded(m *model, spare []*candidate, stale mono.Time) bool {
	var drops []mono.Time
	waiting, calm := 0, m.calm(spare)
	for _, i := range m.loaded {
		if l := m.lanes[i]; l.Flows > 1.5 || l.Striped {
			if drops = append(drops, l.Dropped); m.on[i].waitNow() > 2*(calm+path.Resolution) {
				waiting++
			}
		}
	}
	if s.queued.note(2*waiting > len(drops), path.ReportInterval, m.now); len(drops) == 0 {
		return false
	}
	slices.Sort(drops)
	drop := drops[(len(drops)-1)/2]
	if s.firstDrop <= stale || m.now.Sub(s.lastDrop) > dropMemory {
		s.firstDrop = drop
	}
	s.lastDrop = drop
	return s.queued.lasts() || m.full() && drop.Sub(s.firstDrop) > lastingLoss
}

// grow reports whether more lanes could take a free path. Without delays to prove that the path is
// another, it must not be as delayed as the lanes are, and the last lanes to be added must have gained.
func (s *Scheduler) grow(m *model, best *candidate) bool {
	apart := !best.Delay.Standing() && !slices.ContainsFunc(m.on[1:], func(c *candidate) bool { return best.scores[c.slot] > overtakenScore })
	delayed := s.deepest > path.Granularity && best.RTT.Smoothed-m.rtt > s.deepest/2
	if !m.free(best) || !apart && !(m.settled && m.full() && !delayed && (len(m.lanes) <= s.grewFrom || m.goodput() > price*s.grewAt)) {
		return false
	}
	s.grewAt, s.grewFrom = max(s.grewAt, m.goodput()), len(m.lanes)
	return true
}

// quickest returns a path for the base that has less delay by more than the noise, if there is one.
func (s *Scheduler) quickest(m *model, spare []*candidate) *candidate {
	base := m.on[0]
	if len(spare) == 0 || !base.Delay.Known || base.MayHaveFailed(m.now) {
		return nil
	}
	// Transfers begin on the base, and must leave it first. BBR sizes its window by the least round trip of the last 10 s, wherever it saw that.
	if m.lanes[0].Flows > 0 || s.loaded == 0 && m.now.Sub(s.began) < leaveRTTs*base.RTT.Min {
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
