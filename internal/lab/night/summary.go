package night

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

const (
	stallAfter = 3 * time.Second
	// A trunk is full when it carries this share of its rate.
	full = 0.9
	// segment is the payload of a full datagram, as plan.Payload counts it.
	segment = 1440
)

// rank returns the value by which a share of the sorted values have come.
func rank[T any](sorted []T, share float64) T {
	return sorted[min(int(share*float64(len(sorted))), len(sorted)-1)]
}

// ratio is 0 where there is nothing to divide by.
func ratio[T ~int64 | ~uint64 | ~float64](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func (f *farm) summarise(r *record) Phase {
	slices.SortFunc(r.Workers, func(a, b *worker) int { return cmp.Compare(a.Done, b.Done) })
	most := rank(r.Workers, 0.9).Done
	limit, _ := f.Farm.Limit(f.jobs(r.burst), r.outage)
	p := Phase{
		Name: r.burst.String(), Limit: limit.Seconds(), Copies: r.Copies,
		Calls: r.callsUntil(most, false), LoopbackCalls: r.callsUntil(most, true),
		Half: rank(r.Workers, 0.5).Done.Seconds(), Most: most.Seconds(), Last: rank(r.Workers, 1).Done.Seconds(),
	}
	uses := map[plan.Trunk]Series{}
	for _, t := range f.Farm.Trunks() {
		uses[t] = f.series(r, t)
		p.Trunks = append(p.Trunks, uses[t])
	}
	tail := len(r.Workers) * 9 / 10
	p.Time, p.Tail, p.Busiest = timeSpent(r.Workers[:max(tail, 1)], uses), r.whyLast(r.Workers[tail:]), f.busiest(r, uses)
	p.Guests, p.Cap = f.guestsOf(r, uses), f.capUse(uses)
	r.countJobs(&p)
	f.countCPU(r, &p)
	r.countMachines(most, &p)
	return p
}

func (r *record) callsUntil(end time.Duration, loopback bool) traffic.Percentiles {
	var extra []time.Duration
	for _, c := range r.Calls {
		if c.At <= end && c.Loopback == loopback {
			extra = append(extra, c.Extra)
		}
	}
	return traffic.Summarise(extra)
}

func (f *farm) series(r *record, t plan.Trunk) Series {
	s, samples := Series{Trunk: t}, r.Samples[f.layout().ofTrunk(t)]
	for i, now := range samples[1:] {
		before, rate := samples[i], f.Farm.Capacity(t)
		if before.At >= r.outage.After {
			rate = f.Farm.Surviving(t, r.outage)
		}
		bits := 8 * float64(now.Trunks[t].Delivered-before.Trunks[t].Delivered) / framing
		s.At, s.Use = append(s.At, now.At.Seconds()), append(s.Use, ratio(bits, rate*(now.At-before.At).Seconds()))
	}
	for _, j := range r.jobs() {
		if j.Trunk() == t {
			s.Done = append(s.Done, j.done().Seconds())
		}
	}
	slices.Sort(s.Done)
	return s
}

// integrate sums a function of the trunk's use over the time until end.
func (s Series) integrate(end float64, of func(use float64) float64) (sum float64) {
	from := 0.0
	for i, to := range s.At {
		sum, from = sum+of(s.Use[i])*max(min(to, end)-from, 0), to
	}
	return sum
}

func (s Series) carriedUntil(end float64) float64 {
	return s.integrate(end, func(use float64) float64 { return use })
}

func (s Series) fullUntil(end float64) float64 {
	return s.integrate(end, func(use float64) float64 {
		if use >= full {
			return 1
		}
		return 0
	})
}

// busiest takes the trunk that finished last, of those that need nearly as long as the limit.
func (f *farm) busiest(r *record, uses map[plan.Trunk]Series) Busiest {
	jobs := f.jobs(r.burst)
	bytes := plan.Load(jobs)
	limit, trunk := f.Farm.Limit(jobs, r.outage)
	for _, t := range f.Farm.Trunks() {
		if f.Farm.Least(t, bytes[t], r.outage) > limit*9/10 && rank(uses[t].Done, 1) > rank(uses[trunk].Done, 1) {
			trunk = t
		}
	}
	s := uses[trunk]
	most, last := rank(s.Done, 0.9), rank(s.Done, 1)
	from, to := r.Samples[f.layout().ofTrunk(trunk)].whole()
	first, final := from.Trunks[trunk], to.Trunks[trunk]
	idleBefore := most - s.carriedUntil(most)
	return Busiest{
		Trunk: trunk, IdleBefore: idleBefore, IdleAfter: last - s.carriedUntil(last) - idleBefore,
		Extra:   s.carriedUntil(last) - f.Farm.Least(trunk, bytes[trunk], r.outage).Seconds(),
		Dropped: ratio(final.Dropped-first.Dropped, final.Packets-first.Packets),
	}
}

// timeSpent takes each worker's daemon's time out of its span, and shares the rest as its connections spent theirs.
func timeSpent(workers []*worker, uses map[plan.Trunk]Series) Time {
	var sum Time
	var spans float64
	for _, w := range workers {
		var trunk, window, peer float64
		for _, j := range w.Jobs {
			for _, c := range j.Connections {
				life := c.Done.Seconds()
				busy := min(c.Sending.Busy.Seconds(), life)
				atTrunk := max(busy-c.Sending.Limited.Seconds(), 0) * uses[j.Trunk()].fullUntil(life) / life
				trunk, window, peer = trunk+atTrunk, window+busy-atTrunk, peer+life-busy
			}
		}
		span, width := w.Done.Seconds(), float64(w.Cores)
		computing := min(w.Usage.Ran.Seconds()/width, span)
		core := min(w.Usage.Waited.Seconds()/width, span-computing)
		scale := (span - computing - core) / (trunk + window + peer)
		sum = Time{sum.Computing + computing, sum.Core + core, sum.Trunk + scale*trunk, sum.Window + scale*window, sum.Peer + scale*peer}
		spans += span
	}
	return Time{sum.Computing / spans, sum.Core / spans, sum.Trunk / spans, sum.Window / spans, sum.Peer / spans}
}

func (r *record) whyLast(workers []*worker) (tail Tail) {
	sizes := map[plan.Trunk][]int64{}
	for _, j := range r.jobs() {
		sizes[j.Trunk()] = append(sizes[j.Trunk()], j.Bytes())
	}
	for _, list := range sizes {
		slices.Sort(list)
	}
	for _, w := range workers {
		j := slices.MaxFunc(w.Jobs, func(a, b *job) int { return cmp.Compare(a.done(), b.done()) })
		last := slices.MaxFunc(j.Connections, func(a, b *connection) int { return cmp.Compare(a.Done, b.Done) })
		switch {
		case last.Stall.Length > stallAfter:
			tail.Stalled++
		case w.Host.Role == plan.Render && w.Usage.Waited > w.Done/3:
			tail.NoCore++
		case j.Bytes() >= 2*rank(sizes[j.Trunk()], 0.5):
			tail.More++
		case last.Longest > w.Done*8/10:
			tail.OneFile++
		default:
			tail.Others++
		}
	}
	return tail
}

func (r *record) countJobs(p *Phase) {
	var segments, resent uint64
	for _, j := range r.jobs() {
		p.Jobs, p.Bytes, p.LongestStall = p.Jobs+1, p.Bytes+j.Bytes(), max(p.LongestStall, j.stall().Seconds())
		if j.stall() > stallAfter {
			p.Stalls++
		}
		for _, c := range j.Connections {
			segments, resent = segments+uint64(c.Sending.Segments), resent+uint64(c.Sending.Resent)
		}
	}
	p.Resent = ratio(resent, segments)
}

func (f *farm) countCPU(r *record, p *Phase) {
	filer := f.first(0, plan.Filer)
	var filerBytes, renderBytes int64
	for _, j := range r.jobs() {
		if j.Filer == filer.Host || j.Client == filer.Host {
			filerBytes += j.Bytes()
		}
		if j.Client.Role == plan.Render {
			renderBytes += j.Bytes()
		}
	}
	var render time.Duration
	for h, ran := range r.Ran {
		if h.Role == plan.Render {
			render += ran
		}
	}
	// Nanoseconds a bit are seconds a Gbit.
	p.FilerCPU, p.RenderCPU = ratio(int64(r.Ran[filer.Host]), 8*filerBytes), ratio(int64(render), 8*renderBytes)
}

// countMachines gives each group the load of its busiest machine.
func (r *record) countMachines(most time.Duration, p *Phase) {
	var sum tally
	for _, samples := range r.Samples {
		first, atMost := samples.until(most)
		for g, busiest := range [groups]*Load{&p.FilerLoad, &p.OthersLoad, &p.LabLoad, &p.RenderLoad} {
			load := group(g).load(first, atMost)
			if load.Cores > 0 && load.Busy >= busiest.Busy {
				*busiest = load
			}
		}
		p.PlainMbit += 8e-6 * float64(atMost.PlainBytes-first.PlainBytes) / (atMost.At - first.At).Seconds()
		_, final := samples.whole()
		p.BacklogDrops += final.BacklogDrops - first.BacklogDrops
		for t, a := range first.Trunks {
			b := final.Trunks[t]
			sum.Packets, sum.Released = sum.Packets+b.Packets-a.Packets, sum.Released+b.Released-a.Released
			sum.Overdue, sum.Behind = sum.Overdue+b.Overdue-a.Overdue, sum.Behind+b.Behind-a.Behind
		}
	}
	p.Datagrams = ratio(float64(sum.Packets), float64(p.Bytes)/segment)
	p.Overdue, p.Behind = ratio(sum.Overdue, sum.Released), ratio(sum.Behind, sum.Released)
}
