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
	until mono.Time
	next  backoff
}

// alarm starts a vigil, or prolongs it. Its own lost probes raise alarms, so
// without data it must rest for long enough that the peer's ends too. A link that has long had none needs no vigil.
func (k *link) alarm(now mono.Time) {
	a, v := k.tunnel.Activity(), &k.vigil
	if idle := now.Sub(max(a.DataHeard, a.DataSpoke)); idle < vigilSpan || idle < longestBackoff && now.Sub(v.until) > 2*vigilSpan {
		v.until = now.Add(vigilSpan)
	}
}

// patrol returns when it is next due.
func (k *link) patrol(now mono.Time) mono.Time {
	v := &k.vigil
	if now >= v.until || k.running(patrolling) || !k.tunnel.Primary() {
		return mono.Never
	}
	if now < v.next.at {
		return v.next.at
	}
	if v.next.fail(k.m.opts.Rand, patrolGap, patrolGap, now); k.frugal(now) {
		return v.next.at
	}
	s := &survey{purpose: patrolling, waves: 1, patience: checkPatience, then: patrolled}
	for _, l := range k.lanes {
		if l.pair != nil && l.suspicion == trusted && !k.delivering(l, now) {
			s.add(l.pair, l, 0, 1)
		}
	}
	if len(s.targets) > 0 {
		k.start(s, now)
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
