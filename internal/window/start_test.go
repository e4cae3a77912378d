package window

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

// Two samples that arrive far apart look like a slow bottleneck, but the rest of the flight shows that there is none.
func TestAPauseDoesNotEndTheStartAtATinyWindow(t *testing.T) {
	const ms, rtt = time.Millisecond, 300 * time.Millisecond
	for name, pausedFrom := range map[string]int{"in the first flight": 2, "after some rounds": 1500} {
		var c Controller
		for i := range pausedFrom + 700 {
			sent, late := mono.Start.Add(time.Duration(i)*ms), time.Duration(0)
			if i == pausedFrom {
				late = 40 * ms
			} else if i > pausedFrom {
				late = max(0, time.Duration(50+pausedFrom-i)*ms)
			}
			now := sent.Add(rtt + late)
			c.Update(Feedback{Sample: Sample{Sent: sent, Arrived: now, RTT: rtt + late}, Acked: 300, InFlight: 90000}, now)
		}
		if c.Window() < 90000 {
			t.Errorf("%s: the window is %d, on a path that has carried 90000 in each round trip", name, c.Window())
		}
	}
}
