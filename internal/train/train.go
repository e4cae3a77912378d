// Package train paces a leg that is one of a crowd's. Its share of a path may be a datagram or two in a round trip, and to
// send them so costs both hosts a system call and a wake-up for each. So it sends a whole train, and then nothing for as
// long as its rate demands. Sizes are in bytes. Nothing here has a clock or a lock. See journal/trains.md.
package train

import (
	"cmp"
	"time"

	"laneway/internal/mono"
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
	// waiting counts those that have a backlog. They divide one host's share, so more lanes or connections get no more.
	waiting int
	// rate is the latest that any of them has found, for new ones to start from.
	rate float64
}

// Pacer is one leg's. It needs a Host, and then Start.
type Pacer struct {
	Host *Host

	share   share
	waiting bool
	// The last train left at sent, and owed bytes were then still to be paid for.
	sent mono.Time
	owed float64
}

// Start forgets what the leg knew of its share. Until its first sample it has one train in flight.
func (p *Pacer) Start(now mono.Time) { p.share = share{rate: p.Host.rate, began: now} }

// SetWaiting says whether the leg has more to send than it may.
func (p *Pacer) SetWaiting(waiting bool) {
	if waiting && !p.waiting {
		p.Host.waiting++
	} else if p.waiting && !waiting {
		p.Host.waiting--
	}
	p.waiting = waiting
}

// Rate returns the leg's bytes a second, or 0 if that is not yet known.
func (p *Pacer) Rate() float64 { return p.share.rate / float64(max(1, p.Host.waiting)) }

// Length returns that of the next train.
func (p *Pacer) Length() int {
	return max(shortest, int(min(Longest-p.share.shortened, cmp.Or(p.Rate()*usualGap.Seconds(), Longest))))
}

// Room returns a train's length if one may leave now. Otherwise next is when to ask again, or mono.Never if only Update can make room.
func (p *Pacer) Room(inFlight int, now mono.Time) (room int, next mono.Time) {
	if float64(inFlight) >= 1.5*p.Rate()*p.share.span()+float64(p.Length()) {
		return 0, mono.Never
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
	return int(max(p.owed-p.repayment()*now.Sub(p.sent).Seconds(), -p.Rate()*lateness.Seconds()))
}

// Sent charges what has left.
func (p *Pacer) Sent(bytes int, now mono.Time) { p.owed, p.sent = float64(p.Owed(now)+bytes), now }

// Update takes what the peer has reported, with the queue that its sample met.
func (p *Pacer) Update(f window.Feedback, queue time.Duration, now mono.Time) {
	s := &p.share
	s.acked, s.lost = s.acked+float64(f.Acked+f.Spurious), max(0, s.lost+float64(f.Lost-f.Spurious+f.Marked*window.Datagram))
	if f.Sent != 0 && s.acked+s.lost >= float64(p.Length())/2 {
		s.rate = cmp.Or(s.rate, p.Host.rate)
		s.judge(f.Sample, queue, now)
		p.Host.rate = s.rate
	}
}
