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

	transfer *traffic.BulkResult
	seen     Witness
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
	startPing := func(ctx context.Context, to netip.Addr, result *Pings) {
		w.group.Go(func() (err error) {
			*result, err = ping(ctx, from, f.Cores.Witness, to)
			return err
		})
	}
	traffic.Sleep(ctx, rampUp)
	calm, cancel := context.WithTimeout(ctx, baseline)
	defer cancel()
	startPing(calm, hub.Overlay, &w.seen.Before)
	<-calm.Done()
	startPing(ctx, hub.Overlay, &w.seen.During)
	startPing(ctx, hub.Underlay(), &w.seen.Bare)
	traffic.Sleep(ctx, poll) // for them to start
	return w, nil
}

func (w *witnessing) finish() (*Witness, error) {
	time.Sleep(aftermath)
	w.stop()
	if err := w.group.Wait(); err != nil {
		return nil, fmt.Errorf("the witness: %w", err)
	}
	const began = rampUp + baseline
	seen := &w.seen
	seen.GbitBefore, seen.WorstGbit = w.transfer.GbitBetween(rampUp, began), math.MaxFloat64
	// Every window of a second counts, not only those that start on one.
	for at := began; at == began || at+time.Second+traffic.Tick <= w.transfer.Elapsed; at += traffic.Tick {
		seen.WorstGbit = min(seen.WorstGbit, w.transfer.GbitBetween(at, at+time.Second))
	}
	if err := w.transfer.Err(); err != nil {
		seen.Error = err.Error()
	}
	return seen, nil
}
