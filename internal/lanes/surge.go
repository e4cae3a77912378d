package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// A beat is a surge if the link sent twice its usual bytes, and surgeBytes more.
	surgeBytes = 16 << 10
	// surgeQueue is the longest queue that a surge is taken to have built.
	surgeQueue = 300 * time.Millisecond
	// After restTime without data, a queue may have built unseen.
	restTime = 2 * time.Second
)

// surge notices a leap in what a link sends. On a slow path that fills a deep
// queue at once, and until something comes out of it the path looks dead.
type surge struct {
	usual float64 // bytes a beat
	bytes uint64  // sent, as of at
	at    mono.Time
	last  mono.Time
	// spoke is when data was last seen to be sent, and woke when some last followed a rest.
	spoke, woke mono.Time
}

func (s *surge) watch(t *plane.Tunnel, lanes laneList, now mono.Time) {
	bytes := t.Activity().TxBytes
	span, sent := max(now.Sub(s.at), beat), float64(bytes-s.bytes)
	s.bytes, s.at = bytes, now
	if spoke := t.Activity().DataSpoke; spoke != s.spoke {
		if s.spoke != 0 && spoke.Sub(s.spoke) > restTime {
			s.woke = now
		}
		s.spoke = spoke
	}
	// The link sleeps through beats in which nothing is sent.
	s.usual *= 1 - gainOf(span-beat, rateMemory)
	if sent > 2*s.usual+surgeBytes {
		s.last = now
		for _, l := range lanes.paired() {
			_, l.surged, _ = l.Sent()
		}
	}
	s.usual += gainOf(beat, rateMemory) * (sent - s.usual)
}

// delay returns how much longer than usual an answer may take, while some of a surge is still unreported.
func (s *surge) delay(lanes laneList, now mono.Time) time.Duration {
	if !slices.ContainsFunc(lanes, func(l *lane) bool { return l.settled < l.surged }) {
		return 0
	}
	return max(0, s.last.Add(surgeQueue).Sub(now))
}
