package bench

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// skewPath has room for two of skewed's 16 flows, of 166 Mbit/s each, and not for
// three. Without the cap a daemon would move every lane to the quickest path.
func skewPath(i int) lab.Path {
	return lab.Path{Rate: 420 * lab.Mbit, Queue: 20 * ms, Delay: 40 * ms * time.Duration(i) / 7}
}

// skewed sends 2 Mpps, and watches whether they really cross paths of unlike delay.
func skewed(ctx context.Context, t *trial) error {
	var g errgroup.Group
	var spreads []time.Duration
	g.Go(func() error { return datagrams{flows: 16, size: 64, rate: 2e6, joined: true}.run(ctx, t) })
	g.Go(func() (err error) {
		spreads, err = t.watchSkew(ctx)
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	slices.Sort(spreads)
	t.recordTime("median skew ms", spreads[len(spreads)/2])
	if len(t.laneways) == 0 {
		return nil
	}
	status, err := t.laneways[1].API().Status(ctx)
	if err == nil {
		t.record("late drops", float64(status.Drops["late"]))
	}
	return err
}

// watchSkew returns, for each tenth of the trial but the last, how far apart the loaded paths were.
func (t *trial) watchSkew(ctx context.Context) (spreads []time.Duration, err error) {
	before := make([]lab.Counters, t.net.Options.Paths)
	for tenth := 1; tenth < 10; tenth++ {
		time.Sleep(t.duration / 10)
		counters, err := t.net.Counters(lab.Forward)
		if err != nil {
			return nil, err
		}
		var loaded []time.Duration
		var lost uint64
		for i, c := range counters {
			carried := c.Delivered - before[i].Delivered
			if gbit(carried, t.duration.Seconds()/10) > 0.05 {
				loaded = append(loaded, t.conditions(i).Delay)
			}
			lost += c.Bytes - c.Delivered
		}
		before, spreads = counters, append(spreads, 0)
		if len(loaded) > 0 {
			spreads[tenth-1] = slices.Max(loaded) - slices.Min(loaded)
		}
		lanes, err := t.loadedLaneDelays(ctx)
		if err != nil {
			return nil, err
		}
		t.describe(fmt.Sprint("at ", t.duration/10*time.Duration(tenth)),
			fmt.Sprintf("%d paths loaded, %d MB dropped or in flight; ms by loaded lane %v", len(loaded), lost>>20, lanes))
	}
	return spreads, nil
}

// loadedLaneDelays returns the delay of the path under each of the sender's lanes that has a heavy flow.
func (t *trial) loadedLaneDelays(ctx context.Context) (delays []int64, err error) {
	if len(t.laneways) == 0 {
		return nil, nil
	}
	d := t.laneways[0]
	status, err := d.API().Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, peer := range status.Peers {
		for _, lane := range append([]api.Lane{peer.Base}, peer.Lanes...) {
			if lane.Flows > 0 && lane.Remote.IsValid() {
				path := t.net.PathOf(netip.AddrPortFrom(d.Host.Underlay(), lane.LocalPort), lane.Remote)
				delays = append(delays, t.conditions(path).Delay.Milliseconds())
			}
		}
	}
	return delays, nil
}
