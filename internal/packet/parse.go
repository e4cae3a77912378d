package packet

import (
	"encoding/binary"
	"errors"
)

// The reasons why Parse refuses a packet.
var (
	ErrVersion      = errors.New("packet is neither IPv4 nor IPv6")
	ErrShortHeader  = errors.New("packet ends inside its IP headers")
	ErrHeaderLength = errors.New("IPv4 header length is below 20 bytes")
	ErrShortPayload = errors.New("packet ends before its ports or ICMP identifier")
)

// The IPv6 extension headers that lie between a packet and its protocol. Any
// other number is the protocol itself: stepping over one that the kernel does
// not would let a payload pose as a TCP or UDP header.
const (
	extHopByHop    = 0
	extRouting     = 43
	extFragment    = 44
	extAuth        = 51
	extDestination = 60
)

var be = binary.BigEndian

// Parse fills info from the IP packet b. After an error info means nothing.
//
// It accepts exactly the packets that Nebula 1.11 does. So only the first four
// bytes of a TCP or UDP header are sure to be there, and neither checksums nor
// the length field are looked at.
func Parse(b []byte, info *Info) error {
	*info = Info{}
	if len(b) == 0 {
		return ErrShortHeader
	}
	switch b[0] >> 4 {
	case 4:
		return parse4(b, info)
	case 6:
		return parse6(b, info)
	}
	return ErrVersion
}

func parse4(b []byte, info *Info) error {
	info.L4 = int(b[0]&0x0f) * 4
	if info.L4 < IPv4HeaderLen {
		return ErrHeaderLength
	}
	if len(b) < info.L4 {
		return ErrShortHeader
	}
	info.Proto = b[9]
	be.PutUint16(info.Src[10:], 0xffff)
	be.PutUint16(info.Dst[10:], 0xffff)
	copy(info.Src[12:], b[12:16])
	copy(info.Dst[12:], b[16:20])
	if offset, more := IPv4Fragment(b); more || offset != 0 {
		info.FragID = uint32(be.Uint16(b[4:]))
		if offset != 0 {
			info.LaterFragment = true
			return nil
		}
		info.FirstFragment = true
	}
	if info.Proto == ICMP {
		l4 := b[info.L4:]
		info.Query = len(l4) > 0 && (l4[0] == EchoRequest || l4[0] == timestampRequest)
		return info.readEchoID(l4)
	}
	return info.readPorts(b[info.L4:])
}

// IPv4Fragment returns where an IPv4 packet's data lies in its datagram, and whether more follows. For anything else it returns zeros.
func IPv4Fragment(b []byte) (offset int, more bool) {
	const offsetMask = 0x1fff
	if len(b) < IPv4HeaderLen || b[0]>>4 != 4 {
		return 0, false
	}
	frag := be.Uint16(b[6:])
	return int(frag&offsetMask) * 8, frag&v4MoreFragments != 0
}

func parse6(b []byte, info *Info) error {
	if len(b) < IPv6HeaderLen {
		return ErrShortHeader
	}
	info.V6 = true
	info.Src, info.Dst = [16]byte(b[8:24]), [16]byte(b[24:40])
	if err := info.skipExtensions(b); err != nil || info.LaterFragment {
		return err
	}
	l4 := b[info.L4:]
	switch info.Proto {
	case TCP, UDP:
		return info.readPorts(l4)
	case ICMPv6:
		if len(l4) < 4 {
			return ErrShortPayload
		}
		info.Query = l4[0] == EchoRequestV6
		if info.Query || l4[0] == EchoReplyV6 {
			return info.readEchoID(l4)
		}
	}
	return nil
}

// skipExtensions sets Proto, L4 and the fragment fields of an IPv6 packet.
func (info *Info) skipExtensions(b []byte) error {
	const minLen, moreFragments, offsetMask = 8, 0x0001, 0xfff8
	info.Proto, info.L4 = b[6], IPv6HeaderLen
	for isExtension(info.Proto) && !info.LaterFragment {
		h := b[info.L4:]
		if len(h) < minLen {
			return ErrShortHeader
		}
		size := minLen
		switch info.Proto {
		case extFragment:
			if frag := be.Uint16(h[2:]); frag&(moreFragments|offsetMask) != 0 {
				info.FragID = be.Uint32(h[4:])
				info.LaterFragment = frag&offsetMask != 0
				info.FirstFragment = !info.LaterFragment
			}
		case extAuth:
			size += int(h[1]) * 4
		default:
			size += int(h[1]) * 8
		}
		if len(h) < size {
			return ErrShortHeader
		}
		info.Proto = h[0]
		info.L4 += size
	}
	return nil
}

func isExtension(proto uint8) bool {
	switch proto {
	case extHopByHop, extRouting, extFragment, extAuth, extDestination:
		return true
	}
	return false
}

func (info *Info) readPorts(l4 []byte) error {
	if len(l4) < 4 {
		return ErrShortPayload
	}
	src, dst := be.Uint16(l4), be.Uint16(l4[2:])
	info.FilterSrcPort, info.FilterDstPort = src, dst
	if info.Proto == TCP || info.Proto == UDP {
		info.SrcPort, info.DstPort = src, dst
	}
	if info.Proto == TCP && len(l4) > 13 {
		info.TCPFlags = l4[13]
	}
	return nil
}

func (info *Info) readEchoID(l4 []byte) error {
	if len(l4) < 6 {
		return ErrShortPayload
	}
	info.EchoID = be.Uint16(l4[4:])
	return nil
}
