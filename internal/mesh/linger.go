package mesh

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

const (
	// lingerTime is how long a dial that is no longer needed still takes its reply.
	// The peer may have answered, and then Nebula sends on that tunnel.
	lingerTime = 3 * time.Second
	recallGap  = 300 * time.Millisecond
)

// cancelRedial calls off a dial that began only because the primary had stopped answering.
func (d *dialer) cancelRedial(t *tunnel, now mono.Time) {
	switch dl := d.byAddr[t.peer.addr]; {
	case dl == nil || dl.purpose > forLostTunnel:
	case t.Laneway(): // which uses no tunnel that we have not confirmed
		d.end(dl)
	default:
		d.linger(dl, now)
	}
}

func (d *dialer) linger(dl *dial, now mono.Time) {
	if dl.attempt == nil {
		d.end(dl)
	} else if !dl.lingering {
		dl.lingering, dl.lingerBegan = true, now
		dl.timer.Set(now.Add(recallGap))
	}
}

// recall repeats a lingering dial's call to another of Nebula's addresses. If the way back from there is dead, it has taken the reply
// and takes all of Nebula's data, while the primary answers every test. Data on the primary, once any backlog has gone, shows that it is not so.
func (d *dialer) recall(dl *dial, now mono.Time) {
	t, end := d.lifecycle.table.primaries[dl.addr], dl.lingerBegan.Add(lingerTime)
	switch {
	case now >= end:
		d.end(dl)
	case dl.purpose == forSilence && !dl.timedOut && t != nil && !t.Laneway() && t.Activity().DataHeard < dl.lingerBegan.Add(recallGap/2):
		d.sendFromPool(dl, 1, path.Handshake, now)
		dl.timer.Set(now.Add(recallGap))
	default:
		dl.timer.Set(end)
	}
}
