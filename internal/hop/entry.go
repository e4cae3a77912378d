// Package hop is the data path's state for one end of one hop of a relayed pair: whether a frame is passed on, is late, or is kept back.
//
// The type parameter T is what the data path knows an entry as. This package only hands it back.
package hop

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// formLife is how long after a change of form the network may still deliver frames of the last.
const formLife = 1500 * time.Millisecond

// Entry is ready once it has joined its peer's Ways.
type Entry[T any] struct {
	owner   T
	remote  atomic.Uint32
	handoff atomic.Pointer[handoff[T]] // nil until the first hold
	// newest is the highest counter of the frames that have been passed on, and from is where that one came from.
	// The lock of the hop's receiver guards them.
	newest uint64
	from   underlay.Path
	// laneForm says that the frames come as lane data, and formChanged is since when.
	// It changes when a Hello is heard, and no counter orders one form against the other.
	laneForm    atomic.Bool
	formChanged mono.Instant
	inner       innerTunnel
	way         *way[T]
}

// Frame is one that has come in Nebula's form.
type Frame struct {
	Counter uint64
	// Body is the datagram that it holds.
	Body  []byte
	From  underlay.Path
	Stamp mono.Time
	// Laneway says that the host which sealed it runs Laneway.
	Laneway bool
}

// SetRemote sets the index that our frames carry. Nothing is sent until it is set.
func (e *Entry[T]) SetRemote(i wire.Index) { e.remote.Store(uint32(i)) }

// Remote returns what SetRemote was last given.
func (e *Entry[T]) Remote() wire.Index { return wire.Index(e.remote.Load()) }

// Overtaken takes each frame that is to be passed on, and reports whether a later one may have been. The caller has locked the hop's receiver.
func (e *Entry[T]) Overtaken(f *Frame, now mono.Time) bool {
	return e.overtakenHere(f) || e.overtakenOnAnotherHop(f) || e.overtakenByForm(false, now)
}

// LaneFrameOvertaken is Overtaken for a frame that has come as lane data, and so in order among those.
func (e *Entry[T]) LaneFrameOvertaken(now mono.Time) bool { return e.overtakenByForm(true, now) }

// overtakenHere counts a Nebula's frame only if it came by another path, as its threads send those of different flows out of turn.
func (e *Entry[T]) overtakenHere(f *Frame) bool {
	if f.Counter < e.newest {
		return f.Laneway || f.From != e.from
	}
	e.newest, e.from = f.Counter, f.From
	return false
}

func (e *Entry[T]) overtakenByForm(lane bool, now mono.Time) bool {
	if e.laneForm.Load() == lane {
		return false
	}
	if changed := e.formChanged.Get(); changed != 0 && now.Sub(changed) < formLife {
		return true
	}
	e.formChanged.Touch(now)
	e.laneForm.Store(lane)
	return false
}
