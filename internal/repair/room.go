package repair

import (
	"time"

	"laneway/internal/mono"
)

const (
	// A stream that is fed should have leastBacklog waiting, and what its legs send in backlogTime. That bridges a pause of whoever feeds it.
	// In a crowd there are many such streams, and two trains are enough.
	leastBacklog, crowdBacklog = 192 << 10, 48 << 10
	backlogTime                = 10 * time.Millisecond
	// fedTime is how long after a call of Room it counts as fed. A caller that only waits for acknowledgements asks about once a second.
	fedTime = 3 * time.Second
)

// Room returns how many more bytes should wait in s, and false if it has ended. The caller is taken to feed it no more than that,
// so for a while its queue has nobody to slow down, and marks and drops nothing.
func (s *Stream) Room(now mono.Time) (bytes int, ok bool) {
	s.fedUntil = now.Add(fedTime)
	var rate float64
	for _, sub := range s.subflows {
		if w := &sub.Leg.Window; sub.Leg.SendsTrains() { // which its window does not pace
			rate += w.Rate()
		} else {
			rate += w.Capacity()
		}
	}
	backlog := leastBacklog
	if s.first().SendsTrains() {
		backlog = crowdBacklog
	}
	backlog += int(min(rate*(backlogTime+s.maxLag).Seconds(), MaxBytes/16))
	return max(0, backlog-s.waitingBytes), !s.Ended()
}
