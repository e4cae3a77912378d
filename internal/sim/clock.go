package sim

import (
	"time"

	"laneway/internal/mono"
)

// Clock is a host's monotonic clock, which its receive stamps are on too. The zero Clock is the world's.
type Clock struct {
	Ahead time.Duration
	// Drift is the share by which it runs fast.
	Drift float64
}

// read returns what the clock shows at a time of the world's.
func (c Clock) read(t mono.Time) mono.Time {
	return t.Add(c.Ahead + time.Duration(c.Drift*float64(t-mono.Start)))
}

// when returns a time of the world's at which the clock has just reached a deadline.
func (c Clock) when(deadline mono.Time) mono.Time {
	if deadline == mono.Never {
		return mono.Never
	}
	t := deadline.Add(-c.Ahead)
	t -= mono.Time(c.Drift / (1 + c.Drift) * float64(t-mono.Start))
	for c.read(t) < deadline {
		t++
	}
	return t
}

// Suspend stops the daemon for d, and its monotonic clock with it.
func (h *Host) Suspend(d time.Duration) {
	h.Pause(d)
	h.Clock.Ahead -= d
	h.proc.clock = h.Clock
}
