package schedule

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// bursts is the state of the queues that a Scheduler makes on purpose. Idle paths look alike, and on a long
// one two transfers that meet in slow start are harmed for many seconds before their own queue could part them.
type bursts struct {
	// left is how many more may be sent, from next on.
	left int
	next mono.Time
	// first is the path of the first, which is as short as TCP's initial window and shows how long the others must be.
	first     *candidate
	firstSent mono.Time
	length    int
}

// Explore lets the Scheduler make queues of its own, to tell apart enough paths for some flows.
func (s *Scheduler) Explore(flows int) {
	if s.rtt >= longRTT && flows > 1 {
		s.bursts.left = burstsPerFlow * flows
	}
}

// NextBurst returns when Burst is next due.
func (s *Scheduler) NextBurst() mono.Time {
	if b := &s.bursts; b.left > 0 && (b.first == nil || b.length > 0) {
		return b.next
	}
	return mono.Never
}

// Burst returns a path to send so many full-size datagrams on, just ahead of a train. It is one that is not known to share with any other.
func (s *Scheduler) Burst(flows int, now mono.Time) (on *path.Path, datagrams int) {
	b := &s.bursts
	i := slices.IndexFunc(s.candidates, func(c *candidate) bool {
		return !c.burst && slices.Max(c.scores[:]) < sharedScore-1
	})
	if b.left--; i < 0 || !s.Eager(now) {
		b.left = 0
		return nil, 0
	}
	c := s.candidates[i]
	c.burst, b.next = true, now.Add(s.rtt/time.Duration(2*max(flows, 1)))
	if b.first == nil {
		b.first, b.firstSent, c.burst = c, now, false
		return c.Path, firstBurst
	}
	return c.Path, b.length
}

// arrived takes a probe's one-way delay. The first burst's is measured against the path's own in the train before.
func (b *bursts) arrived(c *candidate, sent mono.Time) {
	if c == b.first && sent == b.firstSent {
		queue := max(c.Delay.Latest-c.Delay.Base(), 1)
		b.length = int(min(firstBurst*burstQueue/queue+1, maxBurst))
	}
}

func (s *Scheduler) Wait(now mono.Time) { s.bursts.next = now.Add(burstQueue) }
