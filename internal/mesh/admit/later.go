package admit

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// MaxLater is the longest that a caller is told to wait. Most of its handshake's time-out has then passed.
	MaxLater = 4 * time.Second
	// Jobs are timed as if priorJobs of usualJobTime had come first. The first real ones are slow, as a crowd
	// is being told "later" meanwhile, and by those alone it would be booked for long after the queue has emptied.
	usualJobTime = 200 * time.Microsecond
	priorJobs    = 1024
	// No caller comes back before a quarter of the queue has gone, or maxRoomWait has.
	maxRoomWait = 500 * time.Millisecond
	// maxBooked bounds the callers whose times are remembered.
	maxBooked = 1 << 16
	// Once every time up to MaxLater is taken, maxBooked more callers are put off in each MaxLater. Told nothing, each would try scores of ports.
	putOffGap = MaxLater / maxBooked
)

// bookings spreads the return of the callers that find no room over the time in which there will be some.
type bookings struct {
	// done jobs have ended since busySince, and strangers have waited all that time.
	busySince mono.Time
	done      int
	// last is the latest time that has been given. Until then, times has each caller's.
	last  mono.Time
	times map[wire.Index]mono.Time
	// putOff advances by putOffGap for each caller that has found all times taken.
	putOff mono.Time
}

func (b *bookings) jobDone(waiting int, now mono.Time) {
	switch {
	case waiting == 0:
		*b = bookings{}
	case b.busySince == 0:
		b.busySince = now
	default:
		b.done++
	}
}

// CanBook reports whether Book may have a time to give. A flood soon takes them all, which bounds what it draws from this host.
func (g *Gate) CanBook(now mono.Time) bool {
	return min(g.bookings.last, g.bookings.putOff).Sub(now) < MaxLater
}

// Book returns how long the caller with some index, for whom there is no room, should wait before it calls again.
// It errs on the early side, since that costs one datagram, and a late caller leaves the workers idle.
func (g *Gate) Book(caller wire.Index, now mono.Time) time.Duration {
	b := &g.bookings
	if at := b.times[caller]; at > now {
		return at.Sub(now)
	}
	latest, jobTime := usualJobTime, usualJobTime
	if busy := now.Sub(b.busySince); b.done > 0 {
		latest, jobTime = busy/time.Duration(b.done), (busy+priorJobs*usualJobTime)/time.Duration(b.done+priorJobs)
	}
	roomIn := min(latest*time.Duration(g.strangerCount)/4, maxRoomWait)
	if b.last <= now || len(b.times) == maxBooked {
		b.times = map[wire.Index]mono.Time{}
	}
	if b.last.Sub(now) >= MaxLater { // an index is a hash, so these come back evenly
		b.putOff = max(b.putOff, now).Add(putOffGap)
		b.times[caller] = now.Add(MaxLater - time.Duration(caller)%(MaxLater/2))
	} else {
		b.last = max(b.last.Add(jobTime*3/4), now.Add(roomIn))
		b.times[caller] = min(b.last, now.Add(MaxLater))
	}
	return b.times[caller].Sub(now)
}

// Booked reports whether a caller has lately been given a time.
func (g *Gate) Booked(caller wire.Index) bool { return g.bookings.times[caller] != 0 }
