package demo

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
)

const frameTime = 250 * time.Millisecond

// view shows the sender's lanes. On a terminal it redraws them in place. Elsewhere
// it prints a line of progress each second, and the lanes once.
type view struct {
	*demo
	dead [paths]atomic.Bool

	sent  map[int]uint64 // by lane, at the last frame
	lines int            // of the last frame
}

func newView(d *demo) *view { return &view{demo: d, sent: map[int]uint64{}} }

func (v *view) watch(ctx context.Context) error {
	start := time.Now()
	last := start
	// The last frame comes before the transfers end, so that it shows them running.
	frames := int((v.Duration - frameTime/2) / frameTime)
	for frame := range frames + 1 {
		select {
		case <-time.After(time.Until(start.Add(time.Duration(frame) * frameTime))):
		case <-ctx.Done():
			return ctx.Err()
		}
		status, err := v.daemons[0].API().Status(ctx)
		if err != nil {
			return fmt.Errorf("ask the sender for its lanes: %w", err)
		}
		now := time.Now()
		table, total := v.lanes(status, now.Sub(last))
		last = now
		if frame == 0 {
			continue // it only sets the counters' starting points
		}
		progress := fmt.Sprintf("  %s %4.1f s  %s sent%s\n", bar(float64(frame)/float64(frames), "·"), now.Sub(start).Seconds(), formatRate(total), v.deaths())
		if v.Live || frame == frames {
			v.draw(progress + table)
		} else if frame%int(time.Second/frameTime) == 0 {
			v.draw(progress)
		}
	}
	return nil
}

func (v *view) draw(frame string) {
	if v.Live && v.lines > 0 {
		fmt.Fprintf(v.Out, "\x1b[%dA\x1b[J", v.lines) // up, and clear from there
	}
	v.lines = strings.Count(frame, "\n")
	fmt.Fprint(v.Out, frame)
}

func (v *view) deaths() string {
	for path := range v.dead {
		if v.dead[path].Load() {
			return fmt.Sprintf(", path %d is dead", path)
		}
	}
	return ""
}

// lanes returns a row for each lane, and their summed rate since the last frame.
func (v *view) lanes(status *api.Status, elapsed time.Duration) (table string, total float64) {
	const row = "  %-4v  %-7s  %5v  %-6s  %5v  %12s  %s\n"
	table = fmt.Sprintf(row, "lane", "state", "port", "path", "flows", "rate", "")
	for _, peer := range status.Peers {
		for _, lane := range append([]api.Lane{peer.Base}, peer.Lanes...) {
			rate := float64(lane.TxBytes-min(lane.TxBytes, v.sent[lane.Number])) * 8 / elapsed.Seconds()
			v.sent[lane.Number], total = lane.TxBytes, total+rate
			name := fmt.Sprint(lane.Number)
			if lane.Number == 0 {
				name = "base"
			}
			table += fmt.Sprintf(row, name, lane.State, lane.LocalPort, v.pathOf(lane), lane.Flows, formatRate(rate), bar(rate/float64(v.Rate), ""))
		}
	}
	return table, total
}

func (v *view) pathOf(lane api.Lane) string {
	if !lane.Remote.IsValid() {
		return "-"
	}
	path := v.net.PathOf(netip.AddrPortFrom(v.net.Hosts[0].Underlay(), lane.LocalPort), lane.Remote)
	if v.dead[path].Load() {
		return fmt.Sprint(path, " dead")
	}
	return fmt.Sprint(path)
}

func bar(share float64, rest string) string {
	const width = 24
	full := int(min(share, 1)*width + 0.5)
	return strings.Repeat("█", full) + strings.Repeat(rest, width-full)
}

func formatRate(bits float64) string { return fmt.Sprintf("%5.2f Gbit/s", bits/float64(lab.Gbit)) }
