package tcp

import (
	"math"
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Endless is the size of a transfer that runs until Close.
const Endless = math.MaxInt64 / 2

type state uint8

const (
	connecting state = iota
	open
	// recovery is fast recovery, and loss what follows a timeout.
	recovery
	loss
)

// Sender is the end that connects and sends. It counts in segments, which are
// numbered from 0 and are all full but the last, which carries the FIN.
type Sender struct {
	// Sent counts segments, Resent those that were sent again, and Timeouts the expiries of the RTO.
	Sent, Resent, Timeouts int

	mss  int
	size int64
	emit func(Segment)
	echo uint32

	state state
	// recoverAt is the segment whose acknowledgement ends recovery or loss.
	recoverAt int
	// written is how many segments the application has put in the send buffer.
	written int
	// offered is how many it has to give, so far.
	offered int
	board   scoreboard
	rtt     estimator

	control control
	cwnd    int
	// pacingRate is in bytes a second. It sizes super-packets, and spaces them only if paced.
	pacingRate float64
	paced      bool
	// cwndLimited says that the window, and not the send buffer, ended the last transmission.
	cwndLimited bool
	// sendAt is when the next super-packet may leave.
	sendAt mono.Time

	// armed is when the timeout and the tail-loss probe began to count.
	armed   mono.Time
	backoff int
	probed  bool
	// resentStamp is the timestamp of this recovery's first retransmission, until its fate is known.
	resentStamp uint32
}

// NewSender returns a Sender of size bytes, at least one, whose first Poll sends the SYN.
func NewSender(algorithm Algorithm, mss int, size int64, seed uint64, emit func(Segment)) *Sender {
	s := &Sender{mss: mss, size: size, emit: emit, offered: math.MaxInt, cwnd: initialWindow, paced: algorithm == BBR}
	s.board.init(&s.rtt)
	if s.control = newCubic(s); algorithm == BBR {
		s.control = newBBR(s, rand.New(rand.NewPCG(seed, 0)))
	}
	return s
}

// StartWith gives it another first window, in segments, as a route may.
func (s *Sender) StartWith(window int) { s.cwnd = window }

// Close ends the transfer with the next segment that has not been sent.
func (s *Sender) Close() {
	s.size = min(s.size, int64(s.board.next+1)*int64(s.mss))
	s.written = min(s.written, s.segments())
}

// Offer makes the Sender wait for its application, which has so many bytes to give in all, rounded up to whole segments.
func (s *Sender) Offer(bytes int64) { s.offered = int((bytes + int64(s.mss) - 1) / int64(s.mss)) }

// Size is the length of the transfer.
func (s *Sender) Size() int64 { return s.size }

// Window is the congestion window, in segments.
func (s *Sender) Window() int { return s.cwnd }

func (s *Sender) segments() int { return int((s.size + int64(s.mss) - 1) / int64(s.mss)) }

func (s *Sender) seqOf(segment int) int64 { return 1 + min(int64(segment)*int64(s.mss), s.size) }

// whole counts the segments that lie wholly before seq.
func (s *Sender) whole(seq int64) int {
	if seq > s.size+1 {
		return s.segments()
	}
	return min(int((seq-1)/int64(s.mss)), s.segments()-1)
}

// Receive implements End.
func (s *Sender) Receive(in *Segment, now mono.Time) {
	s.echo = in.Stamp
	if in.Flags&packet.SYN != 0 {
		if s.state == connecting {
			s.state, s.backoff = open, 0
			rtt := max(time.Duration(stamp(now)-in.Echo), 1) * time.Microsecond
			s.rtt.sample(rtt)
			s.control.acked(&ack{rtt: rtt}, now)
			s.emit(Segment{Seq: 1, Ack: 1, Flags: packet.ACK, Stamp: stamp(now), Echo: s.echo})
		}
		return
	}
	if in.Flags&packet.FIN != 0 {
		s.emit(Segment{Seq: s.size + 2, Ack: 2, Flags: packet.ACK, Stamp: stamp(now), Echo: s.echo})
	}
	var blocks [maxBlocks]span
	for i, r := range in.Blocks {
		if r.End != 0 {
			blocks[i] = span{int((r.Start - 2 + int64(s.mss)) / int64(s.mss)), s.whole(r.End)}
		}
	}
	a := s.board.acknowledge(s.whole(in.Ack), blocks, now)
	if a.advanced {
		s.armed, s.backoff, s.probed = now, 0, false
		// An echo from before the retransmission shows that the original arrived (RFC 3522).
		spurious := s.resentStamp != 0 && int32(in.Echo-s.resentStamp) < 0
		s.resentStamp = 0
		if s.state != open && (spurious || s.board.first >= s.recoverAt) {
			s.control.recovered(spurious)
			s.state = open
			if spurious {
				s.board.undo()
			}
		}
	}
	s.detectLoss(&a, now)
}

func (s *Sender) detectLoss(a *ack, now mono.Time) {
	if a.lost = s.board.detectLoss(s.state != open, now); a.lost > 0 && s.state == open {
		s.control.lost(false)
		s.state, s.recoverAt = recovery, s.board.next
	}
	s.control.acked(a, now)
}

// Poll implements End.
func (s *Sender) Poll(now mono.Time) mono.Time {
	if s.state == connecting {
		if s.armed <= now {
			s.emit(Segment{Flags: packet.SYN, Stamp: stamp(now)})
			s.armed = now.Add(min(initialRTO<<s.backoff, maxRTO))
			s.backoff = min(s.backoff+1, maxBackoff)
		}
		return s.armed
	}
	if s.board.lossAt <= now {
		s.detectLoss(&ack{}, now)
	}
	if at, probe := s.alarm(); at <= now && probe {
		s.probe(now)
	} else if at <= now {
		s.timeout(now)
	}
	paceAt := s.transmit(now)
	at, _ := s.alarm()
	return min(at, paceAt, s.board.lossAt)
}

const maxBackoff = 15

// alarm returns when the tail-loss probe (RFC 8985, 7.2) or else the timeout is due.
func (s *Sender) alarm() (at mono.Time, probe bool) {
	out := s.board.next - s.board.first
	if out == 0 {
		return mono.Never, false
	}
	rto := min(s.rtt.rto()<<s.backoff, maxRTO)
	if s.state != open || s.probed || s.board.sacked > 0 {
		return s.armed.Add(rto), false
	}
	slack := 2 * time.Millisecond
	if out == 1 {
		slack = minRTO
	}
	return s.armed.Add(min(2*s.rtt.smoothed+slack, rto)), true
}

func (s *Sender) probe(now mono.Time) {
	s.send(min(s.board.next, s.written-1), 1, now)
	s.armed, s.probed = now, true
}

func (s *Sender) timeout(now mono.Time) {
	s.Timeouts++
	if s.state != loss {
		s.control.lost(true)
	}
	s.board.loseAll()
	s.state, s.recoverAt, s.cwnd, s.sendAt = loss, s.board.next, 1, min(s.sendAt, now)
	s.armed, s.backoff = now, min(s.backoff+1, maxBackoff)
}

// transmit sends what the window allows, and returns when pacing will allow more.
func (s *Sender) transmit(now mono.Time) mono.Time {
	// Linux wakes a blocked writer when a third of the buffer is free.
	if buffer := SendBuffer / s.mss; s.written-s.board.first <= buffer*2/3 {
		s.written = min(s.board.first+buffer, s.segments(), s.offered)
	}
	for {
		room := s.cwnd - s.board.inFlight()
		goal := s.burst()
		n := min(room, goal, max(s.cwnd/2, 1))
		from, lost := s.board.nextLost(n)
		if lost > 0 {
			n = lost
		} else {
			from, n = s.board.next, min(n, s.written-s.board.next)
		}
		s.cwndLimited = room <= 0 || n > 0
		if n <= 0 || lost == 0 && room < goal && s.defers(room, now) {
			return mono.Never
		}
		if s.sendAt > now {
			return s.sendAt
		}
		s.send(from, n, now)
	}
}

// burst is how many segments a super-packet should hold: a millisecond's worth,
// and more on a short path (tcp_tso_autosize).
func (s *Sender) burst() int {
	bytes := int(s.pacingRate/1024) + MaxPayload>>(s.rtt.least/(512*time.Microsecond))
	return max(2, min(bytes, MaxPayload)/s.mss)
}

// defers reports whether to wait for the next acknowledgement, so as to send a
// larger super-packet (tcp_tso_should_defer).
func (s *Sender) defers(room int, now mono.Time) bool {
	return s.state == open && now.Sub(s.sendAt) < time.Millisecond && room < s.cwnd/3 &&
		s.board.next+room < s.written && now.Sub(s.board.at(s.board.first).sent) >= s.rtt.smoothed/2
}

func (s *Sender) send(from, n int, now mono.Time) {
	if from == s.board.first || from == s.board.next && s.state == open && !s.probed {
		s.armed = now
	}
	if s.Sent += n; from < s.board.next {
		s.Resent += n
		if s.state != open && s.resentStamp == 0 && from == s.board.first {
			s.resentStamp = stamp(now)
		}
	}
	s.board.sent(from, n, now)
	out := Segment{Seq: s.seqOf(from), Ack: 1, Flags: packet.ACK | packet.PSH, Stamp: stamp(now), Echo: s.echo}
	out.Length = int(s.seqOf(from+n) - out.Seq)
	if from+n == s.segments() {
		out.Flags |= packet.FIN
	}
	if s.sendAt = now; s.paced && s.Sent > initialWindow {
		s.sendAt = now.Add(time.Duration(float64(out.Length) / s.pacingRate * float64(time.Second)))
	}
	s.emit(out)
}

// estimator is the round trip, as in RFC 6298 but for Linux's floor under the variance.
type estimator struct{ smoothed, variance, least time.Duration }

func (e *estimator) sample(rtt time.Duration) {
	if e.smoothed == 0 {
		*e = estimator{rtt, rtt / 2, rtt}
		return
	}
	e.variance += ((e.smoothed - rtt).Abs() - e.variance) / 4
	e.smoothed += (rtt - e.smoothed) / 8
	e.least = min(e.least, rtt)
}

func (e *estimator) rto() time.Duration { return e.smoothed + max(4*e.variance, minRTO) }
