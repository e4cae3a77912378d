package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

// A stream may be on several legs at once. Each takes bytes when its window allows, so their shares follow their rates.
// One with more delay leaves the front of the stream to those that will deliver it sooner, and takes only what lies beyond.
// So bytes arrive about in order, and a long path is used only by a backlog that the others could not clear as soon. See journal/striping.md.

// lagTolerance is the difference in delay that is not worth sending out of order for. A window's own queue is as long.
const lagTolerance = 2 * time.Millisecond

// stripedQueue is how much longer a queue a striped stream may keep. It feeds all its paths through TCP's cut, and some leg is always pausing.
const stripedQueue = 10 * time.Millisecond

// For regroupTime after a stream has gained or lost legs, more are likely to follow. Its queue does not slow TCP meanwhile, as CUBIC would take many seconds to fill them.
const regroupTime = 750 * time.Millisecond

// congestionMemory outlasts the time that CUBIC takes to fill a long path again after a drop.
const congestionMemory = 30 * time.Second

// Subflow is a leg as one stream may use it.
type Subflow struct {
	Leg *Leg
	// Lag is its path's delay, less some that all of the stream's have.
	Lag time.Duration
	// Hold is how long a packet must have waited before it takes this leg.
	Hold time.Duration
}

// subflow is a Subflow of a stream.
type subflow struct {
	Subflow
	stream *Stream
	// listed says that it is in its leg's turns, or among those that are held.
	listed bool
	// It has taken so many bytes at the moment took.
	taken int
	took  mono.Time
	// overdrawn is how much more than its part it has sent in its last turn, less the parts that it has passed since.
	overdrawn int
}

func (s *Stream) on(l *Leg) *subflow {
	for _, sub := range s.subflows {
		if sub.Leg == l {
			return sub
		}
	}
	return nil
}

// first returns the leg that stands for all of s's, where one must.
func (s *Stream) first() *Leg { return s.subflows[0].Leg }

// Use sends the rest of s, and its repairs, on some legs, of which there is one at least.
func (s *Stream) Use(subflows []Subflow, now mono.Time) {
	if to := subflows[0].Leg; s.on(to) == nil {
		s.Move(s.first(), to, now)
	}
	if len(subflows) != len(s.subflows) {
		s.regrouped = now.Add(regroupTime)
	}
	s.maxLag = 0
	for i, want := range subflows {
		at := slices.IndexFunc(s.subflows, func(sub *subflow) bool { return sub.Leg == want.Leg })
		if at < 0 {
			at, s.subflows = len(s.subflows), append(s.subflows, &subflow{Subflow: want, stream: s})
		}
		s.subflows[i], s.subflows[at] = s.subflows[at], s.subflows[i]
		s.subflows[i].Subflow, s.maxLag = want, max(s.maxLag, want.Lag+want.Hold)
	}
	for len(s.subflows) > len(subflows) {
		s.Move(s.subflows[len(subflows)].Leg, s.first(), now)
	}
	if len(subflows) > 1 {
		s.shareRTT()
		s.resume(now) // each may now have other bytes to take
	}
}

// shareRTT tells s's new legs what the others have measured. One that lost its whole first flight would otherwise stall them all for a long first timeout.
func (s *Stream) shareRTT() {
	measured := slices.IndexFunc(s.subflows, func(sub *subflow) bool { return sub.Leg.Window.Rate() > 0 })
	if measured < 0 {
		return
	}
	rtt, _ := s.subflows[measured].Leg.Window.RTT()
	for _, sub := range s.subflows {
		sub.Leg.Window.Expect(rtt + sub.Lag)
	}
}

// Move takes s off one of its legs, and puts it on another if it is not there yet. The two may have the same path.
func (s *Stream) Move(from, to *Leg, now mono.Time) {
	sub := s.on(from)
	if sub == nil || from == to {
		return
	}
	if from.silent() {
		from.Wake(now) // to give up what it has of s
	}
	from.delist(sub)
	if s.on(to) != nil {
		s.subflows = slices.DeleteFunc(s.subflows, func(other *subflow) bool { return other == sub })
	} else {
		if to.lastSent == 0 && to.turns.len() == 0 {
			to.Window.Inherit(&from.Window, from.Path == to.Path, now)
		}
		sub.Leg = to
	}
	s.resume(now)
}

// resume has s's legs look at it again.
func (s *Stream) resume(now mono.Time) {
	if !s.hasWork() {
		return
	}
	for _, sub := range s.subflows {
		sub.Leg.enlist(sub)
		sub.Leg.Wake(now)
	}
}

// ahead returns how many bytes the stream's other legs can deliver before one that leaves on this one now.
func (sub *subflow) ahead() uint64 {
	var bytes float64
	for _, other := range sub.stream.subflows {
		if lead := sub.Lag - other.Lag - lagTolerance; lead > 0 && !other.Leg.silent() {
			bytes += lead.Seconds() * other.Leg.Window.Capacity() / float64(max(1, other.Leg.turns.len()))
		}
	}
	return uint64(bytes)
}

// quota returns how much more it may take at once. A leg that has never been filled may have a window far above its path's,
// and would take whole bursts while the others idle. That is cheapest, so it is allowed until the bursts queue.
func (sub *subflow) quota(now mono.Time) int {
	w := &sub.Leg.Window
	if len(sub.stream.subflows) == 1 || !w.Queueing() {
		return math.MaxInt
	}
	if sub.took != now {
		sub.taken, sub.took = 0, now
	}
	return max(sub.stream.part, int(w.Rate()*lagTolerance.Seconds()), 2*window.Datagram) - sub.taken
}

// Outruns reports whether s is on several legs, and a rate is more than the quickest of them could carry.
func (s *Stream) Outruns(rate float64) bool {
	quickest := slices.MinFunc(s.subflows, func(a, b *subflow) int { return cmp.Compare(a.Lag, b.Lag) })
	return len(s.subflows) > 1 && rate > quickest.Leg.Window.Capacity()
}

// answered reports whether some leg of s has had the acknowledgements that are due. If so, another's silence is its path's and not the peer's.
func (s *Stream) answered(now mono.Time) bool {
	return slices.ContainsFunc(s.subflows, func(sub *subflow) bool { return !sub.Leg.overdue(now) })
}

// congested reports whether s must keep its queue short: a path of its can carry no more, or it has lately outrun one. A retransmission would wait behind that queue.
func (s *Stream) congested(now mono.Time) bool {
	if s.first().pacing == byTrains {
		return false
	}
	return now < s.strictUntil || slices.ContainsFunc(s.subflows, func(sub *subflow) bool { return sub.Leg.Window.Saturated() })
}

// hasRoom reports whether its legs may yet send what is waiting before that is too old.
func (s *Stream) hasRoom(now mono.Time) bool {
	if !s.congested(now) {
		return true
	}
	room := 0
	for _, sub := range s.subflows {
		if room += sub.Leg.Window.MaxBacklog(); room >= s.waitingBytes {
			return true
		}
	}
	return false
}

// maxWait returns the longest that a packet is worth keeping.
func (s *Stream) maxWait() time.Duration {
	wait := s.first().Window.MaxWait() + 2*s.maxLag
	if s.first().pacing == byTrains {
		wait += deepWait
	}
	return wait
}
