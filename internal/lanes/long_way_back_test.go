package lanes_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
)

// As TestSmallWindowGetsTheShortPath, but each window hears of an arrival only over the long path.
func TestSmallWindowGetsTheShortPathWithALongWayBack(t *testing.T) {
	const back = 20 * ms
	eachSeed(t, 2, queued, func(s scene) {
		s.w.Net.Links[1].Delay = back
		for s.w.Net.LinkOf(s.b.Listen(), s.a.Listen()) != 1 {
			s.w.Net.Rehash()
		}
		s.start()
		s.w.Run(100 * ms)
		flows := s.steady(s.a, s.b, 2, time.Microsecond)
		for i, window := range []int{200, 90} {
			f, heard := flows[i], 0
			var refill func()
			refill = func() {
				for f.Stop(); f.Sent-heard < window; {
					f.Send()
				}
				received := f.Received
				s.w.After(back, func() { heard = received })
				s.w.After(ms/4, refill)
			}
			refill()
		}
		s.w.Run(4 * second)
		got := s.measure(4*second, flows)
		filled := float64(got.received) / 4 / pathPackets
		if filled < 1 {
			s.Fatalf("2 transfers filled only %.2f paths", filled)
		}
		var symptom error
		if filled < 0.9*2 || got.moves > 2 {
			symptom = fmt.Errorf("2 transfers filled %.2f paths, with %d moves", filled, got.moves)
		}
		knownbug.Sometimes(s, "small-window-stays-on-a-long-path", symptom)
	})
}
