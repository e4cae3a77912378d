package wire

import (
	"encoding/binary"
	"errors"
)

// RepeatLen is the length of the fields that start a PayloadRepeat.
const RepeatLen = 13

var errRepeat = errors.New("part does not fit the packet that it repeats")

// Repeat is a part of a packet that is sent again, and is too long for its path.
type Repeat struct {
	// Counter and Subtype are those of the last datagram that first carried the packet.
	Counter uint64
	Subtype Subtype
	// Length is the whole packet's, and Offset is where Part lies in it.
	Length, Offset uint16
	Part           []byte
}

// Append encodes r.
func (r *Repeat) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(b, r.Counter), byte(r.Subtype))
	b = binary.BigEndian.AppendUint16(b, r.Length)
	return append(binary.BigEndian.AppendUint16(b, r.Offset), r.Part...)
}

// ParseRepeat decodes a PayloadRepeat. Part refers to b, and ends within Length.
func ParseRepeat(b []byte) (Repeat, error) {
	if len(b) < RepeatLen {
		return Repeat{}, ErrShortLaneMessage
	}
	r := Repeat{
		Counter: binary.BigEndian.Uint64(b), Subtype: Subtype(b[8]),
		Length: binary.BigEndian.Uint16(b[9:]), Offset: binary.BigEndian.Uint16(b[11:]), Part: b[RepeatLen:],
	}
	if int(r.Offset)+len(r.Part) > int(r.Length) {
		return Repeat{}, errRepeat
	}
	return r, nil
}
