// Package stripe decides over which of a tunnel's lanes each transfer is spread, under lanes.stripe.
// How much each of those lanes then takes is up to its window: see repair.Subflow. It has no clock or lock.
//
// Transfers are striped while they are fewer than the lanes that have a bottleneck of their own. Probes only suggest which those are:
// separate queues may stay equally long, and a policer has none. So a trial leaves out half of the lanes that may share, and gives their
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
	settleRTTs, minSettle = 8, 200 * time.Millisecond
	// After a trial that failed, the next waits for a back-off between these.
	minBackoff, maxBackoff = 4 * time.Second, 2 * time.Minute
	// policerMemory is how long a lane stays out with no probe to confirm that it still shares.
	policerMemory = 30 * time.Second
)

// Lane is one that transfers may take.
type Lane struct {
	Number int
	// Lag is its path's delay, less some that all lanes have.
	Lag time.Duration
	// Transfers counts those that would take it if none were striped.
	Transfers int
	Goodput   float64
	// Policed says that it has lately been limited by loss, with too little queue for probes to show.
	Policed bool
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

// Policy serves one direction of one tunnel. Its zero value is ready for use.
type Policy struct {
	// redundant lanes are left out, as another has their bottleneck.
	redundant Set
	// policedUntil is until when all are taken to share, once a trial has begun that no probe suggested.
	policedUntil mono.Time
	// due is when the trial ends, or else when the next may begin.
	due mono.Time
	// needed is the goodput that the trial must keep, or 0 if there is none.
	needed  float64
	backoff time.Duration
	// crowded is when two lanes last seemed to share, or there were not count of them.
	crowded mono.Time
	count   int
}

// Choose plans for lanes of about some round trip, which it reorders. queue tells whether probes find two of them in one queue.
func (p *Policy) Choose(lanes []Lane, queue func(a, b int) bool, rtt time.Duration, now mono.Time) (plan Plan) {
	if len(lanes) < 2 {
		return plan
	}
	mayShare := func(a, b Lane) bool {
		return queue(a.Number, b.Number) || now < p.policedUntil || (a.Policed || b.Policed) && !p.redundant[a.Number]
	}
	quickest := slices.MinFunc(lanes, func(a, b Lane) int { return cmp.Compare(a.Lag, b.Lag) }).Lag
	distinct, doubles := make([]Lane, 0, wire.MaxLanes), make([]Lane, 0, wire.MaxLanes)
	var transfers int
	var goodput float64
	var redundant Set
	slices.SortStableFunc(lanes, func(a, b Lane) int { return cmp.Compare(p.rank(b), p.rank(a)) })
	for _, l := range lanes {
		transfers, goodput = transfers+l.Transfers, goodput+l.Goodput
		switch {
		case l.Lag-quickest > maxLag:
		case !slices.ContainsFunc(distinct, func(other Lane) bool { return mayShare(l, other) }):
			distinct = append(distinct, l)
		case p.redundant[l.Number]:
			redundant[l.Number] = true
		default:
			doubles = append(doubles, l)
		}
	}
	refuted := p.needed == 0 && p.backoff > 0 && redundant == Set{} && lanes[0].Policed
	if len(distinct) != len(lanes) && !refuted || len(lanes) != p.count {
		p.crowded, p.count = now, len(lanes)
	}
	used, settle := append(distinct, doubles...), max(minSettle, settleRTTs*rtt)
	returned := redundant != p.redundant // with its own queue gone, a lane has proved to be apart
	switch p.redundant = redundant; {
	case p.needed > 0 && (returned || now >= p.due && goodput < p.needed):
		p.backoff = min(max(4*p.backoff, minBackoff), maxBackoff)
		p.redundant, p.policedUntil, p.needed, p.due = Set{}, 0, 0, now.Add(p.backoff)
	case len(doubles) == 0 && p.needed > 0 && now >= p.due:
		p.needed, p.backoff = 0, p.backoff/4
	case len(doubles) == 0 && p.needed == 0 || transfers == 0:
		p.needed, p.due = 0, max(p.due, now.Add(2*settle)) // the scheduler may yet part the next two
	case now >= p.due:
		plan.Merges, p.due = p.try(used, len(distinct), mayShare, goodput), now.Add(settle)
		if slices.ContainsFunc(plan.Merges, func(m Merge) bool { return !queue(m.From, m.To) }) {
			p.policedUntil = now.Add(policerMemory)
		}
	}
	if used = slices.DeleteFunc(used, func(l Lane) bool { return p.redundant[l.Number] }); len(used) > max(transfers, 1) {
		for _, l := range used {
			plan.Striped[l.Number] = true
		}
	}
	return plan
}

// rank is highest for the lane that should stay, of those that share: one that a transfer need not move to.
func (p *Policy) rank(l Lane) int {
	if l.Transfers == 0 && p.redundant[l.Number] {
		return -1
	}
	return min(l.Transfers, 1)
}

// try begins a trial on lanes of which the first so many stay. None is given more than one other's window.
func (p *Policy) try(lanes []Lane, staying int, mayShare func(a, b Lane) bool, goodput float64) (merges []Merge) {
	var given Set
	p.needed = goodput
	for i := len(lanes) - 1; i >= staying; i-- {
		from := lanes[i]
		to := slices.IndexFunc(lanes[:i], func(l Lane) bool { return !given[l.Number] && mayShare(from, l) })
		if to >= 0 && !given[from.Number] {
			p.redundant[from.Number], given[lanes[to].Number] = true, true
			p.needed -= from.Goodput * 2 / 3
			merges = append(merges, Merge{from.Number, lanes[to].Number})
		}
	}
	return merges
}

// Parted reports whether each lane has had a bottleneck of its own for a while, so that only more lanes could use more paths.
func (p *Policy) Parted(now mono.Time) bool { return now.Sub(p.crowded) > minSettle }
