package repair

import (
	"cmp"

	"laneway/internal/qos"
	"laneway/internal/wire"
)

// A leg has the highest class among the streams that wait for it, and they divide what it sends by weight.

// legClasses is a leg's classes. Its zero value is for one whose streams have none.
type legClasses struct {
	// used says that one of its streams has had a class.
	used bool
	// mix counts those that waited at the last call of Classify, if any did.
	mix qos.Mix
	// ownOnly leaves out what the receiver says.
	ownOnly bool
	// outranked is as in the qos.Rank that the receiver last sent.
	outranked bool
}

// SetClass gives s the class that the sender's rules do.
func (s *Stream) SetClass(c qos.Class) {
	s.class = c
	for _, sub := range s.subflows {
		sub.Leg.classes.note(s)
	}
}

// Told returns the class that the receiver's rules give s, as far as is known.
func (s *Stream) Told() qos.Class { return s.told }

// Class returns the one that both its ends agree on.
func (s *Stream) Class() qos.Class { return qos.Agree(s.class, s.told) }

func (c *legClasses) note(s *Stream) { c.used = c.used || s.Class() != qos.Unmatched }

func (c *legClasses) of(s *Stream) qos.Class {
	if c.ownOnly {
		return s.class
	}
	return s.Class()
}

// hearRank takes the receiver's word on a stream, which is among those in flight.
func (l *Leg) hearRank(r wire.StreamRank) {
	l.classes.outranked = r.Outranked
	if r.Stream == 0 {
		return
	}
	for _, f := range l.flights.all() {
		if uint32(f.Stream.ID) == r.Stream {
			f.Stream.told = r.Class
			f.Stream.SetClass(f.Stream.class)
			return
		}
	}
}

// Classify precedes Plan, and returns the leg's class. A hub that gives turns goes by its ownRules alone.
func (l *Leg) Classify(ownRules bool) qos.Class {
	c := &l.classes
	if c.ownOnly = ownRules; c.used && l.turns.len() > 0 {
		c.mix = qos.Mix{}
		for _, sub := range l.turns.all() {
			c.mix.Add(c.of(sub.stream), 1)
		}
	}
	return c.mix.Top()
}

// SetRank follows Classify. It is given where the leg stands at this host.
func (l *Leg) SetRank(r qos.Rank) {
	r.Outranked = r.Outranked || l.classes.outranked
	l.Trains.SetRank(r)
	l.Window.SetStanding(r.Standing())
}

// outlasts reports whether s, having given way to a higher class, has so many seconds of packets waiting that none may be dropped.
// Its retransmission would wait behind them all, and the receiving program would read nothing meanwhile.
func (l *Leg) outlasts(s *Stream) bool {
	return s.Class() != qos.Unmatched && float64(s.waitingBytes) > 2*deepWait.Seconds()*l.Trains.Rate() && s.share.Fullness() <= 0.5
}

// sharesStream reports whether l is carrying part of a striped stream. That leaves no backlog while each of its legs takes a whole host's share.
func (l *Leg) sharesStream() bool {
	flights := l.flights.all()
	return l.inFlight > 0 && len(flights) > 0 && len(flights[len(flights)-1].Stream.subflows) > 1
}

// goesFirst reports whether a stream that has just come to wait passes those that do.
func (l *Leg) goesFirst(s *Stream) bool { return l.classes.of(s) == qos.Interactive }

// outweighed reports whether a higher class than s's waits.
func (l *Leg) outweighed(s *Stream) bool { return l.classes.of(s).Served() < l.classes.mix.Top() }

// weighed returns a stream's part of a quantum. The heaviest that wait have all of it, though a train's end ends their turn.
func (l *Leg) weighed(s *Stream, quantum int) int {
	c := &l.classes
	if !c.used {
		return quantum
	}
	heaviest := c.mix.Weight(cmp.Or(c.mix.Top(), qos.Normal))
	if c.mix.Of(qos.Urgent) > 0 {
		heaviest = max(heaviest, qos.Urgent.Weight())
	}
	part := c.mix.Weight(c.of(s)) / heaviest
	if part >= 1 {
		return quantum
	}
	if l.pacing == byTrains {
		quantum = min(quantum, l.Trains.Length())
	}
	return max(1, int(float64(quantum)*part))
}

// sitsOut reports whether a stream must pass its turn, for having sent more than its part. That may be far less than a datagram.
func (l *Leg) sitsOut(sub *subflow, part int) bool {
	if sub.overdrawn < part || l.turns.len() == 1 {
		sub.overdrawn = 0
		return false
	}
	sub.overdrawn -= part
	return true
}
