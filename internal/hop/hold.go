package hop

import (
	"bytes"
	"sync"
	"time"

	"laneway/internal/mono"
)

// While a Nebula relay would drop an entry's frames, data waits at the gate. The entry itself
// keeps only what is sealed all the same: control messages, and data that had just passed the gate.

const (
	maxHeld  = 512
	holdTime = time.Second
)

// handoff is the datagrams that an entry keeps back, and its passing of them to the one that replaces it.
type handoff[T any] struct {
	mu sync.Mutex // held while datagrams are released, so that none passes them
	// until is when the hold runs out, or 0.
	until mono.Time
	held  [][]byte
	// next takes the frames, once it is set. It is never the entry itself.
	next *Entry[T]
}

func (h *handoff[T]) holding(now mono.Time) bool { return h.next == nil && now < h.until }

// successor returns the entry that takes h's frames, unless that has been removed.
func (h *handoff[T]) successor() *Entry[T] {
	if h.next == nil || h.next.Remote() == 0 {
		return nil
	}
	return h.next
}

// lockHandoff returns nil if e has never had a hold.
func (e *Entry[T]) lockHandoff() *handoff[T] {
	h := e.handoff.Load()
	if h != nil {
		h.mu.Lock()
	}
	return h
}

// BeginHold keeps back what would be sent through e, for a second at most. It reports false if
// e was in a hold, which it prolongs. Like all changes of a hold, it is for the control goroutine.
func (e *Entry[T]) BeginHold(now mono.Time) bool {
	if e.handoff.Load() == nil {
		e.handoff.Store(new(handoff[T]))
	}
	h := e.lockHandoff()
	defer h.mu.Unlock()
	begins := !h.holding(now)
	h.until, h.next = now.Add(holdTime), nil
	return begins
}

// EndHold has next take all that e is given from now on. next may be e. It calls send
// with anything that e has held, which nothing can pass meanwhile. It reports false if there was no hold to end.
func (e *Entry[T]) EndHold(next *Entry[T], send func(held [][]byte)) bool {
	h := e.lockHandoff()
	if h == nil {
		return false
	}
	defer h.mu.Unlock()
	if h.until == 0 {
		return false
	}
	h.next = next
	if next == e {
		h.next, h.until = nil, 0
	}
	if len(h.held) > 0 {
		send(h.held)
	}
	h.held = nil
	return true
}

// DiscardHeld is for an entry that has ended, and returns how many datagrams it held.
func (e *Entry[T]) DiscardHeld() int {
	h := e.lockHandoff()
	if h == nil {
		return 0
	}
	defer h.mu.Unlock()
	n := len(h.held)
	h.until, h.held = 0, nil
	return n
}

// Held returns the datagrams that e keeps back, and whether it is in a hold.
func (e *Entry[T]) Held(now mono.Time) (datagrams [][]byte, holding bool) {
	h := e.lockHandoff()
	if h == nil {
		return nil, false
	}
	defer h.mu.Unlock()
	if !h.holding(now) {
		return nil, false
	}
	return h.held, true
}

// HandedOff reports whether what is sent through e takes another entry.
func (e *Entry[T]) HandedOff() bool {
	h := e.lockHandoff()
	if h == nil {
		return false
	}
	defer h.mu.Unlock()
	return h.next != nil
}

// InUse returns the entry that e's frames take, and whether it is in a hold.
func (e *Entry[T]) InUse(now mono.Time) (entry T, held bool) {
	h := e.lockHandoff()
	if h == nil {
		return e.owner, false
	}
	defer h.mu.Unlock()
	if next := h.successor(); next != nil {
		return next.InUse(now)
	}
	return e.owner, h.holding(now)
}

// Diversion is what has become of datagrams for an entry.
type Diversion[T any] struct {
	// Via is the entry that the caller is to send them through. It is the zero T if they have been dealt with.
	Via T
	// Dropped counts those that a hold had no room for.
	Dropped int
}

// Divert takes datagrams for e. If a hold has run out, it calls overdue with what that kept and then these, and nothing can
// pass them meanwhile. The relay may be forwarding by then, and only its response lost.
func (e *Entry[T]) Divert(datagrams [][]byte, overdue func(T, [][]byte), now mono.Time) (d Diversion[T]) {
	h := e.lockHandoff()
	if h == nil {
		return Diversion[T]{Via: e.owner}
	}
	defer h.mu.Unlock()
	switch next := h.successor(); {
	case next != nil:
		return next.Divert(datagrams, overdue, now)
	case h.holding(now):
		kept := min(len(datagrams), max(0, maxHeld-len(h.held)))
		for _, datagram := range datagrams[:kept] {
			h.held = append(h.held, bytes.Clone(datagram))
		}
		d.Dropped = len(datagrams) - kept
	case len(h.held) > 0:
		overdue(e.owner, append(h.held, datagrams...))
		h.held = nil
	default:
		d.Via = e.owner
	}
	return d
}
