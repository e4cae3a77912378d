package plane

import (
	"encoding/binary"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// spanning is the packet that a leg's slices belong to: the one of its last head.
type spanning struct {
	state spanState
	head  uint64 // the head's counter
	last  uint64 // the counter of the last datagram used
	// stride is the length of every body but the last, and opening the payload in the head.
	stride, opening int

	whole  offload.Whole
	pieces []byte
	ecn    uint8 // the highest among the pieces, so that a mark on any counts (RFC 3168, 5.3)
	// joined has the sequence number of the last piece of each packet that came whole. It is made for the first.
	joined *order.Window
}

// spanState is handed over by its number, so a new one goes last.
type spanState uint8

const (
	spanNone spanState = iota
	spanRefused
	spanSlices // of a TCP super-packet, each deliverable alone
	spanPieces // of a packet that needs them all
	spanRepeat // of a packet that is sent again
	spanFrame  // of a relayed datagram
)

// laneData acts on a leg's datagram whose turn has come.
func (in *Inbound) laneData(d *datagram, now mono.Time) {
	in.finishChunks(now)
	switch kind := d.Subtype.PayloadType(); kind {
	case wire.PayloadPacket, wire.PayloadBare:
		in.packet(d, d.body, kind == wire.PayloadBare, now)
	case wire.PayloadHead, wire.PayloadSlice:
		switch {
		case in.late && kind == wire.PayloadHead:
			in.lateHead(d, now)
		case in.late:
			in.dropLate(d.rx.lane.tunnel, 1, now)
		case kind == wire.PayloadHead:
			in.head(d, now)
		default:
			in.slice(d, now)
		}
	case wire.PayloadChunk, wire.PayloadAck, wire.PayloadCopy: // these wait for no turn
	case wire.PayloadRepeat:
		in.repeatPart(d, now)
	case wire.PayloadFrame:
		in.laneFrame(d, now)
	case wire.PayloadMarker:
		in.marker(d, now)
	case wire.PayloadEpoch:
		if len(d.body) >= 8 {
			d.rx.lane.tunnel.rank.LearnEpoch(binary.BigEndian.Uint64(d.body), now)
		}
	}
}

func (in *Inbound) marker(d *datagram, now mono.Time) {
	m, err := wire.ParseMarker(d.body)
	if err != nil || m.Next == 0 || m.Next > wire.MaxGeneration {
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return
	}
	// A second copy would wait for the flow's lock while another thread delivers its backlog.
	if m.Next == d.rx.opened {
		return
	}
	if wire.IsFrameFlow(&m.Flow) {
		in.frameMarker(&m, d, now)
	} else if m.StreamEnd == 0 || in.streamReached(&m, d) {
		in.openGeneration(&m, d, now)
	}
}

// openGeneration gives the guard a marker, stamped as d is.
func (in *Inbound) openGeneration(m *wire.Marker, d *datagram, now mono.Time) {
	if r := in.startRun(in.runOf(&m.Flow), d, &m.Flow, now); r != nil {
		r.Opens, d.rx.opened = m.Next, m.Next
		in.write(r, now)
	}
}

// span makes r's at its first use, as most receivers never get a head.
func (r *receiver) span() *spanning {
	if r.spanning == nil {
		r.spanning = new(spanning)
	}
	return r.spanning
}

func (in *Inbound) head(d *datagram, now mono.Time) {
	s := d.rx.span()
	s.state, s.head, s.last, s.stride = spanNone, d.Counter, d.Counter, len(d.body)
	if len(d.body) < wire.HeadLen+packet.IPv4HeaderLen {
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return
	}
	segment, first := int(binary.BigEndian.Uint16(d.body)), d.body[wire.HeadLen:]
	if segment == 0 {
		s.state, s.pieces, s.ecn = spanPieces, s.pieces[:0], 0
		in.piece(d, first, now)
		return
	}
	payload, err := s.whole.Reset(first, segment)
	if err != nil {
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return
	}
	s.state, s.opening = spanRefused, len(payload)
	if in.allow(d, first, &s.whole.Info, now) {
		s.state = spanSlices
		d.decapsulate(first, now)
		if !in.chain(d, &s.whole, payload, now) {
			in.startSlice(d, &s.whole, 0, payload, now)
		}
	}
}

// lateHead delivers the TCP in a head that has been passed, as a repeated tail has.
func (in *Inbound) lateHead(d *datagram, now mono.Time) {
	if len(d.body) < wire.HeadLen || binary.BigEndian.Uint16(d.body) == 0 {
		in.dropLate(d.rx.lane.tunnel, 1, now)
		return
	}
	s := d.rx.span()
	current := *s
	*s = spanning{}
	in.head(d, now)
	*s = current
	// A path that lets a short slice pass its head calls for a hold, and a copy does not. Any other reordering makes slices late too.
	in.regret = in.regret || d.seq()+1 == d.rx.window.Highest()
}

// BigIO is an IO whose Deliver may take writes of up to offload.MaxBigPacket.
type BigIO interface {
	BigTCP(now mono.Time) bool
}

// chain adds a head's payload to the write of the flow's last super-packet, if the device can take both as one.
func (in *Inbound) chain(d *datagram, w *offload.Whole, payload []byte, now mono.Time) bool {
	r := in.runOf(&w.Info.Flow)
	if r == nil || !r.continues(d) || r.ecn != d.ecn {
		return false
	}
	limit := offload.MaxPacket
	if io, ok := in.io.(BigIO); ok && io.BigTCP(now) {
		limit = offload.MaxBigPacket
	} else if !d.IsChunk() { // only a stream has heads of short packets
		return false
	}
	if !r.Chain(w, payload, limit) {
		return false
	}
	r.added(d)
	in.latest = r
	return true
}

func (in *Inbound) slice(d *datagram, now mono.Time) {
	s := d.rx.span()
	follows := d.Counter == s.last+1
	s.last = d.lastCounter()
	// Another generation's counter is far away, and another head's slice beyond the end.
	offset := s.opening + int(min(d.Counter-s.head-1, offload.MaxPacket))*s.stride
	switch {
	case s.state == spanRefused:
	case s.state == spanPieces && follows:
		d.Counter, d.more = s.last, 0 // the packet counts as its last piece
		in.piece(d, d.body, now)
	case s.state == spanSlices && d.firstLen() == min(len(d.body), s.stride) && s.whole.Holds(offset, len(d.body)):
		d.decapsulate(s.whole.Header(), now)
		if r := in.latest; follows && r != nil && r.continues(d) && r.ecn == d.ecn && r.Last.Counter+1 == d.Counter &&
			r.ExtendSlice(&s.whole, offset, d.body) {
			r.added(d)
			return
		}
		in.startSlice(d, &s.whole, offset, d.body, now)
	default:
		s.state = spanNone
		d.rx.lane.tunnel.dropData(DropLostHead, d.count(), now)
	}
}

func (in *Inbound) startSlice(d *datagram, w *offload.Whole, offset int, payload []byte, now mono.Time) {
	if r := in.startRun(in.runOf(&w.Info.Flow), d, &w.Info.Flow, now); r != nil {
		r.StartSlice(w, offset, payload)
		if r.ecn = d.ecn; d.ecn != 0 {
			packet.SetECN(r.Header(), d.ecn)
		}
	}
}

func (in *Inbound) piece(d *datagram, b []byte, now mono.Time) {
	s := d.rx.span()
	s.pieces, s.ecn = append(s.pieces, b...), max(s.ecn, d.ecn)
	if len(s.pieces) < offload.Length(s.pieces, s.pieces[0]>>4 == 6) {
		return
	}
	s.state, d.ecn = spanNone, s.ecn
	if s.noteJoined(d.seq()) != order.Fresh { // its Repeat came first
		return
	}
	in.packet(d, s.pieces, false, now)
	in.flush(now) // before the buffer is used again
}

// noteJoined is the replay check of a packet that crossed in pieces. That of its datagrams cannot tell whether all came.
func (s *spanning) noteJoined(last uint64) order.Freshness {
	if s.joined == nil {
		s.joined = new(order.Window)
	}
	return s.joined.Accept(last)
}
