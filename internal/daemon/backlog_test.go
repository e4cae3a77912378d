package daemon

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestOnlyAGoroutineThatIsMostlyBusyStaysBehind(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		turn, rest time.Duration
		want       bool
	}{{ms, 0, true}, {4 * ms, ms, true}, {ms, ms, false}, {10 * ms, 10 * ms, false}, {time.Second, time.Second, false}} {
		var b backlog
		now := mono.Start.Add(time.Hour)
		for range 100 {
			b.begin(now)
			b.end(c.rest == 0, now.Add(c.turn))
			now = now.Add(c.turn + c.rest)
		}
		if got := b.begin(now); got != c.want {
			t.Errorf("turns of %v and rests of %v: behind is %v", c.turn, c.rest, got)
		}
	}
}
