package plane

import (
	"time"

	"laneway/internal/mono"
)

// stillAnswers is how lately a replaced tunnel must have been heard, for flows to stay on it. Its lanes fail over for that long.
const stillAnswers = 700 * time.Millisecond

// awaitsLanes reports whether f stays on a replaced tunnel's lane, as the peer's new tunnel has yet to open the one that takes its path. No other
// path may have room for it. The old lanes close a second after the change, which ends the wait.
func (f *flow) awaitsLanes(next *Tunnel, now mono.Time) bool {
	old := f.tunnel
	return old != nil && old.peer == next.peer && old.valid() && f.leg.lane.number != 0 && !f.leg.retired.Load() &&
		next.Laneway() && !next.PeerRestartedSince(old) && now.Sub(old.last.heard.Get()) < stillAnswers && !next.placer.Usable(f.leg.lane.number)
}

// PeerRestartedSince reports whether t is known to lead to another run of the peer than old. A responder's tunnel
// can be in use before the peer has declared its epoch on it.
func (t *Tunnel) PeerRestartedSince(old *Tunnel) bool {
	return old.PeerEpoch() != 0 && t.PeerEpoch() != 0 && old.PeerEpoch() != t.PeerEpoch()
}
