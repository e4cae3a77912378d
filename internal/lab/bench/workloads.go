package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// transfer runs checked streams from the first host to the second for the trial's length, and stores the result.
func (t *trial) transfer(ctx context.Context, g *errgroup.Group, streams int, result **traffic.BulkResult) {
	t.transferBetween(ctx, g, 0, 1, streams, result)
}

func (t *trial) transferBetween(ctx context.Context, g *errgroup.Group, from, to, streams int, result **traffic.BulkResult) {
	if streams == 0 {
		return
	}
	if t.pulled {
		from, to = to, from
	}
	g.Go(func() (err error) {
		*result, err = traffic.Bulk(ctx, t.end(from), t.end(to), t.bulkOptions(streams))
		return err
	})
}

func (t *trial) bulkOptions(streams int) traffic.BulkOptions {
	return traffic.BulkOptions{Streams: streams, Duration: t.duration, Reverse: t.pulled, InTurn: t.pulled, Congestion: t.net.Options.Congestion, Seed: t.seed, Grace: time.Minute}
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

// A fault breaks something a quarter of the way through the trial, and returns how to repair it.
type fault func(*trial) (repair func() error, err error)

func busiestPath(d lab.Direction) fault {
	return func(t *trial) (func() error, error) {
		time.Sleep(t.duration / 8)
		path, err := t.net.BusiestPath(lab.Forward, t.duration/8)
		return func() error { return t.net.Blackhole(path, d, false) }, cmp.Or(err, t.net.Blackhole(path, d, true))
	}
}

func allPathsButOne(t *trial) (func() error, error) {
	time.Sleep(t.duration / 4)
	return func() error { return t.blackholeAllButOne(false) }, t.blackholeAllButOne(true)
}

// blackholeAllButOne kills or revives every path but the first.
func (t *trial) blackholeAllButOne(dead bool) (err error) {
	for path := 1; path < t.net.Options.Paths; path++ {
		err = cmp.Or(err, t.net.Blackhole(path, lab.Both, dead))
	}
	return err
}

func firstLink(f lab.Failure) fault {
	return func(t *trial) (func() error, error) {
		time.Sleep(t.duration / 4)
		link := t.net.Hosts[0].Links[0]
		return link.Restore, link.Fail(f)
	}
}

// inflict keeps a fault until the trial's end, when the transfers may need it repaired to finish.
func (t *trial) inflict(ctx context.Context, g *errgroup.Group, f fault) {
	end := time.Now().Add(t.duration)
	g.Go(func() error {
		repair, err := f(t)
		if err != nil {
			return err
		}
		traffic.Sleep(ctx, time.Until(end))
		return repair()
	})
}

func pathDeath(streams int) workload {
	return func(ctx context.Context, t *trial) error {
		var g errgroup.Group
		var r *traffic.BulkResult
		t.transfer(ctx, &g, streams, &r)
		t.inflict(ctx, &g, busiestPath(lab.Both))
		if err := g.Wait(); err != nil {
			return err
		}
		paths := float64(t.net.Options.Paths)
		t.recordGoodput(r.GbitBetween(t.duration*5/8, t.duration), t.capacity()*(paths-1)/paths, t.review(r))
		t.recordTime("TCP stall ms", r.LongestStall)
		return nil
	}
}

// stall has enough light UDP flows beside the transfers for some to be on any path in use.
func stall(f fault) workload {
	return func(ctx context.Context, t *trial) error {
		var g errgroup.Group
		var tcp *traffic.BulkResult
		var udp *traffic.UDPResult
		t.transfer(ctx, &g, 8, &tcp)
		g.Go(func() (err error) {
			udp, err = traffic.UDP(ctx, t.end(0), t.end(1), traffic.UDPOptions{Flows: 32, Rate: 32 * 200, Duration: t.duration, Seed: t.seed})
			return err
		})
		t.inflict(ctx, &g, f)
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

// datagrams is a workload of UDP from the first host to the second.
type datagrams struct {
	flows, size int
	rate        float64 // a second, over all flows; 0 is no limit
	joined      bool    // offered as super-packets
}

func (w datagrams) run(ctx context.Context, t *trial) error {
	r, err := traffic.UDP(ctx, t.end(0), t.end(1), traffic.UDPOptions{
		Flows: w.flows, Sizes: []int{w.size}, Rate: w.rate, Duration: t.duration, Segment: w.joined, Seed: t.seed,
	})
	if err != nil {
		return err
	}
	t.record("Mpps", r.DeliveredPPS/1e6)
	t.record("offered Mpps", r.OfferedPPS/1e6)
	t.record("% lost", 100*r.Loss())
	if t.warmUp > 0 {
		t.record("% lost after warm-up", 100*lossAfter(r, t.warmUp))
	}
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

// lossAfter returns the share lost of what was sent after some time, at a steady rate.
func lossAfter(r *traffic.UDPResult, from time.Duration) float64 {
	lost := r.Lost
	for _, f := range r.Flows {
		for _, early := range f.LostAt {
			if early.At < from {
				lost -= min(lost, early.Count)
			}
		}
	}
	return float64(lost) / max(r.OfferedPPS*(r.Elapsed-from).Seconds(), 1)
}

// shortFiles fetches one file after another, each of which ends within slow start.
func shortFiles(ctx context.Context, t *trial) error {
	server, err := traffic.Serve(t.end(0), 0, t.net.Options.Congestion)
	if err != nil {
		return err
	}
	defer server.Close()
	var took []time.Duration
	for start := time.Now(); time.Since(start) < t.duration; {
		r := traffic.Pull(ctx, t.end(1), server.Addr, t.seed, 3e6)
		t.check(r.Err())
		took = append(took, r.Elapsed)
	}
	t.recordTime("p50 ms", traffic.Summarise(took).P50)
	return nil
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
