package relay

import (
	"time"

	"laneway/internal/mono"
)

// A silent peer behind a Nebula relay may have restarted, and only a new request then makes a path to it. But it may
// be paused or slow, and the relay forwards nothing to it from a request until it has answered. So its data is held meanwhile.

const (
	// pausePatience is how long such a peer is silent before the request. Its socket may take more than the gate does.
	pausePatience = 1500 * time.Millisecond
	// holdCheck is how often the hold is reviewed.
	holdCheck = 50 * time.Millisecond
)

// holdUntilOpen requests an entry that has been established before, and holds its data until the relay has answered
// and the last request has had its time too. A request that is lost beyond the relay leaves the relay
// paused, so it is repeated for as long as a tunnel takes that entry. Liveness ends one that stays silent.
func (r *Manager) holdUntilOpen(e *Entry, now mono.Time) {
	wait := r.responseTime(e) // taken now, as a handshake that waits out the pause gives a round trip of seconds
	var due mono.Time
	repeated := false // and so a response may answer an earlier request than the last
	ask := func(now mono.Time) {
		due, repeated = now.Add(wait), e.unanswered()
		e.on(askedAgain)
		r.requestOn(e.tunnel, e.target, now)
	}
	e.reopen = r.Timers.New(func(now mono.Time) {
		switch {
		case e.successor() != nil: // the relay tunnel has been replaced, and the entry's move to the new one ends the hold
			e.on(holdEnded)
			return
		case now < due && (e.unanswered() || repeated):
		case e.unanswered() && len(r.tunnelsVia(e)) > 0:
			ask(now)
		default:
			e.on(holdEnded)
			e.relay.HandOff(e.relay, now)
			r.mesh.Ready(e.target, e.tunnel, e.relay.Path(), now)
			return
		}
		e.relay.Hold(now)
		e.reopen.Set(now.Add(holdCheck))
	})
	e.relay.Hold(now)
	e.reopen.Set(now.Add(holdCheck))
	ask(now)
}
