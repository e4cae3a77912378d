// Package turn puts work that threads finish in any order through one serial
// step in the order it was begun, without any thread having to wait for another.
// It also lists the work that waits for a time.
package turn

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Threads stop adding to a line at crowded items, until it is down to short.
	// The gap makes waking them rare, as that is paid for in the serial step.
	crowded = 6
	short   = 2
	// stint is how many items a thread serves before it lets a waiting one take over.
	stint = 32
)

// Server performs the serial step.
type Server[T any] interface{ Serve(item T) }

// Line holds items until their turn. A thread that adds the next item serves it,
// and any that are added meanwhile; any other thread leaves its item and goes on.
// Items are numbered by the caller, and every number must be added. A Line must not be copied.
type Line[T any] struct {
	mu      sync.Mutex
	room    sync.Cond
	next    atomic.Uint64 // changed only under mu
	serving bool
	waiters int
	parked  []entry[T]
}

type entry[T any] struct {
	first, count uint64
	item         T
}

// Start sets the first number, which is otherwise 0.
func (l *Line[T]) Start(first uint64) { l.next.Store(first) }

// Due reports whether an item with this first number would be served at once, by the thread that adds it.
func (l *Line[T]) Due(first uint64) bool { return l.next.Load() == first }

// Served reports whether all items that are numbered below end have been.
func (l *Line[T]) Served(end uint64) bool { return l.next.Load() >= end }

// Add puts in an item that stands for count numbers from first.
func (l *Line[T]) Add(first, count uint64, item T, s Server[T]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parked = append(l.parked, entry[T]{first, count, item})
	l.serve(s)
}

// AwaitRoom keeps threads from running far ahead of the serial step. The caller
// must hold no number that it has yet to add, since others may be waiting for it.
func (l *Line[T]) AwaitRoom(s Server[T]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.parked) < crowded {
		return
	}
	l.room.L = &l.mu
	for l.serve(s); len(l.parked) > short; l.serve(s) {
		l.waiters++
		l.room.Wait()
	}
}

// serve is called with l locked.
func (l *Line[T]) serve(s Server[T]) {
	for served := 0; !l.serving; served++ {
		i := slices.IndexFunc(l.parked, func(e entry[T]) bool { return l.Due(e.first) })
		if i < 0 {
			return
		}
		if served >= stint && l.waiters > 0 {
			l.wake()
			return
		}
		e := l.parked[i]
		l.parked = slices.Delete(l.parked, i, i+1)
		if len(l.parked) <= short {
			l.wake()
		}
		l.serving = true
		l.mu.Unlock()
		s.Serve(e.item)
		l.mu.Lock()
		l.serving = false
		l.next.Add(e.count)
	}
}

func (l *Line[T]) wake() {
	if l.waiters > 0 {
		l.waiters = 0
		l.room.Broadcast()
	}
}
