package wire

import (
	"encoding/binary"
	"errors"
	"time"
)

// ChunkHeader follows the Header of a PayloadChunk. It is authenticated with that and not encrypted,
// so that the bodies of consecutive chunks are sealed from one buffer, and opened into one.
type ChunkHeader uint64

const (
	// ChunkHeaderLen is the encoded length of a ChunkHeader.
	ChunkHeaderLen = 8
	// RecordHeaderLen is that of the fields before each packet in a stream: its length, and its segment size as in a PayloadHead.
	RecordHeaderLen = 4

	offsetBits = 56
	chunkAsks  = 1 << 63
	// ChunkCarried says that the stream began on another tunnel. A receiver that does not know it may have known it once, and refuses it.
	ChunkCarried ChunkHeader = 1 << 62
	// ChunkQueued says that a queue stands before the stream's bottleneck, so a receiver that reads a little late does not slow it.
	ChunkQueued ChunkHeader = 1 << 61
	// ChunkStriped says that the stream takes other legs too.
	ChunkStriped ChunkHeader = 1 << 60
	// ChunkTrain says that the datagram is one of several that left together, and that only the last of them Asks.
	ChunkTrain ChunkHeader = 1 << 59
)

// NewChunkHeader packs the fields that the methods below return.
func NewChunkHeader(offset uint64, ecn uint8, asks bool) ChunkHeader {
	return ChunkHeader(uint64(flag(asks))*chunkAsks | uint64(ecn)<<offsetBits | offset)
}

// Offset returns where the body lies in its stream.
func (c ChunkHeader) Offset() uint64 {
	if c&chunkTimed != 0 {
		return uint64(c) & (1<<timedOffsetBits - 1)
	}
	return uint64(c) & (1<<offsetBits - 1)
}

// ECN returns the ECN field of the packets that the body is part of.
func (c ChunkHeader) ECN() uint8 { return uint8(c>>offsetBits) & 3 }

// Asks reports whether the sender wants an Ack at once.
func (c ChunkHeader) Asks() bool { return c&chunkAsks != 0 }

// IsChunk reports whether a ChunkHeader follows h.
func (h Header) IsChunk() bool {
	return h.Type == TypeLaneData && h.Subtype.PayloadType() == PayloadChunk
}

// ClaimedChunkHeader returns that of a datagram which is not yet known to be authentic, or 0 if it has none.
func ClaimedChunkHeader(datagram []byte) ChunkHeader {
	if h, err := ParseHeader(datagram); err != nil || !h.IsChunk() || len(datagram) < h.ClearLen() {
		return 0
	}
	return ChunkHeader(binary.BigEndian.Uint64(datagram[HeaderLen:]))
}

// IsAck reports whether h's body is an Ack.
func (h Header) IsAck() bool {
	return h.Type == TypeLaneData && h.Subtype.PayloadType() == PayloadAck
}

// ClearLen returns how many of a sealed datagram's bytes precede its body.
func (h Header) ClearLen() int {
	if h.IsChunk() || h.IsLaneFrame() {
		return HeaderLen + ChunkHeaderLen
	}
	return HeaderLen
}

const (
	// MaxAckDelay is how long after a chunk its Ack is sent, at the latest.
	MaxAckDelay = 10 * time.Millisecond
	// MaxAckRanges keeps an Ack inside the narrowest path.
	MaxAckRanges = 48
	// Refused, as an Ack's Reached, says that the receiver takes no more of the stream.
	Refused = 1<<64 - 1
)

// Range is the numbers from From up to, but without, To.
type Range struct{ From, To uint64 }

// Ack says which datagrams of a leg have come.
type Ack struct {
	Lane uint8
	Leg  uint16
	// Newest is the highest sequence number of a chunk. It Arrived at a time in nanoseconds, on any one clock, Held before this was sent.
	Newest  uint32
	Arrived int64
	Held    time.Duration
	// Marked counts the leg's chunks that a router has marked with CE, modulo 2^16.
	Marked uint16
	// Stream, unless 0, is one of which a needless chunk has come. The receiver has all its bytes below Reached, or that is Refused.
	Stream, Reached uint64
	// Ranges has the highest sequence numbers that have come, in ascending order. None is empty, and no two touch.
	Ranges []Range
	Grant  Grant
	Rank   StreamRank
}

var errAck = errors.New("acknowledgement has no such lane, or its ranges are out of order")

// Append encodes a.
func (a *Ack) Append(b []byte) []byte {
	be := binary.BigEndian
	b = be.AppendUint64(be.AppendUint32(be.AppendUint16(append(b, a.Lane), a.Leg), a.Newest), uint64(a.Arrived))
	b = be.AppendUint64(be.AppendUint16(be.AppendUint32(b, uint32(a.Held.Microseconds())), a.Marked), a.Stream)
	b = append(be.AppendUint64(b, a.Reached), uint8(len(a.Ranges)))
	for _, r := range a.Ranges {
		b = be.AppendUint32(be.AppendUint32(b, uint32(r.From)), uint32(r.To))
	}
	return a.Rank.append(a.Grant.append(b))
}

// Parse reads the body of a PayloadAck, into the room that a.Ranges has.
func (a *Ack) Parse(b []byte) error {
	c := cursor{rest: b}
	*a = Ack{c.u8(), c.u16(), c.u32(), int64(c.u64()), time.Duration(c.u32()) * time.Microsecond, c.u16(), c.u64(), c.u64(), a.Ranges[:0], Grant{}, StreamRank{}}
	n := int(c.u8())
	if c.short || len(c.rest) < 8*n {
		return ErrShortLaneMessage
	}
	if a.Lane > MaxLanes || n > MaxAckRanges {
		return errAck
	}
	for i := range n {
		r := Range{uint64(c.u32()), uint64(c.u32())}
		if r.From >= r.To || i > 0 && r.From <= a.Ranges[i-1].To {
			return errAck
		}
		a.Ranges = append(a.Ranges, r)
	}
	a.Grant = c.grant()
	a.Rank = c.rank()
	return nil
}
