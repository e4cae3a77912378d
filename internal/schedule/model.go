package schedule

import (
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// load is what lanes put on a candidate's bottleneck.
type load struct {
	flows, goodput float64
	// limited counts those of the flows that it holds back.
	limited float64
}

// model is the paths as they are believed to be at one time.
type model struct {
	lanes []Lane
	on    []*candidate // by lane
	// loaded is the lanes beside the base that have transfers.
	loaded []int
	loads  []load // by slot
	// noise is the least wait of any candidate, and deepest the longest of a lane that has transfers.
	noise, deepest time.Duration
	// nearest is the least one-way delay of any candidate.
	nearest time.Duration
	// prior is the capacity of a path that has not been measured: that of the best lane, of this tunnel or another to the same site.
	prior float64
	rtt   time.Duration
	// settled says that rates have had time to show the last change.
	settled   bool
	unchanged time.Duration // since then
	now       mono.Time
}

func (s *Scheduler) model(lanes []Lane, now mono.Time) *model {
	for _, l := range lanes {
		s.Add(l.Path)
	}
	m := &model{lanes: lanes, loads: make([]load, len(s.candidates)), prior: 1, noise: path.MaxQueue, nearest: math.MaxInt64, rtt: path.MaxQueue, now: now}
	for _, c := range s.candidates {
		if c.samples > 0 {
			m.noise, m.nearest = min(m.noise, c.wait()), min(m.nearest, c.Delay.Base())
		}
		if c.Delay.Known {
			m.rtt = min(m.rtt, c.RTT.Min)
		}
	}
	s.deepest = 0
	for i, l := range lanes {
		c := s.byPath[l.Path]
		c.standing = 0
		for _, other := range s.candidates {
			if other.samples > 0 && c.scores[other.slot] == maxScore {
				c.standing = max(c.standing, c.Delay.Base()-other.Delay.Base())
			}
		}
		s.deepest, m.on, m.prior = max(s.deepest, c.queue()), append(m.on, c), max(m.prior, l.Goodput)
		if s.charge(m, l, 1); l.Flows > 0 {
			m.deepest = max(m.deepest, c.wait())
		}
		if i > 0 && l.Flows > 0 {
			m.loaded = append(m.loaded, i)
		}
	}
	m.rtt = max(m.rtt, path.Granularity)
	s.site = s.sites.at(m.rtt, now)
	m.prior = max(m.prior, s.site.capacity)
	s.rtt, s.fastest = m.rtt, m.prior
	s.prompt = len(m.loaded) > 0 && !slices.ContainsFunc(m.loaded, func(i int) bool { return !lanes[i].Prompt })
	m.unchanged = now.Sub(s.changed)
	m.settled = now.Sub(s.changed) > s.settleTime()
	return m
}

func (s *Scheduler) settleTime() time.Duration {
	if s.prompt {
		return max(promptSettle, steadyRTTs*s.rtt)
	}
	return max(minSettle, steadyRTTs*s.rtt)
}

func (s *Scheduler) charge(m *model, l Lane, sign float64) {
	if l.Flows == 0 {
		return
	}
	on := s.byPath[l.Path]
	limited := m.limits(l, on)
	for _, c := range s.candidates {
		share := sign * c.shares(on)
		m.loads[c.slot].flows += share * l.Flows
		m.loads[c.slot].goodput += share * l.Goodput
		if limited {
			m.loads[c.slot].limited += share * l.Flows
		}
	}
}

// free reports whether none of our own flows is in c's queue.
func (m *model) free(c *candidate) bool { return m.loads[c.slot].flows <= 1.0/sharedScore }

// flowsFor returns how many flows it takes to make a wait, up to 1. Only our own queues show what a full path's is like.
func (m *model) flowsFor(wait time.Duration) float64 {
	excess := float64(max(0, wait-m.noise))
	return excess / (excess + float64(m.noise+path.Resolution+m.deepest/busyRatio))
}

// rivals returns how many of other hosts' flows are in c's queue. A wait that our own lanes do not explain is theirs, unless it has just drained.
func (m *model) rivals(c *candidate) float64 {
	return max(0, 1-m.loads[c.slot].flows) * m.flowsFor(c.waitNow())
}

// capacity returns what c would carry for us, in bit/s. A policer is forgotten by degrees, so the path that met one longest ago is tried first.
func (m *model) capacity(c *candidate) float64 {
	most := m.queueCapacity(c)
	if c.policed == 0 {
		return most
	}
	return min(most, c.allowed+(most-c.allowed)*path.Gain(m.now.Sub(c.policed), policerMemory))
}

// queueCapacity returns that of c's queue. A path that nothing bounds is hoped to be faster than any yet.
func (m *model) queueCapacity(c *candidate) float64 {
	if m.now.Sub(c.measured) < capacityMemory {
		return c.capacity
	}
	if most := c.burst.most(m.now); most > 0 {
		return min(most/burstMargin, hope*m.prior)
	}
	return m.prior
}

// worth returns the rate that a path adds for some flows that join others of ours on it, in the sense of proportional
// fairness (Kelly, 1997): all of its capacity if they are alone, and a quarter if they halve as many others.
func (m *model) worth(c *candidate, flows, others float64) float64 {
	n := (max(0, others) + m.rivals(c)) / flows
	return max(m.capacity(c), m.loads[c.slot].goodput) * math.Pow(n/(n+1), n) / (n + 1)
}

// holdsBack reports whether a lane's path limits it as another may not: by a far longer wait, or by loss with no queue.
// Between paths that are both full a move adds nothing to what the fabric carries. A queue that has stood since the path
// was first probed looks like distance, so a delay far above the nearest path's counts too.
func (m *model) holdsBack(lane int, other *candidate) bool {
	c := m.on[lane]
	delay := min(c.delay, c.Delay.Latest) // less a queue that has just drained
	longer := func(ours, theirs time.Duration) bool { return ours > calmRatio*(theirs+path.Resolution) }
	// If it is distance, the lane's flows take that much longer to speed up.
	far := longer(delay-m.nearest, other.delay-m.nearest) && m.unchanged > 2*settleRTTs*(c.base()-m.nearest)
	return m.lanes[lane].Policed && !m.lanes[lane].Rising || other.samples > 0 && (longer(delay-c.base(), other.wait()) || far)
}

// contenders returns how many of our flows on c would lose by it if one of some lanes joined them. Flows that have made no queue
// and met no limit send at a pace of their own, and what they carry is not what the path could. Beside a full lane they do not count.
func (m *model) contenders(c *candidate, lanes ...int) float64 {
	pressed := func(i int) bool { return m.lanes[i].Full && m.holdsBack(i, c) }
	if m.settled && !m.free(c) && m.loads[c.slot].limited <= 1.0/sharedScore && slices.ContainsFunc(lanes, pressed) {
		return 0
	}
	return m.loads[c.slot].flows
}

// suffers reports whether a lane's path costs it anything: it loses data, or delays a packet's worth more than the nearest path would.
// By Little's law, a lane with less than that in a queue sends all that it has to, and what its probes met was a host's stall.
// What was lost before stale is put down to the failure then.
func (m *model) suffers(lane int, stale mono.Time) bool {
	l, c := m.lanes[lane], m.on[lane]
	delayed := l.Goodput * (min(c.delay, c.Delay.Latest) - m.nearest).Seconds()
	return delayed >= packetBits || l.Policed || l.Dropped > stale && m.now.Sub(l.Dropped) < dropMemory
}

// limited reports whether a lane's path is what limits it. BBR keeps too short a queue to count as Full.
func (m *model) limited(lane int) bool { return m.limits(m.lanes[lane], m.on[lane]) }

func (m *model) limits(l Lane, on *candidate) bool { return l.Full || m.long(on.wait()) }

// long reports whether a wait stands out from the noise.
func (m *model) long(wait time.Duration) bool { return wait > calmRatio*(m.noise+path.Resolution) }

// full reports whether half of the lanes beside the base are. Among many policers, some lane has always just moved, and has yet to meet its own.
func (m *model) full() bool {
	full := 0
	for _, l := range m.lanes[1:] {
		if l.Full {
			full++
		}
	}
	return 2*full >= len(m.lanes)-1
}

// calm returns the median wait of those of some candidates that are free, which is what jitter and other hosts account for.
func (m *model) calm(spare []*candidate) time.Duration {
	var waits []time.Duration
	for _, c := range spare {
		if m.free(c) && c.samples >= waitSamples/2 {
			waits = append(waits, c.wait())
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return path.MaxQueue
	}
	return waits[len(waits)/2]
}

// policed reports whether a slow lane loses packets for no reason that trains can show: it shares with no other, and none is in a queue.
func (m *model) policed() bool {
	return !slices.ContainsFunc(m.lanes, func(l Lane) bool { return l.Full && !l.Policed }) && slices.ContainsFunc(m.loaded, func(i int) bool {
		l := m.lanes[i]
		return l.Policed && price*l.Goodput < m.prior && m.loads[m.on[i].slot].flows-l.Flows <= 1.0/sharedScore
	})
}

// forget drops the capacities that were measured before a path failed, as they may be the rates of lanes that were dying.
func (s *Scheduler) forget(failed mono.Time) {
	for _, c := range s.candidates {
		if c.measured <= failed {
			c.measured = 0
		}
		if c.policed <= failed && failed.Sub(c.policed) < dropMemory {
			c.policed = 0
		}
	}
}

// measure takes what limited lanes carry for the capacity of every candidate in their queues. A path that was
// last full early in the wait for rates to settle may have been filled by flows that have left it.
// A policer may act on one port pair alone, so it says nothing of the others.
func (s *Scheduler) measure(m *model) {
	for _, i := range m.loaded {
		l := m.lanes[i]
		s.site.carried(l.Goodput, m.now)
		limited := m.long(m.on[i].waitNow()) || l.Full && !l.Rising && m.now.Sub(s.changed)-l.Eased > s.settleTime()/2
		on := m.on[i]
		if on.allowed = max(on.allowed, l.Goodput); limited && l.Policed {
			on.allowed, on.policed = m.loads[on.slot].goodput, m.now
		}
		on.peak = max(on.peak, l.Goodput)
		if limited && l.throttled(on.peak) { // moves that were in vain at the old rate say nothing of the next
			on.peak, s.trials = l.Goodput, trials{}
		}
		for _, c := range s.candidates {
			if limited && c.shares(on) == 1 && (!l.Policed || c == on) {
				c.capacity, c.measured = m.loads[c.slot].goodput, m.now
			}
		}
	}
}
