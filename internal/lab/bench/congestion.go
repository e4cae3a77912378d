package bench

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// sites is 8 plain links of 100 Mbit/s, with queues of 20 ms.
func sites(roundTrip time.Duration) lab.Options { return plain(8, 100*lab.Mbit, roundTrip, 20*ms) }

func lossy(o lab.Options) lab.Options { return edited(o, func(p *lab.Path) { p.Loss = 0.001 }) }

func policed(o lab.Options) lab.Options { return edited(o, func(p *lab.Path) { p.Policer = true }) }

// steady is a case that leaves out the transfers' start.
func steady(name, about string, network lab.Options, w workload) Case {
	return Case{Name: name, About: about, duration: 12 * time.Second, warmUp: 3 * time.Second, lab: network, workload: w}
}

// farApart is BBR on paths whose delays differ by up to 40 ms each way. BBR sizes its window by the least round trip that it has seen.
func farApart(c Case) Case {
	c.lab.Congestion, c.path = "bbr", spread(c.lab.Path, c.lab.Path.Delay, c.lab.Path.Delay+40*ms)
	return c
}

// congestionCases have paths that TCP alone does not fill, or that change their rate.
func congestionCases() []Case {
	const s = time.Second
	eight := bulk(8)
	return []Case{
		steady("loss10", "8 transfers on 8 × 100 Mbit/s that lose 0.1%, round trip 10 ms, 20 ms queues", lossy(sites(10*ms)), eight),
		steady("loss40", "loss10, with a round trip of 40 ms", lossy(sites(40*ms)), eight),
		steady("loss40-both", "loss40, in both directions at once", lossy(sites(40*ms)), transfers{out: 8, in: 8}.run),
		steady("loss10-calls", "small calls beside loss10", lossy(sites(10*ms)), withCalls(8)),
		steady("lone-calls", "small calls beside 1 transfer on 8 × 100 Mbit/s, round trip 10 ms", sites(10*ms), withCalls(1)),
		{Name: "lone-dead", About: "the stall of that transfer when its busiest path dies", duration: 4 * s, lab: sites(10 * ms), noIdeal: true, workload: pathDeath(1)},
		steady("shallow", "8 transfers on 8 × 100 Mbit/s, round trip 10 ms, 2 ms queues", plain(8, 100*lab.Mbit, 10*ms, 2*ms), eight),
		steady("main-wan", "main, with a round trip of 40 ms", lab.Options{LargeBuffers: true, Path: lab.Path{Rate: pathRate, Delay: 20 * ms}}, eight),
		farApart(steady("spread-warm", "8 BBR transfers on 8 × 100 Mbit/s that are 0 to 40 ms apart, with lanes already open", sites(ms), afterIdling(s, eight))),
		{Name: "files80", About: "80 files of 8 MB, ten at once, on 8 × 100 Mbit/s, round trip 40 ms", lab: sites(40 * ms), noIdeal: true, workload: files{count: 80, atOnce: 10, size: 8e6}.run},
		{Name: "files240", About: "240 files of 10 kB to 8 MB, eight at once, on 8 × 250 Mbit/s, round trip 40 ms", lab: plain(8, 250*lab.Mbit, 40*ms, 20*ms), noIdeal: true, workload: files{count: 240, atOnce: 8, least: 1e4, size: 8e6}.run},
		{Name: "single-far", About: "1 transfer, unshaped, round trip 40 ms", duration: 6 * s, warmUp: 2 * s, lab: lab.Options{Path: lab.Path{Delay: 20 * ms}}, workload: bulk(1)},
		{
			Name: "single-farther", About: "1 transfer on 8 × 500 Mbit/s, round trip 150 ms", duration: 10 * s, warmUp: 3 * s,
			lab: lab.Options{Path: lab.Path{Rate: 500 * lab.Mbit, Delay: 75 * ms, Queue: 20 * ms}}, workload: bulk(1),
		},
		{
			Name: "recovery", About: "8 transfers on 8 × 20 Mbit/s; seven paths die for 3.5 s, and the time counts from their return", duration: 50 * s, warmUp: 5 * s,
			lab: plain(8, 20*lab.Mbit, ms, 20*ms), workload: transfers{out: 8, beside: recovery}.run,
		},
		{
			Name: "throttled", About: "1 BBR transfer on 8 × 50 Mbit/s, round trip 20 ms; a UDP flow gets 2 Mbit/s after 40 MB", duration: 60 * s, warmUp: 2 * s,
			lab:      lab.Options{Plain: true, Congestion: "bbr", Path: lab.Path{Rate: 50 * lab.Mbit, Delay: 10 * ms, Queue: 20 * ms}},
			prepare:  func(_ context.Context, t *trial) error { return t.net.Hosts[1].ThrottleFlows(40e6, 2*lab.Mbit) },
			workload: throttled,
		},
		{
			Name: "stock-loss", About: "4 BBR transfers to a tuned Nebula, on unshaped paths that lose 0.5%", duration: 12 * s, warmUp: 7 * s,
			lab: lab.Options{Congestion: "bbr", Path: lab.Path{Loss: 0.005}}, oldPeer: binaries.Latest, workload: bulk(4),
		},
	}
}

func recovery(ctx context.Context, t *trial) error {
	outage := t.duration * 7 / 100
	if err := t.blackholeAllButOne(true); err != nil {
		return err
	}
	traffic.Sleep(ctx, outage)
	if err := t.blackholeAllButOne(false); err != nil {
		return err
	}
	took, err := t.timeToFill(ctx, 0.95, 200*ms, t.duration-t.warmUp-outage)
	t.recordTime("ms to 95%", took)
	return err
}

func throttled(ctx context.Context, t *trial) error {
	r, err := traffic.Bulk(ctx, t.end(0), t.end(1), t.bulkOptions(1))
	if err != nil {
		return err
	}
	onePath := t.capacity() / float64(t.net.Options.Paths)
	t.recordGoodput(r.GbitBetween(t.warmUp, t.duration), onePath, t.review(r))
	t.record("s under 95%", t.longestBelow(r, 0.95*lab.Rate(onePath)*lab.Gbit).Seconds())
	return nil
}

// files is a workload in which the second host fetches from the first, on a new connection for each file.
type files struct {
	count, atOnce int
	// Unless least is 0, the sizes are spread evenly from its logarithm to that of size.
	least, size int64
}

// sizes returns them in a seed's order.
func (w files) sizes(seed uint64) []int64 {
	sizes, least := make([]int64, w.count), float64(cmp.Or(w.least, w.size))
	for i, place := range rand.New(rand.NewPCG(seed, 0)).Perm(w.count) {
		sizes[i] = int64(least * math.Pow(float64(w.size)/least, (float64(place)+0.5)/float64(w.count)))
	}
	return sizes
}

func (w files) run(ctx context.Context, t *trial) error {
	server, err := traffic.Serve(t.end(0), 0, t.net.Options.Congestion)
	if err != nil {
		return err
	}
	defer server.Close()
	var g errgroup.Group
	g.SetLimit(w.atOnce)
	ctx, stop := context.WithTimeout(ctx, 5*time.Minute)
	defer stop()
	start := time.Now()
	var bytes int64
	var took atomic.Int64
	for i, size := range w.sizes(t.seed) {
		bytes += size
		g.Go(func() error {
			began := time.Now()
			r := traffic.Pull(ctx, t.end(1), server.Addr, t.seed+uint64(i), size)
			took.Add(int64(time.Since(began)))
			return r.Err()
		})
	}
	if t.check(g.Wait()); t.failure == nil {
		seconds := time.Since(start).Seconds()
		t.recordGoodput(gbit(bytes, seconds), t.capacity(), bytes)
		t.record("s to the end", seconds)
		t.recordTime("mean ms", time.Duration(took.Load())/time.Duration(w.count))
	}
	return nil
}
