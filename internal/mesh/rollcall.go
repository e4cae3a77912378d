package mesh

import (
	"slices"
	"time"

	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
)

const (
	// A roll call takes rollBatch tunnels each rollGap, which is 500 a second.
	rollBatch = 8
	rollGap   = 16 * time.Millisecond
	// rollRest follows each.
	rollRest = 2 * time.Second
	// rollMemory leaves out tunnels that have been idle for so long, since a test keeps either end from dropping them as inactive.
	rollMemory = 10 * time.Minute
)

// rollCall checks the idle tunnels to stock peers once some path is known to have died.
// Such a peer cannot leave a dead path by itself, and if it spoke first there we would not hear it.
type rollCall struct {
	*local
	table *table
	pilot *pilot

	timer *timer.Timer
	due   []*tunnel
	// wanted says that a path has died since the last call began, and rested is when the next may.
	wanted bool
	rested mono.Time
}

// want takes the news that a path has died.
func (r *rollCall) want(now mono.Time) {
	r.wanted = true
	if !r.timer.Armed() {
		r.timer.Set(max(now, r.rested))
	}
}

func (r *rollCall) next(now mono.Time) {
	if len(r.due) == 0 {
		r.wanted = false
		r.due = slices.DeleteFunc(r.table.all(), func(t *tunnel) bool { return !r.unwatched(t, now) })
	}
	n := min(rollBatch, len(r.due))
	for _, t := range r.due[:n] {
		if r.unwatched(t, now) {
			r.pilot.insist(t, now)
		}
	}
	r.due = r.due[n:]
	switch {
	case len(r.due) == 0:
		r.due, r.rested = nil, now.Add(rollRest)
		if r.wanted {
			r.timer.Set(r.rested)
		}
	case r.carrying.Crowded(now): // more tests might only add to a queue
		r.timer.Set(now.Add(rollRest))
	default:
		r.timer.Set(now.Add(rollGap))
	}
}

// unwatched reports whether t goes straight to a stock peer, and has carried data lately but is not being tested.
func (r *rollCall) unwatched(t *tunnel, now mono.Time) bool {
	if t.stage != live || !t.primary() || t.Laneway() || t.relayed() || t.course.step.Armed() {
		return false
	}
	memory, act := rollMemory, t.Activity()
	if r.cfg.Tunnels.DropInactive {
		memory = min(memory, r.cfg.Tunnels.InactivityTimeout)
	}
	return max(act.DataHeard, act.DataSpoke) != 0 && flowing(act, memory, now)
}
