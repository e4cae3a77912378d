package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"

	"laneway/internal/packet"
)

// The counter of a TypeLaneData datagram is a generation above a sequence
// number. The sequence counts the datagrams of one leg, and the generation
// rises whenever a flow changes leg, so a flow's counters rise strictly.
const (
	SequenceBits  = 30
	MaxSequence   = 1<<SequenceBits - 1
	MaxGeneration = 1<<(64-SequenceBits) - 1
)

// LegClasses is how far apart the numbers of a lane's successive legs are. Those between are for legs
// that run beside one, on its path, with other DSCPs.
const LegClasses = 8

// MainLeg returns the leg that another runs beside, or itself.
func MainLeg(leg uint16) uint16 { return leg &^ (LegClasses - 1) }

// PayloadType is what a TypeLaneData datagram carries: the low half of its subtype.
type PayloadType uint8

// The payload types. A receiver counts any other in the sequence and ignores it.
const (
	// PayloadPacket is an IP packet.
	PayloadPacket PayloadType = iota
	// PayloadBare is a TCP or UDP packet whose checksum was left out, as the tag covers it.
	PayloadBare
	// PayloadMarker says that a flow's packets on this leg are over. See Marker.
	PayloadMarker
	// PayloadEpoch is the sender's epoch, in eight bytes.
	PayloadEpoch
	// PayloadHead starts a packet that spans datagrams: a two-byte TCP segment
	// size (0 for a packet to be delivered as it is), then its first bytes.
	PayloadHead
	// PayloadSlice continues the packet of the last PayloadHead.
	PayloadSlice
	// PayloadRepeat is a part of a packet that the leg has sent before. See Repeat.
	PayloadRepeat
	// PayloadChunk is bytes of the stream that its generation names. See ChunkHeader.
	PayloadChunk
	// PayloadAck acknowledges chunks. See Ack.
	PayloadAck
	// PayloadFrame is a datagram of a relayed tunnel, or a piece of one. See FrameHeader.
	PayloadFrame
	// PayloadCopy is a Repeat that is delivered at once, as all that its flow may lack has been sent again before it.
	PayloadCopy
)

// HeadLen is the length of the field that starts a PayloadHead.
const HeadLen = 2

// Wait is how long a receiver may hold a packet for the marker of the flow's
// previous leg: the high half of a TypeLaneData subtype. Zero is no wait.
type Wait uint8

// maxWait is about a second.
const maxWait Wait = 10

// WaitFor returns the shortest Wait that is no shorter than d, up to a second.
func WaitFor(d time.Duration) Wait {
	return min(maxWait, Wait(max(1, bits.Len64(uint64(d/time.Millisecond)))))
}

// Duration returns the time that w stands for.
func (w Wait) Duration() time.Duration {
	if w == 0 {
		return 0
	}
	return time.Millisecond << min(w, maxWait)
}

// LaneSubtype packs the subtype of a TypeLaneData datagram.
func LaneSubtype(c PayloadType, w Wait) Subtype { return Subtype(w)<<4 | Subtype(c) }

// PayloadType reads the subtype of a TypeLaneData datagram.
func (s Subtype) PayloadType() PayloadType { return PayloadType(s & 0x0f) }

// Wait reads the subtype of a TypeLaneData datagram.
func (s Subtype) Wait() Wait { return Wait(s >> 4) }

// Marker follows a flow's last packet on a leg that it is leaving by choice.
type Marker struct {
	Flow packet.Flow
	// Next is the generation of the flow's first packet on its new leg.
	Next uint64
	// StreamEnd, unless 0, is the length of the stream that the flow is leaving. The marker counts once all of that has come.
	StreamEnd uint64
}

// MarkerLen is the encoded length of a Marker with no StreamEnd.
const MarkerLen = 46

// ErrShortLaneMessage reports a lane message that ends early.
var ErrShortLaneMessage = errors.New("lane message is cut short")

// Append adds the marker to b.
func (m *Marker) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, m.Next)
	b = append(append(b, m.Flow.Src[:]...), m.Flow.Dst[:]...)
	b = binary.BigEndian.AppendUint16(b, m.Flow.SrcPort)
	b = binary.BigEndian.AppendUint16(b, m.Flow.DstPort)
	b = append(b, m.Flow.Proto, flag(m.Flow.V6))
	if m.StreamEnd != 0 {
		b = binary.BigEndian.AppendUint64(b, m.StreamEnd)
	}
	return b
}

// ParseMarker reads the body of a PayloadMarker.
func ParseMarker(b []byte) (Marker, error) {
	if len(b) < MarkerLen {
		return Marker{}, ErrShortLaneMessage
	}
	m := Marker{Next: binary.BigEndian.Uint64(b), Flow: packet.Flow{
		Src: [16]byte(b[8:]), Dst: [16]byte(b[24:]),
		SrcPort: binary.BigEndian.Uint16(b[40:]), DstPort: binary.BigEndian.Uint16(b[42:]),
		Proto: b[44], V6: b[45] != 0,
	}}
	if len(b) >= MarkerLen+8 {
		m.StreamEnd = binary.BigEndian.Uint64(b[MarkerLen:])
	}
	return m, nil
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}
