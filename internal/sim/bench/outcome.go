package bench

import (
	"cmp"
	"io"
	"slices"
	"time"

	"laneway/internal/sim"
)

// tick is how often progress is sampled.
const tick = 10 * ms

// Outcome is what one subject did in a scenario. Figures cover the time from
// the scenario's From, unless they say otherwise.
type Outcome struct {
	// Goodput is in bits of payload a second.
	Goodput float64
	// Loss is the share of the UDP streams' datagrams that never came.
	Loss float64
	// Stall is the longest that a stream went without a delivery, over the whole run.
	Stall time.Duration
	// CallTime is the 90th percentile of the round trips of the worst flow of calls.
	CallTime time.Duration
	// Moves counts the lanes' moves over the whole run, and LateMoves those after From.
	Moves, LateMoves int
	// Hops counts the changes of path of the endless flows, over the whole run.
	Hops int
	// Lanes is how many are up at the end, at the senders.
	Lanes int
	// Probes is the busier site's probe bytes over the whole run, as a share of all the paths' rate.
	Probes float64
	// Control is all datagrams but data over the whole run, as a share of the path where that is largest.
	Control float64
	// Files has the time that each of a farm's files took, and Ended is when the last had come, if all did.
	Files []time.Duration
	Ended time.Duration
	// Err is a broken promise.
	Err error

	scenario *Scenario
	// earlyHops is the Hops before From.
	earlyHops int
	// total is the bytes that had arrived at each tick, and each the same for every endless transfer.
	total []int64
	each  [][]int64
}

// counters are the daemons' and the links' running totals.
type counters struct {
	moves int
	// probes and control are by site.
	probes  [2]uint64
	control [2][]int
}

func (t *trial) count() (c counters) {
	for i, site := range []*sim.Site{t.near, t.far} {
		for _, h := range t.daemons() {
			if h.Site == site {
				stats := h.Stats().Lanes
				c.moves += int(stats.Searches + stats.Failovers)
				c.probes[i] += stats.ProbeBytes
			}
		}
		for link := range t.Paths {
			c.control[i] = append(c.control[i], site.Usage(link).Control)
		}
	}
	return c
}

// heavyFlow is the state of an endless transfer or a stream.
type heavyFlow struct {
	link    int
	arrived int64
}

func (t *trial) heavyFlows() (flows []heavyFlow) {
	for _, tr := range t.transfers {
		link, _ := tr.Links()
		flows = append(flows, heavyFlow{link, tr.Receiver.Arrived})
	}
	for _, f := range t.streams {
		flows = append(flows, heavyFlow{f.Link, int64(f.Received) * streamSize})
	}
	return flows
}

func (t *trial) measure(out io.Writer) *Outcome {
	o := &Outcome{scenario: t.Scenario, total: []int64{0}, each: make([][]int64, t.Transfers+t.Reverse+t.work.endless)}
	view := newTimeline(t, out)
	first := t.count()
	var settled counters
	var before []heavyFlow
	var sent, lost int
	for at := time.Duration(0); at < t.End && t.work.ended == 0; at += tick {
		if at == t.From {
			settled, o.earlyHops = t.count(), o.Hops
			sent, lost = t.streamTotals()
			for _, c := range t.calls {
				c.Times = nil
			}
		}
		t.World.Run(tick)
		flows := t.heavyFlows()
		o.sample(flows, before, t.pulls)
		before = flows
		view.show(at+tick, flows)
	}
	o.Files, o.Ended = t.work.took, t.work.ended
	o.Goodput = rate(o.total, t.From, time.Duration(len(o.total)-1)*tick)
	o.noteCounters(first, settled, t.count())
	for _, h := range t.daemons() {
		if h.Site == t.near {
			o.Lanes += h.Stats().Lanes.LanesUp
		}
	}
	for _, c := range t.calls {
		if len(c.Times) == 0 {
			c.Times = []time.Duration{t.End - t.From}
		}
		o.CallTime = max(o.CallTime, Quantile(c.Times, 0.9))
	}
	for _, f := range t.streams {
		o.Stall = max(o.Stall, f.Stall())
	}
	if len(t.streams) > 0 {
		sentNow, lostNow := t.streamTotals()
		o.Loss = max(0, float64(lostNow-lost)/float64(sentNow-sent))
	}
	o.Err = t.Faults()
	return o
}

// streamTotals counts the datagrams whose fate is known, and those of them that were lost.
func (t *trial) streamTotals() (sent, lost int) {
	for _, f := range t.streams {
		sent, lost = sent+f.Received+f.Skipped(), lost+f.Skipped()
	}
	return sent, lost
}

func (o *Outcome) sample(flows, before []heavyFlow, pulls []*sim.Transfer) {
	var total int64
	for i, f := range flows {
		total += f.arrived
		if i < len(before) && before[i].arrived > 0 && f.link != before[i].link {
			o.Hops++
		}
	}
	for _, p := range pulls {
		total += p.Receiver.Arrived
	}
	o.total = append(o.total, total)
	for i := range min(len(o.each), len(flows)) {
		o.each[i] = append(o.each[i], make([]int64, len(o.total)-1-len(o.each[i]))...)
		o.each[i] = append(o.each[i], flows[i].arrived)
	}
}

func (o *Outcome) noteCounters(first, settled, last counters) {
	s, span := o.scenario, cmp.Or(o.Ended, o.scenario.End).Seconds()
	o.Moves, o.LateMoves = last.moves-first.moves, last.moves-settled.moves
	for site := range last.probes {
		o.Probes = max(o.Probes, 8*float64(last.probes[site]-first.probes[site])/span/s.capacity())
		for i, p := range s.Paths {
			o.Control = max(o.Control, 8*float64(last.control[site][i]-first.control[site][i])/span/p.Rate)
		}
	}
}

// rate returns the bits a second between two ticks of a series of bytes.
func rate(series []int64, from, to time.Duration) float64 {
	return 8 * float64(series[to/tick]-series[from/tick]) / (to - from).Seconds()
}

// reaches returns how long after a time the first window begins that has the rate, or how long the run went on.
func (o *Outcome) reaches(want float64, after, window time.Duration) time.Duration {
	for at := after; at+window <= o.scenario.End; at += tick {
		if rate(o.total, at, at+window) >= want {
			return at - after
		}
	}
	return o.scenario.End - after
}

// starved returns the longest time for which a transfer stayed under a rate.
func (o *Outcome) starved(floor float64) (longest time.Duration) {
	const window = 250 * ms
	for _, series := range o.each {
		since := o.scenario.From
		for at := since; at+window <= o.scenario.End; at += window {
			if rate(series, at, at+window) >= floor {
				since = at + window
			}
			longest = max(longest, at+window-since)
		}
	}
	return longest
}

// Quantile returns the value that a share q of the values are below. It sorts them.
func Quantile[T ~int64 | ~float64](values []T, q float64) T {
	slices.Sort(values)
	return values[min(int(q*float64(len(values))), len(values)-1)]
}
