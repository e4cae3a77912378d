package lanes

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
)

// backoff spaces out retries. Its zero value is due at once.
type backoff struct {
	at    mono.Time
	tries int
}

// fail puts the next try off for first, doubled for each try before, up to limit, with jitter.
func (b *backoff) fail(jitter *rand.Rand, first, limit time.Duration, now mono.Time) {
	wait := min(first<<min(b.tries, 16), limit)
	b.tries++
	b.at = now.Add(wait + time.Duration(jitter.Int64N(int64(wait/2)+1)))
}

// bucket is a token bucket that may be overdrawn, or paid into. Its zero value is full after one fill.
type bucket[T ~int64] struct {
	level T
	at    mono.Time
}

// fill adds the income since the last call.
func (b *bucket[T]) fill(perSecond, depth T, now mono.Time) {
	income := T(float64(now.Sub(b.at)) * float64(perSecond) / float64(time.Second))
	if b.level = min(depth, b.level+income); income > 0 {
		b.at = now
	}
}
