package mesh

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A silent peer behind a Nebula relay may have restarted, and only a new request then makes a way to it.
// But it may be paused, and the request shuts its way until it is back. So its frames are held meanwhile.

const (
	// pausePatience is how long such a peer is silent before the request. Its socket may take more than a hold does.
	pausePatience = 1500 * time.Millisecond
	// holdCheck is how often the hold is reviewed.
	holdCheck = 50 * time.Millisecond
)

// askAgain requests a way that is in use. If the request is lost beyond the relay, only another of ours opens that way.
func (r *relays) askAgain(e *relayEntry, now mono.Time) {
	e.askedAgain, e.unanswered = now, true
	r.requestOn(e.hop, e.far, now)
}

// holdUntilOpen asks until the relay answers. It keeps back e's frames until the last request has had its time too, or for path.MaxQueue.
func (r *relays) holdUntilOpen(e *relayEntry, began mono.Time) {
	grant := r.grantTime(e) // taken now, as a handshake that waits out the pause gives a round trip of seconds
	e.reopen = r.timers.New(func(now mono.Time) {
		due := now.Sub(e.askedAgain) >= grant
		switch {
		case e.successor() != nil: // the hold is now migrate's
			return
		case due && !e.unanswered || now.Sub(began) >= path.MaxQueue:
			e.relay.HandOff(e.relay, now)
			r.ready(e.far, e.relay.Path(), now)
			return
		case due:
			r.askAgain(e, now)
		}
		e.relay.Hold(now)
		e.reopen.Set(now.Add(holdCheck))
	})
	e.relay.Hold(began)
	e.reopen.Set(began.Add(holdCheck))
	r.askAgain(e, began)
}
