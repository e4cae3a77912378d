package packet

// MaxRejectLen is the most that AppendReject appends.
const MaxRejectLen = IPv6HeaderLen + ICMPHeaderLen + maxQuoteV6

const (
	replyTTL   = 64
	maxQuoteV6 = 1000
	maxIPLen   = 0xffff
)

// AppendReject appends the packet that tells the sender of b that it was
// refused: a reset for TCP, otherwise "administratively prohibited". It returns
// dst unchanged for an ICMP error, a reset, a later fragment or a cut-off TCP header.
// info must be what Parse made of b, and dst's spare room must not overlap b.
func AppendReject(dst, b []byte, info *Info) []byte {
	l4 := b[info.L4:]
	switch {
	case info.LaterFragment, info.TCPFlags&RST != 0, isICMPError(l4, info):
		return dst
	case info.Proto == TCP:
		return appendReset(dst, l4, info)
	default:
		return appendProhibited(dst, b, info)
	}
}

func appendProhibited(dst, b []byte, info *Info) []byte {
	const unreachable, unreachableV6 = 3, 1
	const prohibited, prohibitedV6 = 13, 1
	if info.V6 {
		return appendICMP(dst, info, [ICMPHeaderLen]byte{unreachableV6, prohibitedV6}, b[:min(len(b), maxQuoteV6)])
	}
	return appendICMP(dst, info, [ICMPHeaderLen]byte{unreachable, prohibited}, b[:min(len(b), info.L4+8)])
}

// AppendTooBig appends the ICMP error that tells the sender of b to keep to an MTU (RFC 1191, RFC 8201). It returns
// dst unchanged for an ICMP error or a later IPv4 fragment. Its other arguments are as for AppendReject.
func AppendTooBig(dst, b []byte, info *Info, mtu int) []byte {
	const tooBigV6, unreachable, fragmentationNeeded = 2, 3, 4
	high, low := byte(mtu>>8), byte(mtu)
	switch {
	case info.LaterFragment && !info.V6, !info.LaterFragment && isICMPError(b[info.L4:], info):
		return dst
	case info.V6:
		return appendICMP(dst, info, [ICMPHeaderLen]byte{tooBigV6, 6: high, low}, b[:min(len(b), maxQuoteV6)])
	default:
		return appendICMP(dst, info, [ICMPHeaderLen]byte{unreachable, fragmentationNeeded, 6: high, low}, b[:min(len(b), info.L4+8)])
	}
}

// AppendEchoReply appends the answer to b if it is an unfragmented ping, and
// otherwise returns dst unchanged. Its arguments are as for AppendReject.
func AppendEchoReply(dst, b []byte, info *Info) []byte {
	proto, request, reply := uint8(ICMP), byte(EchoRequest), byte(EchoReply)
	if info.V6 {
		proto, request, reply = ICMPv6, EchoRequestV6, EchoReplyV6
	}
	l4 := b[info.L4:]
	if info.Proto != proto || info.FirstFragment || info.LaterFragment ||
		len(l4) < ICMPHeaderLen || len(b) > maxIPLen || l4[0] != request {
		return dst
	}
	header := [ICMPHeaderLen]byte{reply, 0, 0, 0, l4[4], l4[5], l4[6], l4[7]}
	return appendICMP(dst, info, header, l4[ICMPHeaderLen:])
}

func isICMPError(l4 []byte, info *Info) bool {
	if info.V6 {
		return info.Proto == ICMPv6 && l4[0] >= 1 && l4[0] <= 4
	}
	return info.Proto == ICMP && (l4[0] >= 3 && l4[0] <= 5 || l4[0] == 11 || l4[0] == 12)
}

// appendReset answers a segment as a closed port does (RFC 9293, 3.10.7.1).
func appendReset(dst, segment []byte, info *Info) []byte {
	if len(segment) < TCPHeaderLen {
		return dst
	}
	back := info.Reverse()
	var h [TCPHeaderLen]byte
	be.PutUint16(h[0:], back.SrcPort)
	be.PutUint16(h[2:], back.DstPort)
	h[12], h[13] = TCPHeaderLen/4<<4, RST
	if flags := segment[13]; flags&ACK != 0 {
		copy(h[4:8], segment[8:12])
	} else {
		used := len(segment) - int(segment[12]>>4)*4 + int(flags&SYN/SYN) + int(flags&FIN/FIN)
		be.PutUint32(h[8:], be.Uint32(segment[4:])+uint32(used))
		h[13] |= ACK
	}
	be.PutUint16(h[16:], ^Sum(h[:], PseudoSum(&back, len(h))))
	return append(AppendIPHeader(dst, &back, len(h)), h[:]...)
}

// appendICMP appends a message to the sender of the packet that info describes.
func appendICMP(dst []byte, info *Info, header [ICMPHeaderLen]byte, body []byte) []byte {
	back := Flow{Src: info.Dst, Dst: info.Src, Proto: ICMP, V6: info.V6}
	size := len(header) + len(body)
	var pseudo uint16
	if back.V6 {
		back.Proto = ICMPv6
		pseudo = PseudoSum(&back, size)
	}
	be.PutUint16(header[2:], ^Sum(body, Sum(header[:], pseudo)))
	dst = append(AppendIPHeader(dst, &back, size), header[:]...)
	return append(dst, body...)
}

// AppendIPHeader appends a plain IP header for l4len bytes of f's protocol.
func AppendIPHeader(dst []byte, f *Flow, l4len int) []byte {
	if f.V6 {
		h := [IPv6HeaderLen]byte{0: 6 << 4, 6: f.Proto, 7: replyTTL}
		be.PutUint16(h[4:], uint16(l4len))
		copy(h[8:], f.Src[:])
		copy(h[24:], f.Dst[:])
		return append(dst, h[:]...)
	}
	h := [IPv4HeaderLen]byte{0: 4<<4 | IPv4HeaderLen/4, 8: replyTTL, 9: f.Proto}
	be.PutUint16(h[2:], uint16(len(h)+l4len))
	copy(h[12:], f.Src[12:])
	copy(h[16:], f.Dst[12:])
	be.PutUint16(h[10:], ^Sum(h[:], 0))
	return append(dst, h[:]...)
}
