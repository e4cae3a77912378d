package lanes_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/sim"
)

var shallow = sim.Link{Delay: 5 * ms, Rate: 20e6, Queue: 50 * ms}

func TestOnlyLastingQueuesAreBottlenecks(t *testing.T) {
	eachSeed(t, 8, shallow, func(s scene) {
		filling, light := []int{45, 55, 65, 75}, []int{15, 15, 15, 15}
		windows := slices.Clone(filling)
		s.start()
		s.windows(windows...)
		s.w.Run(5 * second)
		if n := s.status().Bottlenecks; n < 2 {
			s.Fatalf("transfers that fill their paths meet %d bottlenecks", n)
		}
		copy(windows, light)
		s.w.Run(6 * second)
		copy(windows, filling)
		full := func() int {
			return len(slices.DeleteFunc(s.status().Lanes, func(l lanes.LaneStatus) bool { return !l.Full || l.Flows == 0 }))
		}
		for start := s.w.Elapsed(); full() < 2 && s.w.Elapsed()-start < 5*second; {
			s.w.Run(20 * ms)
		}
		copy(windows, light)
		s.w.Run(300 * ms)
		if n := s.status().Bottlenecks; full() < 2 || n != 0 {
			s.Errorf("after a burst, %d lanes are full, at %d bottlenecks; want several, at none", full(), n)
		}
	})
}

// Equal windows keep the two queues equal, as BBR does.
func TestTwoEqualPathsAreNotSaidToBeOneBottleneck(t *testing.T) {
	eachSeed(t, 2, shallow, func(s scene) {
		s.start()
		flows := s.greedy(4)
		s.w.Run(3 * second)
		if got := s.measure(second, flows); float64(got.received)*size*8 < 1.5*shallow.Rate {
			s.Fatalf("%d packets in a second do not fill both paths", got.received)
		}
		tx, rx := s.status(), s.b.Peer(s.a).Lanes
		for _, bounds := range [][2]int{{tx.Bottlenecks, tx.MaxBottlenecks}, {rx.RxBottlenecks, rx.RxMaxBottlenecks}} {
			if least, most := bounds[0], bounds[1]; least < 1 || least > 2 || most < 2 || most > len(flows) {
				s.Errorf("two full paths count as %d to %d", least, most)
			}
		}
	})
}

func TestWanderingDelayOnLongPathsIsNoBottleneck(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms, Rate: 100e6, Queue: 20 * ms}, func(s scene) {
		s.start()
		s.windows(20, 20, 20, 20, 20, 20)
		s.w.Run(5 * second)
		for step := range 200 {
			for i := range s.w.Net.Links {
				wave := 1 + math.Sin(float64(step*(i+4))/100)
				s.w.Net.Links[i].Delay = 20*ms + time.Duration(wave*float64(700*time.Microsecond))
			}
			s.w.Run(50 * ms)
			if n := s.status().Bottlenecks; n > 1 {
				s.Fatalf("nearly idle paths count as %d bottlenecks", n)
			}
		}
	})
}
