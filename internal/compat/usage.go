package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// usage decides from the data when the path needs a test.
type usage struct {
	// covered is the count of data datagrams when the last train began, at tested, or when data last stood in for one.
	covered  uint64
	tested   mono.Time
	standIns int
	// next is the earliest time for another train, and busy is when one last covered more than light traffic.
	next, busy mono.Time
	// needed asks for one with no data. lingering asks for one more after the last data, since the peer may have lost some.
	needed, lingering bool
}

// due returns when to look again for a reason to begin a train, or now if there is one.
func (w *Watch) due(v View, now mono.Time) mono.Time {
	u := &w.usage
	if w.pace.fast || u.needed || w.suspects(now) {
		return now
	}
	if u.next == 0 { // data has just begun, and has had no time to be answered
		u.next = now.Add(path.Jitter(w.rand, Interval))
	}
	if now < u.next {
		return u.next
	}
	fresh, pto, wait := v.Datagrams-u.covered, w.current.RTT.PTO(), v.DataHeard.Sub(v.DataSpoke)
	switch {
	// Data that stops may have been stopped by the path.
	case fresh >= busyDatagrams || now.Sub(u.busy) < lightInterval*3/2 || w.gaps.strikes > 0:
		return now
	case fresh > 0 && wait > 0 && wait <= pto && w.current.RTT.Known && u.standIns < maxStandIns:
		// Data that comes within a round trip of ours, and not otherwise, is almost surely its answer.
		u.covered, u.lingering, w.proven = v.Datagrams, false, v.DataSpoke
		u.standIns++
	case fresh > 0 && wait <= 0 && now.Sub(v.DataSpoke) < pto:
	case (fresh > 0 || u.lingering) && now.Sub(u.tested) >= lightInterval:
		return now
	case fresh == 0 && !u.lingering && !flowing(v, 2*lightInterval, now):
		u.next = 0
		return mono.Never
	}
	// Tunnels with light traffic share one wake-up.
	u.next = now.Add(Interval - time.Duration(now)%Interval)
	return u.next
}

func flowing(v View, within time.Duration, now mono.Time) bool {
	return now.Sub(max(v.DataSpoke, v.DataHeard)) < within
}
