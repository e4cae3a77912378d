package repair

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/window"
)

// Counts is what a leg has done.
type Counts struct {
	// Repaired counts the datagrams that had bytes which were sent before, and Dropped the inner packets that never left its streams' queues.
	Repaired, Dropped int
}

// Leg shares one window among the streams that take a path, and follows their datagrams until each has arrived or is lost.
type Leg struct {
	Window window.Controller
	Path   underlay.Path
	// Wake asks for a call of Plan.
	Wake func(now mono.Time)

	counts Counts
	// turns has the streams that may have something to send. The first has had served bytes of its turn.
	turns  fifo[*Stream]
	served int
	// unasked is how many bytes have left since one asked for an acknowledgement.
	unasked int

	// flights is in order of sequence number, and above all that has been acknowledged. The last unnumbered await Number.
	flights    fifo[flight]
	unnumbered int
	gaps       gaps
	inFlight   int
	lastSent   mono.Time

	// together counts the bytes that left at lastSent.
	together int
	marked   uint16

	// timeouts counts the probe timeouts since the last acknowledgement, and probing says that the latest has yet to send its probe.
	timeouts int
	probing  bool
}

// maxProbeGap bounds the back-off between probes, so that a path which works again is soon used.
const maxProbeGap = 250 * time.Millisecond

// TakeCounts returns what has happened since the last call.
func (l *Leg) TakeCounts() (c Counts) {
	c, l.counts = l.counts, c
	return c
}

// InFlight returns the bytes that are neither acknowledged nor lost.
func (l *Leg) InFlight() int { return l.inFlight }

func (l *Leg) enlist(s *Stream) {
	if !s.inTurn {
		s.inTurn = true
		l.turns.push(s)
	}
}

func (l *Leg) delist(s *Stream) {
	if s.inTurn {
		s.inTurn = false
		l.turns.keep(slices.DeleteFunc(l.turns.all(), func(other *Stream) bool { return other == s }))
	}
}

// Streams returns those on l that have something to send, or in flight here. One may be listed more than once.
func (l *Leg) Streams() []*Stream {
	streams := slices.Clone(l.turns.all())
	note := func(s *Stream) {
		if s.leg == l && !s.inTurn && !s.Ended() {
			streams = append(streams, s)
		}
	}
	for _, f := range l.flights.all() {
		note(f.Stream)
	}
	for _, g := range l.gaps.open {
		note(g.Stream)
	}
	return slices.Compact(streams)
}

// Plan acts on the timers, and fills an empty batch with what may leave now. Number must follow if that is anything.
// The path carries bodies of up to mtu bytes, or any if that is 0. It returns when to call again, if nothing else happens.
func (l *Leg) Plan(b *Batch, mtu int, now mono.Time) mono.Time {
	if lost := l.expireGaps(now); lost > 0 {
		l.Window.Update(window.Feedback{Lost: lost, InFlight: l.inFlight}, now)
	}
	l.checkSilence(mtu, now)
	next := l.fill(b, mtu, now)
	flights := l.flights.all()
	for i := len(flights) - l.unnumbered; i < len(flights); i++ {
		flights[i].backlogged = l.turns.len() > 0
	}
	return min(next, l.gaps.deadline(), l.probeTime())
}

// fill serves the streams in turn, each up to a quantum of bytes.
func (l *Leg) fill(b *Batch, mtu int, now mono.Time) (next mono.Time) {
	for l.turns.len() > 0 {
		s := *l.turns.first()
		if !s.hasWork() {
			l.endTurn()
			continue
		}
		room, next := l.Window.Room(l.inFlight, now)
		if room <= 0 && !l.probing {
			return next
		}
		if b.full() {
			return now
		}
		stride := s.stride(mtu)
		quantum := min(perSend(stride), max(1, l.Window.Window()/4/stride)) * stride
		if burst := s.take(b, max(1, (min(room, quantum-l.served)+stride-1)/stride), stride, now); burst != nil {
			l.launch(burst, now)
		}
		if l.served >= quantum || l.turns.len() == 1 {
			l.endTurn()
		}
	}
	return mono.Never
}

func (l *Leg) endTurn() {
	s := l.turns.pop()
	if l.served, s.inTurn = 0, false; s.hasWork() {
		l.enlist(s)
	}
}

func (l *Leg) launch(burst *Burst, now mono.Time) {
	if now != l.lastSent {
		l.together = 0
	}
	l.served, l.unasked, l.inFlight = l.served+burst.Size, l.unasked+burst.Size, l.inFlight+burst.Size
	if l.probing || l.unasked >= l.Window.AckEvery() {
		burst.Asks, l.unasked, l.probing = true, 0, false
	}
	l.flights.push(flight{Burst: *burst, sent: now, behind: l.together})
	l.together += burst.Size
	l.unnumbered++
	l.lastSent = now
	l.Window.Sent(burst.Size, l.inFlight, now)
}

// Number gives the sequence number of the first datagram that Plan has just planned.
func (l *Leg) Number(seq uint64) {
	flights := l.flights.all()
	for ; l.unnumbered > 0; l.unnumbered-- {
		f := &flights[len(flights)-l.unnumbered]
		f.seq = seq
		seq = f.endSeq()
	}
}

// probeTime returns when silence calls for a probe (RFC 9002, 6.2).
func (l *Leg) probeTime() mono.Time {
	if l.flights.len() == 0 {
		return mono.Never
	}
	pto := l.probeTimeout()
	return l.lastSent.Add(max(pto, min(pto<<min(l.timeouts, 8), maxProbeGap)))
}

// checkSilence sends a stream's oldest bytes again after a probe timeout, as their acknowledgement will show what else is lost.
// Silence alone is no loss, since the peer may only be slow. But a stream that has left a silent leg does not wait to find out.
func (l *Leg) checkSilence(mtu int, now mono.Time) {
	due := now >= l.probeTime()
	if due {
		l.timeouts++
		l.Window.Timeout(l.timeouts, now)
		for _, s := range l.Streams() {
			if s.Stalled(now) > Lifetime {
				s.End()
			}
		}
	}
	if l.timeouts == 0 {
		return
	}
	l.flights.keep(slices.DeleteFunc(l.flights.all(), func(f flight) bool {
		s := f.Stream
		gone := s.leg != l || s.Ended() || s.oldest() == s.next
		if gone {
			l.lose(&f, now)
		}
		return gone
	}))
	if due && l.flights.len() > 0 {
		s := l.flights.first().Stream
		s.lose(s.oldest(), min(s.next, s.oldest()+uint64(s.stride(mtu))), now)
		l.probing = true
	}
}
