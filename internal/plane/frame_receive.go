package plane

import (
	"math"

	"laneway/internal/hop"
	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// Frames that come as lane data pass a guard of their own, which keeps each channel in order when it changes leg. So a relayed
// tunnel's leg sees one path, whatever its hops do. What they hold may need any receiver's lock, so they are only gathered
// under their own receiver's. They are passed on after its release, in the order of a ticket that was taken under it.

// maxFramed bounds a datagram that is put together from pieces.
const maxFramed = math.MaxUint16

// frameReader is the frames that one thread has gathered from the receiver that it has locked.
type frameReader struct {
	frameRuns []frameRun
	framed    [][]byte // the datagrams of all those runs
	joined    []byte   // those that came in pieces; it grows by copying, which leaves earlier ones where they are
	// frameStamp is when the run in hand reached the kernel.
	frameStamp mono.Time
	// These are scratch.
	label           hop.Label
	parts, released [][]byte
}

// frameRun is frames of one channel that came in one read, or a marker.
type frameRun struct {
	order.Run
	flow    packet.Flow
	relay   *Relay // nil for a marker
	channel uint8
	count   int
	// stamp is when the last reached the kernel. Of chunks only the newest is timed, so a run of them may span many GSO batches.
	stamp mono.Time
	timed bool // it has some other datagram
}

func (d *datagram) frameHeader() wire.FrameHeader { return wire.FrameHeader(d.chunk) }

// laneFrameEntry returns the entry that a PayloadFrame names, or nil. It may be on any of the sender's tunnels.
func (d *datagram) laneFrameEntry() *Relay {
	t := d.rx.lane.tunnel
	if r := t.plane.relays.Get(d.frameHeader().Entry()); r != nil && r.hop.peer == t.peer {
		return r
	}
	return nil
}

// endsHere reports whether d is a frame, of either form, that holds a datagram for this host.
func (d *datagram) endsHere() bool {
	r := d.relay
	if d.IsLaneFrame() {
		r = d.laneFrameEntry()
	}
	return r != nil && !r.forwards.Load()
}

// laneFrame takes a PayloadFrame whose turn in its leg has come.
func (in *Inbound) laneFrame(d *datagram, now mono.Time) {
	h, t := d.frameHeader(), d.rx.lane.tunnel
	in.regret = in.regret || in.late // no frame is ever sent again, so its path reorders
	if _, last := h.Piece(); last > 0 && !in.joinPiece(d, now) {
		return
	}
	if n := len(in.frameRuns); n > 0 && in.frameRuns[n-1].takes(d, in.late) {
		in.addFrames(d)
		return
	}
	switch relay := d.laneFrameEntry(); {
	case h.Channel() > wire.MaxLanes:
		t.dropData(DropInMalformed, d.count(), now)
	case relay == nil || relay.forwards.Load() && relay.nextHop() == nil:
		in.plane.deadEnd(d, h.Entry(), now)
	default:
		relay.used.Touch(now)
		if in.startFrameRun(frameRun{flow: wire.FrameFlow(relay.target, h.Channel()), relay: relay, channel: h.Channel()}, d, now) {
			in.addFrames(d)
		}
	}
}

// addFrames adds d, which may be a series, to the last run.
func (in *Inbound) addFrames(d *datagram) {
	r := &in.frameRuns[len(in.frameRuns)-1]
	r.Last.Counter, r.count, r.stamp = d.lastCounter(), r.count+d.count(), d.stamp
	for i := range d.count() {
		rest := d.body[i*(d.firstLen()+d.gap()):]
		framed := rest[:min(d.firstLen(), len(rest))]
		in.framed, r.timed = append(in.framed, framed), r.timed || !isChunk(framed)
	}
}

func isChunk(datagram []byte) bool {
	h, err := wire.ParseHeader(datagram)
	return err == nil && h.IsChunk()
}

func (r *frameRun) takes(d *datagram, late bool) bool {
	h := d.frameHeader()
	return r.relay != nil && r.relay.name.Index == h.Entry() && r.channel == h.Channel() && r.count < batchPackets &&
		(r.stamp == d.stamp || !r.timed && isChunk(d.body)) &&
		!late && !r.Late && r.Wait == d.Subtype.Wait().Duration() && (d.Counter^r.First.Counter)>>wire.SequenceBits == 0
}

// frameMarker takes the marker of a channel.
func (in *Inbound) frameMarker(m *wire.Marker, d *datagram, now mono.Time) {
	if in.startFrameRun(frameRun{Run: order.Run{Opens: m.Next}, flow: m.Flow}, d, now) {
		d.rx.opened = m.Next
	}
}

// startFrameRun stamps r as d is. It reports false if d has no place in the sender's order, or came in a frame itself.
func (in *Inbound) startFrameRun(r frameRun, d *datagram, now mono.Time) bool {
	if in.nested { // it holds a channel's lock, and could wait for itself
		in.plane.drop(DropNoRelay, d.count())
		return false
	}
	rank := d.rank(now)
	if rank != 0 {
		r.First = order.Stamp{Rank: rank, Counter: d.Counter}
		r.Last, r.Late, r.Wait, r.stamp = r.First, in.late, d.Subtype.Wait().Duration(), d.stamp
		in.frameRuns = append(in.frameRuns, r)
	}
	return rank != 0
}

// joinPiece reports whether d is the last piece of a datagram that has come whole, which is then its body.
func (in *Inbound) joinPiece(d *datagram, now mono.Time) bool {
	s, t := d.rx.span(), d.rx.lane.tunnel
	piece, last := d.frameHeader().Piece()
	switch {
	case in.late: // the leg may be in the middle of a later one
		t.dropData(DropLate, 1, now)
		return false
	case piece == 0:
		s.state, s.pieces = spanFrame, s.pieces[:0]
	case s.state != spanFrame || d.Counter != s.last+1 || len(s.pieces)+len(d.body) > maxFramed:
		s.state = spanNone
		t.dropData(DropLostHead, 1, now)
		return false
	}
	if s.last, s.pieces = d.Counter, append(s.pieces, d.body...); piece < last {
		return false
	}
	s.state, in.joined = spanNone, append(in.joined, s.pieces...)
	d.body = in.joined[len(in.joined)-len(s.pieces):]
	return true
}

// frameTicket precedes the release of r's lock.
func (f *frameReader) frameTicket(r *receiver) (ticket uint64) {
	if len(f.frameRuns) > 0 {
		ticket = r.frameTurns.Take()
	}
	return ticket
}

// passFrames follows it.
func (in *Inbound) passFrames(rx *receiver, ticket uint64, now mono.Time) {
	if len(in.frameRuns) == 0 {
		in.joined = in.joined[:0]
		return
	}
	rx.frameTurns.Await(ticket)
	defer rx.frameTurns.Done()
	t, rest := rx.lane.tunnel, in.framed
	for i := range in.frameRuns {
		r := &in.frameRuns[i]
		if r.relay != nil {
			r.relay.sample(false, rest[:r.count]...)
			in.label = in.label.Of(r.relay.name.Index, r.channel, rest[:r.count])
			in.parts = append(append(in.parts[:0], in.label), rest[:r.count]...)
			r.Parts, rest = in.parts, rest[r.count:]
		}
		in.frameStamp, in.now = r.stamp, now
		if !in.plane.frameGuard.Offer(&t.peer.ranking.Sender, &r.flow, &r.Run, (*frameSink)(in), now) {
			t.dropData(DropLate, r.count, now)
		}
	}
	clear(in.frameRuns)
	clear(in.framed)
	in.frameRuns, in.framed, in.joined = in.frameRuns[:0], in.framed[:0], in.joined[:0]
}

// expireFrames stops waiting for overdue markers, and returns when it is next due.
func (in *Inbound) expireFrames(unread order.Unread, now mono.Time) mono.Time {
	in.now = now
	return in.plane.frameGuard.Expire((*frameSink)(in), unread, now)
}

// frameSink is an Inbound as the sink of the frames' guard.
type frameSink Inbound

func (s *frameSink) Straggler() { s.plane.drop(DropLate, 1) }

func (s *frameSink) Deliver(parts [][]byte) {
	in, label, datagrams, stamp, now := (*Inbound)(s), hop.Label(parts[0]), parts[1:], s.frameStamp, s.now
	if len(datagrams) == 0 {
		in.released = label.Split(in.released[:0])
		datagrams, stamp = in.released, now
		defer clear(datagrams)
	}
	switch r := in.plane.relays.Get(label.Entry()); {
	case r == nil:
		in.plane.drop(DropNoRelay, len(datagrams))
	case !r.forwards.Load():
		in.commitFramed(r, datagrams, stamp, now)
	default:
		in.passOn(r, label.Channel(), datagrams, now)
	}
}

// commitFramed takes datagrams for this host.
func (in *Inbound) commitFramed(r *Relay, datagrams [][]byte, stamp, now mono.Time) {
	inner := in.nestedInbound()
	for len(datagrams) > 0 {
		in.queuedFrames = wire.ClaimedChunkHeader(datagrams[0])&wire.ChunkQueued != 0
		gso, n := hop.CloseUp(datagrams)
		inner.Open(gso, r.Path(), stamp, now)
		datagrams = datagrams[n:]
	}
	inner.Commit(now)
}

// passOn forwards datagrams that came through r as lane data.
func (in *Inbound) passOn(r *Relay, channel uint8, datagrams [][]byte, now mono.Time) {
	switch onward := r.nextHop(); {
	case onward == nil:
		r.hop.dropData(DropNoRelay, len(datagrams), now)
	case !onward.hop.Laneway() && r.LaneFrameOvertaken(now):
		r.hop.dropData(DropLate, len(datagrams), now)
	default:
		r.hop.peer.dropping.end()
		if !onward.hop.Laneway() {
			r.Passes(datagrams[len(datagrams)-1], &onward.Entry, now) // as all from a Laneway do
		}
		in.forwardOn(onward, channel, datagrams, now)
	}
}
