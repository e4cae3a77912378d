// Package stripe decides over which of a tunnel's lanes each transfer is spread, under lanes.stripe.
// How much each of those lanes then takes is up to its window: see repair.Subflow. It has no clock or lock.
//
// Transfers are striped while they are fewer than the lanes that have a bottleneck of their own. Probes only suggest which those are:
// separate queues may stay equally long, and a policer has none. So a trial leaves out the lanes that may share another's, and gives their
// windows to the rest. At one bottleneck that changes nothing, whoever else is there. At two it costs goodput, and is undone.
// journal/striping.md has the options that lost.
package stripe

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// maxLag is the most by which a lane may be longer than the quickest. TCP's round trip grows by as much, and must stay clear of its least timeout.
	maxLag = 120 * time.Millisecond
	// Rates show a change of lanes within settleRTTs, and at least minSettle.
	settleRTTs, minSettle = 5, 200 * time.Millisecond
	// A trial's verdict stands for a time between these, which grows each time that it is the same.
	minTerm, maxTerm = 5 * time.Second, 2 * time.Minute
	// Behind policers, a trial that fails narrowly may only have met another host's burst, and is soon repeated. One that fails clearly is dear to repeat.
	narrowTerm, clearTerm = minTerm / 4, 4 * minTerm
	// keptShare of the goodput of the lanes that are left out must move to the rest. Of two equal policers, one lane gets half.
	keptShare = 0.55
	// Behind a policer, one lane that stays may lose swing of its goodput to its own cuts.
	swing = 0.3
	// If goodput rises by more than maxRise, the paths were not its limit before, and the trial shows nothing.
	maxRise = 1.3
	// A blind verdict ends if goodput is under collapsedShare of the trial's for collapseTime. The one path in use may have been throttled.
	collapsedShare, collapseTime = 0.25, time.Second
)

// Lane is one that transfers may take.
type Lane struct {
	Number int
	// Lag is its path's delay, less some that all lanes have.
	Lag time.Duration
	// Transfers counts those that would take it if none were striped.
	Transfers int
	// Sent counts its datagrams, but for repairs.
	Sent uint64
	// Policed says that it has lately been limited by loss, with too little queue for probes to show.
	Policed bool
	// Limited says that its path has just delayed or lost its data.
	Limited bool
	// Idle says that it has nothing in flight, and nothing to send.
	Idle bool
}

// Set is some lanes, by number.
type Set [1 + wire.MaxLanes]bool

// Merge asks for one lane's window to be added to another's.
type Merge struct{ From, To int }

// Plan is what to do.
type Plan struct {
	// Striped is empty if each transfer should keep to one lane.
	Striped Set
	Merges  []Merge
}

// verdict is what a trial has found of the lanes that it left out.
type verdict uint8

const (
	untried verdict = iota
	shared
	apart
)

// Policy serves one direction of one tunnel. Its zero value is ready for use.
type Policy struct {
	// out has the lanes that are left out. blind says that no probe suggested it, so that all without a transfer stay out until the verdict lapses.
	out   Set
	blind bool
	// wasOut is what out was before the trial.
	wasOut Set
	// needed is the goodput that the trial must keep, or 0 if there is none. before is what it began with.
	needed, before float64
	// due is when the trial ends, or else when the next may begin.
	due mono.Time
	// patience is until when a stall makes the trial begin again.
	patience mono.Time

	need    need
	verdict verdict
	term    time.Duration
	lapses  mono.Time

	// meter has run since the lanes began to seem shared, or since the trial's first quarter.
	meter meter
	// recent has run for up to collapseTime.
	recent meter
	// policed is when each lane last was.
	policed [1 + wire.MaxLanes]mono.Time

	// crowded is when two lanes last seemed to share, or there were not count of them.
	crowded mono.Time
	count   int
}

// Choose plans for lanes of about some round trip, which it reorders. queue tells whether probes find two of them in one queue.
func (p *Policy) Choose(lanes []Lane, queue func(a, b int) bool, rtt time.Duration, now mono.Time) (plan Plan) {
	if len(lanes) < 2 {
		*p = Policy{}
		return plan
	}
	var transfers int
	for i, l := range lanes {
		if transfers += l.Transfers; l.Policed || p.blind { // one that is left out cannot show it
			p.policed[l.Number] = now
		}
		lanes[i].Policed = now < p.policed[l.Number].Add(minTerm) && p.policed[l.Number] != 0
	}
	if now.Sub(p.recent.since) >= collapseTime {
		if p.blind && p.needed == 0 && p.recent.rate(lanes, now) < collapsedShare*p.before {
			p.verdict, p.lapses = untried, now
		}
		p.recent.start(lanes, now)
	}
	if p.blind && p.needed == 0 && now >= p.lapses {
		p.out, p.blind = Set{}, false
	}
	count := len(lanes)
	lanes, returned := p.inUse(lanes, queue)
	merges, goodput := suspects(lanes, queue), p.meter.rate(lanes, now)
	if refuted := p.verdict == apart && now < p.lapses; len(lanes) != count || count != p.count || merges != nil && !refuted {
		p.crowded, p.count = now, count
	}
	switch settle := max(minSettle, settleRTTs*rtt); {
	case p.needed > 0 && p.blind && now < p.patience && !slices.ContainsFunc(lanes, func(l Lane) bool { return !l.Idle }):
		p.due = now.Add(settle) // TCP is waiting for what the lanes that were left out have lost
		p.meter.start(lanes, now)
	case p.needed > 0 && !returned && p.due.Sub(now) < settle/2 && goodput < p.needed/2:
		p.undo(clearTerm, now)
	case p.needed > 0 && (returned || now >= p.due && goodput < p.needed):
		p.undo(narrowTerm, now)
	case p.needed > 0 && now >= p.due && p.blind && goodput > maxRise*p.before:
		p.out, p.blind, p.needed, p.due = p.wasOut, false, 0, 0
	case p.needed > 0 && now >= p.due:
		p.conclude(shared, minTerm, now)
	case p.needed > 0 && p.due.Sub(now) > settle*3/4: // a policer's bucket lets the first burst through
		p.meter.start(lanes, now)
	case p.needed > 0:
	case merges == nil || transfers == 0 || returned || p.due == 0 || p.due.Sub(now) > 2*settle:
		p.meter.start(lanes, now)
		p.due = max(p.due, now.Add(2*settle)) // the scheduler may part the next two by then
	case now >= p.due:
		plan.Merges = merges
		p.begin(lanes, merges, queue, settle, now)
	}
	limited := transfers == 0 || slices.ContainsFunc(lanes, func(l Lane) bool { return l.Limited }) // a new transfer starts out striped
	if p.need.judge(limited, now) && len(lanes)-len(plan.Merges) > max(transfers, 1) {
		for _, l := range lanes {
			plan.Striped[l.Number] = !p.out[l.Number]
		}
	}
	return plan
}

// begin starts a trial of some length, which leaves out the lanes that are merged into others.
func (p *Policy) begin(lanes []Lane, merges []Merge, queue func(a, b int) bool, length time.Duration, now mono.Time) {
	p.wasOut = p.out
	for _, m := range merges {
		p.out[m.From], p.blind = true, p.blind || !queue(m.From, m.To)
	}
	p.before = p.meter.rate(lanes, now)
	moved := p.meter.rate(slices.DeleteFunc(slices.Clone(lanes), func(l Lane) bool { return !p.out[l.Number] }), now)
	margin := (1 - keptShare) * moved
	if p.blind {
		margin = max(margin, swing*p.before/float64(len(lanes)-len(merges)))
	}
	p.needed, p.due, p.patience = max(1, p.before-margin), now.Add(length), now.Add(2*length)
	p.meter.start(lanes, now)
}

// inUse returns the lanes that are neither too long nor left out, those with transfers first. It lets back
// in any that shares a queue with none of them, now that it has no queue of its own, and reports whether there was one.
func (p *Policy) inUse(lanes []Lane, queue func(a, b int) bool) (used []Lane, returned bool) {
	rank := func(l Lane) int {
		if l.Transfers == 0 && p.out[l.Number] {
			return -1
		}
		return min(l.Transfers, 1)
	}
	slices.SortStableFunc(lanes, func(a, b Lane) int { return cmp.Compare(rank(b), rank(a)) })
	quickest := slices.MinFunc(lanes, func(a, b Lane) int { return cmp.Compare(a.Lag, b.Lag) }).Lag
	used = lanes[:0]
	for _, l := range lanes {
		n := l.Number
		switch {
		case l.Lag-quickest > maxLag:
		case p.blind && l.Transfers == 0:
			p.out[n] = true
		case p.out[n] && slices.ContainsFunc(used, func(other Lane) bool { return queue(n, other.Number) }):
		default:
			returned = returned || p.out[n] && l.Transfers == 0
			p.out[n], used = false, append(used, l)
		}
	}
	return used, returned
}

// suspects pairs each lane that may share with an earlier one that stays.
// Which lanes share a policer is not known, so those without a transfer are dealt out to those with one.
func suspects(lanes []Lane, queue func(a, b int) bool) (merges []Merge) {
	var policed, owned int
	for _, l := range lanes {
		if owned += min(l.Transfers, 1); l.Policed {
			policed++
		}
	}
	var leaves Set
	for i, l := range lanes {
		to := slices.IndexFunc(lanes[:i], func(other Lane) bool { return !leaves[other.Number] && queue(l.Number, other.Number) })
		if 3*policed > len(lanes) && owned > 0 {
			if to = i % owned; i < owned {
				continue
			}
		}
		if to >= 0 {
			leaves[l.Number] = true
			merges = append(merges, Merge{l.Number, lanes[to].Number})
		}
	}
	return merges
}

// undo ends a trial that has cost goodput. If that was blind, the verdict stands for at least some term.
func (p *Policy) undo(term time.Duration, now mono.Time) {
	if !p.blind {
		term = minTerm
	}
	p.conclude(apart, term, now)
	p.out, p.blind, p.due = p.wasOut, false, p.lapses
}

func (p *Policy) conclude(v verdict, least time.Duration, now mono.Time) {
	if p.term = min(max(4*p.term, least), maxTerm); v != p.verdict {
		p.term = least
	}
	p.verdict, p.lapses, p.needed = v, now.Add(p.term), 0
}

// Blind reports whether the lanes are taken to share a policer, which no choice of paths would part.
func (p *Policy) Blind() bool { return p.blind }

// Parted reports whether each lane has had a bottleneck of its own for a while, so that only more lanes could use more paths.
func (p *Policy) Parted(now mono.Time) bool { return now.Sub(p.crowded) > minSettle }
