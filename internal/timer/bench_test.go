package timer_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

// BenchmarkFireAndSet has timers that each set themselves again, as those of a hub's peers do.
func BenchmarkFireAndSet(b *testing.B) {
	for _, count := range []int{10, 30000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var q timer.Queue
			for range count {
				var t *timer.Timer
				set := func(now mono.Time) { t.Set(now.Add(time.Second + rand.N(time.Second))) }
				t = q.New(set)
				set(0)
			}
			for b.Loop() {
				q.RunTurn(q.Deadline())
			}
		})
	}
}
