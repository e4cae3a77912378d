package plane

import (
	"encoding/binary"
	"slices"

	"laneway/internal/packet"
	"laneway/internal/recent"
	"laneway/internal/wire"
)

// framing is how an item is laid out in datagrams.
type framing uint8

const (
	// asNebula is whole packets with their checksums, in Nebula's datagrams.
	asNebula framing = iota
	// asFragments is the same for packets that are longer than Nebula reads, cut into IPv4 fragments.
	asFragments
	// asPackets and asBare are whole packets on a lane, with and without checksums.
	asPackets
	asBare
	// asSlices is a TCP super-packet or segment cut anywhere, with its headers sent once.
	asSlices
	// asSlicesAndTail is the same but for the last segment, which crosses whole or in pieces, so that it can be repeated.
	// Linux takes no loss from a SACK that covers only a part of a segment.
	asSlicesAndTail
	// asPieces is packets too long for the path, each to be put together again.
	asPieces
	// asMerged is slices of a super-packet that is cut from several items.
	asMerged
	asMarker
)

const (
	// minSlice keeps the longest headers, and some payload, in the first slice.
	minSlice = 512
	// slicesFrom is the size at which slicing pays. The last slice is short, which
	// ends a GSO batch and a write; whole segments join those of the next super-packet.
	slicesFrom = 24 << 10
)

// plan chooses the item's framing on a leg, and returns how many datagrams it takes.
func (it *item) plan(leg *sender) int {
	t := leg.lane.tunnel
	if leg == t.nebula.tx {
		return it.planForNebula(t.Nebula().nebulaMTU())
	}
	if it.marker != 0 {
		it.framing = asMarker
		return markerCopies
	}
	it.slice = it.SegmentLen()
	if mtu := int(t.mtu.Load()); mtu != 0 {
		it.slice = min(it.slice, mtu)
	}
	sliced := (len(it.Data) >= slicesFrom || it.slice < it.SegmentLen()) && it.slice >= minSlice && it.SliceSegment() != 0
	switch {
	case sliced && !it.tail.Keeps():
		it.framing = asSlices
		return it.slices(len(it.Data))
	case sliced && it.Segments() > 1:
		it.framing = asSlicesAndTail
		return it.slices(it.SegmentLen()+(it.Segments()-2)*it.TCPSegment()) + max(1, it.lastPieces())
	case it.slice < it.SegmentLen():
		it.framing = asPieces
		return (it.Segments()-1)*it.slices(it.SegmentLen()) + it.slices(it.LastSegmentLen())
	case it.CanGoBare():
		it.framing = asBare
	default:
		it.framing = asPackets
	}
	return it.Segments()
}

func (it *item) slices(size int) int { return (wire.HeadLen + size + it.slice - 1) / it.slice }

// lastPieces returns in how many pieces the item's last segment crosses, or 0 if it does not.
func (it *item) lastPieces() int {
	if it.framing == asPieces || it.framing == asSlicesAndTail && it.slice < it.LastSegmentLen() {
		return it.slices(it.LastSegmentLen())
	}
	return 0
}

// sealItem adds the item's datagrams to c from seq on, and returns the next sequence number.
func (o *Outbound) sealItem(it *item, s *sender, c *sendBatch, seq uint64) uint64 {
	h := wire.Header{Type: wire.TypeLaneData, Reserved: s.leg, Index: s.lane.remote, Counter: it.generation<<wire.SequenceBits | seq}
	start := h.Counter
	c.TOS = s.class | it.outerECN(s)
	merged := o.slicedMerge(it)
	if merged != nil {
		it.framing = asMerged
	}
	switch it.framing {
	case asMerged:
		h.Counter += o.sealMerge(merged, it, c, h)
	case asNebula:
		h = wire.Header{Type: wire.TypeData, Index: s.lane.remote, Counter: seq}
		return seq + o.sealPackets(it, s, c, h)
	case asFragments:
		return o.sealFragments(it, s, c, wire.Header{Type: wire.TypeData, Index: s.lane.remote, Counter: seq})
	case asPackets:
		h.Subtype = wire.LaneSubtype(wire.PayloadPacket, it.wait)
		h.Counter += o.sealPackets(it, s, c, h)
	case asBare:
		h.Subtype = wire.LaneSubtype(wire.PayloadBare, it.wait)
		h.Counter += o.sealPackets(it, s, c, h)
	case asSlices:
		h.Counter += o.sealSlices(it, s, c, h, it.Data, it.SliceSegment())
	case asSlicesAndTail:
		o.cutter.Reset(&it.Super, it.lastPieces() == 0)
		h.Counter += o.sealSlices(it, s, c, h, o.cutter.Take(it.Segments()-1), it.SliceSegment())
		if it.lastPieces() > 0 {
			h.Counter += o.sealSlices(it, s, c, h, o.cutter.Next(), 0)
			break
		}
		h.Subtype = wire.LaneSubtype(wire.PayloadBare, it.wait)
		o.seal(s, c, h, o.cutter.Next())
		h.Counter++
	case asPieces:
		o.cutter.Reset(&it.Super, false)
		for range it.Segments() {
			h.Counter += o.sealSlices(it, s, c, h, o.cutter.Next(), 0)
		}
	case asMarker:
		h.Subtype = wire.LaneSubtype(wire.PayloadMarker, it.wait)
		m := wire.Marker{Flow: it.Info.Flow, Next: it.marker, StreamEnd: it.streamEnd}
		o.body = m.Append(o.body[:0])
		for range markerCopies {
			o.seal(s, c, h, o.body)
			h.Counter++
		}
	}
	if it.marker == 0 && it.mayBeCopied() && !it.crossesWhole() {
		s.recent.Omit(seq + h.Counter - start)
	}
	s.lane.txECN.note(c.TOS, h.Counter-start)
	return seq + h.Counter - start
}

func (o *Outbound) sealPackets(it *item, s *sender, c *sendBatch, h wire.Header) uint64 {
	o.cutter.Reset(&it.Super, it.framing == asBare)
	n := it.Segments()
	keep := it.mayBeCopied() && it.crossesWhole()
	for range n {
		b := o.cutter.Next()
		if keep {
			o.plane.recent.Keep(&s.recent, recent.Packet{Counter: h.Counter, Subtype: h.Subtype, ECN: c.TOS & packet.CE, Data: b}, o.now)
		}
		o.seal(s, c, h, b)
		h.Counter++
	}
	return uint64(n)
}

func (o *Outbound) sealSlices(it *item, s *sender, c *sendBatch, h wire.Header, b []byte, segment int) uint64 {
	n := min(len(b), it.slice-wire.HeadLen)
	o.body = append(binary.BigEndian.AppendUint16(o.body[:0], uint16(segment)), b[:n]...)
	h.Subtype = wire.LaneSubtype(wire.PayloadHead, it.wait)
	o.seal(s, c, h, o.body)
	h.Subtype = wire.LaneSubtype(wire.PayloadSlice, it.wait)
	prefix, count := h.Prefix(), uint64(1)
	for body := range slices.Chunk(b[n:], it.slice) {
		o.sealBehind(c, prefix.Append(c.Extend(len(body)+wire.Overhead), h.Counter+count), body)
		count++
	}
	c.SealQueued() // before the cutter writes over b
	return count
}
