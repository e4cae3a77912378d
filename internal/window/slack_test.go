package window

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestAQueueStandsAtTheSenderIfAShortPathHasNoRoomForOne(t *testing.T) {
	for depth, want := range map[time.Duration]bool{noise: false, 5 * time.Millisecond: true} {
		c := Controller{state: steady, rate: 300e6, overflowing: overflowEpochs}
		c.delays.smoothed, c.queue.depth = time.Millisecond, depth
		var q Queue
		signalled := false
		for i := range 100 {
			now := mono.Start.Add(time.Duration(i) * time.Millisecond)
			signalled = signalled || q.Signals(&c, queueTarget/2, superPacket, 20*superPacket, now)
		}
		if signalled != want {
			t.Errorf("on a path that overflows at %v, a wait of %v slows TCP: %t", depth, queueTarget/2, signalled)
		}
	}
}
