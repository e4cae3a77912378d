// Package train paces a leg that is one of a crowd's. Its share of a path may be a datagram or two in a round trip, and to
// send them so costs both hosts a system call and a wake-up for each. So it sends a whole train, and then nothing for as
// long as its rate demands. Sizes are in bytes. Nothing here has a clock or a lock. See journal/trains.md.
package train

import (
	"cmp"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/window"
)

const (
	// Longest is a whole train. It takes 2 ms at 100 Mbit/s, so a queue of 20 ms has room for ten that meet.
	Longest  = 16 * window.Datagram
	shortest = 2 * window.Datagram
	// Fast is the rate, in bytes a second, from which a window's own pace sends whole trains.
	Fast = 16e6
	// usualGap is the time between a slow leg's trains, which are shorter to suit. No debt makes it more than twice that.
	usualGap = 250 * time.Millisecond
	// lateness is how much of a late timer's delay is made up for.
	lateness = 2 * time.Millisecond
)

// Host is what the legs to one peer share.
type Host struct {
	// waiting counts those that have a backlog. They divide one host's share by weight, so more lanes or connections get no more.
	waiting qos.Mix
	// rate is the latest that any of them has found, for new ones to start from.
	rate float64
	// Trusted is until when the peer's last Ack says whether there is a crowd.
	Trusted mono.Time
}

// Pacer is one leg's. It needs a Host, and then Start.
type Pacer struct {
	Host *Host

	share   share
	waiting bool
	class   qos.Class
	// The last train left at sent, and owed bytes were then still to be paid for.
	sent mono.Time
	owed float64

	// longest is a train's length under a trunk's budget, or else 0. If inTurns, only turn bytes may leave.
	longest, turn int
	inTurns       bool
	// held is the seconds that the peer usually takes to acknowledge.
	held float64
}

// Follow puts a trunk's budget in place of the pacer's own estimate, until the next call. A rate of 0 is none, and the estimate goes on from the last.
// The rate is for the whole Host. A leg that sends inTurns may send a turn's bytes, whatever it owes.
func (p *Pacer) Follow(rate float64, longest int, inTurns bool, turn int, now mono.Time) {
	if rate > 0 && !inTurns && !p.Rationed() { // a crowd has its first grants together, and must not answer each with a train at once
		p.owed, p.sent = scatter(now)*float64(longest), now
	}
	if p.longest, p.inTurns, p.turn = longest, inTurns, turn; rate > 0 {
		p.share.rate, p.share.began, p.Host.rate = max(rate, minRate), 0, max(rate, minRate)
	}
}

// scatter returns a number from 0 to 1 that is unlike any other leg's, by Fibonacci hashing.
func scatter(now mono.Time) float64 { return float64(uint64(now)*0x9e3779b97f4a7c15) / (1 << 64) }

// Rationed reports whether it follows a budget.
func (p *Pacer) Rationed() bool { return p.longest > 0 }

// AwaitsTurn reports whether a turn would let it send.
func (p *Pacer) AwaitsTurn(inFlight int) bool { return p.inTurns && !p.full(inFlight) }

// PutOff delays the next train, or with a negative time brings it forward.
func (p *Pacer) PutOff(d time.Duration) { p.owed += p.Rate() * d.Seconds() }

// full reports whether so much is in flight that the peer or the path must have stalled.
func (p *Pacer) full(inFlight int) bool {
	span := p.share.span()
	if p.Rationed() { // the rate is not its own to raise for a peer that reads late
		span += p.held
	}
	return float64(inFlight) >= 1.5*p.Rate()*span+float64(p.Length())
}

// Start forgets what the leg knew of its share. Until its first sample it has one train in flight.
func (p *Pacer) Start(now mono.Time) { p.share = share{rate: p.Host.rate, began: now} }

// Starting reports whether the leg has yet to find its share, by a queue or from a budget.
func (p *Pacer) Starting() bool { return p.share.began != 0 }

// SetWaiting says whether the leg has more to send than it may.
func (p *Pacer) SetWaiting(waiting bool) {
	if waiting && !p.waiting {
		p.Host.waiting.Add(p.class, 1)
	} else if p.waiting && !waiting {
		p.Host.waiting.Add(p.class, -1)
	}
	p.waiting = waiting
}

// SetRank says where the leg stands.
func (p *Pacer) SetRank(r qos.Rank) {
	waiting := p.waiting
	p.SetWaiting(false)
	p.class, p.share.yields = r.Class, 1-r.Standing()
	p.SetWaiting(waiting)
}

// Rate returns the leg's bytes a second, or 0 if that is not yet known.
func (p *Pacer) Rate() float64 { return p.share.rate / p.Host.waiting.Parts(p.class) }

// Length returns that of the next train.
func (p *Pacer) Length() int {
	return max(shortest, int(min(cmp.Or(float64(p.longest), Longest-p.share.shortened), cmp.Or(p.Rate()*usualGap.Seconds(), Longest))))
}

// Room returns a train's length if one may leave now. Otherwise next is when to ask again, or mono.Never if only Update can make room.
func (p *Pacer) Room(inFlight int, now mono.Time) (room int, next mono.Time) {
	if p.full(inFlight) {
		return 0, mono.Never
	}
	if p.inTurns {
		room, p.turn = min(p.turn, p.Length()), 0
		return room, mono.Never
	}
	if p.share.rate > 0 && p.Owed(now) > 0 {
		return 0, max(now+1, p.sent.Add(time.Duration(p.owed/p.repayment()*float64(time.Second))))
	}
	return p.Length(), mono.Never
}

// repayment returns the bytes a second at which what is owed falls.
func (p *Pacer) repayment() float64 { return max(p.Rate(), p.owed/(2*usualGap).Seconds()) }

// Owed returns how far ahead of its rate the leg is.
func (p *Pacer) Owed(now mono.Time) int {
	credit := p.Rate() * lateness.Seconds()
	if p.waiting { // a host that had to wait for a core keeps its grant
		credit += float64(2 * p.longest)
	}
	return int(max(p.owed-p.repayment()*now.Sub(p.sent).Seconds(), -credit))
}

// Sent charges what has left.
func (p *Pacer) Sent(bytes int, now mono.Time) { p.owed, p.sent = float64(p.Owed(now)+bytes), now }

// Update takes what the peer has reported, with the queue that its sample met.
func (p *Pacer) Update(f window.Feedback, queue time.Duration, now mono.Time) {
	s := &p.share
	s.acked, s.lost = s.acked+float64(f.Acked+f.Spurious), max(0, s.lost+float64(f.Lost-f.Spurious+f.Marked*window.Datagram))
	if f.Sent != 0 && s.acked+s.lost >= float64(p.Length())/2 {
		s.rate = cmp.Or(s.rate, p.Host.rate)
		p.held += (f.Held.Seconds() - p.held) / 4
		s.judge(f.Sample, queue, now)
		p.Host.rate = s.rate
	}
}
