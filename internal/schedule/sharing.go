package schedule

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// candidate is a path that trains probe.
type candidate struct {
	*path.Path
	slot int
	// scores is the evidence that it shares a queue with the candidate in each other slot.
	scores [MaxPaths]int8
	// votes is the same evidence as Bottlenecks weighs it.
	votes [MaxPaths]int8

	// capacity is the goodput that lanes got from it when it was last seen full, in bit/s.
	capacity float64
	measured mono.Time
	burst    burst
	// allowed is what a policer let through when it last held a lane back here, at policed. It may act on this port pair alone.
	allowed float64
	policed mono.Time
	// peak is the most that a lane has carried here since any lane moved, or since it was throttled.
	peak float64
	// height is the most that its present lane has carried here since it last slumped.
	height float64
	// delay is the recent mean of the one-way delays of its small probes. There have been so many samples, the last at sampled.
	delay   time.Duration
	samples int
	sampled mono.Time
	// standing is a queue that it has had since it was first probed, as another candidate on its path shows.
	standing time.Duration
	// found is its wait as of the first probe after a flow began.
	found time.Duration
	// clean counts the report intervals in which it has answered, up to cleanAt, since it lost a probe or a lane's path failed.
	clean   int
	cleanAt mono.Time
}

// queue leaves out one that has just drained.
func (c *candidate) queue() time.Duration { return min(c.Delay.Queue(), c.Delay.Latest-c.Delay.Base()) }

// base returns the delay of the empty path.
func (c *candidate) base() time.Duration { return c.Delay.Base() - c.standing }

// wait returns the mean time for which c has lately kept a packet waiting, jitter included.
func (c *candidate) wait() time.Duration {
	if c.samples == 0 {
		return 0
	}
	return max(0, c.delay-c.base())
}

// waitNow is wait, less a queue that has just drained.
func (c *candidate) waitNow() time.Duration { return min(c.wait(), c.Delay.Latest-c.base()) }

// sample takes the delay of a small probe. Trains may be far apart, so old samples fade with time as well as with number.
func (s *Scheduler) sample(c *candidate, sent mono.Time) {
	c.samples++
	gain := max(1/float64(min(c.samples, waitSamples)), path.Gain(sent.Sub(c.sampled), max(minWaitMemory, waitRTTs*s.rtt)))
	c.delay += time.Duration(gain * float64(c.Delay.Latest-c.delay))
	if c.sampled < s.began {
		c.found = c.wait()
	}
	c.sampled = sent
}

// shares returns how sure it is that c waits in the same queue as other, from 0 to 1.
func (c *candidate) shares(other *candidate) float64 {
	if c == other {
		return 1
	}
	score := float64(c.scores[other.slot])
	// The second term only breaks ties, in favour of paths that are proved to be apart.
	return min(1, max(score/sharedScore, (score-minScore)/2000))
}

// trusted reports whether c may be moved to by choice. A sick path is empty, and so looks the best of all,
// and nothing says which other candidates are on it. So after a failure each must earn a record.
func (c *candidate) trusted(failed, now mono.Time) bool {
	return now.Sub(failed) > probationMemory || c.clean >= probation
}

// Probation returns the paths to probe now, so that those that are wanted earn their record sooner than by trains.
func (s *Scheduler) Probation(now mono.Time) (paths []*path.Path) {
	if now.Sub(s.asked) < path.ReportInterval {
		return nil
	}
	for _, c := range s.wanted {
		if !c.trusted(s.failed, now) {
			paths, s.asked = append(paths, c.Path), now
		}
	}
	for _, p := range append(s.vetting.paths(now), s.baseVetting.paths(now)...) {
		if !slices.Contains(paths, p) {
			paths, s.asked = append(paths, p), now
		}
	}
	return paths
}

// train is the arrivals of probes that left back to back.
type train struct {
	sent     mono.Time
	arrivals []arrival
}

type arrival struct {
	*candidate
	id            uint32
	left, arrived mono.Time
	// marked says that its delay sets it apart from most paths, by a queue or by distance.
	marked bool
	queued time.Duration
}

// Wanted returns how many more candidates would be of use to so many flows. Each takes a session in any NAT or
// firewall on the way, so there are few until they prove to lead to different queues.
func (s *Scheduler) Wanted(flows int, now mono.Time) int {
	queues, policed := s.queues(), s.policed.lasts()
	if s.manyQueues.note(queues > 2, path.ReportInterval, now); queues <= 2 && !policed { // the first candidates reach both, and a busy host's cores can make one seem two
		flows = min(flows, 1)
	}
	useful, justified := max(pathsPerFlow*flows, pathsPerQueue*queues*min(flows, 1), MinPaths), MinPaths*queues
	for _, c := range s.candidates {
		if c.burst.length > 0 || c.policed != 0 { // it has been looked at, so a faster path must be another
			useful++
		}
	}
	if policed {
		justified = MaxPaths
	}
	s.length = min(max(s.length, min(useful, justified), MinPaths), MaxPaths)
	if policed || s.manyQueues.lasts() {
		s.width = s.length
	}
	// Failovers bring paths of their own.
	s.Prune(func(*path.Path) bool { return len(s.candidates) > s.length+MinPaths })
	return s.length - len(s.candidates)
}

// Room returns how many more candidates Wanted would leave in place.
func (s *Scheduler) Room() int { return min(s.length+MinPaths, MaxPaths) - len(s.candidates) }

// HasSpare reports whether a candidate that is not in use meets a condition.
func (s *Scheduler) HasSpare(such func(*path.Path) bool) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool { return !c.InUse && such(c.Path) })
}

// Width returns how many candidates are worth a session in the peer's NAT, or 0.
func (s *Scheduler) Width() int { return s.width }

// queues returns how many of the candidates are proved to be in different queues, by overtaking more than once, as far as a greedy choice finds.
func (s *Scheduler) queues() int {
	var apart []*candidate
	for _, c := range s.candidates {
		if !slices.ContainsFunc(apart, func(other *candidate) bool { return c.scores[other.slot] >= overtakenScore }) {
			apart = append(apart, c)
		}
	}
	return len(apart)
}

// Has reports whether p is a candidate.
func (s *Scheduler) Has(p *path.Path) bool { return s.byPath[p] != nil }

// Add makes p a candidate. If there is no room it takes the place of one that is not in use.
func (s *Scheduler) Add(p *path.Path) {
	if s.Has(p) {
		return
	}
	c := &candidate{Path: p, slot: len(s.candidates)}
	if c.slot == MaxPaths {
		s.remove(s.candidates[slices.IndexFunc(s.candidates, func(c *candidate) bool { return !c.InUse })])
		c.slot--
	}
	s.candidates, s.byPath[p] = append(s.candidates, c), c
}

// Prune removes the candidates that are not in use and meet a condition, and returns them.
func (s *Scheduler) Prune(unwanted func(*path.Path) bool) (removed []*path.Path) {
	for _, c := range slices.Backward(s.candidates) {
		if !c.InUse && unwanted(c.Path) {
			s.remove(c)
			removed = append(removed, c.Path)
		}
	}
	return removed
}

// remove ends any probation of c, and gives its slot to the last candidate.
func (s *Scheduler) remove(c *candidate) {
	s.wanted = slices.DeleteFunc(s.wanted, func(other *candidate) bool { return other == c })
	s.vetting.forget(c)
	s.baseVetting.forget(c)
	last := s.candidates[len(s.candidates)-1]
	for _, other := range s.candidates {
		other.scores[c.slot], other.scores[last.slot] = other.scores[last.slot], 0
		other.votes[c.slot], other.votes[last.slot] = other.votes[last.slot], 0
	}
	s.candidates[c.slot], last.slot = last, c.slot
	s.candidates, s.trains = s.candidates[:len(s.candidates)-1], nil
	delete(s.byPath, c.Path)
}

// Changed says that a flow has begun or lost its path, so that trains should come thick again.
func (s *Scheduler) Changed(now mono.Time) {
	s.began, s.changed, s.sentAtChange, s.trials = now, now, s.sent, trials{}
}

// TrainDue reports whether to send a train now, and how urgently. It is given the bytes of data sent so far,
// because a train shows most when it follows a burst of those.
func (s *Scheduler) TrainDue(sent uint64, now mono.Time) (why path.Priority, due bool) {
	s.sent = sent
	spacing, first := restingTrains*s.trainCost()/path.ProbeShare, s.trained < s.changed
	// Only one train is needed to place a flow, but many to tell which lanes share a queue.
	if !s.filled && (first || s.loaded > 1) {
		spacing = min(spacing, max(float64(sent-s.sentAtChange)/trainGrowth, 2*s.trainCost()))
	}
	if s.turnDue(now) {
		s.trials.began, s.trials.wait = now, s.deepest+2*path.Granularity
	} else if now < s.NextTrain() || float64(sent-s.sentAtTrain) < spacing {
		return 0, false
	}
	s.trained, s.sentAtTrain = now, sent
	if first || s.trials.began == now {
		return path.Trial, true
	}
	return path.Optimise, true
}

// trainCost is in bytes.
func (s *Scheduler) trainCost() float64 {
	return float64(max(len(s.candidates), MinPaths) * path.ProbeOverhead)
}

// TrainLength returns how many probes a train has.
func (s *Scheduler) TrainLength() int { return len(s.candidates) }

// Train returns the paths to probe now, in order.
func (s *Scheduler) Train() (order []*path.Path) {
	// Of two paths, only the one that is probed later can be seen to overtake.
	for _, i := range s.random.Perm(len(s.candidates)) {
		order = append(order, s.candidates[i].Path)
	}
	return order
}

// Eager reports whether flows may be in slow start, whose bursts a train must follow closely.
func (s *Scheduler) Eager(now mono.Time) bool {
	return !s.filled && now.Sub(s.changed) < settleRTTs*s.rtt
}

// NextTrain returns the earliest time for another train. One that meets the same packets in a queue as the last tells nothing new.
func (s *Scheduler) NextTrain() mono.Time {
	age := s.trained.Sub(s.changed) - settleRTTs*s.rtt
	return s.trained.Add(min(max(age/trainGrowth, s.deepest, path.Granularity), maxTrainGap))
}

// Arrived takes the time at which a probe reached the peer, on its clock. Probes of one train share Sent, and their IDs rise.
func (s *Scheduler) Arrived(probe *path.Probe, id uint32, arrived mono.Time) {
	c := s.byPath[probe.Path]
	if c == nil {
		return
	}
	if c.burst.add(probe, arrived); probe.Size == 0 {
		s.sample(c, probe.Sent)
	}
	if probe.Sent.Sub(max(c.cleanAt, s.failed)) >= path.ReportInterval {
		c.clean, c.cleanAt = c.clean+1, probe.Sent
	}
	i := slices.IndexFunc(s.trains, func(t train) bool { return t.sent == probe.Sent })
	if i < 0 {
		s.trains = append(s.trains[max(0, len(s.trains)-maxTrains+1):], train{sent: probe.Sent})
		i = len(s.trains) - 1
	}
	t, a := &s.trains[i], arrival{c, id, probe.Left, arrived, s.marked(c), c.Delay.Latest - c.Delay.Base()}
	// Echoes come in order of arrival, and a slow path takes a while to send each probe that came between.
	each := time.Duration(min(float64(maxProbeTime), 8*path.ProbeOverhead*float64(time.Second)/s.fastest))
	for i, b := range t.arrivals {
		if b.candidate == c || len(t.arrivals) > MaxPaths {
			continue
		}
		spread := each * time.Duration(len(t.arrivals)-i)
		score := min(max(c.scores[b.slot]+compare(a, b, spread), minScore), maxScore)
		c.scores[b.slot], b.scores[c.slot] = score, score
		votes := min(max(c.votes[b.slot]+vote(a, b, spread), minScore), maxScore)
		c.votes[b.slot], b.votes[c.slot] = votes, votes
	}
	t.arrivals = append(t.arrivals, a)
}

func (s *Scheduler) marked(c *candidate) bool {
	alike := 0
	for _, other := range s.candidates {
		if !other.Delay.Known || (other.Delay.Base()-c.Delay.Base()).Abs() < 2*path.Resolution {
			alike++
		}
	}
	return c.Delay.Latest-c.Delay.Base() > 2*path.Resolution || alike <= len(s.candidates)/4
}

// compare scores two probes of one train. A queue is first in, first out, whatever its jitter, so a probe
// that overtakes another has taken another path. Two that left close together, whose delays stand out, and that
// came out no further apart than they went in, have probably taken the same.
func compare(a, b arrival, spread time.Duration) int8 {
	if int32(a.id-b.id) > 0 {
		a, b = b, a
	}
	switch gap, queued := b.arrived.Sub(a.arrived), min(a.queued, b.queued); {
	case gap < -path.Resolution:
		return overtakenScore
	case b.left.Sub(a.left) > closeTogether: // the first may have kept its lead on any path
	case gap > b.left.Sub(a.left)+spread+path.Resolution: // a burst of data may have come between them
	case a.scores[b.slot] >= 0 && queued > clearQueue*(max(gap, 0)+path.Resolution):
		return 2
	case a.marked && b.marked || a.scores[b.slot] >= sharedScore-1: // or a receiver's noise would wear down what a queue once showed
		return 1
	}
	return 0
}
