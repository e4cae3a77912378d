package hop

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Newest returns the highest counter of the frames that e has passed on.
func (e *Entry[T]) Newest() uint64 { return e.newest }

// Inherit takes what Newest returned in another process.
func (e *Entry[T]) Inherit(newest uint64) { e.newest = newest }

// SaveInner returns what InheritInner needs in another process.
func (e *Entry[T]) SaveInner(now mono.Time) handover.Inner {
	inner := e.Inner()
	return handover.Inner{Index: uint32(inner.Index), Called: inner.Called, DataAge: e.inner.data.Age(now)}
}

// InheritInner takes what SaveInner returned.
func (e *Entry[T]) InheritInner(saved handover.Inner, now mono.Time) {
	if saved.Index != 0 {
		e.SetInner(Inner{Index: wire.Index(saved.Index), Called: saved.Called})
		e.inner.data.SetAge(saved.DataAge, now)
	}
}

// InheritHeld follows BeginHold, and takes what Held returned in another process.
func (e *Entry[T]) InheritHeld(datagrams [][]byte) { e.handoff.Load().held = datagrams }
