package window_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

func TestTCPKeepsAFewMillisecondsQueuedForAShortPath(t *testing.T) {
	const ms, perMillisecond = time.Millisecond, 300_000
	for waited, want := range map[time.Duration]bool{2 * ms: false, 5 * ms: true} {
		var c window.Controller
		var q window.Queue
		signalled := false
		for i := range 200 {
			now := mono.Start.Add(time.Second + time.Duration(i)*ms)
			sample := window.Sample{Sent: now.Add(-3 * ms), Arrived: now.Add(-ms), RTT: 3 * ms, Backlogged: true}
			c.Update(window.Feedback{Sample: sample, Acked: perMillisecond, InFlight: 3 * perMillisecond}, now)
			signalled = q.Signals(&c, waited, 64<<10, int(waited/ms)*perMillisecond, now) || signalled
		}
		if signalled != want {
			t.Errorf("packets wait %v: signalled is %t, want %t", waited, signalled, want)
		}
	}
}
