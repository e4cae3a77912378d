package repair

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/train"
	"laneway/internal/underlay"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// Counts is what a leg has done.
type Counts struct {
	// Repaired counts the datagrams that had bytes which were sent before, and Dropped the inner packets that never left its streams' queues.
	Repaired, Dropped int
}

// Leg shares one window among the streams that take a path, and follows their datagrams until each has arrived or is lost.
type Leg struct {
	Window window.Controller
	// Trains takes the place of Window in a crowd.
	Trains train.Pacer
	Path   underlay.Path
	// ToHub says that the peer has so many others that a crowd may begin at any moment.
	ToHub bool
	// Wake asks for a call of Plan.
	Wake func(now mono.Time)

	counts  Counts
	pacing  pacing
	classes legClasses
	// turns has the streams that may have something to send. The first has had served bytes of its turn.
	turns  fifo[*subflow]
	served int
	// favoured is by how many bytes young streams are ahead of the others.
	favoured int
	// held has those that wait for their Hold or their quota, or for its silence to end.
	held []*subflow
	// newcomers sums the widths of the streams that have begun since the last Ack.
	newcomers int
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

	// timeouts counts the probe timeouts since the last acknowledgement.
	timeouts int
}

// TakeCounts returns what has happened since the last call.
func (l *Leg) TakeCounts() (c Counts) {
	c, l.counts = l.counts, c
	return c
}

// InFlight returns the bytes that are neither acknowledged nor lost.
func (l *Leg) InFlight() int { return l.inFlight }

func (l *Leg) enlist(sub *subflow) {
	if !sub.listed {
		sub.listed = true
		l.classes.note(sub.stream)
		if sub.stream.end == 0 {
			l.newcomers += sub.stream.width
		}
		if l.turns.push(sub); l.favours(sub) || l.goesFirst(sub.stream) {
			l.promote(0)
		}
	}
}

func (l *Leg) delist(sub *subflow) {
	if sub.listed {
		sub.listed = false
		is := func(other *subflow) bool { return other == sub }
		l.turns.keep(slices.DeleteFunc(l.turns.all(), is))
		l.held = slices.DeleteFunc(l.held, is)
	}
}

// Streams returns those on l that have something to send, or in flight here. One may be listed more than once.
func (l *Leg) Streams() (streams []*Stream) {
	for _, sub := range slices.Concat(l.turns.all(), l.held) {
		streams = append(streams, sub.stream)
	}
	note := func(s *Stream) {
		if sub := s.on(l); sub != nil && !sub.listed && !s.Ended() {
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
		l.update(window.Feedback{Lost: lost, InFlight: l.inFlight}, now)
	}
	l.checkSilence(b, mtu, now)
	var next mono.Time
	if l.pacing == byTrains {
		next = l.fillTrain(b, mtu, now)
	} else {
		next = l.fill(b, mtu, now)
	}
	if l.turns.len() > 0 {
		l.Window.SetConnections(l.connections())
	}
	flights := l.flights.all()
	for i := len(flights) - l.unnumbered; i < len(flights); i++ {
		flights[i].backlogged = l.turns.len() > 0
	}
	return min(next, l.gaps.deadline(), l.probeTime())
}

// connections returns how many TCP connections l competes as: the streams that wait for it. A window of one
// or more may pass its overflows on to them, which would slow a striped stream on all its legs. So that stays below one.
func (l *Leg) connections() float64 {
	if len((*l.turns.first()).stream.subflows) > 1 { // a tunnel's streams are striped all or none
		return 0.9
	}
	return float64(l.turns.len())
}

// fill serves the streams in turn, each up to a quantum of bytes.
func (l *Leg) fill(b *Batch, mtu int, now mono.Time) (next mono.Time) {
	for _, sub := range l.held {
		l.turns.push(sub)
	}
	clear(l.held)
	l.held, next = l.held[:0], mono.Never
	left := 0 // of the train that has begun
	for l.turns.len() > 0 {
		sub := *l.turns.first()
		s := sub.stream
		if !s.hasWork() {
			l.endTurn().listed = false
			continue
		}
		if l.silent() && len(s.subflows) > 1 {
			l.keepProbing(b, sub, mtu, now)
			l.held = append(l.held, l.endTurn())
			continue
		}
		stride := s.stride(mtu)
		whole := l.quantum(stride)
		quantum := l.weighed(s, whole)
		if quantum < whole && l.sitsOut(sub, quantum) {
			l.turns.push(l.endTurn())
			continue
		}
		room, paced := left, mono.Never
		if room <= 0 {
			room, paced = l.room(now)
		}
		if room <= 0 {
			return min(next, paced)
		}
		if l.pacing == byTrains {
			left = room
		}
		if b.full() {
			return now
		}
		if room = min(room, sub.quota(now)); room <= 0 {
			l.held, next = append(l.held, l.endTurn()), min(next, now.Add(granularity/2))
			continue
		}
		bytes := max(1, (min(room, quantum-l.served)+stride-1)/stride) * stride
		if l.pacing == byTrains && bytes >= room {
			bytes = s.wholeWrites(bytes)
			left = bytes
		}
		burst, ripe := s.take(b, sub, bytes, stride, now)
		switch {
		case burst != nil:
			l.launch(burst, now)
			sub.taken, left = sub.taken+burst.Size, left-burst.Size
			sub.overdrawn = max(0, l.served-quantum)
			if l.served >= quantum || l.turns.len() == 1 || l.pacing == byTrains && left <= 0 {
				l.requeue()
			}
		case ripe != mono.Never:
			l.held, next = append(l.held, l.endTurn()), min(next, ripe)
		default:
			l.endTurn().listed = false
		}
	}
	return next
}

func (l *Leg) endTurn() *subflow {
	l.served = 0
	return l.turns.pop()
}

func (l *Leg) launch(burst *Burst, now mono.Time) {
	if now != l.lastSent {
		l.together = 0
	}
	l.served, l.unasked, l.inFlight = l.served+burst.Size, l.unasked+burst.Size, l.inFlight+burst.Size
	l.chargeFavour(burst)
	if l.pacing == byTrains {
		burst.Hint |= wire.ChunkTrain
		l.Trains.Sent(burst.Size, now)
	} else if burst.Asks || l.unasked >= l.Window.AckEvery() {
		burst.Asks, l.unasked = true, 0
	}
	l.flights.push(flight{Burst: *burst, sent: now, behind: l.together, reinjected: burst.spare})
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
