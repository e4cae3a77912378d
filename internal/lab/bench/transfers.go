package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// transfers is a workload of TCP between the first host and every other.
type transfers struct {
	out, in int      // how many the first host sends to each, and receives from each
	beside  workload // runs meanwhile, from the end of the warm-up
}

func bulk(streams int) workload { return transfers{out: streams}.run }

func (w transfers) run(ctx context.Context, t *trial) error {
	var g errgroup.Group
	peers := len(t.pairs())
	out, in := make([]*traffic.BulkResult, peers), make([]*traffic.BulkResult, peers)
	for i := range peers {
		t.transferBetween(ctx, &g, 0, 1+i, w.out, &out[i])
		t.transferBetween(ctx, &g, 1+i, 0, w.in, &in[i])
	}
	var control *controlMeter
	g.Go(func() (err error) {
		time.Sleep(t.warmUp)
		if w.beside != nil {
			g.Go(func() error { return w.beside(ctx, t) })
		}
		control, err = t.meterControl(ctx)
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	var gbit, capacity, retransmits float64
	var bytes int64
	var starved time.Duration
	for _, direction := range []struct {
		results []*traffic.BulkResult
		streams int
	}{{out, w.out * peers}, {in, w.in * peers}} {
		if direction.streams == 0 {
			continue
		}
		capacity += t.capacity()
		bytes += t.review(direction.results...)
		for _, r := range direction.results {
			gbit += r.GbitBetween(t.warmUp, t.duration)
			retransmits += float64(r.Retransmits)
			starved = max(starved, t.longestBelow(r, t.fairShare(direction.streams)/3))
		}
	}
	t.recordGoodput(gbit, capacity, bytes)
	t.record("retransmits", retransmits)
	if capacity > 0 {
		t.record("starved s", starved.Seconds())
	}
	control.record(t)
	return nil
}

// fairShare is the least that one of n flows gets if they are placed well.
func (t *trial) fairShare(n int) lab.Rate {
	return min(cmp.Or(t.newAssignment().leastShare(n), t.wireRate()), t.wireRate()/lab.Rate(n))
}

// longestBelow returns the longest time after the warm-up for which a stream's
// rate, averaged over half a second, stayed below floor.
func (t *trial) longestBelow(r *traffic.BulkResult, floor lab.Rate) (longest time.Duration) {
	const window = 5 * traffic.Tick
	for _, s := range r.Streams {
		alone, since := traffic.BulkResult{Timeline: s.Timeline}, t.warmUp
		for at := t.warmUp; at+window <= t.duration; at += traffic.Tick {
			if lab.Rate(alone.GbitBetween(at, at+window))*lab.Gbit >= floor {
				since = at + traffic.Tick
			} else {
				longest = max(longest, at+window-since)
			}
		}
	}
	return longest
}

// controlMeter is what path control cost between the warm-up and the trial's end.
type controlMeter struct {
	share float64     // of the path, direction or link on which it was greatest
	moves map[int]int // by lane of the first host's first peer
}

func (t *trial) meterControl(ctx context.Context) (*controlMeter, error) {
	m, start := &controlMeter{moves: map[int]int{}}, time.Now()
	before, err := t.bothCounters()
	if err != nil {
		return nil, err
	}
	// The status lists only the latest moves.
	seen := map[api.Move]bool{}
	for left := t.duration - t.warmUp; left > 0 && traffic.Sleep(ctx, min(left, 500*ms)); left = t.duration - t.warmUp - time.Since(start) {
		if len(t.laneways) == 0 {
			continue
		}
		status, err := t.laneways[0].API().Status(ctx)
		if err != nil || len(status.Peers) == 0 {
			continue // a death is reported as a failure
		}
		for _, move := range status.Peers[0].Moves {
			if move.Time = move.Time.UTC().Round(10 * ms); move.Time.After(start) && !seen[move] {
				seen[move] = true
				m.moves[move.Lane]++
			}
		}
	}
	after, err := t.bothCounters()
	for direction := range after {
		var sum lab.Rate
		for path, c := range after[direction] {
			rate := lab.Rate(gbit(c.Control-before[direction][path].Control, time.Since(start).Seconds())) * lab.Gbit
			if sum += rate; t.conditions(path).Rate > 0 {
				m.share = max(m.share, float64(rate/t.conditions(path).Rate))
			}
		}
		if t.wireRate() > 0 {
			m.share = max(m.share, float64(sum/t.wireRate()))
		}
	}
	return m, err
}

func (t *trial) bothCounters() (both [2][]lab.Counters, err error) {
	if both[0], err = t.net.Counters(lab.Forward); err == nil {
		both[1], err = t.net.Counters(lab.Reverse)
	}
	return both, err
}

func (m *controlMeter) record(t *trial) {
	if len(t.daemons) > 0 && t.wireRate() > 0 {
		t.record("% probes", 100*m.share)
	}
	if len(t.laneways) > 0 {
		t.recordCounts("moves", "most of a lane", maps.Values(m.moves))
	}
}

// recordCounts records the sum of some counts, and the greatest.
func (t *trial) recordCounts(sumName, mostName string, counts iter.Seq[int]) {
	sum, most := 0, 0
	for n := range counts {
		sum, most = sum+n, max(most, n)
	}
	t.record(sumName, float64(sum))
	t.record(mostName, float64(most))
}

// timeToFill returns the end of the first window in which the paths carry a share of their
// rate, or limit. It reads their counters, which resolve finer than the traffic's ticks.
func (t *trial) timeToFill(ctx context.Context, share lab.Rate, window, limit time.Duration) (time.Duration, error) {
	start := time.Now()
	last, lastBytes := start, uint64(0)
	for first := true; last.Sub(start) < limit && (first || traffic.Sleep(ctx, window)); first = false {
		counters, err := t.net.Counters(lab.Forward)
		if err != nil {
			return 0, err
		}
		now, bytes := time.Now(), uint64(0)
		for _, c := range counters {
			bytes += c.Delivered
		}
		if !first && lab.Rate(float64(bytes-lastBytes)*8/now.Sub(last).Seconds()) >= share*t.wireRate() {
			return now.Sub(start), nil
		}
		last, lastBytes = now, bytes
	}
	return limit, nil
}

func timeTo80(ctx context.Context, t *trial) error {
	took, err := t.timeToFill(ctx, 0.8, 20*ms, t.duration)
	t.recordTime("ms to 80%", took)
	return err
}

func fromRest(ctx context.Context, t *trial) error {
	return transfers{out: 8, beside: timeTo80}.run(ctx, t)
}

// afterIdling runs a workload for a pair that was busy for a trial's length, and then idle.
func afterIdling(idle time.Duration, w workload) workload {
	return func(ctx context.Context, t *trial) error {
		if len(t.daemons) > 0 {
			var g errgroup.Group
			var r *traffic.BulkResult
			t.transfer(ctx, &g, 8, &r)
			if err := g.Wait(); err != nil {
				return err
			}
			t.review(r)
			traffic.Sleep(ctx, idle)
			t.meterCPU()
		}
		return w(ctx, t)
	}
}

// reroute leaves the ideal's routes alone, as if its flows were placed again at once.
func reroute(ctx context.Context, t *trial) error {
	if !t.subject.Ideal {
		if err := t.net.Rehash(); err != nil {
			return err
		}
	}
	took, err := t.timeToFill(ctx, 0.95, 200*ms, t.duration-t.warmUp)
	t.recordTime("ms to 95%", took)
	return err
}

// withCalls times small calls on an idle network, and then beside some transfers.
func withCalls(streams int) workload { return fewCalls.beside(streams) }

// callers is some connections that each make one call after another, with a pause between.
type callers struct {
	count, size int
	pause       time.Duration
}

var fewCalls = callers{count: 4, pause: 2 * ms}

func (c callers) beside(streams int) workload {
	return func(ctx context.Context, t *trial) error {
		idle, err := t.call(ctx, c, t.duration/10)
		if err != nil {
			return err
		}
		return transfers{out: streams, beside: func(ctx context.Context, t *trial) error {
			busy, err := t.call(ctx, c, t.duration-t.warmUp)
			t.recordCalls(busy)
			t.recordTime("p90 ms over idle", busy.P90-idle.P90)
			return err
		}}.run(ctx, t)
	}
}

func idleCalls(ctx context.Context, t *trial) error {
	times, err := t.call(ctx, fewCalls, t.duration)
	t.recordCalls(times)
	return err
}

func (t *trial) recordCalls(times traffic.Percentiles) {
	t.record("p50 µs", float64(times.P50.Microseconds()))
	t.record("p99 µs", float64(times.P99.Microseconds()))
}

// call returns the worst of several connections' round trips, since one alone
// measures only the luck of its hash.
func (t *trial) call(ctx context.Context, c callers, d time.Duration) (worst traffic.Percentiles, err error) {
	server, err := traffic.Serve(t.end(1), 0, t.net.Options.Congestion)
	if err != nil {
		return worst, err
	}
	defer server.Close()
	var g errgroup.Group
	results := make([]*traffic.LatencyResult, c.count)
	for i := range results {
		g.Go(func() (err error) {
			results[i], err = traffic.Latency(ctx, t.endFor(0, true), server.Addr, traffic.LatencyOptions{Size: c.size, Interval: c.pause, Duration: d})
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return worst, err
	}
	for _, r := range results {
		t.describe("requests", fmt.Sprintf("%+v", r.Percentiles))
		if r.Error != "" {
			t.check(errors.New(r.Error))
		}
		worst.P50, worst.P90, worst.P99 = max(worst.P50, r.P50), max(worst.P90, r.P90), max(worst.P99, r.P99)
	}
	return worst, nil
}
