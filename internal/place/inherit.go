package place

import "laneway/internal/mono"

// Inherit makes a new Flow heavy, with the lane that another process gave it.
func (f *Flow) Inherit(lane int, now mono.Time) { f.heavy = &member{lane: lane, born: now} }

// Share returns what picks a light flow's lane, for InheritLight in another process.
func (f *Flow) Share() uint32 { return f.share }

// InheritLight makes a Flow one that has begun already, so that it keeps its lane while light flows are spread.
func (f *Flow) InheritLight(share uint32, now mono.Time) { f.share, f.since = share, now }
