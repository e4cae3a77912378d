package night

import (
	"fmt"
	"slices"
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/sim"
	"laneway/internal/sim/bench"
	"laneway/internal/sim/tcp"
)

const (
	// pause lies before each phase.
	pause = time.Second
	// step is how often queues are sampled, and timelineStep how often a Timeline is written.
	step, timelineStep = 5 * time.Millisecond, 100 * time.Millisecond
	// A phase is given up after giveUp times its limit.
	giveUp = 8
	// longStall breaks the promise of a failover.
	longStall = 3 * time.Second
)

// Outcome is what happened in a phase.
type Outcome struct {
	Phase plan.Phase
	// Limit is the least time that the trunks allow. By the others, so many of the jobs were done.
	Limit, Half, Most, Last time.Duration
	// Unfinished counts the jobs that were given up, and Stalls those in which a connection waited 3 s for a byte.
	Unfinished, Stalls int
	// Call and SlowCall are the median and the 99th percentile of the time that calls took beyond the round trip.
	Call, SlowCall time.Duration
	// Resent is the share of their segments that the jobs' TCP sent again.
	Resent float64

	// Dropped is the share of the bytes offered to the busiest trunk, over the whole phase.
	Dropped float64
	// Used is the share of that trunk's rate that it carried, Queue its paths' mean wait, and RivalRate the rivals' goodput in bit/s.
	// These are until Half, while every kind of host is still busy.
	Used, RivalRate float64
	Queue           time.Duration
	// Unevenness is the most that one class of jobs had been given by then for each job, over the least.
	// The classes are the busiest trunk's filers, and its Nebulas.
	Unevenness float64

	// Messages counts the control datagrams a second on all trunks.
	Messages float64
	// Sends counts the filers' GSO batches, and Moves their lanes' changes of path. Lanes counts those that they opened.
	Sends, Moves, Lanes int

	GuestOutcome
}

// totals are running counts.
type totals struct {
	// carried and dropped are bytes, on one trunk.
	carried, dropped              int
	messages, sends, moves, lanes int
}

func (f *farm) count(busiest *trunk) (c totals) {
	for link := range f.Paths {
		usage := busiest.Usage(link)
		c.carried, c.dropped = c.carried+usage.Carried, c.dropped+usage.Dropped
		for _, t := range f.trunks {
			c.messages += t.Usage(link).Messages
		}
	}
	for _, h := range f.filers {
		if c.sends += h.Sends; h.Running() {
			stats := h.Stats().Lanes
			c.moves, c.lanes = c.moves+int(stats.Searches+stats.Failovers), c.lanes+int(stats.Handshakes)
		}
	}
	return c
}

// phase is one that is under way.
type phase struct {
	*farm
	Outcome
	jobs    []*job
	rivals  []*sim.Transfer
	busiest plan.Trunk
	began   time.Duration
	// first is the totals when it began, and shown those at the Timeline's last line.
	first, shown totals
	rivalsBefore int64
}

func (f *farm) runPhase(name plan.Phase, first bool) Outcome {
	jobs, outage := f.chosen(f.Jobs(name)), f.Outage
	if !first {
		outage.After = 0
	}
	p := &phase{farm: f, Outcome: Outcome{Phase: name}}
	p.Limit, p.busiest = f.Limit(jobs, outage)
	p.disturb(outage)
	p.startArtist()
	f.World.Run(pause)

	p.began, p.first, p.rivalsBefore, f.calls = f.Elapsed(), f.count(f.trunks[p.busiest]), arrived(p.rivals), nil
	p.shown = p.first
	for _, planned := range jobs {
		j := &job{Job: planned}
		p.jobs = append(p.jobs, j)
		f.soon(startSpan+f.Stagger, func() { f.begin(j) })
	}
	p.startRush()
	p.watch()
	p.endArtist()
	p.sumUp()
	p.stopRivals()
	return p.Outcome
}

// disturb is called a pause before the jobs begin.
func (p *phase) disturb(outage plan.Outage) {
	p.After(pause+outage.After, func() {
		for name, t := range p.trunks {
			for i := 0; i < outage.Paths && name.From != name.To; i++ {
				t.links[i].Dead = true
			}
		}
	})
	p.rivals = p.addRivals(p.busiest)
	from := time.Duration(0)
	if p.RivalsFrom > 0 {
		from = pause + p.RivalsFrom
	}
	for _, r := range p.rivals {
		p.After(from, func() { r.Write(tcp.Endless/2, nil) })
	}
	if p.RivalsUntil > 0 {
		p.After(pause+p.RivalsUntil, p.stopRivals)
	}
}

func (p *phase) stopRivals() {
	for _, r := range p.rivals {
		r.Sender.Close()
	}
}

func arrived(transfers []*sim.Transfer) (bytes int64) {
	for _, t := range transfers {
		bytes += t.Receiver.Arrived
	}
	return bytes
}

// watch runs until the jobs are done or given up.
func (p *phase) watch() {
	t := p.trunks[p.busiest]
	var queues time.Duration
	for at := step; at < giveUp*p.Limit+longStall; at += step {
		p.World.Run(step)
		left, leftHere, here := 0, 0, 0
		for _, j := range p.jobs {
			left += count(j.ended == 0)
			leftHere, here = leftHere+count(j.ended == 0 && j.Trunk() == p.busiest), here+count(j.Trunk() == p.busiest)
		}
		for link := range p.Paths {
			queues += t.Backlog(link, p.Now())
		}
		if p.Queue == 0 && 2*leftHere <= here {
			p.Queue = max(1, queues/time.Duration(p.Paths)/(at/step))
			p.takeShares(at)
			p.endRush(at)
		}
		if p.Timeline != nil && at%timelineStep == 0 {
			p.show(at, left)
		}
		if left == 0 {
			return
		}
	}
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// takeShares notes who has had how much of the busiest trunk, some time into the phase.
func (p *phase) takeShares(at time.Duration) {
	p.Used = 8 * float64(p.count(p.trunks[p.busiest]).carried-p.first.carried) / at.Seconds() / p.Capacity(p.busiest)
	p.RivalRate = 8 * float64(arrived(p.rivals)-p.rivalsBefore) / at.Seconds()
	type class struct {
		filer  plan.Host
		nebula bool
	}
	bytes, jobs := map[class]float64{}, map[class]float64{}
	for _, j := range p.jobs {
		if c := (class{j.Filer, p.host(j.Client).Nebula}); j.Trunk() == p.busiest {
			bytes[c] += float64(arrived(j.connections))
			jobs[c]++
		}
	}
	var means []float64
	for c := range jobs {
		means = append(means, bytes[c]/jobs[c])
	}
	p.Unevenness = slices.Max(means) / slices.Min(means)
}

func (p *phase) show(at time.Duration, left int) {
	t := p.trunks[p.busiest]
	now := p.count(t)
	share := func(bytes int) float64 { return 800 * float64(bytes) / timelineStep.Seconds() / p.Capacity(p.busiest) }
	fmt.Fprintf(p.Timeline, "%s %5.1f s: %4d jobs left, %3.0f%% carried, %4.1f%% dropped, %4d messages, %3d moves; queues, ms:",
		p.Phase, at.Seconds(), left, share(now.carried-p.shown.carried), share(now.dropped-p.shown.dropped), now.messages-p.shown.messages, now.moves-p.shown.moves)
	for link := range p.Paths {
		fmt.Fprintf(p.Timeline, " %4.1f", 1e3*t.Backlog(link, p.Now()).Seconds())
	}
	p.showRush()
	fmt.Fprintln(p.Timeline)
	p.shown = now
}

func (p *phase) sumUp() {
	var times []time.Duration
	var sent, resent int
	for _, j := range p.jobs {
		if j.ended == 0 {
			j.ended = p.Elapsed()
			p.Unfinished++
		}
		times = append(times, j.ended-p.began)
		if p.Timeline != nil && j.ended-p.began > p.Limit*11/10 {
			fmt.Fprintf(p.Timeline, "%s: %v (Nebula: %v) took %v for %.1f MB, and stalled for %v\n", p.Phase, j.Client, p.host(j.Client).Nebula, (j.ended - p.began).Round(time.Millisecond), float64(arrived(j.connections))/1e6, j.stall.Round(time.Millisecond))
		}
		p.Stalls += count(j.stall > longStall)
		for _, c := range j.connections {
			sent, resent = sent+c.Sender.Sent, resent+c.Sender.Resent
		}
	}
	p.Half, p.Most, p.Last = bench.Quantile(times, 0.5), bench.Quantile(times, 0.9), bench.Quantile(times, 1)
	if len(p.calls) > 0 {
		p.Call, p.SlowCall = bench.Quantile(p.calls, 0.5), bench.Quantile(p.calls, 0.99)
	}
	last := p.count(p.trunks[p.busiest])
	dropped := float64(last.dropped - p.first.dropped)
	p.Resent, p.Dropped = float64(resent)/float64(max(sent, 1)), dropped/(dropped+float64(last.carried-p.first.carried))
	p.Messages = float64(last.messages-p.first.messages) / p.Last.Seconds()
	p.Sends, p.Moves, p.Lanes = last.sends-p.first.sends, last.moves-p.first.moves, last.lanes-p.first.lanes
}
