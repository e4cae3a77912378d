package plane

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/turn"
)

const (
	// maxHeldFrames bounds the shape.Cost of what all entries hold, beyond the sureFrames that each may always have. frameHold bounds the time.
	maxHeldFrames = 64 << 20
	sureFrames    = 512
	frameHold     = time.Second
	// After a hold, releaseFrames leave each releaseGap, and one more for each that joins them.
	// A Nebula relay's socket may have room for fewer than 100.
	releaseFrames = 4
	releaseGap    = time.Millisecond
	// releaseTime bounds the whole release, as the frames may be for a tunnel that the peer has lost, and the next waits behind them.
	releaseTime = 500 * time.Millisecond
	// lateGaps is how many of those a late alarm makes up for.
	lateGaps = 2
)

// handoff is the frames that an entry keeps back, and its passing of them to the one that replaces it.
type handoff struct {
	mu sync.Mutex // held while frames are released, so that none passes them
	// until is when the hold runs out. If it is 0, held is on its way out, and more is due a releaseGap after released.
	until, released mono.Time
	held            [][]byte
	perGap          int
	listed          bool // in handoffs.releasing
	// next takes the frames, once it is set.
	next *Relay
}

// handoffs is what all of them share.
type handoffs struct {
	cost      atomic.Int64
	releasing turn.Waitlist[*Relay]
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

// Hold keeps back what is sent through r, while a Nebula relay would drop it.
// A second Hold keeps what the first has.
func (r *Relay) Hold(now mono.Time) {
	h := r.lockHandoff()
	defer h.mu.Unlock()
	h.until, h.next = now.Add(frameHold), nil
}

// HandOff follows a Hold, and sends through next what r has held, and all that it is given from now on. Without a Hold it does nothing.
// If next is r, it just ends the hold.
func (r *Relay) HandOff(next *Relay, now mono.Time) {
	if r.handoff.Load() == nil {
		return
	}
	h := r.lockHandoff()
	defer h.mu.Unlock()
	to := h
	switch {
	case h.until == 0:
		return
	case next == r:
		h.next, h.until = nil, 0
	default:
		to = next.lockHandoff()
		defer to.mu.Unlock()
		to.held, h.held, h.next = append(to.held, h.held...), nil, next
	}
	to.beginRelease(next, now)
}

// beginRelease has Expire send what h holds for its entry r.
func (h *handoff) beginRelease(r *Relay, now mono.Time) {
	if p := r.hop.plane; len(h.held) > 0 {
		h.perGap = max(releaseFrames, len(h.held)/int(releaseTime/releaseGap))
		p.handoffs.releasing.Add(r, &h.listed)
		p.cfg.Alarm(now)
	}
}

// releaseHeld sends the held frames that are due, and returns when more are.
func (w *writer) releaseHeld(now mono.Time) mono.Time {
	return w.plane.handoffs.releasing.Expire(func(r *Relay) mono.Time {
		h := r.handoff.Load()
		h.mu.Lock()
		defer h.mu.Unlock()
		if gaps := int(min(now.Sub(h.released)/releaseGap, lateGaps)); gaps > 0 && h.until == 0 {
			h.released = now
			w.sendHeld(r, gaps*h.perGap, now)
		}
		if h.listed = h.until == 0 && len(h.held) > 0; !h.listed {
			return mono.Never
		}
		return h.released.Add(releaseGap)
	})
}

// sendHeld sends up to n of the frames of r, whose handoff is locked.
func (w *writer) sendHeld(r *Relay, n int, now mono.Time) {
	if frames := r.handoff.Load().take(w.plane, n); len(frames) > 0 {
		w.frameNow(r, frames, now)
		clear(frames)
	}
}

func heldCost(datagram []byte) int64 { return int64(shape.Cost(1, len(datagram))) }

func (h *handoff) keep(p *Plane, datagram []byte) {
	p.handoffs.cost.Add(heldCost(datagram))
	h.held = append(h.held, bytes.Clone(datagram))
}

// take removes up to n frames.
func (h *handoff) take(p *Plane, n int) [][]byte {
	taken := h.held[:min(n, len(h.held))]
	for _, d := range taken {
		p.handoffs.cost.Add(-heldCost(d))
	}
	if h.held = h.held[len(taken):]; len(h.held) == 0 {
		h.held = nil
	}
	return taken
}

func (h *handoff) discard(p *Plane) { p.drop(DropNoRelay, len(h.take(p, len(h.held)))) }

// discardHeld is for an entry that has ended.
func (r *Relay) discardHeld() {
	if r.handoff.Load() == nil {
		return
	}
	h := r.lockHandoff()
	defer h.mu.Unlock()
	h.until = 0
	h.discard(r.hop.plane)
}

// Held returns the datagrams that r keeps back, and whether it is in a hold.
func (r *Relay) Held(now mono.Time) (datagrams [][]byte, holding bool) {
	h := r.handoff.Load()
	if h == nil {
		return nil, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if holding = h.next == nil && now < h.until; holding || h.until == 0 {
		return h.held, holding
	}
	return nil, false
}

// HoldsFrames reports whether what is sent on a path now must wait behind a relay entry's hold.
func HoldsFrames(path Path, now mono.Time) bool {
	if path.Relay == nil {
		return false
	}
	held, holding := relayOf(&path).Held(now)
	return holding || len(held) > 0
}

// InheritHold goes on with what Held returned in another process.
func (r *Relay) InheritHold(datagrams [][]byte, holding bool, now mono.Time) {
	r.Hold(now)
	for _, d := range datagrams {
		r.handoff.Load().keep(r.hop.plane, d)
	}
	if !holding {
		r.HandOff(r, now)
	}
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
func (w *writer) divert(r *Relay, datagrams [][]byte, now mono.Time) *Relay {
	h, p := r.handoff.Load(), w.plane
	if h == nil {
		return r
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil && h.until != 0 && now >= h.until { // the way may be open, and only its grant lost
		if now.Sub(h.until) >= frameHold {
			h.discard(p)
		}
		h.until = 0
		h.beginRelease(r, now)
	}
	switch {
	case h.next != nil && h.next.remote.Load() == 0: // it has been removed
		return r
	case h.next != nil:
		return w.divert(h.next, datagrams, now)
	case h.until == 0 && len(h.held) == 0:
		return r
	case h.until == 0:
		for _, d := range datagrams {
			h.keep(p, d)
		}
		w.sendHeld(r, len(datagrams), now)
		return nil
	}
	for _, d := range datagrams {
		if len(h.held) >= sureFrames && p.handoffs.cost.Load() >= maxHeldFrames {
			p.drop(DropNoRelay, 1)
		} else {
			h.keep(p, d)
		}
	}
	return nil
}
