package wire

import (
	"net/netip"

	"laneway/internal/packet"
)

// FrameHeader follows the Header of a PayloadFrame, in the place of a ChunkHeader.
type FrameHeader uint64

const (
	// FrameHeaderLen is the encoded length of a FrameHeader.
	FrameHeaderLen = ChunkHeaderLen
	// FrameOverhead is how much more of a hop's path MTU a relayed tunnel's body takes than the hop's own would.
	FrameOverhead = FrameHeaderLen + Overhead
)

// NewFrameHeader packs the fields that the methods below return.
func NewFrameHeader(entry Index, channel, piece, lastPiece uint8) FrameHeader {
	return FrameHeader(entry)<<32 | FrameHeader(channel)<<24 | FrameHeader(piece)<<16 | FrameHeader(lastPiece)<<8
}

// Entry returns the receiver's index for the relay entry.
func (f FrameHeader) Entry() Index { return Index(f >> 32) }

// Channel returns which of the entry's sequences the frame is in. Each keeps its order from end to end.
func (f FrameHeader) Channel() uint8 { return uint8(f >> 24) }

// Piece returns which part of the framed datagram the body is, counted from 0, and the number of the last.
func (f FrameHeader) Piece() (piece, last uint8) { return uint8(f >> 16), uint8(f >> 8) }

// IsLaneFrame reports whether a FrameHeader follows h.
func (h Header) IsLaneFrame() bool {
	return h.Type == TypeLaneData && h.Subtype.PayloadType() == PayloadFrame
}

// FrameFlow returns the flow that stands for one channel of the entries for a target, as in a Marker.
// It names no index, so it outlasts the replacement of the relay tunnel.
func FrameFlow(target netip.Addr, channel uint8) packet.Flow {
	return packet.Flow{Dst: target.As16(), DstPort: uint16(channel)}
}

// IsFrameFlow tells such a flow from a packet's, whose source is mapped into IPv6 unless V6 is set.
func IsFrameFlow(f *packet.Flow) bool { return !f.V6 && f.Src == [16]byte{} }
