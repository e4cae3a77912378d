package schedule

import (
	"time"

	"laneway/internal/mono"
)

// evidence is for how much longer a sign has been seen than not. Lanes and NAT sessions stay once they are opened,
// and a host's stall or a burst of loss can fake any sign for a moment, so they wait for one that has lasted.
type evidence struct {
	weight time.Duration
	looked mono.Time
}

// note takes one look. That stands for the time since the last, up to some limit.
func (e *evidence) note(seen bool, limit time.Duration, now mono.Time) {
	span := min(now.Sub(e.looked), limit)
	if e.looked = now; !seen {
		span = -span
	}
	e.weight = min(max(e.weight+span, 0), 2*lasting)
}

func (e *evidence) lasts() bool { return e.weight >= lasting }
