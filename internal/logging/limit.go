package logging

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	burst       = 60 // enough for every warning about one configuration
	perSecond   = 1
	maxMessages = 1024 // messages are constants, so only a bug gets here; further ones share one bucket
)

// limiter keeps a token bucket for each message, so that a flood of one cannot hide the others.
type limiter struct {
	buckets map[string]*bucket
}

type bucket struct {
	tokens     *rate.Limiter
	suppressed int
}

// allow reports whether to write a message, and if so, how many like it were dropped since the last.
func (l *limiter) allow(message string, now time.Time) (ok bool, suppressed int) {
	if l.buckets[message] == nil && len(l.buckets) >= maxMessages {
		message = ""
	}
	b := l.buckets[message]
	if b == nil {
		if l.buckets == nil {
			l.buckets = map[string]*bucket{}
		}
		b = &bucket{tokens: rate.NewLimiter(perSecond, burst)}
		l.buckets[message] = b
	}
	if !b.tokens.AllowN(now, 1) {
		b.suppressed++
		return false, 0
	}
	suppressed, b.suppressed = b.suppressed, 0
	return true, suppressed
}
