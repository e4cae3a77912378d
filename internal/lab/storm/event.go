package storm

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"laneway/internal/lab/traffic"
)

const (
	// poll is the pause between a peer's pings, and between looks at the target.
	poll = 100 * time.Millisecond
	// calm lets daemons that have just started reach their lighthouses.
	calm = time.Second
	// respondTime outlasts punchy.respond_delay, after which the hub tests each peer
	// that has asked for it. It would so find restarted peers before their storm.
	respondTime = 6 * time.Second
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
	case PeersRestart:
		traffic.Sleep(ctx, respondTime)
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
		traffic.Sleep(ctx, calm)
	}
	crowd := f.gather(ctx, target)
	defer crowd.disperse()

	var w *witnessing
	if e != HubRestart && f.HubQuota == 0 {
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
	lanes, err := f.countLanes(ctx, target, s)
	if err != nil {
		return err
	}
	logged := strings.Count(target.Log(), "\n")
	cpu, err := target.Process().CPUTime()
	if err != nil {
		return err
	}
	var profiling, timing errgroup.Group
	profiling.Go(func() error { return f.profile(ctx, s.Event, target, "cpu", profileTime) })
	stopFlood := f.flood.start(ctx, target.Host)
	if f.HubQuota == 0 {
		start := c.release()
		timing.Go(func() (err error) { s.Bases, err = c.wait(); return err })
		timing.Go(func() (err error) { s.Lanes, err = lanes.wait(ctx, start); return err })
		err = timing.Wait()
	} else {
		err = f.releaseThrottled(ctx, c, lanes, s)
	}
	s.Junk = stopFlood()
	spent, cpuErr := target.Process().CPUTime()
	s.CPU, s.LogLines = spent-cpu, strings.Count(target.Log(), "\n")-logged
	var rssErr error
	s.RSS, rssErr = target.Process().RSS()
	return cmp.Or(err, cpuErr, rssErr, profiling.Wait(), f.profile(ctx, s.Event, target, "heap", 0))
}

// releaseThrottled asks the target about lanes only once every peer has been answered, since asking takes from its quota.
func (f *fleet) releaseThrottled(ctx context.Context, c *crowd, lanes *laneCounter, s *Storm) error {
	lift, err := lanes.target.Throttle(f.HubQuota)
	if err != nil {
		return err
	}
	capture, err := lanes.target.Host.Capture()
	if err != nil {
		return err
	}
	start := c.release()
	s.Bases, err = c.wait()
	s.Heard = f.count(capture.Stop())
	var lanesErr error
	s.Lanes, lanesErr = lanes.wait(ctx, start)
	return cmp.Or(err, lanesErr, lift())
}

func (f *fleet) profile(ctx context.Context, e Event, target node, kind string, length time.Duration) error {
	if f.Profile == nil || !target.ours {
		return nil
	}
	profile, err := target.API().Profile(ctx, kind, length)
	if err != nil {
		return fmt.Errorf("profile %s: %w", target.Host.Name, err)
	}
	return f.Profile(e, kind, profile)
}
