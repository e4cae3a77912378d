package night

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/lab/night/plan"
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

func (f *farm) summarise(r *record, side *sideTraffic) Phase {
	slices.SortFunc(r.workers, func(a, b *worker) int { return cmp.Compare(a.done, b.done) })
	most := rank(r.workers, 0.9).done
	limit, _ := f.Farm.Limit(f.jobs(r.burst), r.outage)
	p := Phase{
		Name: r.burst.String(), Limit: limit.Seconds(), Copies: r.copies, Calls: side.between(r.began, most),
		Half: rank(r.workers, 0.5).done.Seconds(), Most: most.Seconds(), Last: rank(r.workers, 1).done.Seconds(),
	}
	uses := map[plan.Trunk]Series{}
	for _, t := range f.Farm.Trunks() {
		uses[t] = r.series(f.Farm, t)
		p.Trunks = append(p.Trunks, uses[t])
	}
	tail := len(r.workers) * 9 / 10
	p.Time, p.Tail, p.Busiest = f.timeSpent(r.workers[:max(tail, 1)], uses), r.whyLast(r.workers[tail:]), f.busiest(r, uses)
	r.countJobs(&p)
	f.countCPU(r, &p)
	f.countLab(r, most, &p)
	return p
}

func (r *record) series(f plan.Farm, t plan.Trunk) Series {
	s := Series{Trunk: t}
	for i, now := range r.samples[1:] {
		before, rate := r.samples[i], f.Capacity(t)
		if before.at >= r.outage.After {
			rate = f.Surviving(t, r.outage)
		}
		bits := 8 * float64(now.trunks[t].delivered-before.trunks[t].delivered) / framing
		s.At, s.Use = append(s.At, now.at.Seconds()), append(s.Use, ratio(bits, rate*(now.at-before.at).Seconds()))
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
	first, final := r.samples[0].trunks[trunk], r.samples[len(r.samples)-1].trunks[trunk]
	idleBefore := most - s.carriedUntil(most)
	return Busiest{
		Trunk: trunk, IdleBefore: idleBefore, IdleAfter: last - s.carriedUntil(last) - idleBefore,
		Extra:   s.carriedUntil(last) - f.Farm.Least(trunk, bytes[trunk], r.outage).Seconds(),
		Dropped: ratio(final.dropped-first.dropped, final.packets-first.packets),
	}
}

// timeSpent takes each worker's daemon's time out of its span, and shares the rest as its connections spent theirs.
func (f *farm) timeSpent(workers []*worker, uses map[plan.Trunk]Series) Time {
	var sum Time
	var spans float64
	for _, w := range workers {
		var trunk, window, peer float64
		for _, j := range w.jobs {
			for _, c := range j.connections {
				life := c.done.Seconds()
				busy := min(c.sending.Busy.Seconds(), life)
				atTrunk := max(busy-c.sending.Limited.Seconds(), 0) * uses[j.Trunk()].fullUntil(life) / life
				trunk, window, peer = trunk+atTrunk, window+busy-atTrunk, peer+life-busy
			}
		}
		span, width := w.done.Seconds(), 1.0
		if w.node.Role == plan.Filer {
			width = float64(len(f.cores.of(w.node.Host)))
		}
		computing := min(w.usage.ran.Seconds()/width, span)
		core := min(w.usage.waited.Seconds()/width, span-computing)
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
		j := slices.MaxFunc(w.jobs, func(a, b *job) int { return cmp.Compare(a.done(), b.done()) })
		last := slices.MaxFunc(j.connections, func(a, b *connection) int { return cmp.Compare(a.done, b.done) })
		switch {
		case last.stall > stallAfter:
			tail.Stalled++
		case w.node.Role == plan.Render && w.usage.waited > w.done/3:
			tail.NoCore++
		case j.Bytes() >= 2*rank(sizes[j.Trunk()], 0.5):
			tail.More++
		case last.longest > w.done*8/10:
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
		for _, c := range j.connections {
			segments, resent = segments+uint64(c.sending.Segments), resent+uint64(c.sending.Resent)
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
	ran := func(nodes ...*node) (sum time.Duration) {
		for _, n := range nodes {
			sum += r.after[n.Index].since(r.before[n.Index]).ran
		}
		return sum
	}
	// Nanoseconds a bit are seconds a Gbit.
	p.FilerCPU, p.RenderCPU = ratio(int64(ran(filer)), 8*filerBytes), ratio(int64(ran(f.withRole(plan.Render)...)), 8*renderBytes)
}

func (f *farm) countLab(r *record, most time.Duration, p *Phase) {
	first, final := r.samples[0], r.samples[len(r.samples)-1]
	atMost := final
	if i := slices.IndexFunc(r.samples[1:], func(s sample) bool { return s.at >= most }); i >= 0 {
		atMost = r.samples[1+i]
	}
	p.FilerLoad, p.OthersLoad = load(f.cores.first, first, atMost), load(f.cores.others, first, atMost)
	p.RenderLoad, p.LabLoad = load(f.cores.render, first, atMost), load(f.cores.lab, first, atMost)
	p.PlainMbit = 8e-6 * float64(atMost.plainBytes-first.plainBytes) / (atMost.at - first.at).Seconds()
	var packets, released, overdue, behind uint64
	for t, a := range first.trunks {
		b := final.trunks[t]
		packets, released = packets+b.packets-a.packets, released+b.released-a.released
		overdue, behind = overdue+b.overdue-a.overdue, behind+b.behind-a.behind
	}
	p.Datagrams, p.Overdue, p.Behind = ratio(float64(packets), float64(p.Bytes)/segment), ratio(overdue, released), ratio(behind, released)
	p.BacklogDrops = final.backlogDrops - first.backlogDrops
}
