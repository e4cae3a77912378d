package compat_test

import (
	"testing"
	"time"
)

const (
	segmentSize = 1250
	// capacity is two segments a millisecond, in bytes a second.
	capacity = 2 * 1000 * segmentSize
)

// download has Nebula send at the path's capacity, and returns for what share of the time a limit stood.
// Every path back is as wayBack says, given whether a limit is holding the transfers below that capacity.
func (r *rig) download(d time.Duration, wayBack func(held bool) way) (limited float64) {
	for range d / ms {
		held := r.intake != 0 && r.intake < capacity
		for port := range ports {
			r.back[port] = wayBack(held)
		}
		for range 2 {
			r.receive(segmentSize)
			r.view.BytesIn += uint64(segmentSize * (1 - wayBack(held).loss))
		}
		if held {
			r.view.Refused++
		}
		if r.run(ms); r.intake != 0 {
			limited += float64(ms) / float64(d)
		}
	}
	return limited
}

var overflowing = way{loss: 0.08, queue: 20 * ms}

func TestTransfersThatOverflowTheirQueueAreHeldBelowIt(t *testing.T) {
	r := newRig(10 * ms)
	var all, overflowed int
	r.download(20*time.Second, func(held bool) way {
		if all++; held {
			return way{}
		}
		overflowed++
		return overflowing
	})
	if overflowed > all/4 || r.intake < 0.7*capacity || r.moves > 0 {
		t.Errorf("the queue overflowed %d%% of the time, the limit is %.2f of the path, and the tunnel moved %d times", 100*overflowed/all, r.intake/capacity, r.moves)
	}
	r.run(time.Minute)
	for range 4 {
		r.receive(100)
		r.run(time.Second)
	}
	if r.intake != 0 {
		t.Error("the limit has outlived the transfers")
	}
}

func TestLossWithNoQueueSetsNoLimit(t *testing.T) {
	if limited := newRig(10*ms).download(10*time.Second, func(bool) way { return way{loss: 0.08} }); limited > 0 {
		t.Errorf("a limit stood for %.2f of the time", limited)
	}
}

func TestLimitThatDoesNotHelpIsLifted(t *testing.T) {
	if limited := newRig(10*ms).download(30*time.Second, func(bool) way { return overflowing }); limited == 0 || limited > 0.25 {
		t.Errorf("a limit stood for %.2f of the time", limited)
	}
}

func TestOtherLossDoesNotWearALimitDown(t *testing.T) {
	for _, queue := range []time.Duration{0, 20 * ms} { // the second is someone else's
		r, lowest := newRig(10*ms), float64(capacity)
		r.download(time.Minute, func(held bool) way {
			if !held {
				return overflowing
			}
			lowest = min(lowest, r.intake)
			return way{loss: 0.013, queue: queue}
		})
		if floor := map[bool]float64{true: 0.7, false: 0.5}[queue == 0]; lowest < floor*capacity {
			t.Errorf("with a queue of %v, the limit fell to %.2f of the path", queue, lowest/capacity)
		}
	}
}
