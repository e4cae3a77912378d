package plane

import (
	"errors"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/repair"
	"laneway/internal/wire"
)

// streamReader is one thread's state for the streams that come by the receiver that it has locked.
type streamReader struct {
	// chunks stands for count consecutive ones, whose bodies lie end to end. They are taken as one.
	chunks datagram
	count  uint64
	asks   bool
	// lastChunk is the header of the last of them.
	lastChunk wire.ChunkHeader
	// stream is locked, and its packets are the only ones in the open runs.
	stream     *repair.Reassembly
	generation uint64
	// spans are the buffers that those runs refer to.
	spans []*repair.Buffer
	// gathered has their pieces that came in parts. It grows by copying, which leaves earlier ones where they are.
	gathered []byte

	ackBody []byte
	// due is from TakeDueStreams.
	due []*streamTimer
}

// streamData sees each fresh datagram of a leg, and reports whether it has dealt with it.
// Chunks have an order of their own and acknowledgements need none, so neither waits at a gap in the leg.
func (in *Inbound) streamData(r *receiver, d *datagram, now mono.Time) bool {
	kind := d.Subtype.PayloadType()
	if kind == wire.PayloadChunk {
		in.chunk(d, now)
		return true
	}
	if r.acks != nil {
		in.takeChunks(now)
		r.acks.Other(d.seq(), now)
	}
	if kind == wire.PayloadAck {
		in.heardAck(d, now)
	}
	return kind == wire.PayloadAck
}

func (in *Inbound) chunk(d *datagram, now mono.Time) {
	if d.rx.acks == nil {
		d.rx.acks = new(legAcks)
	}
	d.rx.acks.trains = d.inTrain()
	rate := d.rx.acks.path.Arrive(d.inTrain(), d.Counter, d.count(), len(d.body), d.chunk.Asks(), d.stamp)
	if rate > 0 {
		d.rx.lane.tunnel.PathRates.Add(&d.rx.acks.path, d.from, rate, now)
	}
	d.decapsulateECN(d.chunk.ECN(), now)
	c := &in.chunks
	if in.count > 0 && d.Counter == c.Counter+in.count && d.ecn == c.ecn &&
		d.chunk.Offset() == c.chunk.Offset()+uint64(len(c.body)) && offload.Adjoins(c.body, d.body) {
		c.body, c.stamp = c.body[:len(c.body)+len(d.body)], d.stamp
	} else {
		in.takeChunks(now)
		*c = *d
		c.more = 0 // count has them
	}
	in.count, in.asks, in.lastChunk = in.count+uint64(d.count()), in.asks || d.chunk.Asks(), d.chunk
}

// takeChunks gives the chunks in hand to their stream.
func (in *Inbound) takeChunks(now mono.Time) {
	if in.count == 0 {
		return
	}
	d, count, asks := &in.chunks, in.count, in.asks
	r, seq, generation, marked := d.rx, d.seq(), d.Counter>>wire.SequenceBits, d.ecn != 0
	in.count, in.asks = 0, false
	if r.acks.Crowded() {
		in.leaveStream(now)
		in.sendAck(r, now)
	}
	if !in.enterStream(r.lane.tunnel, generation, int(count), now) {
		return
	}
	if reached := in.stream.Reached(); d.chunk.Offset() < reached {
		r.acks.Needless(generation, reached, now)
	}
	inTurn, ok := in.stream.Arrive(d.chunk.Offset(), d.body, marked)
	if !ok {
		in.plane.Overflows.Overflow(bound.RepairBytes)
		return
	}
	in.grant(seq, asks, marked, now)
	r.acks.Chunks(seq, seq+count, marked, asks, d.stamp, now)
	in.readStream(inTurn, marked, now)
	for span, ok := in.stream.Pop(); ok; span, ok = in.stream.Pop() {
		in.spans = append(in.spans, span.Buffer)
		in.readStream(span.Bytes, span.Marked, now)
	}
	if m := in.stream.TakeMarker(); m != nil {
		in.openGeneration(m, d, now)
	}
}

// streamReached reports whether all of the stream that m ends has been delivered. If not, it leaves m with the stream.
func (in *Inbound) streamReached(m *wire.Marker, d *datagram) bool {
	t := d.rx.lane.tunnel
	return t.peer.streams.from.Mark(repair.StreamID{Rank: t.rank.Load(), Generation: d.Counter >> wire.SequenceBits}, *m)
}

// enterStream locks the stream of the chunks in hand. If it cannot, it refuses them for good, unless they may be of use when they come again.
func (in *Inbound) enterStream(t *Tunnel, generation uint64, chunks int, now mono.Time) bool {
	rank := t.rank.Load()
	if rank == 0 {
		t.reportOvertaken(now)
		t.dropData(DropNoEpoch, chunks, now)
		return false
	}
	if in.stream == nil || in.generation != generation {
		in.leaveStream(now)
		in.flush(now)
		id, mayBegin := repair.StreamID{Rank: rank, Generation: generation}, in.chunks.chunk&wire.ChunkCarried == 0
		s, err := t.peer.streams.from.Find(id, mayBegin, now)
		if errors.Is(err, repair.ErrNoRoom) {
			in.plane.Overflows.Overflow(bound.RepairBytes)
			return false
		}
		in.stream, in.generation, in.refused = s, generation, false
		if s != nil && !in.spinUntil(s.TryLock) {
			s.Lock()
		}
	}
	if in.stream == nil || in.stream.Ended() {
		t.dropData(DropLate, chunks, now)
		in.chunks.rx.acks.Needless(generation, wire.Refused, now)
		return false
	}
	return true
}

// leaveStream writes the locked stream's packets, and unlocks it. If the guard has refused any, their flow has gone on without the stream.
func (in *Inbound) leaveStream(now mono.Time) {
	if in.stream == nil {
		return
	}
	if in.flush(now); in.refused {
		in.stream.End()
	}
	in.stream.Unlock()
	for _, b := range in.spans {
		b.Release()
	}
	clear(in.spans)
	in.stream, in.spans, in.gathered = nil, in.spans[:0], in.gathered[:0]
}

// finishChunks must come between a chunk and any other packet.
func (in *Inbound) finishChunks(now mono.Time) {
	if in.chunks.rx != nil {
		in.takeChunks(now)
		in.leaveStream(now)
		in.chunks = datagram{}
	}
}

// readStream delivers the locked stream's next bytes. Each piece passes for a datagram, with a counter above the last one's.
func (in *Inbound) readStream(b []byte, marked bool, now mono.Time) {
	s, d := in.stream, &in.chunks
	if d.ecn = 0; marked {
		d.ecn = packet.CE
	}
	for len(b) > 0 && !s.Ended() {
		piece, rest, err := s.Next(b)
		if b = rest; err != nil {
			d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
			s.End()
			return
		}
		d.Counter = in.generation<<wire.SequenceBits | s.Stamp()
		if piece.Gathered { // a copy of it costs less than a write of its own
			in.gathered = append(in.gathered, piece.Bytes...)
			piece.Bytes, piece.Payload = in.gathered[len(in.gathered)-len(piece.Bytes):], in.gathered[len(in.gathered)-len(piece.Payload):]
		}
		in.deliverPiece(d, &piece, now)
	}
}

func (in *Inbound) deliverPiece(d *datagram, p *repair.Piece, now mono.Time) {
	s := in.stream
	switch p.Kind {
	case repair.Packet:
		in.decapsulated(d, p.Bytes, false, now)
	case repair.Head:
		if s.Allowed = in.allow(d, p.Bytes, &s.Whole.Info, now); s.Allowed && !in.chain(d, &s.Whole, p.Payload, now) {
			in.startSlice(d, &s.Whole, 0, p.Payload, now)
		}
	case repair.Slice:
		if !s.Allowed {
			return
		}
		if r := in.latest; r != nil && r.continues(d) && r.ecn == d.ecn && r.ExtendSlice(&s.Whole, p.Offset, p.Payload) {
			r.added(d)
		} else {
			in.startSlice(d, &s.Whole, p.Offset, p.Payload, now)
		}
	case repair.Nothing:
	}
}

func (d *datagram) inTrain() bool { return d.IsChunk() && d.chunk&wire.ChunkTrain != 0 }

// joinTrain takes datagrams that start with n of one receiver, and returns how many do once it has moved the rest of their train up to them.
// Trains that cross different paths arrive interleaved. Nothing passes a datagram of its own tunnel, unless that is of a train too.
func joinTrain(all []datagram, n int) int {
	last := all[n-1]
	if !last.inTrain() {
		return n
	}
	for i := n; i < len(all); i++ {
		switch d := &all[i]; {
		case d.rx.lane.tunnel.peer != last.rx.lane.tunnel.peer:
		case !d.inTrain() || d.astray || d.changesHop():
			return n
		case d.rx == last.rx:
			moved := *d
			copy(all[n+1:i+1], all[n:i])
			all[n] = moved
			n++
		}
	}
	return n
}
