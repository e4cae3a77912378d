package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// floodCases is the grid of which the table's untuned-peer is one cell.
func floodCases() (grid []Case) {
	for _, version := range binaries.Versions() {
		for _, streams := range []int{1, 8} {
			for _, congestion := range []string{"cubic", "bbr"} {
				for _, roundTrip := range []time.Duration{0, 20 * ms} {
					name := fmt.Sprintf("flood/%s/%d/%s/%dms", version, streams, congestion, roundTrip.Milliseconds())
					grid = append(grid, floodCase(name, version, streams, congestion, roundTrip))
				}
			}
		}
	}
	return grid
}

// floodCase sends to a Nebula with one reader and the kernel's default socket
// buffer, which holds about two super-packets.
func floodCase(name, version string, streams int, congestion string, roundTrip time.Duration) Case {
	return Case{
		Name:     name,
		About:    fmt.Sprintf("%d × %s to an untuned Nebula %s, round trip %v; no sender is tuned", streams, congestion, version, roundTrip),
		duration: 5 * time.Second, lab: lab.Options{Congestion: congestion, Path: lab.Path{Delay: roundTrip / 2}},
		oldPeer: version, untuned: true, workload: flood(streams),
	}
}

// flood counts loss as TCP does, so a packet that the sending daemon drops counts too.
func flood(streams int) workload {
	return func(ctx context.Context, t *trial) error {
		var g errgroup.Group
		var r *traffic.BulkResult
		t.transfer(ctx, &g, streams, &r)
		if err := g.Wait(); err != nil {
			return err
		}
		resent := float64(r.Retransmits)
		t.record(goodputFigure, r.Gbit)
		t.record("% resent", 100*resent/(resent+float64(t.review(r))/framedPayload))
		t.recordTime("stall ms", r.LongestStall)
		return nil
	}
}
