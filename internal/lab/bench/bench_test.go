package bench

import (
	"context"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/farm"
	"laneway/internal/lab/traffic"
)

func TestCapacityOfTheMainCase(t *testing.T) {
	main := trial{Case: Cases()[0], net: &lab.Lab{Options: lab.Options{Paths: 8}}}
	if got := main.capacity(); math.Abs(got-18.34) > 0.01 {
		t.Fatalf("capacity is %v Gbit/s, want 18.34", got)
	}
}

func TestTableShowsMedianAndRange(t *testing.T) {
	row := Row{Subject: "a"}
	for _, v := range []float64{9, 1, 2.5, 120} {
		row.add(&trial{figures: []figure{{"Gbit/s", v}}})
	}
	row.add(&trial{seed: 7, failure: io.ErrUnexpectedEOF})
	report := Report{Cases: []CaseReport{{Name: "main", Rows: []Row{row, {Subject: "b"}}}}}
	var out strings.Builder
	if err := report.WriteTable(&out); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"a   5.75 (1–120)", "b   -", "FAILED a, seed 7: unexpected EOF"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestBadNamesAreExplained(t *testing.T) {
	if _, err := Select([]string{"mian"}); err == nil || !strings.Contains(err.Error(), "main-bbr") {
		t.Errorf("an unknown case gave %v, want the list of cases", err)
	}
	for _, text := range []string{"nebula", "=sh", "x=" + filepath.Join(t.TempDir(), "absent")} {
		if _, err := ParseSubject(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

// Each workload runs on slow paths, to keep the test light.
func TestWorkloadsReportFiguresForEachSubject(t *testing.T) {
	cases, err := Select([]string{"main", "both-ways", "cold", "path-death", "rpc-bulk", "stall", "reroute", "nic-silent"})
	if err != nil {
		t.Fatal(err)
	}
	var subjects []Subject
	for _, name := range []string{"bare", "stock"} {
		s, err := ParseSubject(name)
		if err != nil {
			t.Fatal(err)
		}
		subjects = append(subjects, s)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			c.lab.Path.Rate = 20 * lab.Mbit
			logs := t.TempDir()
			report, err := Run(t.Context(), Options{
				Cases: []Case{c}, Subjects: subjects, Seeds: []uint64{1}, Duration: 500 * time.Millisecond,
				Progress: t.Output(), Verbose: true, KeepLogs: logs,
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, row := range report.Cases[0].Rows {
				if len(row.Failures) > 0 || len(row.Metrics) < 2 {
					t.Errorf("%+v", row)
				}
			}
			if _, err := os.Stat(filepath.Join(logs, c.Name+"-stock-1", "host1.log")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestIdealTakesWideFreePathsFirstAndThenEvensShares(t *testing.T) {
	a := assignment{flows: make([]int, 4), paths: []lab.Path{{Rate: 10}, {Rate: 100, Cross: 60}, {Rate: 90, Delay: ms}, {Rate: 90}}}
	var got []int
	for range 7 {
		got = append(got, a.take())
	}
	if want := []int{3, 2, 1, 0, 3, 2, 3}; !slices.Equal(got, want) {
		t.Fatalf("flows went to paths %v, want %v", got, want)
	}
}

func TestIdealPutsOneFlowOnEachPathBothWays(t *testing.T) {
	t.Parallel()
	c := Case{Name: "pinned", duration: 300 * ms, lab: plain(6, 20*lab.Mbit, ms, 0), workload: func(ctx context.Context, tr *trial) error {
		r, err := traffic.Bulk(ctx, tr.end(0), tr.end(1), traffic.BulkOptions{Streams: 6, Bytes: 100_000})
		if err != nil {
			return err
		}
		counters, err := tr.bothCounters()
		for path, there := range counters[0] {
			if back := counters[1][path]; there.Delivered < 100_000 || back.Delivered == 0 || r.Err() != nil {
				t.Errorf("path %d carried %d bytes, and %d back: %v", path, there.Delivered, back.Delivered, r.Err())
			}
		}
		return err
	}}
	if _, err := Run(t.Context(), Options{Cases: []Case{c}, Subjects: []Subject{{Ideal: true}}, Seeds: []uint64{lab.FreshSeed()}, Progress: t.Output()}); err != nil {
		t.Fatal(err)
	}
}

func TestASeedAlwaysDrawsOneNetworkWithinTheLimits(t *testing.T) {
	sizes := map[int]bool{}
	for seed := range uint64(2000) {
		var c, again Case
		if a, b := drawNetwork(&c, seed), drawNetwork(&again, seed); a != b || c.path(0) != again.path(0) {
			t.Fatalf("seed %d drew %q and %q", seed, a, b)
		}
		var sum lab.Rate
		for i := range c.lab.Paths {
			if sum += c.path(i).Rate; c.path(i).Delay > 40*ms || sum > mostRate {
				t.Fatalf("seed %d drew %+v, and %v so far", seed, c.path(i), sum)
			}
		}
		sizes[c.lab.Paths] = true
	}
	if len(sizes) != 31 || !sizes[2] || !sizes[32] {
		t.Errorf("the numbers of paths were %v, want 2 to 32", sizes)
	}
}

func TestMergedRunsGiveSharesBySeed(t *testing.T) {
	subjects := []Subject{{Name: "laneway", Laneway: true}, {Name: "ideal", Ideal: true}}
	var all Report
	run := func(seed uint64) error {
		c := CaseReport{Name: "random", Rows: []Row{{Subject: "laneway"}, {Subject: "ideal"}}}
		c.Rows[0].add(&trial{seed: seed, figures: []figure{{goodputFigure, float64(seed * seed)}}})
		c.Rows[1].add(&trial{seed: seed, figures: []figure{{goodputFigure, float64(100 * seed)}}})
		c.compare(subjects, seed)
		return all.Merge(&Report{Subjects: subjects, Seeds: []uint64{seed}, Cases: []CaseReport{c}})
	}
	for seed := range uint64(100) {
		if err := run(100 - seed); err != nil {
			t.Fatal(err)
		}
	}
	if got, want := all.Cases[0].Rows[0].cell("% of ideal"), "50.5 (1–100, p5 5)"; got != want {
		t.Errorf("the share of the ideal is %q, want %q", got, want)
	}
	if err := run(7); err == nil || !strings.Contains(err.Error(), "seed 7") {
		t.Errorf("a repeated seed gave %v", err)
	}
}

func TestStarvationIsTheLongestSpellBelowTheFloor(t *testing.T) {
	const fed = 1e6
	timeline := slices.Concat(make([]int64, 10), slices.Repeat([]int64{fed}, 5), make([]int64, 8), slices.Repeat([]int64{fed}, 7))
	tr := trial{Case: Case{warmUp: time.Second, duration: 3 * time.Second}}
	if got := tr.longestBelow(&traffic.BulkResult{Streams: []traffic.StreamResult{{Timeline: timeline}}}, lab.Mbit); got != 800*ms {
		t.Fatalf("starved for %v, want 800 ms", got)
	}
}

func TestIdealFillsALeafAndSpineFabric(t *testing.T) {
	t.Parallel()
	c := Case{Name: "spine", duration: time.Second, workload: func(ctx context.Context, tr *trial) error {
		err := runFarm(ctx, tr)
		counters, _ := tr.net.Counters(lab.Forward)
		if slices.ContainsFunc(counters, func(c lab.Counters) bool { return c.Delivered < 10_000 }) {
			t.Errorf("the paths carried %+v", counters)
		}
		return err
	}}
	f := farm.LeafAndSpine(4, 1)
	f.Rates = slices.Repeat([]float64{5e6}, 8)
	c.useFarm(f)
	report, err := Run(t.Context(), Options{Cases: []Case{c}, Subjects: []Subject{{Ideal: true}}, Seeds: []uint64{lab.FreshSeed()}, Progress: t.Output()})
	if err != nil || report.Failures() > 0 {
		t.Fatal(err, report)
	}
}

func TestMPTCPSpreadsOneTransferOverSeveralPaths(t *testing.T) {
	t.Parallel()
	c := Case{Name: "subflows", duration: time.Second, lab: plain(32, 10*lab.Mbit, ms, 20*ms), workload: func(ctx context.Context, tr *trial) error {
		if err := bulk(1)(ctx, tr); err != nil {
			return err
		}
		counters, err := tr.net.Counters(lab.Forward)
		if used := len(slices.DeleteFunc(counters, func(c lab.Counters) bool { return c.Delivered < 10_000 })); used < 3 {
			t.Errorf("%d paths were used", used)
		}
		return err
	}}
	report, err := Run(t.Context(), Options{Cases: []Case{c}, Subjects: []Subject{{Name: "mptcp", MPTCP: true}}, Seeds: []uint64{1}, Progress: t.Output()})
	if err != nil || report.Failures() > 0 {
		t.Fatal(err, report)
	}
}
