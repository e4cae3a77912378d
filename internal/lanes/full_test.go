package lanes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lanes"
	"laneway/internal/sim"
)

// readings starts TCP transfers from a to b, lets them settle, and counts the readings of a hundred of which is holds.
func (s scene) readings(transfers int, is func() bool) (n int) {
	s.start()
	for range transfers {
		s.w.AddTransfer(s.a, s.b, sim.TransferOptions{})
	}
	s.w.Run(4 * second)
	for range 100 {
		if s.w.Run(100 * ms); is() {
			n++
		}
	}
	return n
}

func anyLane(s *lanes.Status, is func(lanes.LaneStatus) bool) bool {
	return is(s.Base) || slices.ContainsFunc(s.Lanes, is)
}

func (s scene) sendsOnAFullLane() bool {
	return anyLane(s.status(), func(l lanes.LaneStatus) bool { return l.Full && l.Flows > 0 })
}

func TestASlowPathThatAWindowFillsIsFullAtBothEnds(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 100 * time.Microsecond, Jitter: 3 * ms, Rate: 10e6, Queue: 20 * ms}, func(s scene) {
		if n := s.readings(1, func() bool {
			return s.sendsOnAFullLane() && anyLane(s.b.Peer(s.a).Lanes, func(l lanes.LaneStatus) bool { return l.RxFull && l.RxFlows > 0 })
		}); n < 95 {
			s.Errorf("it is full in %d readings of 100", n)
		}
	})
}

func TestALossyPathDoesNotShowAsFull(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms, Rate: 100e6, Queue: 20 * ms, Loss: 0.08}, func(s scene) {
		if n := s.readings(1, s.sendsOnAFullLane); n > 5 {
			s.Errorf("it is full in %d readings of 100", n)
		}
	})
}

func TestALossyPathWithJitterIsNotFull(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms, Jitter: 5 * ms, Rate: 100e6, Queue: 20 * ms, Loss: 0.08}, func(s scene) {
		var symptom error
		if n := s.readings(1, s.sendsOnAFullLane); n > 5 {
			symptom = fmt.Errorf("it is full in %d readings of 100", n)
		}
		knownbug.Sometimes(s, "jitter-passes-for-a-full-path", symptom)
	})
}

func TestPathsThatTCPOverrunsAreBottlenecks(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms, Jitter: 3 * ms, Rate: 10e6, Queue: 10 * ms}, func(s scene) {
		s.a.Config.Lanes.Windows = false
		var symptom error
		if n := s.readings(8, func() bool { return s.status().Bottlenecks == 0 && s.status().TxLoss > 0 }); n > 0 {
			symptom = fmt.Errorf("%d readings of 100 show loss and no bottleneck", n)
		}
		knownbug.Sometimes(s, "overrun-buffer-passes-for-loss", symptom)
	})
}
