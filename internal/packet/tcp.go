package packet

// Segment is the part of a TCP header that says how far a connection has come.
type Segment struct {
	Seq, Ack uint32
	Flags    uint8
	// Length is that of the payload.
	Length int
}

// ParseSegment reads a TCP header with its payload, and returns false if the header is cut off.
func ParseSegment(tcp []byte) (Segment, bool) {
	if len(tcp) < TCPHeaderLen {
		return Segment{}, false
	}
	header := int(tcp[12]>>4) * 4
	return Segment{be.Uint32(tcp[4:]), be.Uint32(tcp[8:]), tcp[13], len(tcp) - header}, header >= TCPHeaderLen && header <= len(tcp)
}
