package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/farm"
	"laneway/internal/lab/traffic"
)

// farmCases have many pairs on one fabric. The simulation has the same, and draws the same farm from a seed.
func farmCases() (cases []Case) {
	for _, kind := range farm.Kinds {
		if kind.Large {
			continue
		}
		c := Case{Name: kind.Name, About: kind.About, warmUp: kind.From, duration: kind.End, oldPeer: binaries.Latest, untuned: true, workload: runFarm}
		c.draw = func(c *Case, seed uint64) string {
			return c.useFarm(kind.Draw(rand.New(rand.NewPCG(seed, farm.Stream))))
		}
		cases = append(cases, c)
	}
	return cases
}

func (c *Case) useFarm(f *farm.Farm) (about string) {
	if c.lab.Congestion == "" {
		c.lab.Congestion = f.Algorithm
	}
	c.farm, f.Algorithm = f, c.lab.Congestion
	c.lab.Plain, c.lab.Paths, c.lab.Hosts = true, len(f.Rates), len(f.Hosts)
	c.path = func(i int) lab.Path {
		return lab.Path{Rate: lab.Rate(f.Rates[i]), Delay: f.RoundTrip / 2, Queue: f.Queue, Jitter: f.Jitter}
	}
	for _, h := range f.Hosts {
		if f.Spine {
			c.lab.Leaves = append(c.lab.Leaves, h.Leaf)
		}
	}
	return f.String()
}

// farmRun is the state of a farm's transfers.
type farmRun struct {
	*trial
	servers map[int]netip.AddrPort
	start   time.Time

	mu      sync.Mutex
	planner farm.Planner
	ports   sourcePorts
	// bytes is all that came, and counted what came after the warm-up.
	bytes, counted int64
	took           []time.Duration
}

func runFarm(ctx context.Context, t *trial) error {
	r := &farmRun{trial: t, servers: map[int]netip.AddrPort{}, planner: farm.Planner{Farm: t.farm}, ports: sourcePorts{}}
	for _, pair := range t.farm.Pairs() {
		if r.servers[pair.Server].IsValid() {
			continue
		}
		server, err := traffic.Serve(t.end(pair.Server), 0, t.net.Options.Congestion)
		if err != nil {
			return err
		}
		defer server.Close()
		r.servers[pair.Server] = server.Addr
	}
	running, stop := context.WithTimeout(ctx, t.duration)
	defer stop()
	r.start = time.Now()
	var connections sync.WaitGroup
	for _, c := range t.farm.Connections {
		connections.Go(func() {
			for _, file := range c.Files {
				if traffic.Sleep(running, file.Pause) {
					r.fetch(running, c.Client, file)
				}
			}
		})
	}
	connections.Wait()
	span := min(time.Since(r.start), t.duration)
	t.recordGoodput(gbit(r.counted, (span-t.warmUp).Seconds()), 0, r.bytes)
	if running.Err() == nil {
		t.record("s to the end", span.Seconds())
		t.record("p99 s", traffic.Summarise(r.took).P99.Seconds())
	}
	return nil
}

func (r *farmRun) fetch(ctx context.Context, client int, file farm.File) {
	flow, end, size := &farm.Flow{Pair: farm.Pair{Server: file.Server, Client: client}}, r.end(client), file.Size
	if r.subject.Ideal || r.subject.Binary == "" && r.farm.Fixed(flow.Pair) {
		end.SourcePort = func(_ uint8, server netip.AddrPort) uint16 { return r.place(flow, server) }
	}
	if size == 0 {
		size = math.MaxInt64
	}
	began := time.Since(r.start)
	result := traffic.Pull(ctx, end, r.servers[file.Server], r.seed, size)
	if err := result.Err(); err != nil && (ctx.Err() == nil || result.Corrupt) {
		r.check(fmt.Errorf("host %d pulling from host %d: %w", client, file.Server, err))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.planner.Remove(flow)
	r.bytes, r.took = r.bytes+result.Received, append(r.took, result.Elapsed)
	for tick, n := range result.Timeline {
		// Of the tick in which the warm-up ends, a share counts.
		ends := began + time.Duration(tick+1)*traffic.Tick
		r.counted += int64(float64(n) * min(max(float64(ends-r.warmUp)/float64(traffic.Tick), 0), 1))
	}
}

// place returns the client's port that puts a flow's data on its path. Unlike the simulation's ideal, it cannot move the flow later.
func (r *farmRun) place(flow *farm.Flow, server netip.AddrPort) uint16 {
	r.mu.Lock()
	defer r.mu.Unlock()
	client := r.net.Hosts[flow.Client]
	flow.Path = r.net.PathOf(r.net.Hosts[flow.Server].Endpoint(), client.Endpoint())
	r.planner.Add(flow)
	return r.ports.take(client, func(from netip.AddrPort) bool { return r.net.PathOfTCP(server, from) == flow.Path })
}
