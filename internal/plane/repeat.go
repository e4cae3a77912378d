package plane

import (
	"cmp"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/seal"
	"laneway/internal/wire"
)

// A tail that is longer than the path MTU cannot be sent again byte for byte. It is sealed anew in parts, which name
// the datagram that first carried it. The receiver then treats the packet as that datagram, so it is delivered once, and in order.

// sendRepeat sends a tail on its own leg, in bodies of at most mtu. It is for the control goroutine.
func (o *Outbound) sendRepeat(k *keptTail, mtu int, path Path, now mono.Time) {
	s, l, size := k.Leg, k.Leg.lane, mtu-wire.RepeatLen
	original, segment := unsealTail(k, &o.nonce)
	c := o.begin(s, (len(segment)+size-1)/size, &path)
	if c == nil {
		return
	}
	if l.txLast != nil && s.leg < l.txLast.leg {
		l.txEnded += uint64(c.count)
	}
	c.TOS = s.class | k.ECN
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadRepeat, 0), Reserved: s.leg, Index: l.remote, Counter: c.first}
	r := wire.Repeat{Counter: original.Counter, Subtype: original.Subtype, Length: uint16(len(segment))}
	for r.Part = range slices.Chunk(segment, size) {
		o.body = r.Append(o.body[:0])
		o.seal(s, c, h, o.body)
		h.Counter, r.Offset = h.Counter+1, r.Offset+uint16(len(r.Part))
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
	s := d.rx.span()
	r, err := wire.ParseRepeat(d.body)
	switch {
	case err != nil || r.Counter&wire.MaxSequence >= d.seq():
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return
	case in.late: // the leg may be in the middle of a later packet
		return
	case r.Offset == 0:
		s.state, s.pieces = spanRepeat, s.pieces[:0]
	case s.state != spanRepeat || d.Counter != s.last+1 || int(r.Offset) != len(s.pieces):
		s.state = spanNone
		return
	}
	s.last, s.pieces = d.Counter, append(s.pieces, r.Part...)
	if len(s.pieces) == int(r.Length) {
		s.state = spanNone
		d.Counter, d.Subtype, d.body = r.Counter, r.Subtype, s.pieces
		in.repeated(d, now)
	}
}

// repeated delivers a packet in the place of d, its original's last datagram, unless the original came.
func (in *Inbound) repeated(d *datagram, now mono.Time) {
	var verdict order.Freshness
	kind := d.Subtype.PayloadType()
	if kind == wire.PayloadHead || kind == wire.PayloadSlice {
		verdict = d.rx.span().noteJoined(d.seq())
	} else {
		verdict = d.rx.window.Accept(in.plane.replayClass(d), d.seq())
	}
	if verdict != order.Fresh {
		in.plane.drop(DropRepeated, 1)
		return
	}
	in.flush(now)
	in.late = true
	in.packet(d, d.body, kind == wire.PayloadBare, now)
	in.flush(now)
	in.late = false
}

// duplicateReason names the drop of a datagram that was seen before. Of lane data, a sender repeats only TCP segments.
func (d *datagram) duplicateReason() Drop {
	if kind := d.Subtype.PayloadType(); d.Type == wire.TypeLaneData && (kind == wire.PayloadPacket || kind == wire.PayloadBare) && packet.IsTCP(d.body) {
		return DropRepeated
	}
	return DropReplay
}
