package report

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/fleet/summary"
)

// A host is overloaded if it was short of CPU for overloadedShare of its busy time, and for leastShort seconds.
// Both are counted in the steps in which it was short at all, so that one bad hour shows in a week.
const overloadedShare, leastShort = 0.25, 3

// host is one that has sent a summary.
type host struct {
	name string
	site site
	// steps is nil unless it has had a transfer.
	steps []spell
	// ongoing is the end of its latest summary, if that says that its transfers go on.
	ongoing time.Time
}

// spell is a host's transfers in one step. There are millions, so it is small. Times are in seconds.
type spell struct {
	// They lie between from and to, on the axis.
	from, to                float32
	bytes, busy, shortOfCPU float32
	// lagged is the daemon's lag times busy.
	lagged float32
	lead   lead
}

// cause is what held back some traffic of a pair of sites, as one end saw it.
type cause struct {
	from, to site
	outbound bool
	limit    summary.Limit
}

// lead is the cause that has most of the time, if one has, and by how much it leads (Boyer and Moore's majority vote).
type lead struct {
	cause
	seconds float32
}

func (l *lead) add(more lead) {
	switch {
	case l.cause == more.cause:
		l.seconds += more.seconds
	case l.seconds >= more.seconds:
		l.seconds -= more.seconds
	default:
		*l = lead{more.cause, more.seconds - l.seconds}
	}
}

func (s *spell) add(more *spell) {
	if more.busy == 0 {
		return
	}
	if s.busy == 0 {
		s.from = more.from
	}
	s.from, s.to = min(s.from, more.from), max(s.to, more.to)
	s.bytes, s.busy, s.shortOfCPU = s.bytes+more.bytes, s.busy+more.busy, s.shortOfCPU+more.shortOfCPU
	s.lagged += more.lagged
	s.lead.add(more.lead)
}

func (h *host) add(s *summary.Summary, bytes float64, main lead, slices []slice, steps int) {
	if h.steps == nil {
		h.steps = make([]spell, steps)
	}
	for _, part := range slices {
		share := func(x float64) float32 { return float32(part.share * x) }
		h.steps[part.step].add(&spell{
			from: float32(part.from), to: float32(part.to), bytes: share(bytes), busy: share(s.Busy.Seconds()), shortOfCPU: share(s.ShortOfCPU.Seconds()),
			lagged: share(s.Lag.Seconds() * s.Busy.Seconds()), lead: lead{main.cause, share(float64(main.seconds))},
		})
	}
}

func total(steps []spell) (all spell) {
	for i := range steps {
		all.add(&steps[i])
	}
	return all
}

func countBusy(hosts []*host, steps int) []int {
	busy := make([]int, steps)
	for _, h := range hosts {
		for i := range h.steps {
			if h.steps[i].busy > 0 {
				busy[i]++
			}
		}
	}
	return busy
}

func (b *builder) overloaded(hosts []*host) []Overloaded {
	found := []Overloaded{}
	for _, h := range hosts {
		var short float32
		for _, s := range h.steps {
			if s.shortOfCPU >= overloadedShare*s.busy {
				short += s.shortOfCPU
			}
		}
		if all := total(h.steps); short >= leastShort {
			found = append(found, Overloaded{h.name, b.sites.names[h.site], rounded(float64(all.busy)), rounded(float64(all.shortOfCPU)), rounded(float64(1000 * all.lagged / all.busy))})
		}
	}
	harm := func(o Overloaded) float64 { return o.ShortOfCPUSeconds * (1 + o.LagMillis) }
	slices.SortStableFunc(found, func(a, b Overloaded) int { return cmp.Compare(harm(b), harm(a)) })
	return found
}
