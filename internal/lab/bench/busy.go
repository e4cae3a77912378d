package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// busyGrid has a daemon for each of a file server's clients, as busy/CLIENTS/NETWORK.
func busyGrid() (grid []Case) {
	for _, clients := range []int{16, 100, 300, 1000} {
		cell := func(name, about string) Case {
			about = fmt.Sprintf("%d clients pull files by Zipf's law from a server on two cores, %s", clients, about)
			return busyClients{count: clients, largest: 64 << 20}.apply(steady(fmt.Sprintf("busy/%d/%s", clients, name), about, lab.Options{}, nil))
		}
		shaped, starved := cell("shaped", "over 8 × 250 Mbit/s"), cell("starved", "unshaped; their daemons share two cores")
		shaped.lab.Path, starved.starved = lab.Path{Rate: 250 * lab.Mbit, Queue: 20 * ms}, true
		grid = append(grid, cell("open", "unshaped"), shaped, starved)
	}
	return grid
}

func asServer(first, _ *lab.Host, o *lab.DaemonOptions) { o.Peers = []*lab.Host{first} }

// busyClients keeps every client of the first host pulling files, or pushing them. The nth has 8/n connections, and at least one.
type busyClients struct {
	count int
	push  bool
	// largest is the size of the longest file. The trial waits for the last to end.
	largest int64
}

// apply gives a case these hosts and this workload.
func (b busyClients) apply(c Case) Case {
	c.lab.Hosts, c.workload = 1+b.count, b.run
	c.cores, c.apart, c.server, c.role, c.noIdeal = 2, true, true, asServer, true
	return c
}

func (b busyClients) run(ctx context.Context, t *trial) error {
	var readers []traffic.Endpoint
	var sources []netip.AddrPort
	serving := map[int]netip.AddrPort{}
	for _, pair := range t.pairs() {
		from, to := pair.Server, pair.Client
		if b.push {
			from, to = to, from
		}
		if !serving[from].IsValid() {
			server, err := traffic.Serve(t.end(from), 0, t.net.Options.Congestion)
			if err != nil {
				return err
			}
			defer server.Close()
			serving[from] = server.Addr
		}
		for range max(8/pair.Client, 1) {
			readers, sources = append(readers, t.end(to)), append(sources, serving[from])
		}
	}
	var g errgroup.Group
	var cores float64
	if len(t.daemons) > 0 {
		g.Go(func() (err error) { cores, err = t.watchServer(ctx); return err })
	}
	r, err := traffic.Zipf(ctx, readers, sources, traffic.ZipfOptions{Paired: true, MinSize: 1 << 20, MaxSize: b.largest, Duration: t.duration, Seed: t.seed, Grace: 5 * time.Minute})
	if err := cmp.Or(err, g.Wait()); err != nil {
		return err
	}
	t.check(r.Err())
	rate := (&traffic.BulkResult{Timeline: r.Timeline}).GbitBetween(t.warmUp, t.duration)
	if t.record(goodputFigure, rate); cores > 0 {
		t.record("Gbit/CPU-s", rate/cores)
		t.record("server's cores", cores)
	}
	var stall time.Duration
	for _, pull := range r.Pulls {
		stall = max(stall, pull.Longest.Length)
	}
	t.recordTime("p99 ms", r.Completion.P99)
	t.recordTime("stall ms", stall)
	return nil
}

// watchServer records what the first daemon did between the warm-up and the trial's end, and returns the cores that it used.
// The pulls that finish later would flatter it, as they are ever fewer.
func (t *trial) watchServer(ctx context.Context) (cores float64, err error) {
	end := time.Now().Add(t.duration)
	totals := func() (*api.Status, error) {
		if !t.subject.Laneway {
			return &api.Status{}, nil
		}
		client := t.daemons[0].API()
		client.Timeout = time.Minute
		return client.Query(ctx, api.Query{NoPeers: true})
	}
	traffic.Sleep(ctx, t.warmUp)
	start, spent := time.Now(), t.meterRole()
	before, beforeErr := totals()
	traffic.Sleep(ctx, time.Until(end))
	cores = spent().Seconds() / time.Since(start).Seconds()
	after, afterErr := totals()
	memory, err := t.daemons[0].Process().RSS()
	// Among a thousand daemons this process can wait so long for a core that the server hangs up on it.
	if missed := cmp.Or(beforeErr, afterErr); missed != nil {
		fmt.Fprintf(t.options.Progress, "%s: the server's counters are left out: %v\n", t, missed)
	} else if t.subject.Laneway {
		t.record("failovers", float64(after.Counters["failovers"]-before.Counters["failovers"]))
		t.record("replay drops", float64(after.Drops["replay"]-before.Drops["replay"]))
	}
	t.record("server's MB", float64(memory)/1e6)
	return cores, err
}
