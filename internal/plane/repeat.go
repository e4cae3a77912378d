package plane

import (
	"cmp"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/recent"
	"laneway/internal/seal"
	"laneway/internal/wire"
)

// A tail that is longer than the path MTU cannot be sent again byte for byte. It is sealed anew in parts, which name
// the datagram that first carried it. The receiver then treats the packet as that datagram, so it is delivered once, and in order.

// sendRepeat sends a tail on its own leg, in bodies of at most mtu. It is for the control goroutine.
func (o *Outbound) sendRepeat(k *keptTail, mtu int, path Path, now mono.Time) {
	original, segment := unsealTail(k, &o.nonce)
	o.sendAgain(k.Leg, wire.PayloadRepeat, []recent.Packet{{Counter: original.Counter, Subtype: original.Subtype, ECN: k.ECN, Data: segment}}, mtu, path, now)
}

// sendAgain seals packets that s has carried as Repeats or Copies, and sends them on path.
func (o *Outbound) sendAgain(s *sender, kind wire.PayloadType, packets []recent.Packet, mtu int, path Path, now mono.Time) {
	l, size, parts := s.lane, mtu-wire.RepeatLen, 0
	for _, p := range packets {
		parts += (len(p.Data) + size - 1) / size
	}
	c := o.begin(s, parts, &path)
	if c == nil {
		return
	}
	if l.txLast != nil && s.leg < l.txLast.leg {
		l.txEnded += uint64(c.count)
	}
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(kind, 0), Reserved: s.leg, Index: l.remote, Counter: c.first}
	for _, p := range packets {
		c.TOS = s.class | p.ECN
		r := wire.Repeat{Counter: p.Counter, Subtype: p.Subtype, Length: uint16(len(p.Data))}
		for r.Part = range slices.Chunk(p.Data, size) {
			o.body = r.Append(o.body[:0])
			o.seal(s, c, h, o.body)
			h.Counter, r.Offset = h.Counter+1, r.Offset+uint16(len(r.Part))
		}
	}
	o.submit(s, c, now)
}

// unsealTail returns the header of k's last datagram, and the packet that they carry.
func unsealTail(k *keptTail, n *seal.Nonce) (last wire.Header, segment []byte) {
	for b := range slices.Chunk(k.Datagram, cmp.Or(k.Stride, len(k.Datagram))) {
		last, _ = wire.ParseHeader(b) // this host sealed it, so neither step can fail
		segment, _ = k.Leg.key.Open(segment, n.Of(&k.Leg.key, last.Counter), b[wire.HeaderLen:], b[:wire.HeaderLen])
	}
	if k.Stride != 0 {
		segment = segment[wire.HeadLen:]
	}
	return last, segment
}

// repeatPart takes a part of a packet that is sent again.
func (in *Inbound) repeatPart(d *datagram, now mono.Time) {
	if in.late { // the leg may be in the middle of a later packet
		return
	}
	if d.rx.span().joinRepeat(d, now) {
		in.repeated(d, now)
	}
}

// joinRepeat takes a part. If that ends its packet, it makes d stand for the original, and reports so.
func (s *spanning) joinRepeat(d *datagram, now mono.Time) bool {
	r, err := wire.ParseRepeat(d.body)
	switch {
	case err != nil || r.Counter&wire.MaxSequence >= d.seq():
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return false
	case r.Offset == 0:
		s.state, s.pieces = spanRepeat, s.pieces[:0]
	case s.state != spanRepeat || d.Counter != s.last+1 || int(r.Offset) != len(s.pieces):
		s.state = spanNone
		return false
	}
	s.last, s.pieces = d.Counter, append(s.pieces, r.Part...)
	if len(s.pieces) != int(r.Length) {
		return false
	}
	s.state = spanNone
	d.Counter, d.Subtype, d.body = r.Counter, r.Subtype, s.pieces
	return true
}

// repeated delivers a packet in the place of d, its original's last datagram, unless the original came. It reports whether it was the first.
func (in *Inbound) repeated(d *datagram, now mono.Time) bool {
	var verdict order.Freshness
	kind := d.Subtype.PayloadType()
	if kind == wire.PayloadHead || kind == wire.PayloadSlice {
		verdict = d.rx.span().noteJoined(d.seq())
	} else {
		verdict = d.rx.window.Accept(in.plane.replayClass(d), d.seq())
	}
	if verdict != order.Fresh {
		in.plane.drop(DropRepeated, 1)
		return false
	}
	in.flush(now)
	in.late = true
	in.packet(d, d.body, kind == wire.PayloadBare, now)
	in.flush(now)
	in.late = false
	return true
}

// duplicateReason names the drop of a datagram that was seen before. Of lane data, a sender repeats only TCP segments, or what it has sent as Copies.
func (d *datagram) duplicateReason() Drop {
	if d.rx.copying != nil {
		return DropRepeated
	}
	if kind := d.Subtype.PayloadType(); d.Type == wire.TypeLaneData && (kind == wire.PayloadPacket || kind == wire.PayloadBare) && packet.IsTCP(d.body) {
		return DropRepeated
	}
	return DropReplay
}
