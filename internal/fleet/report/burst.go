package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"laneway/internal/fleet/summary"
)

const (
	// A burst begins when the busy hosts rise above burstShare of the way from their fewest to their most. It lasts until
	// the next, which must follow a lull of lullSteps.
	burstShare, lullSteps = 0.1, 3
	maxBursts             = 7
	maxStragglers         = 5
	// A straggler had more to move if that was moreWork times the median.
	moreWork = 1.5
)

// runner is a host in a burst.
type runner struct {
	*host
	spell
	stillBusy bool
}

// burstStarts returns the step in which each begins, with those in which it was rising.
func burstStarts(busy []int) (starts []int) {
	fewest, lull := slices.Min(busy), lullSteps
	threshold := fewest + int(burstShare*float64(slices.Max(busy)-fewest))
	for i, n := range busy {
		if n <= threshold {
			lull++
			continue
		}
		if lull >= lullSteps {
			start := i
			for start > 0 && i-start < lull-1 && busy[start-1] > fewest && (start == 1 || busy[start-1] > busy[start-2]) {
				start--
			}
			starts = append(starts, start)
		}
		lull = 0
	}
	if starts == nil && fewest > 0 {
		return []int{0}
	}
	return starts
}

func (b *builder) bursts(hosts []*host, busy []int) []Burst {
	all, starts := []Burst{}, burstStarts(busy)
	for i, end := range append(starts, len(busy))[1:] {
		all = append(all, b.burst(hosts, starts[i], end))
	}
	slices.SortStableFunc(all, func(a, b Burst) int { return cmp.Compare(b.bytes, a.bytes) })
	all = all[:min(len(all), maxBursts)]
	slices.SortFunc(all, func(a, b Burst) int { return a.Start.Compare(b.Start) })
	return all
}

// burst describes the steps from first until end, in which some host is busy.
func (b *builder) burst(hosts []*host, first, end int) (burst Burst) {
	a := &b.axis
	horizon := min(float64(end)*a.step, a.until) - 1
	burst.end = a.time(horizon)
	var runners []runner
	var sizes []float32
	began := float32(math.Inf(1))
	for _, h := range hosts {
		if s := total(h.steps[first:end]); s.busy > 0 {
			// One that has been silent for longer has stopped, or been cut off.
			hasYetToTell := b.Now.Sub(h.ongoing) < summary.Heartbeat && a.seconds(h.ongoing) < float64(s.to)+1
			if hasYetToTell {
				s.to = float32(horizon)
			}
			runners, sizes = append(runners, runner{h, s, s.to >= float32(horizon)}), append(sizes, s.bytes)
			began, burst.bytes = min(began, s.from), burst.bytes+float64(s.bytes)
		}
	}
	slices.Sort(sizes)
	slices.SortStableFunc(runners, func(a, b runner) int { return cmp.Compare(a.to, b.to) })
	quiet := func(r runner) time.Time {
		if r.stillBusy {
			return time.Time{}
		}
		return a.time(float64(r.to))
	}
	after := func(share float64) runner { return runners[int(math.Ceil(share*float64(len(runners))))-1] }
	burst.Start, burst.Hosts, burst.MedianBytes = a.time(float64(began)), len(runners), count(float64(sizes[(len(sizes)-1)/2]))
	burst.Half, burst.Ninety, burst.Last = quiet(after(0.5)), quiet(after(0.9)), quiet(after(1))
	lateFrom := began + (after(0.5).to-began)/2
	for _, r := range slices.Backward(runners) {
		if r.stillBusy {
			burst.StillBusy++
		}
		if len(burst.LastHosts) < maxStragglers {
			s := Straggler{
				Name: r.name, Site: b.sites.names[r.site], Began: a.time(float64(r.from)), Quiet: quiet(r),
				Bytes: count(float64(r.bytes)), ShortOfCPU: rounded(float64(r.shortOfCPU / r.busy)),
			}
			b.explain(&s, r, burst.MedianBytes, r.from > lateFrom && r.from-began > float32(2*a.step))
			burst.LastHosts = append(burst.LastHosts, s)
		}
	}
	return burst
}

// explain says how a straggler differed from the others, and then what held its transfers back.
func (b *builder) explain(s *Straggler, r runner, median uint64, beganLate bool) {
	var reasons []string
	if s.ShortOfCPU >= overloadedShare {
		reasons = append(reasons, fmt.Sprintf("short of CPU for %s of its time", Percent(s.ShortOfCPU)))
	}
	if times := ratio(float64(s.Bytes), float64(median)); times >= moreWork {
		reasons = append(reasons, fmt.Sprintf("%.*f times the median host's bytes", max(0, 1-int(math.Log10(times))), times))
	}
	if beganLate {
		reasons = append(reasons, "began late")
	}
	c := r.lead.cause
	s.Limit = c.limit
	way := "to " + b.sites.names[c.to]
	if !c.outbound {
		way = "from " + b.sites.names[c.from]
	}
	var faults string
	if p := b.pairs[c.from][c.to]; p != nil {
		during := sum(p.steps[int(float64(r.from)/b.axis.step):min(int(float64(r.to)/b.axis.step)+1, len(p.steps))])
		s.Limit, faults = during.limitOf(c), during.faults()
	}
	s.Why = strings.Join(append(reasons, fmt.Sprintf("%s%s it was limited by %s", way, faults, s.Limit.Phrase())), "; ")
}

// limitOf corrects what one of a crowd has made of its share. Only the host that sends to all of them knows that the trunk is full.
func (f *flow) limitOf(c cause) summary.Limit {
	if main, share := f.describe(false).MainLimit(); !c.outbound && !c.limit.IsOwn() && main == summary.FullTrunk && share > 0.5 {
		return main
	}
	return c.limit
}

func (f *flow) faults() string {
	switch slow := f.hasSlowPaths() && f.staySlow(); {
	case slow && f.dead > 0:
		return " (dead and slow paths)"
	case slow:
		return " (slow paths)"
	case f.dead > 0:
		return " (dead paths)"
	}
	return ""
}
