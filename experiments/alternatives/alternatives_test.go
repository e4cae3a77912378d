package main

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
)

// The skew is long, so that even a slow machine puts more than 1,024 datagrams within it.
func TestEachDesignFailsInItsOwnWay(t *testing.T) {
	o := options{rate: 20e3, skew: 300 * time.Millisecond, duration: 600 * time.Millisecond}
	for name, want := range map[string]struct{ refuses, reorders bool }{
		"lanes": {}, "shared-1024": {refuses: true}, "shared-wide": {}, "spray": {reorders: true}, "spray-buffered": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := run(designs[slices.IndexFunc(designs, func(d design) bool { return d.name == name })], o)
			if err != nil {
				t.Fatal(err)
			}
			if r.delay.Count == 0 || r.refused > 0 != want.refuses || r.reordered > 0 != want.reorders {
				t.Errorf("%d arrived, %d were refused and %d reordered; want %+v", r.arrived, r.refused, r.reordered, want)
			}
		})
	}
}

func TestWindowAgreesWithTheProducts(t *testing.T) {
	ours, theirs := newWindow(order.WindowSize), new(order.Window)
	for i := range uint64(100_000) {
		seq := i + i*7919%10_000
		if got, want := ours.Accept(seq), theirs.Accept(seq); got != want {
			t.Fatalf("%d: got %v, want %v", seq, got, want)
		}
	}
}

func TestReorderBufferWaitsAtAGapThenGivesItUp(t *testing.T) {
	b := newReorderBuffer(time.Second)
	var got []uint64
	deliver := func(a *arrival) { got = append(got, a.counter) }
	for _, counter := range []uint64{4, 1, 0, 3} {
		b.add(&arrival{counter: counter, read: mono.Start}, deliver)
	}
	if b.release(mono.Start.Add(time.Second-1), deliver); !slices.Equal(got, []uint64{0, 1}) {
		t.Errorf("before the deadline, delivered %v", got)
	}
	if b.release(mono.Start.Add(time.Second), deliver); !slices.Equal(got, []uint64{0, 1, 3, 4}) {
		t.Errorf("at the deadline, delivered %v", got)
	}
	if b.add(&arrival{counter: 2, read: mono.Start}, deliver) {
		t.Error("took a datagram whose place was given up")
	}
}
