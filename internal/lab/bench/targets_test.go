package bench

import (
	"context"
	"testing"
	"time"

	"laneway/internal/lab"
)

// Each case runs briefly on slow paths, and must give the figure that it exists for.
func TestCasesReportTheirOwnFigure(t *testing.T) {
	subject, err := ParseSubject("laneway")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]struct {
		figure  string
		lighter workload
	}{
		"conns/2/loss":   {figure: "% of one link"},
		"share/2ms/4v4":  {figure: "others, % of equal"},
		"recovery":       {figure: "ms to 95%"},
		"relay2":         {figure: "% of capacity"},
		"nat-sessions":   {figure: "NAT sessions"},
		"busy/16/shaped": {figure: "server's cores"},
		"files80":        {"s to the end", files{count: 4, atOnce: 2, size: 50_000}.run},
		"nat-gateway":    {"Gbit/CPU-s", fromBehindGateway(2, 5)},
		"gateway-flows":  {"TCP answered/s", manyFlows{held: 400, opened: 100}.run},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cases, err := Select([]string{name})
			if err != nil {
				t.Fatal(err)
			}
			c := &cases[0]
			if !c.server { // whose files are too large for slow paths
				c.lab.Path.Rate = 20 * lab.Mbit
			}
			c.lab.Hosts, c.apart, c.server = min(c.lab.Hosts, 3), false, false
			if want.lighter != nil {
				c.workload = want.lighter
			}
			report, err := Run(t.Context(), Options{Cases: cases, Subjects: []Subject{subject}, Seeds: []uint64{1}, Duration: time.Second, Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			if row := report.Cases[0].Rows[0]; len(row.Failures) > 0 || row.metric(want.figure).Median <= 0 {
				t.Errorf("want %q in %+v", want.figure, row)
			}
		})
	}
}

func TestOneLinkHasThePathsTotalAndNoLoss(t *testing.T) {
	for name, want := range map[string]lab.Path{
		"conns/1/loss":     {Rate: 800 * lab.Mbit, Delay: 5 * ms, Queue: 20 * ms},
		"conns/1/unequal":  {Rate: 800 * lab.Mbit, Delay: 5 * ms, Queue: 20 * ms},
		"conns/1/flow-cap": {Rate: 800 * lab.Mbit, Delay: 5 * ms, Queue: 20 * ms},
		"conns/1/cross":    {Rate: 800 * lab.Mbit, Delay: 5 * ms, Queue: 20 * ms, Cross: 200 * lab.Mbit},
		"conns/1/spread":   {Rate: 800 * lab.Mbit, Delay: 20500 * time.Microsecond, Queue: 20 * ms},
	} {
		cases, err := Select([]string{name})
		if err != nil {
			t.Fatal(err)
		}
		y := cases[0].yardstick
		got := y.conditions(0)
		if got.Delay = got.Delay.Round(time.Microsecond); got != want || y.lab.Paths != 1 || y.lab.FlowCap != 0 {
			t.Errorf("%s: the yardstick is %+v in %+v", name, got, y.lab)
		}
	}
}

func TestThrottlingSparesAFlowsFirstBytes(t *testing.T) {
	t.Parallel()
	for after, throttled := range map[uint64]bool{10_000: true, 10_000_000: false} {
		c := Case{duration: 300 * ms, workload: datagrams{flows: 1, size: 1000, rate: 1000}.run}
		c.prepare = func(_ context.Context, tr *trial) error { return tr.net.Hosts[1].ThrottleFlows(after, 0.1*lab.Mbit) }
		report, err := Run(t.Context(), Options{Cases: []Case{c}, Subjects: []Subject{{}}, Seeds: []uint64{1}, Progress: t.Output()})
		if err != nil {
			t.Fatal(err)
		}
		if lost := report.Cases[0].Rows[0].metric("% lost").Median; lost > 50 != throttled {
			t.Errorf("with throttling after %d bytes, %v%% was lost", after, lost)
		}
	}
}
