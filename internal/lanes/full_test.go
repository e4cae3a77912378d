package lanes_test

import (
	"slices"
	"testing"
	"time"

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

func TestALossyPathWithRoomIsNotFull(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms, Rate: 100e6, Queue: 20 * ms, Loss: 0.08}, func(s scene) {
		if n := s.readings(1, s.sendsOnAFullLane); n > 5 {
			s.Errorf("it is full in %d readings of 100", n)
		}
	})
}
