package compat

import (
	"time"

	"laneway/internal/mono"
)

// HeldDown returns how much longer data is kept off the listen port's path.
func (w *Monitor) HeldDown(now mono.Time) time.Duration { return max(0, w.failback.heldDown.Sub(now)) }

// HoldDown takes what HeldDown returned in another process.
func (w *Monitor) HoldDown(left time.Duration, now mono.Time) {
	if left > 0 {
		w.failback.heldDown = now.Add(min(left, holdDown))
	}
}
