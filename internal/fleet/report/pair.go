package report

import (
	"math"
	"slices"

	"laneway/internal/fleet/summary"
)

const (
	// maxExamples bounds Fault.Examples.
	maxExamples = 3
	// A pair has slow paths in a step if they are slowShare of those timed, and it has leastSlow in all such steps. Fewer are chance.
	slowShare, leastSlow = 0.02, 3
	// It has none if more than mostRecovered of those that seemed slow were soon fast again.
	mostRecovered = 0.3
	// The senders' word is taken unless the receivers know of more than sendersMay times as much, as when senders do not report.
	sendersMay = 1.25
)

// pair is the traffic from one site to another.
type pair struct {
	from, to   site
	steps      []flow
	dead, slow []Path // examples, the latest last
}

// flow is a pair's in some time. Both ends tell of the same bytes, but each fault is seen by one.
type flow struct {
	senders, receivers view
	// queued is the sum of each queue, in milliseconds, times its weight in bytes.
	queued, weight               float64
	dead, timed, slow, recovered float64
	// These are sums of logarithms, one for each that was slow.
	slowRates, usualRates float64
}

// view is what one end says.
type view struct {
	bytes, packets, lost float64
	limits               [summary.NumLimits]float32 // seconds
}

func (p *pair) add(h *host, row *summary.Row, slices []slice) {
	paths := &row.Paths
	for _, s := range slices {
		f := &p.steps[s.step]
		v, sent := &f.senders, row.Packets
		if !row.Outbound {
			v, sent = &f.receivers, row.Packets+row.Lost
		}
		bytes := s.share * float64(row.Bytes)
		v.bytes, v.packets, v.lost = v.bytes+bytes, v.packets+s.share*float64(sent), v.lost+s.share*float64(row.Lost)
		for limit, held := range row.Limits {
			if held > 0 {
				v.limits[limit] += float32(s.share * held.Seconds())
			}
		}
		if row.Queue > 0 {
			f.queued, f.weight = f.queued+bytes*1000*row.Queue.Seconds(), f.weight+bytes
		}
		f.dead, f.timed = f.dead+s.share*float64(paths.Dead), f.timed+s.share*float64(paths.Timed)
		f.recovered += s.share * float64(paths.Recovered)
		if slow := s.share * float64(paths.Slow); slow > 0 {
			f.slow, f.slowRates, f.usualRates = f.slow+slow, f.slowRates+slow*logRate(paths.SlowRate), f.usualRates+slow*logRate(paths.UsualRate)
		}
	}
	if paths.Dead > 0 {
		p.dead = withExample(p.dead, Path{h.name, paths.DeadPath})
	}
	if paths.Slow > 0 {
		p.slow = withExample(p.slow, Path{h.name, paths.SlowPath})
	}
}

func logRate(bytes uint64) float64 { return math.Log(8 * float64(max(bytes, 1))) }

func withExample(all []Path, latest Path) []Path {
	all = slices.DeleteFunc(all, func(p Path) bool { return p.Host == latest.Host })
	return append(slices.Delete(all, 0, max(0, len(all)+1-maxExamples)), latest)
}

func (v *view) add(more *view) {
	v.bytes, v.packets, v.lost = v.bytes+more.bytes, v.packets+more.packets, v.lost+more.lost
	for limit, seconds := range more.limits {
		v.limits[limit] += seconds
	}
}

func sum(steps []flow) (all flow) {
	for i := range steps {
		f := &steps[i]
		all.senders.add(&f.senders)
		all.receivers.add(&f.receivers)
		all.queued, all.weight, all.dead, all.timed = all.queued+f.queued, all.weight+f.weight, all.dead+f.dead, all.timed+f.timed
		all.recovered += f.recovered
		all.slow, all.slowRates, all.usualRates = all.slow+f.slow, all.slowRates+f.slowRates, all.usualRates+f.usualRates
	}
	return all
}

func (f *flow) receiversKnowMore() bool { return f.receivers.bytes > sendersMay*f.senders.bytes }

func (f *flow) hasSlowPaths() bool { return f.slow > 0 && f.slow >= slowShare*f.timed }

func (f *flow) staySlow() bool { return f.slow >= leastSlow && f.recovered <= mostRecovered*f.slow }

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}

// rounded keeps the JSON short.
func rounded(x float64) float64 { return math.Round(x*1e5) / 1e5 }

func (f *flow) describe(byReceivers bool) Traffic {
	v := &f.senders
	if byReceivers {
		v = &f.receivers
	}
	t := Traffic{
		Bytes: count(v.bytes), Loss: rounded(min(ratio(v.lost, v.packets), 1)), QueueMillis: rounded(ratio(f.queued, f.weight)),
		DeadPaths: rounded(f.dead), SlowPaths: rounded(ratio(f.slow, max(f.slow, f.timed))), Limits: map[summary.Limit]float64{},
	}
	var held float64
	for _, seconds := range v.limits {
		held += float64(seconds)
	}
	for limit, seconds := range v.limits {
		if seconds > 0 {
			t.Limits[summary.Limit(limit)] = rounded(float64(seconds) / held)
		}
	}
	return t
}

// count bounds what hosts may have made too large.
func count(x float64) uint64 { return uint64(min(math.Round(x), 1<<62)) }

func (p *pair) describe(a *axis, s *sites) Pair {
	all := sum(p.steps)
	byReceivers := all.receiversKnowMore()
	d := Pair{From: s.names[p.from], To: s.names[p.to], Traffic: all.describe(byReceivers)}
	for i := range p.steps {
		d.Steps = append(d.Steps, p.steps[i].describe(byReceivers))
	}
	if fault, _ := p.fault(a, p.dead, func(f *flow) bool { return f.dead > 0 }); all.dead >= 0.5 {
		d.Dead = fault
	}
	if fault, during := p.fault(a, p.slow, (*flow).hasSlowPaths); during.slow >= leastSlow && all.staySlow() {
		fault.Share = rounded(during.slow / max(during.slow, during.timed))
		fault.Rate, fault.UsualRate = math.Round(math.Exp(during.slowRates/during.slow)), math.Round(math.Exp(during.usualRates/during.slow))
		d.Slow = fault
		return d
	}
	d.SlowPaths = 0
	for i := range d.Steps {
		d.Steps[i].SlowPaths = 0
	}
	return d
}

// fault describes the steps that have one, and returns their sum.
func (p *pair) fault(a *axis, examples []Path, has func(*flow) bool) (*Fault, flow) {
	fault := &Fault{Examples: append([]Path{}, examples...)}
	var steps []flow
	for i := range p.steps {
		if !has(&p.steps[i]) {
			continue
		}
		if steps = append(steps, p.steps[i]); len(steps) == 1 {
			fault.From = a.time(float64(i) * a.step)
		}
		fault.Until = a.time(min(float64(i+1)*a.step, a.until))
	}
	return fault, sum(steps)
}
