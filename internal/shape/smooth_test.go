package shape_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/shape"
)

// smooth offers packets of 64 kB at some times, and returns when each leaves.
func smooth(span time.Duration, offers []time.Duration) (left []time.Duration) {
	const size = 64000
	var s shape.Smoother
	offered := 0
	for at := time.Duration(0); len(left) < len(offers); at += 100 * time.Microsecond {
		now := mono.Start.Add(at)
		for ; offered < len(offers) && offers[offered] <= at; offered++ {
			s.Offer(size, span, now)
		}
		for len(left) < offered && s.Take(size, span, now) {
			left = append(left, at)
		}
	}
	return left
}

func TestABurstOfAnySizeIsSpreadOverAFewSpans(t *testing.T) {
	const span = 8 * time.Millisecond
	for _, packets := range []int{10, 100, 10000} {
		left := smooth(span, make([]time.Duration, packets))
		if half, last := left[packets/2], left[packets-1]; left[0] != 0 || half < shape.Step || last > 4*span {
			t.Errorf("of %d packets the first left after %v, half after %v and the last after %v", packets, left[0], half, last)
		}
	}
}

func TestASteadyFlowSoonStopsWaiting(t *testing.T) {
	var offers []time.Duration
	for i := range 500 {
		offers = append(offers, time.Duration(i)*4*time.Millisecond)
	}
	if left := smooth(8*time.Millisecond, offers); left[499] != offers[499] {
		t.Errorf("the last packet waited %v", left[499]-offers[499])
	}
}
