package mesh

import (
	"slices"
	"time"

	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
)

const (
	// A roll call takes callBatch tunnels each callGap, which is 500 a second.
	callBatch = 8
	callGap   = 16 * time.Millisecond
	// callRest follows each.
	callRest = 2 * time.Second
	// callMemory leaves out tunnels that have been idle for so long, which Nebula may be about to drop as inactive.
	callMemory = 10 * time.Minute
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
	if r.wanted = true; !r.timer.Armed() {
		r.timer.Set(max(now, r.rested))
	}
}

func (r *rollCall) next(now mono.Time) {
	if r.due == nil {
		r.wanted, r.due = false, slices.DeleteFunc(r.table.all(), func(t *tunnel) bool { return !asleep(t, now) })
	}
	batch := r.due[:min(callBatch, len(r.due))]
	for _, t := range batch {
		if asleep(t, now) {
			r.pilot.insist(t, now)
		}
	}
	// When many stay silent and no path is to blame, more tests would only add to a queue.
	if r.due = r.due[len(batch):]; len(r.due) > 0 && !r.carrying.Crowded(now) {
		r.timer.Set(now.Add(callGap))
		return
	}
	if r.due, r.rested = nil, now.Add(callRest); r.wanted {
		r.timer.Set(r.rested)
	}
}

// asleep reports whether t goes straight to a stock peer, and has carried data lately but is not being watched.
func asleep(t *tunnel, now mono.Time) bool {
	if t.stage != live || !t.primary() || t.Laneway() || t.relayed() || t.course.step.Armed() {
		return false
	}
	act := t.Activity()
	return max(act.DataHeard, act.DataSpoke) != 0 && flowing(act, callMemory, now)
}
