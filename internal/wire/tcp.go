package wire

import "encoding/binary"

// RunHeaderLen is the length of a RunHeader.
const RunHeaderLen = 5

// RunHeader precedes each run of datagrams on a TCP connection.
type RunHeader struct {
	// Channel is the lane of the sender's that they are on.
	Channel uint8
	// Segment is the length of each but the last, and Length that of all.
	Segment, Length uint16
}

// Append adds the header to b.
func (h RunHeader) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(b, h.Channel), h.Segment), h.Length)
}

// ParseRunHeader takes a Segment of 0, or above Length, for Length.
func ParseRunHeader(b [RunHeaderLen]byte) RunHeader {
	h := RunHeader{b[0], binary.BigEndian.Uint16(b[1:]), binary.BigEndian.Uint16(b[3:])}
	if h.Segment == 0 || h.Segment > h.Length {
		h.Segment = h.Length
	}
	return h
}
