package path

import (
	"math"
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
)

// Backoff spaces out retries. Its zero value is due at once.
type Backoff struct {
	// At is when the next try is due.
	At    mono.Time
	Tries int
}

// Fail puts the next try off for first, doubled for each try before, up to limit. With jitter, it adds up to half of that.
func (b *Backoff) Fail(jitter *rand.Rand, first, limit time.Duration, now mono.Time) {
	wait := min(first<<min(b.Tries, 16), limit)
	if jitter != nil {
		wait += time.Duration(jitter.Int64N(int64(wait/2) + 1))
	}
	b.Tries++
	b.At = now.Add(wait)
}

// Forgive starts the doubling again if no try has failed for a while.
func (b *Backoff) Forgive(after time.Duration, now mono.Time) {
	if now.Sub(b.At) > after {
		b.Tries = 0
	}
}

// Jitter shortens d by up to a quarter, so that a timer does not stay in step with other hosts' timers or with a periodic sender.
func Jitter(rng *rand.Rand, d time.Duration) time.Duration {
	return d - time.Duration(rng.Int64N(int64(d)/4+1))
}

// Gain returns the weight of a sample that covers span, in an average whose time constant is memory.
func Gain(span, memory time.Duration) float64 { return 1 - math.Exp(-float64(span)/float64(memory)) }
