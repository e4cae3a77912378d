package lanes

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestOnlyPausesThatRecurLeaveALag(t *testing.T) {
	for pauses, lasts := range map[int]bool{1: false, 3: true} {
		var h hostLag
		now := mono.Start
		for range pauses {
			const pause, tunnels = 1500 * time.Millisecond, 120
			now = now.Add(pause + 100*time.Millisecond)
			for range tunnels {
				h.sample(pause, now)
			}
		}
		if delay := h.delay(now.Add(time.Second)); (delay > 0) != lasts {
			t.Errorf("a second after %d pauses, the delay is %v", pauses, delay)
		}
	}
}
