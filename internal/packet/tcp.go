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

// End returns the number that acknowledges all of s.
func (s Segment) End() uint32 {
	return s.Seq + uint32(s.Length) + uint32(s.Flags&SYN/SYN) + uint32(s.Flags&FIN/FIN)
}

// EchoesTimestamp reports whether a header that ParseSegment accepts shows that its sender has heard
// from the other end. It knows only the usual layout of the option (RFC 7323, appendix A).
func EchoesTimestamp(tcp []byte) bool {
	const layout, size = 0x0101080a, 12
	options := tcp[TCPHeaderLen : int(tcp[12]>>4)*4]
	return len(options) >= size && be.Uint32(options) == layout && be.Uint32(options[8:]) != 0
}

// AppendKeepAlive appends an empty segment with b's headers, numbered just below
// next. A receiver that has all before next answers with an acknowledgement, and
// changes nothing (RFC 9293, 3.8.4). b must be whole, and ParseSegment must accept it.
func AppendKeepAlive(dst, b []byte, info *Info, next uint32) []byte {
	size := int(b[info.L4+12]>>4) * 4
	dst = append(AppendIPHeader(dst, &info.Flow, size), b[info.L4:info.L4+size]...)
	h := dst[len(dst)-size:]
	be.PutUint32(h[4:], next-1)
	h[13] = ACK
	clear(h[16:TCPHeaderLen]) // the checksum and the urgent pointer
	be.PutUint16(h[16:], ^Sum(h, PseudoSum(&info.Flow, size)))
	return dst
}
