package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// sharingGrid has two hosts send to a third over one bottleneck, as share/QUEUE/MIX.
func sharingGrid() (grid []Case) {
	link := func(queue time.Duration) lab.Options {
		o := plain(1, 200*lab.Mbit, 10*ms, queue)
		o.Hosts = 3
		return o
	}
	for _, queue := range []struct {
		name string
		lab.Options
	}{{"100ms", link(100 * ms)}, {"20ms", link(20 * ms)}, {"2ms", link(2 * ms)}, {"policer", policed(link(20 * ms))}} {
		add := func(mix, about string, w contest) {
			grid = append(grid, Case{
				Name: "share/" + queue.name + "/" + mix, About: about + " on one link of 200 Mbit/s, round trip 10 ms",
				duration: 24 * time.Second, warmUp: 8 * time.Second, lab: queue.Options, noIdeal: true, workload: w.run,
			})
		}
		for _, w := range []contest{{others: 1, ours: 1}, {others: 4, ours: 4}, {others: 1, ours: 8}} {
			add(fmt.Sprintf("%dv%d", w.ours, w.others), fmt.Sprintf("%d of the subject's transfers beside %d of plain CUBIC", w.ours, w.others), w)
		}
		add("late", "4 of the subject's transfers join another host's 4", contest{others: 4, ours: 4, latecomer: true})
	}
	return grid
}

// contest is a workload in which the subject's transfers share a path with another host's.
type contest struct {
	others, ours int // transfers
	// With latecomer the others run through the subject too, and ours join them halfway through the warm-up. Otherwise they are
	// plain CUBIC and all start together, because in a deep queue CUBIC keeps a head start for longer than a trial.
	latecomer bool
	// congestion is the others', if not CUBIC.
	congestion string
}

func (w contest) run(ctx context.Context, t *trial) error {
	var g errgroup.Group
	var others, ours *traffic.BulkResult
	var delay time.Duration
	if w.latecomer {
		delay = (t.warmUp / 2).Truncate(traffic.Tick)
	}
	g.Go(func() (err error) {
		from, to, o := t.end(1), t.end(0), t.bulkOptions(w.others)
		if !w.latecomer {
			from, to, o.Congestion = t.net.Hosts[1].Bare(), t.net.Hosts[0].Bare(), cmp.Or(w.congestion, "cubic")
		}
		others, err = traffic.Bulk(ctx, from, to, o)
		return err
	})
	g.Go(func() (err error) {
		traffic.Sleep(ctx, delay)
		o := t.bulkOptions(w.ours)
		o.Duration -= delay
		ours, err = traffic.Bulk(ctx, t.end(2), t.end(0), o)
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	theirRate, ourRate := others.GbitBetween(t.warmUp, t.duration), ours.GbitBetween(t.warmUp-delay, t.duration-delay)
	// Equal shares are of the wire, of which a tunnel's framing takes more.
	ofEqual := func(rate float64, transfers int, tunnelled bool) float64 {
		if !tunnelled {
			rate *= float64(framedPayload) / barePayload
		}
		return 100 * rate / t.capacity() * float64(w.others+w.ours) / float64(transfers)
	}
	t.record("others, % of equal", ofEqual(theirRate, w.others, w.latecomer && len(t.daemons) > 0))
	t.record("ours, % of equal", ofEqual(ourRate, w.ours, len(t.daemons) > 0))
	t.record(goodputFigure, theirRate+ourRate)
	t.review(others, ours)
	return nil
}
