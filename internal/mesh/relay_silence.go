package mesh

import (
	"slices"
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

// holdUntilOpen keeps back e's frames until the far host is there again and has had time for our last request, or for path.MaxQueue.
func (r *relays) holdUntilOpen(e *relayEntry, began mono.Time) {
	if e.reopen.Armed() {
		return
	}
	// The request or its grant may be lost, so the far host's own packets count too, though they can be ahead of its answer.
	heard, lastSilent := func(t *tunnel) bool { return t.Activity().Heard > began }, began
	e.reopen = r.timers.New(func(now mono.Time) {
		if e.successor() != nil { // the hold is now migrate's
			return
		}
		if !slices.ContainsFunc(r.tunnelsVia(e), heard) {
			lastSilent = now
		}
		since := e.asked
		if e.granted <= began {
			since = max(since, lastSilent)
		}
		if now.Sub(since) >= r.grantTime(e) || now.Sub(began) >= path.MaxQueue {
			e.relay.HandOff(e.relay, now)
			r.ready(e.far, e.relay.Path(), now) // a full hold has dropped message 1
			return
		}
		e.relay.Hold(now)
		e.reopen.Set(now.Add(holdCheck))
	})
	e.relay.Hold(began)
	e.reopen.Set(began.Add(holdCheck))
}
