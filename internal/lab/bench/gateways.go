package bench

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// firstAsGateway makes the first host a gateway, beside the role that another plays.
func firstAsGateway(_ context.Context, t *trial) error {
	other := t.role
	t.role = func(player, h *lab.Host, o *lab.DaemonOptions) {
		other(player, h, o)
		asGateway(t.net.Hosts[0], h, o)
	}
	return nil
}

// betweenSites makes both of two hosts gateways.
func betweenSites(ctx context.Context, t *trial) error {
	t.role = func(_, h *lab.Host, o *lab.DaemonOptions) { asGateway(t.net.Hosts[1], h, o) }
	return firstAsGateway(ctx, t)
}

// behind puts a machine behind a gateway.
func (t *trial) behind(gateway int) (traffic.Endpoint, error) {
	h, err := t.net.Hosts[gateway].AddLANHost()
	if err != nil {
		return traffic.Endpoint{}, err
	}
	return h.At(h.Addr), nil
}

// fromBehindGateway has the second host download from a machine behind the first, while other connections each make a call a second.
func fromBehindGateway(heavy, light int) workload {
	return func(ctx context.Context, t *trial) error {
		far, err := t.behind(0)
		if err != nil {
			return err
		}
		server, err := traffic.Serve(far, 0, t.net.Options.Congestion)
		if err != nil {
			return err
		}
		defer server.Close()
		var g errgroup.Group
		for i := range light {
			g.Go(func() error {
				return t.callEachSecond(ctx, server.Addr, time.Second*time.Duration(i)/time.Duration(light))
			})
		}
		g.Go(func() error {
			traffic.Sleep(ctx, time.Second)
			r, err := traffic.Bulk(ctx, t.end(1), far, t.bulkOptions(heavy))
			if err == nil {
				t.recordGoodput(r.GbitBetween(t.warmUp, t.duration), t.capacity(), t.review(r))
			}
			return err
		})
		return g.Wait()
	}
}

func (t *trial) callEachSecond(ctx context.Context, server netip.AddrPort, after time.Duration) error {
	traffic.Sleep(ctx, after)
	r, err := traffic.Latency(ctx, t.end(1), server, traffic.LatencyOptions{Interval: time.Second, Duration: t.duration + time.Second, Grace: time.Minute})
	if err == nil && r.Error != "" {
		t.check(errors.New(r.Error))
	}
	return err
}

// manyFlows is a workload of small exchanges between machines behind two gateways.
type manyFlows struct {
	held   int // UDP flows, each with an exchange every 4 s
	opened int // TCP connections a second, each for one exchange
}

func (w manyFlows) run(ctx context.Context, t *trial) error {
	server, serverErr := t.behind(0)
	client, err := t.behind(1)
	if err := errors.Join(serverErr, err); err != nil {
		return err
	}
	var g errgroup.Group
	var flows, connections *traffic.ExchangeResult
	spent := t.meterRole()
	start := time.Now()
	g.Go(func() (err error) {
		flows, err = traffic.ManyFlows(ctx, client, server, w.held, traffic.ExchangeOptions{Rate: w.held / 4, Duration: t.duration, Seed: t.seed})
		return err
	})
	g.Go(func() (err error) {
		connections, err = traffic.ManyConnections(ctx, client, server, traffic.ExchangeOptions{Rate: w.opened, Duration: t.duration, Seed: t.seed})
		return err
	})
	traffic.Sleep(ctx, t.duration)
	t.record("% of a core", 100*spent().Seconds()/time.Since(start).Seconds())
	if err := g.Wait(); err != nil {
		return err
	}
	t.recordExchanges("UDP", flows)
	t.recordExchanges("TCP", connections)
	return nil
}

func (t *trial) recordExchanges(label string, r *traffic.ExchangeResult) {
	t.check(r.Err())
	t.record(label+" offered/s", float64(r.Offered)/t.duration.Seconds())
	t.record(label+" answered/s", float64(r.Took.Count)/t.duration.Seconds())
	t.recordTime(label+" p99 ms", r.Took.P99)
}
