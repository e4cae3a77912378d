package plane

import (
	"bytes"
	"sync"
	"time"

	"laneway/internal/mono"
)

// While a Nebula relay would drop an entry's frames, data waits at the gate. The entry itself
// keeps only what is sealed all the same: control messages, and data that had just passed the gate.

const (
	maxHeldFrames = 512
	frameHold     = time.Second
)

// handoff is the frames that an entry keeps back, and its passing of them to the one that replaces it.
type handoff struct {
	mu sync.Mutex // held while frames are released, so that none passes them
	// until is when the hold runs out, or 0.
	until mono.Time
	held  [][]byte
	// next takes the frames, once it is set.
	next *Relay
}

// lockHandoff is for the control goroutine.
func (r *Relay) lockHandoff() *handoff {
	if r.handoff.Load() == nil {
		r.handoff.Store(new(handoff))
	}
	h := r.handoff.Load()
	h.mu.Lock()
	return h
}

// Hold keeps back what would be sent through r, for frameHold at most. A second Hold keeps what the first has.
// It waits for the threads that are sealing frames, which a request that follows it would pass.
func (r *Relay) Hold(now mono.Time) {
	h := r.lockHandoff()
	begins := !h.holding(now)
	h.until, h.next = now.Add(frameHold), nil
	if begins {
		r.hop.plane.peers.version.Add(1)
	}
	h.mu.Unlock()
	if sealing := &r.hop.peer.frames.sealing; begins {
		sealing.Lock()
		defer sealing.Unlock()
	}
}

func (h *handoff) holding(now mono.Time) bool { return h.next == nil && now < h.until }

// HandOff follows a Hold, and sends through next what r has held, and all that it is given from now on. Without a Hold it does nothing.
// If next is r, it just ends the hold.
func (r *Relay) HandOff(next *Relay, now mono.Time) {
	if r.handoff.Load() == nil {
		return
	}
	p := r.hop.plane
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	h := r.lockHandoff()
	defer h.mu.Unlock()
	if h.until == 0 {
		return
	}
	send := p.own.out.frame
	h.next = next
	if next == r {
		send, h.next, h.until = p.own.out.frameNow, nil, 0
	}
	if len(h.held) > 0 {
		send(next, 0, h.held, now)
	}
	h.held = nil
	p.cfg.Alarm(now) // for the gate
}

// discardHeld is for an entry that has ended.
func (r *Relay) discardHeld() {
	if r.handoff.Load() == nil {
		return
	}
	h := r.lockHandoff()
	defer h.mu.Unlock()
	r.hop.plane.drop(DropNoRelay, len(h.held))
	h.until, h.held = 0, nil
}

// Held returns the datagrams that r keeps back, and whether it is in a hold.
func (r *Relay) Held(now mono.Time) (datagrams [][]byte, holding bool) {
	h := r.handoff.Load()
	if h == nil {
		return nil, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.holding(now) {
		return nil, false
	}
	return h.held, true
}

// HoldsFrames reports whether what is sent on a path now must wait behind a relay entry's hold.
func HoldsFrames(path Path, now mono.Time) bool {
	if path.Relay == nil {
		return false
	}
	_, held := relayOf(&path).inUse(now)
	return held
}

// InheritHold goes on with what Held returned in another process.
func (r *Relay) InheritHold(datagrams [][]byte, now mono.Time) {
	r.Hold(now)
	r.handoff.Load().held = datagrams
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

// successor returns the entry that takes h's frames, unless that has been removed.
func (h *handoff) successor() *Relay {
	if h.next == nil || h.next.remote.Load() == 0 {
		return nil
	}
	return h.next
}

// inUse returns the entry that r's frames take, and whether it is in a hold.
func (r *Relay) inUse(now mono.Time) (entry *Relay, held bool) {
	h := r.handoff.Load()
	if h == nil {
		return r, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if next := h.successor(); next != nil {
		return next.inUse(now)
	}
	return r, h.holding(now)
}

// divert returns the entry that r's datagrams are to take, or nil if it has kept or sent them.
func (w *writer) divert(r *Relay, datagrams [][]byte, now mono.Time) *Relay {
	h := r.handoff.Load()
	if h == nil {
		return r
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch next := h.successor(); {
	case next != nil:
		return w.divert(next, datagrams, now)
	case h.holding(now):
		kept := min(len(datagrams), max(0, maxHeldFrames-len(h.held)))
		for _, d := range datagrams[:kept] {
			h.held = append(h.held, bytes.Clone(d))
		}
		w.plane.drop(DropNoRelay, len(datagrams)-kept)
	case len(h.held) > 0: // the hold has run out, but the relay may be forwarding, and only its response lost
		w.frameNow(r, 0, append(h.held, datagrams...), now)
		h.held = nil
	default:
		return r
	}
	return nil
}
