package admit_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mesh/admit"
	"laneway/internal/mono"
)

// bench is a Gate with one worker, which is busy until drain is called.
type bench struct {
	*admit.Gate
	started []admit.Job
	order   strings.Builder
}

func newBench() *bench {
	b := &bench{}
	b.Gate = admit.New(1, func(j admit.Job) { b.started = append(b.started, j) }, new(bound.Counts))
	b.Own(b.job(""))
	return b
}

func (b *bench) job(name string) admit.Job {
	return func() func(mono.Time) { return func(mono.Time) { b.order.WriteString(name) } }
}

func (b *bench) drain(t *testing.T) string {
	for len(b.started) > 0 || b.Deadline() != mono.Never {
		if len(b.started) == 0 {
			b.Tick(b.Deadline())
			continue
		}
		if len(b.started) > 1 {
			t.Fatalf("%d jobs run at once", len(b.started))
		}
		job := b.started[0]
		b.started = nil
		job()(mono.Start)
	}
	if b.Len() != 0 {
		t.Errorf("%d jobs are left", b.Len())
	}
	return b.order.String()
}

var x, y = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func TestOrderOfService(t *testing.T) {
	b := newBench()
	b.Lane(0, b.job("l"))
	for range 3 {
		b.Stranger(x, b.job("x"))
	}
	b.Stranger(y, b.job("y"))
	b.Own(b.job("o"))
	b.Reply(b.job("r"))
	if got := b.drain(t); got != "roxyxxl" {
		t.Errorf("served %q", got)
	}
}

func TestEndlessStrangersDoNotKeepLanesShut(t *testing.T) {
	b := newBench()
	b.Lane(0, b.job("l"))
	for range 100 {
		b.Stranger(x, b.job("x"))
	}
	if at := strings.Index(b.drain(t), "l"); at != 31 {
		t.Errorf("the lane was served after %d strangers", at)
	}
}

func TestOneSourceGetsHalfTheRoom(t *testing.T) {
	b := newBench()
	taken := 0
	for addr := netip.MustParseAddr("2001:db8::1"); b.HasRoom(addr); addr = addr.Next() {
		b.Stranger(addr, b.job(""))
		taken++
	}
	if taken != admit.MaxStrangers/2 || !b.HasRoom(y) {
		t.Errorf("one /64 took %d places", taken)
	}
	for addr := y; b.HasRoom(addr); addr = addr.Next() {
		b.Stranger(addr, b.job(""))
		taken++
	}
	for b.Lane(0, b.job("")) {
		taken++
	}
	if taken != admit.MaxStrangers+admit.MaxLanes {
		t.Errorf("%d jobs wait", taken)
	}
	b.drain(t)
}

func TestLanesArePacedAndBasesAreNot(t *testing.T) {
	var jobs []admit.Job
	g, now, done := admit.New(8, func(j admit.Job) { jobs = append(jobs, j) }, new(bound.Counts)), mono.Start, 0
	job := func() func(mono.Time) { return func(mono.Time) { done++ } }
	work := func() {
		for ; len(jobs) > 0; jobs = jobs[1:] {
			jobs[0]()(now)
		}
	}
	for range 900 {
		g.Lane(16, job)
	}
	if work(); done != 32 {
		t.Errorf("%d peers got their lanes at once", done)
	}
	for range 900 {
		g.Stranger(x, job)
	}
	if work(); done != 932+900/31 {
		t.Errorf("%d jobs are done, want every base handshake and a lane after each 31", done)
	}
	for g.Deadline() != mono.Never {
		now = max(now, g.Deadline())
		g.Tick(now)
		work()
	}
	if took := now.Sub(mono.Start); done != 1800 || (took-3*time.Second).Abs() > 200*time.Millisecond {
		t.Errorf("%d jobs took %v", done, took)
	}
}
