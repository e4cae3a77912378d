package admit_test

import (
	"net/netip"
	"strings"
	"testing"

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
	b.Gate = admit.New(1, func(j admit.Job) { b.started = append(b.started, j) })
	b.Own(b.job(""))
	return b
}

func (b *bench) job(name string) admit.Job {
	return func() func(mono.Time) { return func(mono.Time) { b.order.WriteString(name) } }
}

func (b *bench) drain(t *testing.T) string {
	for len(b.started) > 0 {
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
	b.Lane(b.job("l"))
	for range 3 {
		b.Stranger(x, b.job("x"))
	}
	b.Stranger(y, b.job("y"))
	b.Own(b.job("o"))
	if got := b.drain(t); got != "oxyxxl" {
		t.Errorf("served %q", got)
	}
}

func TestEndlessStrangersDoNotKeepLanesShut(t *testing.T) {
	b := newBench()
	b.Lane(b.job("l"))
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
	for b.Lane(b.job("")) {
		taken++
	}
	if taken != admit.MaxStrangers+admit.MaxLanes {
		t.Errorf("%d jobs wait", taken)
	}
	b.drain(t)
}
