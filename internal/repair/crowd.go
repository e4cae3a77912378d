package repair

import (
	"time"

	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/train"
	"laneway/internal/window"
)

// In a crowd a slow leg goes by its train.Pacer. Its Window then only measures, and its streams keep a deep queue.

const (
	// TCP is slowed once its packets wait for deepWait. Sooner, its window would be too small when the crowd has gone.
	deepWait  = time.Second
	deepBytes = 512 << 10
	// Each such signal stalls the reader for about that long. So a queue of under shallowBytes, as a first window is, gets none.
	shallowBytes = 128 << 10
	// shortWait is deepWait for a stream with more than deepBytes, or whose peer's share of memory is half full.
	shortWait = 100 * time.Millisecond
	// turnTime is how long a leg takes at most to serve all its streams, unless each has only one datagram a turn.
	turnTime = 400 * time.Millisecond
	// A stream's firstBytes, and a message of up to messageBytes when it has nothing in flight, need not wait for a train.
	firstBytes, messageBytes = 24 << 10, 4 << 10
)

// pacing says what limits a leg.
type pacing uint8

const (
	// byWindow is for a leg outside a crowd.
	byWindow pacing = iota
	// byTrains is for a slow one in a crowd.
	byTrains
	// outgrown is byWindow, for one that has become too fast for trains to be spaced.
	outgrown
)

// SetCrowded says whether the leg's host or its peer has so many busy peers that each has a small share of the paths.
func (l *Leg) SetCrowded(crowded bool, now mono.Time) {
	switch measured := l.Window.Rate() > 0; {
	case l.Trains.Rationed():
		l.pacing = byTrains
	case l.pacing == byTrains && !crowded && l.Trains.Starting(): // its rate is only as far as it has come
		rtt, _ := l.Window.RTT()
		l.pacing, l.Window = byWindow, window.Controller{}
		l.Window.Expect(rtt)
		l.Trains.SetWaiting(false)
	case l.pacing == byTrains && (!crowded || l.Trains.Rate() > 2*train.Fast):
		rtt, _ := l.Window.RTT()
		l.pacing, l.Window = outgrown, window.Controller{}
		l.Window.Resume(handover.Pace{Rate: l.Trains.Rate(), RTT: rtt})
		l.Window.Expect(rtt)
		l.Trains.SetWaiting(false)
	case !crowded:
		l.pacing = byWindow
	case l.pacing == byWindow && !measured, l.pacing != byTrains && measured && l.Window.Capacity() < train.Fast:
		l.pacing = byTrains
		l.Trains.Start(now)
	}
}

// SendsTrains reports whether l goes by its Trains.
func (l *Leg) SendsTrains() bool { return l.pacing == byTrains }

// AwaitingTurn counts the streams that only their trunk's turn holds back, after Plan.
func (l *Leg) AwaitingTurn() int {
	if !l.Trains.AwaitsTurn(l.inFlight) {
		return 0
	}
	return l.turns.len()
}

// room returns how much may leave now, or else when to ask again, as window.Controller.Room does.
func (l *Leg) room(now mono.Time) (room int, next mono.Time) {
	if l.pacing == byTrains {
		l.Trains.SetWaiting(true)
		room, next = l.Trains.Room(l.inFlight, now)
	} else {
		room, next = l.Window.Room(l.inFlight, now)
	}
	return min(room, l.opening(now)), next
}

// quantum returns how many bytes a stream may send in its turn.
func (l *Leg) quantum(stride int) int {
	most := l.Window.Window() / 4
	if l.pacing == byTrains {
		most = l.Trains.Length() + stride
		if rate := l.Trains.Rate(); rate > 0 {
			most = int(rate*turnTime.Seconds()) / l.turns.len()
		}
	}
	return min(perSend(stride), max(1, most/stride)) * stride
}

// update takes what the peer has reported.
func (l *Leg) update(f window.Feedback, now mono.Time) {
	if l.pacing != byTrains {
		l.Window.Update(f, now)
		return
	}
	measured := window.Feedback{Acked: f.Acked + f.Spurious, InFlight: f.InFlight, Sample: f.Sample}
	measured.Backlogged = false
	l.Window.Update(measured, now)
	l.Trains.Update(f, l.Window.LatestQueue(), now)
}

// passes reports whether what a stream has waiting is too light to wait for the leg's next train. It is paid for afterwards.
func (l *Leg) passes(s *Stream, now mono.Time) bool {
	if s.waitingBytes == 0 || len(s.lost)+len(s.unsent) > 0 {
		return false
	}
	if s.end+uint64(s.waitingBytes) <= firstBytes && !l.Trains.Rationed() { // a whole crowd's would overflow its trunk
		return l.Trains.Owed(now) <= 4*train.Longest && s.waitingBytes <= l.opening(now)
	}
	return s.kept.len() == 0 && s.waitingBytes <= messageBytes && l.Trains.Owed(now) <= l.Trains.Length()*3/2
}

// passLight sends what passes, outside the turns.
func (l *Leg) passLight(b *Batch, mtu int, now mono.Time) {
	served := l.served
	for _, sub := range l.turns.all() {
		s := sub.stream
		if !l.passes(s, now) {
			continue
		}
		stride := s.stride(mtu)
		if burst, _ := s.take(b, sub, perSend(stride)*stride, stride, now); burst != nil {
			l.launch(burst, now)
		}
	}
	l.served = served
}

// fillTrain is fill for a leg that goes by its Trains. Only the last datagram asks for an Ack.
func (l *Leg) fillTrain(b *Batch, mtu int, now mono.Time) mono.Time {
	l.passLight(b, mtu, now)
	next := l.fill(b, mtu, now)
	l.Trains.SetWaiting(l.turns.len() > 0 || l.sharesStream())
	if last := len(b.Bursts) - 1; last >= 0 {
		b.Bursts[last].Asks = true
	}
	return next
}

// wholeWrites returns how much of s should end a train that has room for so many bytes more. Packets that were read together
// can be delivered in one write, which draws one acknowledgement, which has TCP send as many together again.
// So a train ends where they do, if that is within half its room.
func (s *Stream) wholeWrites(room int) int {
	if len(s.lost) > 0 || len(s.subflows) > 1 {
		return room
	}
	best, size, read := room, 0, mono.Never
	if run, _ := s.unsent.skip(0); run.From < run.To {
		size, read = int(run.To-run.From), s.from(run.To - 1)[0].queued
	}
	miss := room / 2
	consider := func() {
		if d := max(size-room, room-size); d <= miss {
			best, miss = size, d
		}
	}
	for _, r := range s.waiting.all() {
		if size > room+miss {
			return best
		}
		if r.queued != read {
			consider()
		}
		size, read = size+len(r.bytes), r.queued
	}
	consider()
	return best
}

// tooDeep reports whether TCP must be slowed by the packet that is leaving a deep queue after a wait. It says so once in each two such waits.
func (s *Stream) tooDeep(waited, rtt time.Duration, now mono.Time) bool {
	limit, least := deepWait, shallowBytes
	if s.waitingBytes > deepBytes || s.share.Fullness() > 0.5 {
		limit, least = shortWait+rtt, messageBytes
	}
	if waited < limit || s.waitingBytes < least || now.Sub(s.slowed) < 2*(waited+rtt) {
		return false
	}
	s.slowed = now
	return true
}
