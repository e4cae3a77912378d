package bottleneck

import (
	"cmp"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

// ackDelay is the longest that a receiver waits to be asked for an acknowledgement.
const ackDelay = 8 * ms

// Controller is the part of window.Controller that a sender needs.
type Controller interface {
	Room(inFlight int, now mono.Time) (int, mono.Time)
	Sent(bytes, inFlight int, now mono.Time)
	Update(f window.Feedback, now mono.Time)
	AckEvery() int
}

// datagram's fate is settled as it is sent, since the link keeps the order.
type datagram struct {
	sent, arrived mono.Time // arrived is 0 if it is lost
	marked        bool
	behind        int
}

// ack reaches the sender at a time, and covers so many more datagrams.
type ack struct {
	at, sent mono.Time
	covers   int
}

// sender has as much to send as a TCP that stays in slow start.
type sender struct {
	Controller
	net *network
	// inner, if set, is the connection inside a tunnel.
	inner *innerTCP
	// late is the most that its timers are late by.
	late time.Duration

	flight []datagram
	acks   []ack
	// uncovered counts the datagrams that no ack covers, of which the last missing are lost. burst counts those that left together.
	uncovered, missing, burst int
	// due is when the receiver acknowledges unasked, or 0.
	due   mono.Time
	acked int
	// These are the times of the last of each.
	sent, arrived mono.Time
	wake, resumes mono.Time

	counts
}

type counts struct {
	passed, dropped int
	waited          time.Duration
}

func (s *sender) step(now mono.Time) {
	if s.due != 0 && now.Add(s.net.RTT/4) > s.due {
		s.answer(s.due, now)
	}
	if now < s.resumes {
		return
	}
	if pause := s.net.Pause; pause > 0 && s.net.upTo(pause*5/2) < tick {
		s.resumes = now.Add(s.net.upTo(pause))
	}
	for ; len(s.acks) > 0 && s.acks[0].at <= now; s.acks = s.acks[1:] {
		s.acknowledge(s.acks[0], now)
	}
	if len(s.acks) == 0 && len(s.flight) > 0 && now.Sub(s.sent) > s.net.RTT+ackDelay {
		s.send(1, now) // a probe
	}
	for now >= s.wake {
		room, next := s.Room(len(s.flight)*window.Datagram, now)
		if room = min(room, s.offered()-len(s.flight)*window.Datagram); room > 0 {
			s.send(min((room-1)/window.Datagram+1, 46), now)
		} else if s.wake = next; next != mono.Never {
			s.wake = next.Add(s.net.upTo(s.late))
		}
	}
}

// offered returns how much the application would have in flight.
func (s *sender) offered() int {
	if s.inner != nil && s.inner.window > 0 {
		return int(s.inner.window)
	}
	return s.acked + 10*window.Datagram
}

func (s *sender) send(datagrams int, now mono.Time) {
	n := s.net
	if now != s.sent {
		s.burst = 0
	}
	refused := n.Whole && n.Policer && n.free.Sub(now)+time.Duration(datagrams-1)*n.datagramTime() > n.Queue
	for i := range datagrams {
		d := datagram{sent: now, behind: s.burst * window.Datagram}
		s.burst++
		wait, admitted := time.Duration(0), false
		if !refused {
			wait, admitted = n.admit(now)
		}
		switch {
		case !admitted:
			s.dropped++
			s.uncovered, s.missing = s.uncovered+1, s.missing+1
		case n.loses(i == 0):
			s.uncovered, s.missing = s.uncovered+1, s.missing+1
		default:
			s.passed, s.waited = s.passed+1, s.waited+wait
			s.arrived = max(s.arrived, now.Add(wait+n.wayOut(now)))
			d.arrived, d.marked = s.arrived, n.Mark > 0 && wait > n.Mark
			s.receive(i == datagrams-1, now)
		}
		s.flight = append(s.flight, d)
	}
	s.sent = now
	s.Sent(datagrams*window.Datagram, len(s.flight)*window.Datagram, now)
}

// receive plays the receiver of the datagram that is being sent, which may be the last of its burst.
func (s *sender) receive(last bool, now mono.Time) {
	if s.due != 0 && s.arrived > s.due {
		s.answer(s.due, now)
	}
	gap := s.missing > 0
	s.uncovered, s.missing, s.due = s.uncovered+1, 0, cmp.Or(s.due, s.arrived.Add(ackDelay))
	if gap || last && s.uncovered*window.Datagram >= s.AckEvery() {
		s.answer(s.arrived, now)
	}
}

// answer has the receiver acknowledge, at a time, all that has been sent and will arrive.
func (s *sender) answer(at, now mono.Time) {
	s.acks = append(s.acks, ack{at.Add(s.net.wayBack(now)), at, s.uncovered - s.missing})
	s.uncovered, s.due = s.missing, 0
}

func (s *sender) acknowledge(a ack, now mono.Time) {
	datagrams := a.covers
	var f window.Feedback
	for _, d := range s.flight[:datagrams] {
		if d.arrived == 0 {
			f.Lost += window.Datagram
		} else {
			f.Acked += window.Datagram
		}
		if d.marked {
			f.Marked++
		}
	}
	d := s.flight[datagrams-1]
	s.flight, s.wake = s.flight[datagrams:], now
	s.acked += f.Acked
	f.InFlight = len(s.flight) * window.Datagram
	f.Sample = window.Sample{Sent: d.sent, Arrived: s.net.stamp(d.arrived), RTT: now.Sub(d.sent), Held: a.sent.Sub(d.arrived), Behind: d.behind, Backlogged: true}
	s.Update(f, now)
	if s.inner != nil {
		s.inner.update(f)
	}
}
