package daemon

import (
	"time"

	"laneway/internal/mono"
)

const (
	// The control goroutine is behind once it has been busy for behindAfter more than it has made up by rests. Others then make its
	// system calls. That costs a wake-up, and makes the times of probes less exact, so it is far above any burst of a host that keeps up.
	behindAfter = 20 * time.Millisecond
	// A rest makes up for restWorth times its length. So a goroutine that is two thirds busy stays behind.
	restWorth = 2
)

// backlog judges whether the control goroutine is behind. Its zero value is ready.
type backlog struct {
	// debt is between 0 and twice behindAfter, as of at. Since then the goroutine has been resting, or not.
	debt    time.Duration
	at      mono.Time
	resting bool
}

// begin precedes each turn, and reports whether the goroutine is behind.
func (b *backlog) begin(now mono.Time) (behind bool) {
	if b.resting || b.at == 0 {
		b.debt, b.at = max(b.debt-restWorth*min(now.Sub(b.at), behindAfter), 0), now
	}
	return b.debt >= behindAfter
}

// end follows it. more says that the next will begin at once.
func (b *backlog) end(more bool, now mono.Time) {
	b.debt, b.at, b.resting = min(b.debt+now.Sub(b.at), 2*behindAfter), now, !more
}
