package shape

import (
	"math"
	"time"

	"laneway/internal/mono"
)

const (
	// A Smoother passes freeBurst bytes at once, and headroom times its flow's recent rate with no wait.
	freeBurst = 32 << 10
	headroom  = 1.25
	// Step is the least time between one release and the next. CUBIC leaves slow start if its acknowledgements come
	// under 2 ms apart for half a round trip, and on a fast path evenly spaced packets would make it do so far too soon.
	Step = 3 * time.Millisecond
	// rateSpans of the time over which it spreads a burst make the time constant of that rate.
	rateSpans = 8
)

// Smoother spreads one flow's bursts over a span of time. It sets no limit to the flow's rate: the more that
// waits, the faster it leaves. Its zero value is ready.
type Smoother struct {
	// rate is what has lately been offered, in bytes a second. credit is the bytes that may leave now, and held those that wait.
	rate, credit, held float64
	at                 mono.Time
}

func (s *Smoother) pace(span time.Duration) float64 { return headroom*s.rate + s.held/span.Seconds() }

func (s *Smoother) advance(span time.Duration, now mono.Time) {
	if now <= s.at.Add(Step) {
		return
	}
	elapsed := now.Sub(s.at).Seconds()
	s.credit = min(s.credit+elapsed*s.pace(span), s.held+freeBurst)
	s.rate *= math.Exp(-elapsed / (rateSpans * span.Seconds()))
	s.at = now
}

// Offer adds some bytes to those that wait.
func (s *Smoother) Offer(size int, span time.Duration, now mono.Time) {
	s.advance(span, now)
	s.rate, s.held = s.rate+float64(size)/(rateSpans*span.Seconds()), s.held+float64(size)
}

// Take reports whether the first bytes that wait may leave now, and if so counts them as gone.
func (s *Smoother) Take(size int, span time.Duration, now mono.Time) bool {
	if s.advance(span, now); s.credit < 0 {
		return false
	}
	s.credit, s.held = s.credit-float64(size), s.held-float64(size)
	return true
}

// Due returns when Take will next succeed.
func (s *Smoother) Due(span time.Duration) mono.Time {
	if s.credit >= 0 {
		return s.at
	}
	return s.at.Add(1 + max(Step, time.Duration(-s.credit/s.pace(span)*float64(time.Second))))
}
