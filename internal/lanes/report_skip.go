package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

// Reports cannot wait for a rate cap, since a sender that misses one takes its path for dead. So a host
// whose cap they overrun asks to leave most of them out, and does so once the sender has agreed.

const (
	// overrunDebt is further ahead of its rate than packets that wait for a cap can put it.
	overrunDebt = 800 * time.Millisecond
	// skipTime is how long reports are then left out for, after each one.
	skipTime = 300 * time.Millisecond
)

// skipping is what a driver keeps in order to leave reports out.
type skipping struct {
	// overrun is the rate of the cap that was overrun, or 0. Fewer reports end the debt, so this lasts until the rate changes.
	overrun float64
	// next is when a tick may report again.
	next mono.Time
}

// wantsToSkip returns Hello.Skip.
func (k *driver) wantsToSkip(now mono.Time) bool {
	s := &k.skipping
	if rate, debt := k.tunnel.CapDebt(now); debt > overrunDebt {
		s.overrun = rate
	} else if rate != s.overrun {
		s.overrun = 0
	}
	return s.overrun != 0
}

// reportDelay returns how much later than usual the peer may report.
func (k *driver) reportDelay() time.Duration {
	if k.greeting.peer.Skip {
		return skipTime
	}
	return 0
}

// reportOrSkip is a tick's report. The ticks go on while one is owed.
func (k *driver) reportOrSkip(now mono.Time) {
	if k.greeting.own.Skip && k.greeting.peer.MaySkip && now < k.skipping.next {
		k.busy = k.busy || slices.ContainsFunc(k.lanes, func(l *lane) bool {
			p, ok := l.Received()
			return ok && l.isNews(p)
		})
		return
	}
	k.skipping.next = now.Add(skipTime)
	k.report(now)
}
