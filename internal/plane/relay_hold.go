package plane

import (
	"bytes"
	"sync"
	"time"

	"laneway/internal/mono"
)

const (
	// maxHeldFrames bounds the bytes that one entry holds, and frameHold the time.
	maxHeldFrames = 1 << 20
	frameHold     = time.Second
)

// handoff is an entry's passing of its frames to the one that replaces it.
type handoff struct {
	mu    sync.Mutex // held while the frames are released, so that none passes them
	until mono.Time
	held  [][]byte
	size  int
	// next takes the frames, once it is set.
	next *Relay
}

// Hold keeps back what is sent through r, while a Nebula relay would drop it.
// A second Hold keeps what the first has.
func (r *Relay) Hold(now mono.Time) {
	r.handoff.CompareAndSwap(nil, new(handoff))
	h := r.handoff.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.until, h.next = now.Add(frameHold), nil
}

// HandOff follows a Hold, and sends through next what r has held, and all that it is given from now on. Without a Hold it does nothing.
// If next is r, it just ends the hold.
func (r *Relay) HandOff(next *Relay, now mono.Time) {
	h, own := r.handoff.Load(), &r.hop.plane.own
	if h == nil {
		return
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	send := own.out.frame
	if h.next = next; next == r {
		send, h.next, h.until = own.out.frameNow, nil, 0
		defer r.handoff.Store(nil)
	}
	for _, d := range h.held {
		send(next, [][]byte{d}, now)
	}
	h.held, h.size = nil, 0
}

// Held returns the datagrams that r keeps back, and whether it is in a hold.
func (r *Relay) Held(now mono.Time) (datagrams [][]byte, holding bool) {
	h := r.handoff.Load()
	if h == nil {
		return nil, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next != nil || now >= h.until {
		return nil, false
	}
	return h.held, true
}

// InheritHold goes on with another process's hold.
func (r *Relay) InheritHold(datagrams [][]byte, now mono.Time) {
	r.Hold(now)
	r.divert(datagrams, now)
}

// HandedOff reports whether what is sent through r takes another entry.
func (r *Relay) HandedOff() bool {
	h := r.handoff.Load()
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.next != nil
}

// divert returns the entry that r's datagrams are to take, or nil if it has kept them.
func (r *Relay) divert(datagrams [][]byte, now mono.Time) *Relay {
	h, p := r.handoff.Load(), r.hop.plane
	if h == nil {
		return r
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.next != nil && h.next.remote.Load() == 0: // it has been removed
		return r
	case h.next != nil:
		return h.next.divert(datagrams, now)
	case now >= h.until:
		p.drop(DropNoRelay, len(h.held))
		h.held, h.size = nil, 0
		return r
	}
	for _, d := range datagrams {
		if h.size += len(d); h.size > maxHeldFrames {
			p.drop(DropNoRelay, 1)
		} else {
			h.held = append(h.held, bytes.Clone(d))
		}
	}
	return nil
}
