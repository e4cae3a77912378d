package repair

import (
	"encoding/binary"
	"errors"

	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// headLen is how much of a packet that may be cut at any byte is needed in one piece: the longest headers, and some payload.
const headLen = 257

var errRecord = errors.New("record does not match its packet")

// PieceKind says what a Piece is.
type PieceKind uint8

const (
	// Nothing is for bytes that the Reader has kept until it has more.
	Nothing PieceKind = iota
	// Packet is a whole one, with its checksum.
	Packet
	// Head is the start of a TCP packet that Reader.Whole now describes.
	Head
	// Slice is more of that packet's payload.
	Slice
)

// Piece is a part of a stream that can be delivered by itself.
type Piece struct {
	Kind PieceKind
	// Bytes starts with the IP header, for a Packet or a Head.
	Bytes []byte
	// Payload lies at Offset in that of a Head's packet.
	Payload []byte
	Offset  int
	// Gathered says that the bytes are the Reader's, and last only until its next call.
	Gathered bool
}

// Reader finds the packets in a stream's bytes. It copies only a start of one that it is given in parts.
type Reader struct {
	Whole offload.Whole
	// Allowed is for the caller to keep the firewall's verdict on Whole.
	Allowed bool

	// start has the bytes of a record that are not yet enough for a Piece.
	start []byte
	// Whole's payload has come up to offset, with left to come.
	segment, offset, left int
}

// Next takes bytes from b, which is not empty, and returns the rest. An error is final.
func (r *Reader) Next(b []byte) (p Piece, rest []byte, err error) {
	if r.left > 0 {
		n := min(r.left, len(b))
		p = Piece{Kind: Slice, Payload: b[:n], Offset: r.offset}
		r.offset, r.left = r.offset+n, r.left-n
		return p, b[n:], nil
	}
	if len(r.start) == 0 && len(b) >= needed(b) {
		return r.begin(b)
	}
	for len(r.start) < needed(r.start) {
		if len(b) == 0 {
			return Piece{}, nil, nil
		}
		n := min(needed(r.start)-len(r.start), len(b))
		r.start, b = append(r.start, b[:n]...), b[n:]
	}
	p, _, err = r.begin(r.start)
	p.Gathered, r.start = true, r.start[:0]
	return p, b, err
}

func recordHeader(b []byte) (length, segment int) {
	return int(binary.BigEndian.Uint16(b)), int(binary.BigEndian.Uint16(b[2:]))
}

// needed returns how many bytes begin needs of the record that starts with b, as far as b shows.
func needed(b []byte) int {
	if len(b) < wire.RecordHeaderLen {
		return wire.RecordHeaderLen
	}
	length, segment := recordHeader(b)
	if segment != 0 {
		length = min(length, headLen)
	}
	return wire.RecordHeaderLen + length
}

func (r *Reader) begin(b []byte) (Piece, []byte, error) {
	length, segment := recordHeader(b)
	if length < packet.IPv4HeaderLen {
		return Piece{}, nil, errRecord
	}
	b = b[wire.RecordHeaderLen:]
	first, rest := b[:min(length, len(b))], b[min(length, len(b)):]
	if segment == 0 {
		return Piece{Kind: Packet, Bytes: first}, rest, nil
	}
	payload, err := r.Whole.Reset(first, segment)
	if err != nil || offload.Length(first, r.Whole.Info.V6) != length {
		return Piece{}, nil, errRecord
	}
	r.segment, r.offset, r.left = segment, len(payload), length-len(first)
	return Piece{Kind: Head, Bytes: first, Payload: payload}, rest, nil
}
