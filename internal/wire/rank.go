package wire

import (
	"encoding/binary"

	"laneway/internal/qos"
)

// StreamRank is what the receiver's rules make of a stream. It follows an Ack's Grant, or its ranges if there is none, and is
// shorter than any Grant. One with no Stream is left out.
type StreamRank struct {
	// Stream is the low bits of its generation.
	Stream uint32
	qos.Rank
}

const (
	rankLen   = 5
	outranked = 0x80
)

func (r StreamRank) append(b []byte) []byte {
	if r.Stream == 0 {
		return b
	}
	return append(binary.BigEndian.AppendUint32(b, r.Stream), uint8(r.Class)|flag(r.Outranked)*outranked)
}

func (c *cursor) rank() StreamRank {
	if len(c.rest) < rankLen {
		return StreamRank{}
	}
	stream, bits := c.u32(), c.u8()
	class := qos.Class(bits &^ outranked)
	if stream == 0 || class >= qos.Count {
		return StreamRank{}
	}
	return StreamRank{stream, qos.Rank{Class: class, Outranked: bits&outranked != 0}}
}
