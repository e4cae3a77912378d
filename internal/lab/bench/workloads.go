package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// transfer runs checked streams for the trial's length, and stores the result.
func (t *trial) transfer(ctx context.Context, g *errgroup.Group, from, streams int, result **traffic.BulkResult) {
	g.Go(func() (err error) {
		*result, err = traffic.Bulk(ctx, t.end(from), t.end(1-from), traffic.BulkOptions{
			Streams: streams, Duration: t.duration, Congestion: t.net.Options.Congestion, Seed: t.seed, Grace: time.Minute,
		})
		return err
	})
}

// review checks finished transfers, and returns all the bytes that they carried.
func (t *trial) review(results ...*traffic.BulkResult) (bytes int64) {
	for _, r := range results {
		t.check(r.Err())
		t.describeTransfers(r)
		for _, s := range r.Streams {
			bytes += s.Received
		}
	}
	return bytes
}

func bulk(streams int) workload {
	return func(ctx context.Context, t *trial) error {
		var g errgroup.Group
		var r *traffic.BulkResult
		t.transfer(ctx, &g, 0, streams, &r)
		if err := g.Wait(); err != nil {
			return err
		}
		t.recordGoodput(r.Gbit, t.capacity(), t.review(r))
		t.record("retransmits", float64(r.Retransmits))
		return nil
	}
}

func bothWays(ctx context.Context, t *trial) error {
	var g errgroup.Group
	var there, back *traffic.BulkResult
	t.transfer(ctx, &g, 0, 8, &there)
	t.transfer(ctx, &g, 1, 8, &back)
	if err := g.Wait(); err != nil {
		return err
	}
	t.recordGoodput(there.Gbit+back.Gbit, 2*t.capacity(), t.review(there, back))
	return nil
}

// coldStart reads the paths' counters, which resolve finer than the traffic's ticks.
// A subject that never gets there is charged the whole trial.
func coldStart(ctx context.Context, t *trial) error {
	const window = 20 * ms
	var g errgroup.Group
	var r *traffic.BulkResult
	start, reached := time.Now(), t.duration
	t.transfer(ctx, &g, 0, 8, &r)
	g.Go(func() error {
		var lastBytes uint64
		for last := start; last.Sub(start) < t.duration && ctx.Err() == nil; {
			time.Sleep(window)
			counters, err := t.net.Counters(lab.Forward)
			if err != nil {
				return err
			}
			now, bytes := time.Now(), uint64(0)
			for _, c := range counters {
				bytes += c.Delivered
			}
			if lab.Rate(float64(bytes-lastBytes)*8/now.Sub(last).Seconds()) >= 0.8*t.wireRate() {
				reached = now.Sub(start)
				break
			}
			last, lastBytes = now, bytes
		}
		return nil
	})
	if err := g.Wait(); err != nil {
		return err
	}
	t.recordTime("ms to 80%", reached)
	t.recordGoodput(r.Gbit, t.capacity(), t.review(r))
	return nil
}

// killBusiest blackholes the busiest path from a quarter of the way through the
// trial until its end, when the transfers need it back to finish.
func (t *trial) killBusiest(ctx context.Context, g *errgroup.Group, d lab.Direction) {
	end := time.After(t.duration)
	g.Go(func() error {
		time.Sleep(t.duration / 8)
		path, err := t.net.BusiestPath(lab.Forward, t.duration/8)
		if err = cmp.Or(err, t.net.Blackhole(path, d, true)); err != nil {
			return err
		}
		select {
		case <-end:
		case <-ctx.Done():
		}
		return t.net.Blackhole(path, d, false)
	})
}

func pathDeath(ctx context.Context, t *trial) error {
	var g errgroup.Group
	var r *traffic.BulkResult
	t.transfer(ctx, &g, 0, 8, &r)
	t.killBusiest(ctx, &g, lab.Both)
	if err := g.Wait(); err != nil {
		return err
	}
	paths := float64(t.net.Options.Paths)
	t.recordGoodput(r.GbitBetween(t.duration*5/8, t.duration), t.capacity()*(paths-1)/paths, t.review(r))
	t.recordTime("TCP stall ms", r.LongestStall)
	return nil
}

// stall has enough light UDP flows beside the transfers for some to be on any path in use.
func stall(d lab.Direction) workload {
	return func(ctx context.Context, t *trial) error {
		var g errgroup.Group
		var tcp *traffic.BulkResult
		var udp *traffic.UDPResult
		t.transfer(ctx, &g, 0, 8, &tcp)
		g.Go(func() (err error) {
			udp, err = traffic.UDP(ctx, t.end(0), t.end(1), traffic.UDPOptions{Flows: 32, Rate: 32 * 200, Duration: t.duration, Seed: t.seed})
			return err
		})
		t.killBusiest(ctx, &g, d)
		if err := g.Wait(); err != nil {
			return err
		}
		t.review(tcp)
		t.recordTime("TCP stall ms", tcp.LongestStall)
		t.recordTime("UDP stall ms", udp.LongestGap)
		t.reviewUDP(udp)
		return nil
	}
}

// reviewUDP holds only Laneway to order, since Nebula does not promise it.
func (t *trial) reviewUDP(r *traffic.UDPResult) {
	t.record("reordered", float64(r.Reordered))
	counts := r.FlowCounts
	t.describe("datagrams", fmt.Sprintf("%+v", counts))
	if t.subject.Binary != "" && !t.subject.Laneway {
		counts.Reordered = 0
	}
	t.check(counts.Err())
}

func smallUDP(rate float64, segment bool) workload {
	return func(ctx context.Context, t *trial) error {
		r, err := traffic.UDP(ctx, t.end(0), t.end(1), traffic.UDPOptions{Flows: 16, Rate: rate, Duration: t.duration, Segment: segment, Seed: t.seed})
		if err != nil {
			return err
		}
		t.record("Mpps", r.DeliveredPPS/1e6)
		t.record("offered Mpps", r.OfferedPPS/1e6)
		t.record("% lost", 100*r.Loss())
		t.record("lost", float64(r.Lost))
		t.reviewUDP(r)
		if len(t.laneways) == 0 {
			return nil
		}
		status, err := t.laneways[1].API().Status(ctx)
		if err == nil {
			t.record("replay drops", float64(status.Drops["replay"]+status.Drops["too_old"]))
		}
		return err
	}
}

// requests reports the worst of several connections, since one alone measures
// only the luck of its hash.
func requests(streams int) workload {
	return func(ctx context.Context, t *trial) error {
		server, err := traffic.Serve(t.end(1), 0, t.net.Options.Congestion)
		if err != nil {
			return err
		}
		defer server.Close()
		var g errgroup.Group
		var load *traffic.BulkResult
		var lead time.Duration // for the transfers to fill their queues
		if streams > 0 {
			t.transfer(ctx, &g, 0, streams, &load)
			lead = t.duration / 5
		}
		results := make([]*traffic.LatencyResult, 4)
		for i := range results {
			g.Go(func() (err error) {
				time.Sleep(lead)
				results[i], err = traffic.Latency(ctx, t.end(0), server.Addr, traffic.LatencyOptions{Interval: 2 * ms, Duration: t.duration - lead})
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return err
		}
		for _, r := range results {
			t.describe("requests", fmt.Sprintf("%+v", r.Percentiles))
			if r.Error != "" {
				t.check(errors.New(r.Error))
			}
		}
		worst := slices.MaxFunc(results, func(a, b *traffic.LatencyResult) int { return cmp.Compare(a.P99, b.P99) })
		t.record("p50 µs", float64(worst.P50.Microseconds()))
		t.record("p99 µs", float64(worst.P99.Microseconds()))
		if load != nil {
			t.recordGoodput(load.Gbit, 0, t.review(load))
		}
		return nil
	}
}

func zipf(ctx context.Context, t *trial) error {
	server, err := traffic.Serve(t.end(0), 0, t.net.Options.Congestion)
	if err != nil {
		return err
	}
	defer server.Close()
	var clients []traffic.Endpoint
	for i := range t.net.Hosts[1:] {
		clients = append(clients, t.end(1+i))
	}
	r, err := traffic.Zipf(ctx, clients, []netip.AddrPort{server.Addr}, traffic.ZipfOptions{MinSize: 1 << 20, Parallel: 2, Duration: t.duration, Seed: t.seed, Grace: time.Minute})
	if err != nil {
		return err
	}
	t.check(r.Err())
	var bytes int64
	for _, pull := range r.Pulls {
		bytes += pull.Received
	}
	t.recordGoodput(r.Gbit, t.capacity(), bytes)
	t.recordTime("p50 ms", r.Completion.P50)
	t.recordTime("p99 ms", r.Completion.P99)
	return nil
}
