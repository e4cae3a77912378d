package plane

import (
	"encoding/binary"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/repair"
	"laneway/internal/trunk"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// A leg's streams are sent by whichever thread may have made that possible: one that has read their packets, one that has
// read an acknowledgement, or, failing both, the one that keeps time. It plans under the peer's lock, and seals with none.

// paceGrid lets the timers of many legs share a wake-up.
const paceGrid = mono.Time(500 * time.Microsecond)

// legWindow is a leg's part in streams. Its peer's peerStreams.mu guards it.
type legWindow struct {
	repair.Leg
	sender *sender
	timer  streamTimer
	claim  trunk.Claim[*legWindow]
	// planning says that a plan is under way or about to be, and will set the timer.
	planning bool
}

// streamWriter is one thread's state for sending streams.
type streamWriter struct {
	// touched has the legs that may have something to send.
	touched []*legWindow
	input   streamInput
	planned []plannedBatch
}

// plannedBatch is chunks that have their sequence numbers.
type plannedBatch struct {
	repair.Batch
	into *sendBatch
	// expected, unless 0, is when the last would arrive by an empty path.
	expected mono.Time
}

// openWindow returns s's window, which is made for its first stream. The caller holds peerStreams.mu.
func (s *sender) openWindow() *legWindow {
	lw := s.window.Load()
	if lw == nil {
		lw = &legWindow{sender: s}
		lw.Path, lw.Wake, lw.Trains.Host = s.path, lw.wake, &lw.streams().trains
		lw.claim.Leg, lw.claim.Peer = lw, &lw.streams().trunk
		s.window.Store(lw)
	}
	return lw
}

func (lw *legWindow) streams() *peerStreams { return &lw.sender.lane.tunnel.peer.streams }

func (lw *legWindow) wake(now mono.Time) {
	if !lw.planning {
		lw.setTimer(now)
	}
}

func onPaceGrid(at mono.Time) mono.Time {
	if at == mono.Never {
		return at
	}
	return at + (paceGrid-at%paceGrid)%paceGrid
}

func (lw *legWindow) setTimer(at mono.Time) {
	lw.sender.lane.tunnel.plane.setTimer(&lw.timer, lw, onPaceGrid(at), lw.SendsTrains())
}

func (w *writer) touch(lw *legWindow) {
	if !slices.Contains(w.touched, lw) {
		w.touched = append(w.touched, lw)
	}
}

// planStreams gives what the touched legs may send its sequence numbers. sendStreams must follow.
func (w *writer) planStreams() {
	w.applyInput()
	for _, lw := range w.touched {
		w.lockStreams(lw.streams())
		w.plan(lw, 0, w.io.Now())
	}
	w.planTurns()
	w.lockStreams(nil)
	clear(w.touched)
	w.touched = w.touched[:0]
}

// plan is planStreams for one leg, whose lock the caller holds. It may have a turn of so many bytes on its trunk.
func (w *writer) plan(lw *legWindow, turn int, now mono.Time) {
	lw.planning = true
	if lw.sender.over() {
		lw.evacuate(now)
	}
	b := w.nextPlanned()
	next := lw.planRationed(b, turn, now)
	w.reserveChunks(lw, b)
	lw.planning = false
	lw.setTimer(next)
}

func (s *sender) over() bool { return s.retired.Load() || s.lane.tunnel.removed.Load() }
func (s *sender) mtu() int   { return int(s.lane.tunnel.mtu.Load()) }

// nextPlanned adds an empty batch, with the room of an earlier one.
func (w *writer) nextPlanned() *plannedBatch {
	w.planned = slices.Grow(w.planned, 1)[:len(w.planned)+1]
	return &w.planned[len(w.planned)-1]
}

// reserveChunks gives b its sequence numbers. If the key is used up, they are ones which are never acknowledged.
func (w *writer) reserveChunks(lw *legWindow, b *plannedBatch) {
	s := lw.sender
	if counts := lw.TakeCounts(); counts != (repair.Counts{}) {
		w.plane.drop(DropWindowQueue, counts.Dropped)
		w.plane.streams.repaired.Add(uint64(counts.Repaired))
		s.lane.traffic.repaired.Add(uint64(counts.Repaired))
	}
	if b.Datagrams > 0 {
		b.into = w.begin(s, b.Datagrams, &s.path)
	}
	first := s.limit
	if b.into != nil {
		first = b.into.first
	}
	lw.Number(first)
	lw.streams().setAwaiting(lw, lw.InFlight() > 0)
}

// evacuate takes the streams off a leg that is over. They cannot wait for their flows' next packets to, as TCP may be waiting for them.
func (lw *legWindow) evacuate(now mono.Time) {
	from := lw.sender
	t := from.lane.tunnel.orSuccessor()
	for _, s := range lw.Streams() {
		if t == nil {
			s.End()
		} else if to := t.legOf(from.lane.number); to.continues(from) {
			s.Move(&lw.Leg, &to.beside(from.class).openWindow().Leg, now)
		} else {
			s.End()
		}
	}
}

// orSuccessor returns t or, once that is removed, its peer's primary if there is one.
func (t *Tunnel) orSuccessor() *Tunnel {
	if t.removed.Load() {
		return t.plane.peers.primary(t.addrs[0])
	}
	return t
}

// spill plans one of so many parts of what a stream has queued, whatever the leg's window. The caller holds peerStreams.mu.
func (w *writer) spill(s *repair.Stream, lw *legWindow, parts int, now mono.Time) {
	b := w.nextPlanned()
	lw.Spill(&b.Batch, s, parts, lw.sender.mtu(), now)
	w.reserveChunks(lw, b)
	lw.wake(now)
}

// sendStreams seals and sends what has been planned.
func (w *writer) sendStreams(now mono.Time) {
	for i := range w.planned {
		b := &w.planned[i]
		if c := b.into; c != nil {
			w.sealChunks(b, c)
			c.leg.lane.noteSent(c, now)
			w.submit(c.leg, c, now)
		}
		b.Reset()
		b.into, b.expected = nil, 0
	}
	w.planned = w.planned[:0]
}

func (w *writer) sealChunks(b *plannedBatch, c *sendBatch) {
	const clearLen = wire.HeaderLen + wire.ChunkHeaderLen
	s, seq := c.leg, c.first
	c.Data = slices.Grow(c.Data, b.SealedLen())
	for _, burst := range b.Bursts {
		h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadChunk, burst.Stream.Wait), Reserved: s.leg, Index: s.lane.remote}.Prefix()
		c.TOS = s.class | s.outerECN(burst.ECN)
		s.lane.txECN.note(c.TOS, uint64(burst.Datagrams()))
		generation, flags := burst.Stream.ID<<wire.SequenceBits, burst.Hint
		if burst.Stream.Tunnel != s.lane.tunnel.serial {
			flags |= wire.ChunkCarried
		}
		for done := 0; done < burst.Size; seq++ {
			n := min(burst.Stride, burst.Size-done)
			chunk := flags | wire.NewChunkHeader(burst.Offset+uint64(done), burst.ECN, burst.Asks && done+n == burst.Size)
			if b.expected != 0 && seq == c.first+uint64(b.Datagrams)-1 {
				chunk = chunk.Expected(int64(b.expected))
			}
			d := binary.BigEndian.AppendUint64(h.Append(c.Extend(clearLen+n+wire.TagLen), generation|seq), uint64(chunk))
			w.sealBehind(c, d, b.Next(d[clearLen:clearLen+n]))
			done += n
		}
	}
}

// Window is a copy of the state of a lane's window.
type Window struct {
	// Controller is that of the present leg or, if it has classes, of the fastest. Open says that one has carried a stream.
	window.Controller
	Open     bool
	InFlight int
	trunk.Standing
	// Repaired counts the datagrams that all the lane's legs have sent in place of lost ones.
	Repaired uint64
}

// Window may be called from any goroutine.
func (l *Lane) Window() Window {
	w, main := Window{Standing: trunk.Standing{Weight: 1}, Repaired: l.traffic.repaired.Load()}, l.tx.Load()
	if main == nil {
		return w
	}
	l.tunnel.peer.streams.mu.Lock()
	defer l.tunnel.peer.streams.mu.Unlock()
	for _, s := range append([]*sender{main}, main.others()...) {
		if lw := s.window.Load(); lw != nil && (!w.Open || lw.Window.Rate() > w.Rate()) {
			w.Controller, w.Open, w.InFlight, w.Standing = lw.Window, true, lw.InFlight(), lw.claim.Standing()
		}
	}
	return w
}
