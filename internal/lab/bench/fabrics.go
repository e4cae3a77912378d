package bench

import (
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// plain is a fabric of equal plain links.
func plain(paths int, rate lab.Rate, roundTrip, queue time.Duration) lab.Options {
	return lab.Options{Plain: true, Paths: paths, Path: lab.Path{Rate: rate, Delay: roundTrip / 2, Queue: queue}}
}

func edited(o lab.Options, edit func(*lab.Path)) lab.Options {
	edit(&o.Path)
	return o
}

// spread gives 8 paths like p one-way delays from least to most.
func spread(p lab.Path, least, most time.Duration) func(int) lab.Path {
	return func(i int) lab.Path {
		path := p
		path.Delay = least + (most-least)*time.Duration(i)/7
		return path
	}
}

// fabricCases hold path control to networks as they are found. Goodput counts from a case's warmUp.
func fabricCases() []Case {
	const (
		s, mbit      = time.Second, lab.Mbit
		full, warmUp = 12 * s, 3 * s
		// What a path counts for 1,200 bytes of UDP inside Nebula's framing.
		datagramBits = 8 * (1200 + 28 + 32 + 42)
	)
	metro, eight := plain(8, 100*mbit, 5*ms, 12*ms), bulk(8)
	clients := plain(1, 100*mbit, 5*ms, 20*ms)
	clients.Hosts = 17
	return []Case{
		{Name: "plain", About: "8 transfers on 8 plain links of 100 Mbit/s, round trip 5 ms, 12 ms queues", duration: full, warmUp: warmUp, lab: metro, workload: eight},
		{
			Name: "jitter", About: "plain, with 1 ms and 0 to 3 ms of jitter each way", duration: full, warmUp: warmUp, workload: eight,
			lab: edited(metro, func(p *lab.Path) { p.Delay, p.Jitter = ms, 3*ms }),
		},
		{
			Name: "cross", About: "plain, with other hosts' bursts taking 30% of every path", duration: full, warmUp: warmUp, workload: eight,
			lab: edited(metro, func(p *lab.Path) { p.Cross = 30 * mbit }),
		},
		{Name: "wan40", About: "8 transfers on 8 × 200 Mbit/s, round trip 40 ms, 12 ms queues", duration: full, warmUp: warmUp, lab: plain(8, 200*mbit, 40*ms, 12*ms), workload: eight},
		{Name: "wan80", About: "wan40, with a round trip of 80 ms", duration: full, warmUp: warmUp, lab: plain(8, 200*mbit, 80*ms, 12*ms), workload: eight},
		{Name: "fat40", About: "1 transfer on 1 Gbit/s with a round trip of 40 ms, which TCP's buffers limit", duration: 5 * s, lab: plain(8, 1000*mbit, 40*ms, 40*ms), workload: bulk(1)},
		{Name: "files40", About: "the time to fetch a file of 3 MB over a new connection, on fat40's paths", duration: 5 * s, lab: plain(8, 1000*mbit, 40*ms, 40*ms), workload: shortFiles},
		{Name: "random", About: "a whole network and its transfers, drawn from the seed", duration: full, warmUp: warmUp, draw: drawNetwork},
		{
			Name: "pauses", About: "main, with every CPU of the machine taken for 1 to 5 ms at a time, a sixth of the time", duration: 10 * s,
			lab: lab.Options{Path: lab.Path{Rate: pathRate}}, stolen: 1.0 / 6, workload: eight,
		},
		{Name: "wide", About: "32 transfers on 32 × 40 Mbit/s, round trip 5 ms", duration: full, warmUp: warmUp, lab: plain(32, 40*mbit, 5*ms, 12*ms), workload: bulk(32)},
		{Name: "reroute", About: "plain; the routes change after 4 s, and figures count from then", duration: full, warmUp: 4 * s, lab: metro, workload: transfers{out: 8, beside: reroute}.run},
		{
			Name: "policers", About: "plain, with policers whose buckets hold 20 ms", duration: full, warmUp: warmUp, workload: eight,
			lab: edited(metro, func(p *lab.Path) { p.Policer, p.Queue = true, 20*ms }),
		},
		{Name: "both", About: "plain, in both directions at once", duration: full, warmUp: warmUp, lab: metro, workload: transfers{out: 8, in: 8}.run},
		{Name: "cold-plain", About: "plain, from no tunnel to 80% of the paths' rate", duration: 4 * s, lab: metro, strangers: true, workload: fromRest},
		{Name: "warm", About: "the same for a pair that was busy 15 s ago", duration: 4 * s, lab: metro, workload: afterIdling(15*s, fromRest)},
		{Name: "warm-10m", About: "the same after 10 minutes; not part of all", duration: 4 * s, lab: metro, byNameOnly: true, workload: afterIdling(600*s, fromRest)},
		{
			Name: "udp", About: "8 UDP flows, each 80% of one of 8 × 25 Mbit/s; delays of 0.2 to 20 ms, 100 ms queues", duration: full,
			lab: lab.Options{Plain: true}, path: spread(lab.Path{Rate: 25 * mbit, Queue: 100 * ms}, ms/5, 20*ms),
			workload: datagrams{flows: 8, size: 1200, rate: 8 * 0.8 * 25e6 / datagramBits}.run,
		},
		{
			Name: "udp-2mpps", About: "2 Mpps of 1,200 bytes in 16 flows, on paths 0 to 40 ms apart that carry 0.8 Mpps each", duration: 6 * s, warmUp: s,
			path:     spread(lab.Path{Rate: 0.8e6 * datagramBits, Queue: 20 * ms}, 0, 40*ms),
			workload: datagrams{flows: 16, size: 1200, rate: 2e6, joined: true}.run,
		},
		{
			Name: "calls", About: "small calls beside 6 transfers on 8 × 100 Mbit/s, round trip 1 ms, 20 ms queues", duration: 13 * s, warmUp: warmUp,
			lab: plain(8, 100*mbit, ms, 20*ms), workload: withCalls(6),
		},
		{
			Name: "callers", About: "calls, from 8 connections that never pause", duration: 13 * s, warmUp: warmUp,
			lab: plain(8, 100*mbit, ms, 20*ms), workload: callers{count: 8}.beside(6),
		},
		{
			Name: "callers-1k", About: "callers, with calls of 1 kB every 2 ms, which are too much for the base alone", duration: 13 * s, warmUp: warmUp,
			lab: plain(8, 100*mbit, ms, 20*ms), workload: callers{count: 8, size: 1000, pause: 2 * ms}.beside(6),
		},
		{
			Name: "callers-8k", About: "the same with 8 kB", duration: 13 * s, warmUp: warmUp,
			lab: plain(8, 100*mbit, ms, 20*ms), workload: callers{count: 8, size: 8000, pause: 2 * ms}.beside(6),
		},
		{Name: "settling", About: "calls, beside 8 transfers", duration: 13 * s, warmUp: warmUp, lab: plain(8, 100*mbit, ms, 20*ms), workload: withCalls(8)},
		{Name: "fairness", About: "plain, with 20 transfers", duration: full, warmUp: warmUp, lab: metro, workload: bulk(20)},
		{Name: "clients", About: "16 clients with 4 transfers each fill one link of 100 Mbit/s, round trip 5 ms", duration: full, warmUp: warmUp, lab: clients, workload: transfers{in: 4}.run},
		{
			Name: "lossy", About: "4 transfers on one path: round trip 20 ms, 0.5% lost, 1% held back 10 ms; compare with Nebula", duration: 20 * s, warmUp: warmUp, workload: bulk(4),
			lab: edited(plain(1, 100*mbit, 20*ms, 20*ms), func(p *lab.Path) { p.Loss, p.Late, p.LateBy = 0.005, 0.01, 10*ms }),
		},
		{Name: "dead", About: "longest stall when plain's busiest path dies", duration: 4 * s, lab: metro, noIdeal: true, workload: stall(busiestPath(lab.Both))},
		{Name: "dead-stock", About: "dead, to an untuned Nebula", duration: 4 * s, lab: metro, oldPeer: binaries.Latest, untuned: true, noIdeal: true, workload: stall(busiestPath(lab.Both))},
	}
}
