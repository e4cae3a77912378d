package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func (t *trial) print() {
	line := t.String() + ":"
	for _, f := range t.figures {
		line += fmt.Sprintf("  %s %s", Number(f.value), f.name)
	}
	if t.failure != nil {
		line += fmt.Sprint("  FAILED: ", t.failure)
	}
	fmt.Fprintln(t.options.Progress, line)
	if t.options.Verbose {
		fmt.Fprint(t.options.Progress, t.details.String())
	}
}

func (t *trial) describe(what, text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(&t.details, "    %-22s %s\n", what, text)
}

// describeEach lists a figure for each of the first few items.
func describeEach[T any](t *trial, what string, items []T, most int, figure func(T) float64) {
	var words []string
	for _, item := range items[:min(len(items), most)] {
		words = append(words, Number(figure(item)))
	}
	t.describe(what, strings.Join(words, " "))
}

func gbit[T int64 | uint64](bytes T, seconds float64) float64 {
	return float64(bytes) * 8 / 1e9 / seconds
}

func (t *trial) describeTransfers(r *traffic.BulkResult) {
	describeEach(t, "Gbit/s by 100 ms", r.Timeline, 600, func(b int64) float64 { return gbit(b, traffic.Tick.Seconds()) })
	describeEach(t, "Gbit/s by stream", r.Streams, 32, func(s traffic.StreamResult) float64 { return gbit(s.Received, s.Elapsed.Seconds()) })
	describeEach(t, "retransmits by stream", r.Streams, 32, func(s traffic.StreamResult) float64 { return float64(s.Retransmits) })
}

func (t *trial) describeNetwork(ctx context.Context) error {
	if !t.options.Verbose {
		return nil
	}
	for i, name := range []string{"forward", "reverse"} {
		paths, err := t.net.Counters(lab.Forward << i)
		if err != nil {
			return err
		}
		describeEach(t, name+" Gbit/s by path", paths, len(paths), func(c lab.Counters) float64 { return gbit(c.Delivered, t.duration.Seconds()) })
		describeEach(t, name+" % lost by path", paths, len(paths), func(c lab.Counters) float64 {
			return 100 * max(0, float64(c.Bytes)-float64(c.Delivered)) / float64(max(c.Bytes, 1))
		})
	}
	if err := t.describeTCP(); err != nil {
		return err
	}
	describeEach(t, "cores by daemon", t.daemons, len(t.daemons), func(d *lab.Daemon) float64 {
		used, _ := d.Process().CPUTime() // a death is reported as a failure
		return used.Seconds() / t.duration.Seconds()
	})
	for _, d := range t.laneways[:min(len(t.laneways), 2)] {
		status, err := d.API().Status(ctx)
		if err != nil {
			t.describe(d.Host.Name, err.Error())
			continue
		}
		maps.DeleteFunc(status.Drops, func(_ string, n uint64) bool { return n == 0 })
		t.describe(d.Host.Name+" drops", strings.TrimPrefix(fmt.Sprint(status.Drops), "map"))
		for _, peer := range status.Peers[:min(len(status.Peers), 1)] {
			var paths []int
			for _, lane := range peer.Lanes {
				paths = append(paths, t.net.PathOf(netip.AddrPortFrom(d.Host.Underlay(), lane.LocalPort), lane.Remote))
			}
			t.describe(d.Host.Name+" path by lane", fmt.Sprint(paths))
		}
	}
	return nil
}

// describeTCP shows how the first host's slow starts ended, and what its TCP took for loss.
func (t *trial) describeTCP() error {
	return t.net.Hosts[0].Do(func() error {
		text, err := os.ReadFile("/proc/thread-self/net/netstat")
		lines := strings.Split(string(text), "\n")
		if err != nil || len(lines) < 2 {
			return err
		}
		var words []string
		names, values := strings.Fields(lines[0]), strings.Fields(lines[1])
		for i, name := range names[:min(len(names), len(values))] {
			for _, kind := range []string{"Hystart", "Recovery", "Timeouts", "Reorder", "Undo"} {
				if strings.Contains(name, kind) && values[i] != "0" {
					words = append(words, strings.TrimPrefix(name, "TCP")+" "+values[i])
				}
			}
		}
		t.describe("the first host's TCP", strings.Join(words, ", "))
		return nil
	})
}

// keep writes one of a daemon's files under KeepLogs.
func (t *trial) keep(d *lab.Daemon, suffix string, data []byte) error {
	dir := filepath.Join(t.options.KeepLogs, fmt.Sprintf("%s-%s-%d", t.Name, t.subject.Name, t.seed))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, d.Host.Name+suffix), data, 0o644)
}

func (t *trial) keepLogs() error {
	if t.options.KeepLogs == "" {
		return nil
	}
	for _, d := range t.daemons {
		config, err := os.ReadFile(d.ConfigPath())
		if err = cmp.Or(err, t.keep(d, ".yml", config), t.keep(d, ".log", []byte(d.Log()))); err != nil {
			return err
		}
	}
	for _, d := range t.laneways {
		if status, err := d.API().Status(context.Background()); err == nil { // the log tells of one that died
			text, err := json.MarshalIndent(status, "", "  ")
			if err = cmp.Or(err, t.keep(d, ".json", text)); err != nil {
				return err
			}
		}
	}
	return nil
}

// profile takes the first two daemons' CPU profiles while the workload runs.
func (t *trial) profile(ctx context.Context, g *errgroup.Group) {
	if !t.options.Profile {
		return
	}
	for _, d := range t.laneways[:min(len(t.laneways), 2)] {
		g.Go(func() error {
			data, err := d.API().Profile(ctx, "cpu", t.duration)
			if err != nil {
				return err
			}
			return t.keep(d, ".pprof", data)
		})
	}
}
