package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/lab/farm"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// Case is a kind of scenario.
type Case struct {
	Name, About string
	// Figure, if it has a name, is what the case measures beside goodput. Less is better.
	Figure Figure
	draw   func(*rand.Rand) Scenario
}

// Figure is a measure of an outcome, which may refer to the ideal's on the same seed.
type Figure struct {
	Name string
	Of   func(o, ideal *Outcome) float64
}

// Scenario returns the case's scenario for a seed. An empty algorithm leaves the choice to the case.
func (c *Case) Scenario(seed uint64, algorithm tcp.Algorithm) *Scenario {
	s := c.draw(rand.New(rand.NewPCG(seed, farm.Stream)))
	s.Paths, s.Algorithm = slices.Clone(s.Paths), cmp.Or(algorithm, s.Algorithm, tcp.CUBIC)
	if s.Farm != nil {
		s.Farm.Algorithm = string(s.Algorithm)
	}
	if s.End == 0 {
		s.From, s.End = 3*second, 12*second
	}
	return &s
}

var (
	lossFigure  = Figure{"% lost", func(o, _ *Outcome) float64 { return 100 * o.Loss }}
	stallFigure = Figure{"ms stalled", func(o, _ *Outcome) float64 { return millis(o.Stall) }}
	callFigure  = Figure{"p90 ms", func(o, _ *Outcome) float64 { return millis(o.CallTime) }}
	fillFigure  = Figure{"ms to 80%", func(o, ideal *Outcome) float64 {
		const window = 20 * ms
		return millis(o.reaches(0.8*ideal.Goodput, 0, window) + window)
	}}
	refillFigure = Figure{"ms to 95%", func(o, ideal *Outcome) float64 {
		return millis(o.reaches(0.95*ideal.Goodput, o.scenario.From, 500*ms))
	}}
	starvedFigure = Figure{"ms under a third", func(o, ideal *Outcome) float64 {
		return millis(o.starved(ideal.Goodput / float64(len(o.each)) / 3))
	}}
	settleFigure = Figure{"moves a lane", func(o, _ *Outcome) float64 { return float64(o.LateMoves) / float64(max(o.Lanes, 1)) }}
)

// Cases lists every case.
var Cases = slices.Concat(pairCases, farmCases(), connectionCases(), roughCases())

var pairCases = []Case{
	{"clean", "8 transfers on 8 x 100 Mbit/s, round trip 0.2 ms", Figure{}, fixed(Scenario{Paths: equal(8, 100, ms/5, 5*ms), Transfers: 8})},
	{"jitter", "the same with 1 ms and 0 to 3 ms of jitter each way", Figure{}, fixed(Scenario{
		Paths: edited(equal(8, 100, 2*ms, 12*ms), func(_ int, p *Path) { p.Jitter = 3 * ms }), Transfers: 8,
	})},
	{"wan40", "8 transfers on 8 x 200 Mbit/s, round trip 40 ms, 12 ms queues", Figure{}, fixed(Scenario{Paths: equal(8, 200, 40*ms, 12*ms), Transfers: 8})},
	{"wan80", "the same at 80 ms", Figure{}, fixed(Scenario{Paths: equal(8, 200, 80*ms, 12*ms), Transfers: 8})},
	{"random", "a whole network and its flows, drawn from the seed", Figure{}, drawNetwork},
	{"wan", "long, lossy or policed paths, drawn from the seed; the ideal's lose nothing", Figure{}, drawWAN},
	{"near-policers", "8 transfers from idle on 8 policers of 250 Mbit/s with buckets of 5 ms, round trip 0.2 ms", Figure{}, fixed(Scenario{
		Paths: edited(equal(8, 250, ms/5, 5*ms), func(_ int, p *Path) { p.Policer = true }), Transfers: 8, End: 4 * second,
	})},
	{"pauses", "8 transfers on 8 x 500 Mbit/s; each host stops for 3 ms at a time, a sixth of the time", Figure{}, fixed(Scenario{
		Paths: equal(8, 500, ms/5, 5*ms), Transfers: 8, Freeze: 3 * ms, From: second, End: 5 * second,
	})},
	{"wide", "32 transfers on 32 x 40 Mbit/s, round trip 5 ms", Figure{}, fixed(Scenario{Paths: equal(32, 40, 5*ms, 12*ms), Transfers: 32})},
	{"reroute", "8 transfers on 8 x 100 Mbit/s, round trip 5 ms; the routes change after 4 s", refillFigure, fixed(Scenario{
		Paths: metro(), Transfers: 8, Rehash: 4 * second, From: 4 * second, End: 12 * second,
	})},
	{"recovery", "8 transfers on 8 x 20 Mbit/s, round trip 1 ms; seven paths die for 3.5 s", refillFigure, fixed(Scenario{
		Paths: equal(8, 20, ms, 20*ms), Transfers: 8, Outage: 3500 * ms, From: faultAt + 3500*ms, End: 40 * second,
	})},
	{"throttled", "1 transfer on 8 x 50 Mbit/s, round trip 20 ms; a port pair gets 2 Mbit/s after 40 MB", starvedFigure, fixed(Scenario{
		Paths: equal(8, 50, 20*ms, 20*ms), Transfers: 1, Algorithm: tcp.BBR, Quota: 40e6, From: second, End: 90 * second,
	})},
	{"loss40", "8 transfers on 8 x 100 Mbit/s that lose 0.1%, round trip 40 ms", Figure{}, fixed(Scenario{
		Paths: edited(equal(8, 100, 40*ms, 20*ms), func(_ int, p *Path) { p.Loss = 0.001 }), Transfers: 8,
	})},
	{"files", "files of 8 MB, ten at once, on 8 x 100 Mbit/s, round trip 40 ms", Figure{}, fixed(Scenario{
		Paths: equal(8, 100, 40*ms, 20*ms), Pulls: 10, FileSize: 8e6,
	})},
	{"policers", "8 transfers on 8 policers of 100 Mbit/s with buckets of 20 ms, round trip 5 ms", Figure{}, fixed(Scenario{
		Paths: edited(equal(8, 100, 5*ms, 20*ms), func(_ int, p *Path) { p.Policer = true }), Transfers: 8,
	})},
	{"both", "8 transfers each way on 8 x 100 Mbit/s, round trip 5 ms", Figure{}, fixed(Scenario{Paths: metro(), Transfers: 8, Reverse: 8})},
	{"cold", "8 transfers on 8 x 100 Mbit/s, round trip 5 ms, from no tunnel", fillFigure, fixed(Scenario{
		Paths: metro(), Transfers: 8, Start: Cold, From: second, End: 4 * second,
	})},
	{"warm", "the same for a pair that was busy ten minutes ago", fillFigure, fixed(Scenario{
		Paths: metro(), Transfers: 8, Start: Warm, From: second, End: 4 * second,
	})},
	{"udp", "8 UDP flows, each 80% of one of 8 x 25 Mbit/s; delays of 0.2 to 20 ms, 100 ms queues", lossFigure, fixed(Scenario{
		Paths: skewed(equal(8, 25, 0, 100*ms), ms/5, 20*ms), Streams: 8, StreamRate: 0.8 * 25 * mbit / streamBits, End: 12 * second,
	})},
	{"skew", "20,000 datagrams a second in 8 flows, on 8 paths 0 to 40 ms apart that carry 8,000 each", lossFigure, fixed(Scenario{
		Paths: skewed(equal(8, 8000*streamBits/mbit, 0, 5*ms), ms/10, 40*ms), Streams: 8, StreamRate: 2500, From: second, End: 12 * second,
	})},
	{"calls", "4 flows of calls beside 6 transfers on 8 x 100 Mbit/s, round trip 1 ms, 20 ms queues", callFigure, fixed(Scenario{
		Paths: equal(8, 100, ms, 20*ms), Transfers: 6, Calls: 4,
	})},
	{"callers", "the same with 8 flows of calls", callFigure, fixed(Scenario{Paths: equal(8, 100, ms, 20*ms), Transfers: 6, Calls: 8})},
	{"settling", "the same for 10 s after the first 3", settleFigure, fixed(Scenario{
		Paths: equal(8, 100, ms, 20*ms), Transfers: 6, Calls: 4, From: 3 * second, End: 13 * second,
	})},
	{"fairness", "20 transfers that start 100 ms apart on 8 x 100 Mbit/s, round trip 5 ms", starvedFigure, fixed(Scenario{
		Paths: metro(), Transfers: 20, Stagger: 100 * ms,
	})},
	{"clients", "16 clients with 4 transfers each fill one link of 100 Mbit/s, round trip 5 ms", Figure{}, fixed(Scenario{
		Paths: equal(1, 100, 5*ms, 20*ms), Senders: 16, Transfers: 64,
	})},
	{"lossy", "4 transfers on one path: round trip 20 ms, 0.5% lost, 1% held back 10 ms", Figure{}, fixed(Scenario{
		Paths:     edited(equal(1, 100, 20*ms, 20*ms), func(_ int, p *Path) { p.Loss, p.Reorder, p.Hold = 0.005, 0.01, 10*ms }),
		Transfers: 4, From: 3 * second, End: 30 * second,
	})},
	{"zipf", "8 hosts pull short files from 8 others, two at a time, on 8 x 100 Mbit/s, round trip 1 ms", Figure{}, fixed(Scenario{
		Paths: equal(8, 100, ms, 12*ms), Senders: 8, Receivers: 8, Pulls: 2,
	})},
	{"skew-tcp", "8 transfers on 8 x 100 Mbit/s with delays of 0 to 40 ms", Figure{}, fixed(Scenario{
		Paths: skewed(metro(), ms/10, 40*ms), Transfers: 8,
	})},
	{"unequal", "6 transfers on 8 paths of 25 to 200 Mbit/s, round trip 5 ms", Figure{}, fixed(Scenario{
		Paths: edited(metro(), func(i int, p *Path) { p.Rate = 25 * mbit * float64(i+1) }), Transfers: 6,
	})},
	{"dead", "8 UDP flows of 1,000 datagrams a second, round trip 1 ms; after 2 s the path of one dies", stallFigure, faulty(ms, die, false)},
	{"dead-stock", "the same to a host that plays Nebula", stallFigure, faulty(ms, die, true)},
	{"flap", "as dead at 25 ms, but the path is down for 30 to 100 ms and up for 50 to 200; loss from 3 s later", lossFigure, faulty(25*ms, flap, false)},
	{"flap-stock", "the same to a host that plays Nebula", lossFigure, faulty(25*ms, flap, true)},
}

func faulty(roundTrip time.Duration, fault func(*sim.World, *sim.Link), nebula bool) func(*rand.Rand) Scenario {
	return fixed(Scenario{
		Paths: equal(8, 100, roundTrip, 12*ms), Streams: 8, StreamRate: 1000, Fault: fault, Nebula: nebula, From: faultAt + 3*second, End: 12 * second,
	})
}

func die(_ *sim.World, l *sim.Link) { l.Dead = true }

func flap(w *sim.World, l *sim.Link) {
	least, most := 50*ms, 200*ms
	if l.Dead = !l.Dead; l.Dead {
		least, most = 30*ms, 100*ms
	}
	w.After(least+time.Duration(w.Rand.Int64N(int64(most-least))), func() { flap(w, l) })
}

// streamBits is what a link counts for one datagram of a stream in a tunnel.
const streamBits = 8 * (streamSize + sim.UDPFraming + tunnelOverhead)

func fixed(s Scenario) func(*rand.Rand) Scenario { return func(*rand.Rand) Scenario { return s } }

func equal(n int, mbits float64, roundTrip, queue time.Duration) []Path {
	return slices.Repeat([]Path{{Link: sim.Link{Rate: mbits * mbit, Delay: roundTrip / 2, Queue: queue}}}, n)
}

func metro() []Path { return equal(8, 100, 5*ms, 12*ms) }

func edited(paths []Path, edit func(int, *Path)) []Path {
	for i := range paths {
		edit(i, &paths[i])
	}
	return paths
}

// skewed spreads the delays evenly from least to most.
func skewed(paths []Path, least, most time.Duration) []Path {
	return edited(paths, func(i int, p *Path) { p.Delay = least + (most-least)*time.Duration(i)/time.Duration(len(paths)-1) })
}

// drawNetwork keeps the summed rate under about 1 Gbit/s, so that a run takes seconds.
func drawNetwork(r *rand.Rand) Scenario {
	between := func(least, most float64) float64 { return farm.Between(r, least, most) }
	lasting := func(least, most time.Duration) time.Duration { return farm.Between(r, least, most) }
	oneIn := func(n int) bool { return r.IntN(n) == 0 }

	n := int(between(2, 33))
	paths := equal(n, between(20, min(400, 1000/float64(n))), lasting(ms/10, 80*ms), lasting(5*ms, 50*ms))
	unequalRates, unequalDelays, policed, crossed := oneIn(3), oneIn(2), oneIn(6), oneIn(2)
	var jitter time.Duration
	if !oneIn(3) {
		jitter = lasting(ms/20, 3*ms)
	}
	for i := range paths {
		p := &paths[i]
		p.Jitter, p.Policer = jitter, policed
		if unequalRates {
			p.Rate *= between(0.4, 1.6)
		}
		if unequalDelays {
			p.Delay = min(lasting(p.Delay*2/3, 2*p.Delay), 40*ms)
		}
		if crossed && oneIn(3) {
			p.Bursts, p.Spell = between(0.1, 0.6), lasting(20*ms, second)
		}
		if crossed && oneIn(5) {
			p.Rivals = 1 + r.IntN(2)
		}
	}
	s := Scenario{Paths: paths, Transfers: min(max(2, int(float64(n)*between(0.5, 2.5))), 48), Algorithm: tcp.CUBIC}
	if oneIn(2) {
		s.Algorithm = tcp.BBR
	}
	if oneIn(3) {
		s.Stagger = lasting(100*ms, 2*second) / time.Duration(s.Transfers)
	}
	if oneIn(6) {
		s.Reverse = 1 + r.IntN(s.Transfers)
	}
	if oneIn(3) {
		s.Calls = 2
	}
	return s
}
