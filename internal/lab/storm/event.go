package storm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab/traffic"
)

const (
	// poll is the pause between a peer's pings, and between looks at its lanes.
	poll = 100 * time.Millisecond
	// calm lets daemons that have just started reach their lighthouses.
	calm = time.Second
	// profileTime covers a storm that meets its targets.
	profileTime = 3 * time.Second
)

// storm restarts what the event names, and sends every peer to the target at
// once. Starting 900 processes takes seconds, so the clock starts only when all
// are ready.
func (f *fleet) storm(ctx context.Context, e Event) (Storm, error) {
	s, target, restarted := Storm{Event: e}, f.hub, f.peers
	switch e {
	case HubRestart:
		restarted = []node{f.hub}
	case LighthouseRestart:
		target, restarted = f.lighthouses[0], f.lighthouses[:1]
	default:
	}
	before, err := f.census(ctx)
	if err != nil {
		return s, err
	}
	f.Progress(fmt.Sprintf("%s: starting %d daemons", e, len(restarted)))
	if restarted[0] != target {
		if err := f.restart(ctx, restarted...); err != nil {
			return s, err
		}
		sleep(ctx, calm)
	}
	crowd, err := f.gather(ctx, target, restarted[0] == target)
	if err != nil {
		return s, err
	}
	defer crowd.disperse()

	var w *witnessing
	if e != HubRestart {
		if w, err = f.startWitness(ctx); err != nil {
			return s, err
		}
		defer w.stop()
	}
	// The peers would notice a new target by themselves, so they must not wait for the witness.
	if restarted[0] == target {
		if err := f.restart(ctx, target); err != nil {
			return s, err
		}
	}
	f.Progress(fmt.Sprintf("%s: %d peers to %s", e, len(f.peers), target.Host.Name))
	if err := f.release(ctx, crowd, target, &s); err != nil {
		return s, err
	}
	if w != nil {
		if s.Witness, err = w.finish(); err != nil {
			return s, err
		}
	}
	return s, f.judge(ctx, before, restarted, target, &s)
}

// release lets the crowd go, and measures the target until it has served them all.
func (f *fleet) release(ctx context.Context, c *crowd, target node, s *Storm) error {
	logged := strings.Count(target.Log(), "\n")
	cpu, err := target.Process().CPUTime()
	if err != nil {
		return err
	}
	var profiling errgroup.Group
	profiling.Go(func() error { return f.profile(ctx, s.Event, target, "cpu") })
	stopFlood := f.flood.start(ctx, target.Host)
	err = c.release(s)
	if err == nil {
		err = f.awaitTarget(ctx, target, c.start, s)
	}
	s.Junk = stopFlood()
	spent, cpuErr := target.Process().CPUTime()
	s.CPU, s.LogLines = spent-cpu, strings.Count(target.Log(), "\n")-logged
	var rssErr error
	s.RSS, rssErr = target.Process().RSS()
	return cmp.Or(err, cpuErr, rssErr, profiling.Wait(), f.profile(ctx, s.Event, target, "heap"))
}

func (f *fleet) profile(ctx context.Context, e Event, target node, kind string) error {
	if f.Profile == nil || !target.ours {
		return nil
	}
	profile, err := target.API().Profile(ctx, kind, profileTime)
	if err != nil {
		return fmt.Errorf("profile %s: %w", target.Host.Name, err)
	}
	return f.Profile(e, kind, profile)
}

// awaitTarget waits until the target, too, has every peer's lanes up.
func (f *fleet) awaitTarget(ctx context.Context, target node, start time.Time, s *Storm) error {
	for _, p := range f.peers {
		s.LanesWanted += f.lanesBetween(p, target)
	}
	for s.LanesWanted > 0 && time.Since(start) < patience {
		status, err := target.totals(ctx)
		if err != nil {
			return err
		}
		if t := status.Tables; t["pending_lane_handshakes"] == 0 && t["lanes_up"] >= s.LanesWanted {
			s.AllLanes = time.Since(start)
			break
		}
		sleep(ctx, poll)
	}
	return nil
}

// crowd is the peers, each with a socket open, waiting to ping the target.
type crowd struct {
	start    time.Time // set before gate closes
	gate     chan struct{}
	disperse context.CancelFunc
	group    errgroup.Group
	early    int
	// bases and lanes hold each peer's times, or 0.
	bases, lanes []time.Duration
}

// gather readies the peers. A target that is not about to restart may have found a
// few of them already, when it tested an old tunnel, and their lanes then count.
func (f *fleet) gather(ctx context.Context, target node, restarting bool) (*crowd, error) {
	handshakes := make([]uint64, len(f.peers))
	var early atomic.Int64
	if err := each(ctx, f.peers, func(i int, p node) error {
		status, err := p.query(ctx, api.Query{})
		if err != nil {
			return err
		}
		handshakes[i] = status.Counters["lane_handshakes"]
		if view := viewIn(status, target.Host.Name); view != nil && !restarting {
			handshakes[i] -= uint64(len(view.Lanes))
			early.Add(1)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	c := &crowd{gate: make(chan struct{}), bases: make([]time.Duration, len(f.peers)), lanes: make([]time.Duration, len(f.peers))}
	c.early = int(early.Load())
	ctx, c.disperse = context.WithCancel(ctx)
	var ready sync.WaitGroup
	for i, p := range f.peers {
		ready.Add(1)
		c.group.Go(func() (err error) {
			if c.bases[i], err = c.ping(ctx, p, target, ready.Done); err != nil || c.bases[i] == 0 {
				return err
			}
			if wanted := f.lanesBetween(p, target); wanted > 0 {
				c.lanes[i], err = c.await(ctx, p, func(s *api.Status) bool {
					return s.Counters["lane_handshakes"] >= handshakes[i]+uint64(wanted) && s.Tables["lanes_up"] >= wanted
				})
			}
			return err
		})
	}
	ready.Wait()
	return c, nil
}

// ping returns when the first reply came, or 0.
func (c *crowd) ping(ctx context.Context, p, target node, ready func()) (time.Duration, error) {
	var late time.Duration
	from := p.Host.Tunnelled()
	from.Enter = func(open func() error) error {
		err := p.Host.Do(open)
		ready()
		select {
		case <-c.gate:
			late = time.Since(c.start)
		case <-ctx.Done():
		}
		return err
	}
	r, err := traffic.Ping(ctx, from, target.Host.Overlay, traffic.PingOptions{UntilReply: true, Interval: poll, Count: int(patience / poll)})
	if err != nil || r.Received == 0 {
		return 0, err
	}
	return late + r.FirstReply, nil
}

// await returns when a peer's status first passed a test, or 0.
func (c *crowd) await(ctx context.Context, p node, passes func(*api.Status) bool) (time.Duration, error) {
	for time.Since(c.start) < patience && sleep(ctx, poll) {
		status, err := p.totals(ctx)
		if err != nil {
			return 0, err
		}
		if passes(status) {
			return time.Since(c.start), nil
		}
	}
	return 0, nil
}

func (c *crowd) release(s *Storm) error {
	s.Early, c.start = c.early, time.Now()
	close(c.gate)
	err := c.group.Wait()
	never := func(d time.Duration) bool { return d == 0 }
	s.Bases, s.Lanes = traffic.Summarise(slices.DeleteFunc(c.bases, never)), traffic.Summarise(slices.DeleteFunc(c.lanes, never))
	return err
}
