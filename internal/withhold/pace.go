package withhold

import (
	"time"

	"laneway/internal/mono"
)

const (
	// firstSpacing gives the first flows time to become heavy, and so to leave the base, before many more follow.
	firstSpacing = 10 * time.Millisecond
	// The rate doubles over the first speedUp retries, and goes on rising. So a hundred take 0.7 s, and a thousand 2.4 s.
	speedUp = 100
)

// Pace spaces the retries that leave for one peer. Its zero value is ready. Only the thread that reviews may use it.
type Pace struct {
	next mono.Time
	sent int // since the last pause
}

// Turn is as in Sender.
func (p *Pace) Turn(now mono.Time) mono.Time {
	if now < p.next {
		return p.next
	}
	if now.Sub(p.next) > time.Second {
		p.sent = 0
	}
	p.next = now.Add(firstSpacing * speedUp / time.Duration(speedUp+p.sent))
	p.sent++
	return now
}
