package plane

import "laneway/internal/mono"

// Hold keeps back what would be sent through r, for a second at most. A second Hold keeps what the first has.
// It waits for the threads that are sealing frames, which a request that follows it would pass.
func (r *Relay) Hold(now mono.Time) {
	if r.BeginHold(now) {
		r.hop.plane.peers.version.Add(1)
		r.hop.peer.frames.sealing.Lock()
		defer r.hop.peer.frames.sealing.Unlock()
	}
}

// HandOff follows a Hold, and sends through next what r has held, and all that it is given from now on. Without a Hold it does nothing.
// If next is r, it just ends the hold.
func (r *Relay) HandOff(next *Relay, now mono.Time) {
	p := r.hop.plane
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	send := p.own.out.frame
	if next == r {
		send = p.own.out.frameNow
	}
	if r.EndHold(&next.Entry, func(held [][]byte) { send(next, 0, held, now) }) {
		p.cfg.Alarm(now) // for the gate
	}
}

// HoldsFrames reports whether what is sent on a path now must wait behind a relay entry's hold.
func HoldsFrames(path Path, now mono.Time) bool {
	if path.Relay == nil {
		return false
	}
	_, held := relayOf(&path).InUse(now)
	return held
}
