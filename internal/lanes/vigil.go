package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// vigilSpan covers TCP's retries up to the one at 3 s.
	vigilSpan = 3 * time.Second
	// longestBackoff is the longest silence after which a flow is still expected back.
	longestBackoff = 30 * time.Second
	// patrolGap is short enough that a lane is replaced between two of TCP's later retries.
	patrolGap = 120 * time.Millisecond
)

// vigil probes every lane, idle or not, for a while after a sign of trouble.
// Otherwise a dead lane is found only by losing a packet on it, and a TCP flow
// that is backing off pays for each such packet with a doubled wait.
type vigil struct {
	*common
	until mono.Time
	next  backoff
}

// alarm starts a vigil, or prolongs it. Its own lost probes raise alarms, so
// without data it must rest for long enough that the peer's ends too. A link that has long had none needs no vigil.
func (v *vigil) alarm(now mono.Time) {
	a := v.peer.tunnel.Activity()
	if idle := now.Sub(max(a.DataHeard, a.DataSpoke)); idle < vigilSpan || idle < longestBackoff && now.Sub(v.until) > 2*vigilSpan {
		v.until = now.Add(vigilSpan)
	}
}

// patrol returns when it is next due.
func (v *vigil) patrol(now mono.Time) mono.Time {
	if now >= v.until || v.surveys.running(patrolling) || !v.peer.tunnel.Primary() {
		return mono.Never
	}
	if now < v.next.at {
		return v.next.at
	}
	if v.next.fail(v.host.Rand, patrolGap, patrolGap, now); v.peer.overloaded(now) {
		return v.next.at
	}
	s := &survey{purpose: patrolling, waves: 1, patience: checkPatience, then: patrolled}
	s.addLanes(v.lanes.where(func(l *lane) bool { return l.suspicion == trusted && !v.peer.delivering(l, now) }))
	if len(s.targets) > 0 {
		v.surveys.start(s, now)
	}
	return v.next.at
}

func patrolled(s *survey, now mono.Time) {
	for _, t := range s.targets {
		if t.got > 0 || !t.current() {
			continue
		}
		t.lane.doubt(unproven, now)
		if t.lane.missed++; t.lane.missed > 1 {
			t.lane.doubt(lossy, now)
		}
	}
}
