package storm

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab/traffic"
)

const (
	// The transfer's rate before the storm is taken over baseline, after rampUp.
	rampUp   = time.Second
	baseline = 2 * time.Second
	// aftermath keeps the witness going, so that even a short storm has a whole second to judge.
	aftermath = time.Second
)

// witnessing is a transfer from the hub and a ping to it, both under way.
type witnessing struct {
	stop  context.CancelFunc
	group errgroup.Group

	transfer    *traffic.BulkResult
	quiet, ping *traffic.PingResult
	bare        *traffic.PingResult
}

// startWitness returns when the rate and round trip of a calm hub are known.
func (f *fleet) startWitness(ctx context.Context) (*witnessing, error) {
	from, hub := f.witness.Host, f.hub.Host
	met, err := traffic.Ping(ctx, from.Tunnelled(), hub.Overlay, traffic.PingOptions{UntilReply: true, Interval: poll, Count: int(patience / poll)})
	if err != nil {
		return nil, err
	}
	if met.Received == 0 {
		return nil, fmt.Errorf("the witness had no answer from the hub in %v, before the storm", patience)
	}

	w := &witnessing{}
	ctx, w.stop = context.WithCancel(ctx)
	w.group.Go(func() (err error) {
		w.transfer, err = traffic.Bulk(ctx, from.Tunnelled(), hub.Tunnelled(), traffic.BulkOptions{Reverse: true, Congestion: "cubic", Rate: float64(f.TransferRate)})
		return err
	})
	ping := func(ctx context.Context, from traffic.Endpoint, to netip.Addr, result **traffic.PingResult) {
		w.group.Go(func() (err error) {
			*result, err = traffic.Ping(ctx, from, to, traffic.PingOptions{})
			return err
		})
	}
	sleep(ctx, rampUp)
	calm, cancel := context.WithTimeout(ctx, baseline)
	defer cancel()
	ping(calm, from.Tunnelled(), hub.Overlay, &w.quiet)
	<-calm.Done()
	ping(ctx, from.Tunnelled(), hub.Overlay, &w.ping)
	ping(ctx, from.Bare(), hub.Underlay(), &w.bare)
	return w, nil
}

func (w *witnessing) finish() (*Witness, error) {
	time.Sleep(aftermath)
	w.stop()
	if err := w.group.Wait(); err != nil {
		return nil, fmt.Errorf("the witness: %w", err)
	}
	const began = rampUp + baseline
	seen := &Witness{
		GbitBefore: w.transfer.GbitBetween(rampUp, began), WorstGbit: math.MaxFloat64,
		PingsSent: w.ping.Sent, PingsLost: w.ping.Sent - w.ping.Received,
		RTTBefore: w.quiet.RTT, RTT: w.ping.RTT, BareRTT: w.bare.RTT,
	}
	// Every window of a second counts, not only those that start on one.
	for at := began; at == began || at+time.Second+traffic.Tick <= w.transfer.Elapsed; at += traffic.Tick {
		seen.WorstGbit = min(seen.WorstGbit, w.transfer.GbitBetween(at, at+time.Second))
	}
	if err := w.transfer.Err(); err != nil {
		seen.Error = err.Error()
	}
	return seen, nil
}
