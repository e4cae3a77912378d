package place

import "laneway/internal/mono"

// Inherit makes a new Flow heavy, with the lane that another process gave it.
func (f *Flow) Inherit(lane int, now mono.Time) { f.heavy = &member{lane: lane, born: now} }
