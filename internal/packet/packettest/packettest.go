// Package packettest builds valid IP packets for tests. The family of a packet
// is that of its source address. It shares no code with package packet, so each
// checks the other.
package packettest

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

const (
	protoICMP     = 1
	protoTCP      = 6
	protoUDP      = 17
	protoFragment = 44
	protoAuth     = 51
	protoICMPv6   = 58
)

var be = binary.BigEndian

// IP returns a packet of any protocol. The payload is taken as it is.
func IP(src, dst netip.Addr, proto uint8, payload []byte) []byte {
	h := []byte{0x60, 0, 0, 0, 0, 0, proto, 64}
	if src.Is4() {
		h = []byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, proto, 0, 0}
	}
	return Finish(slices.Concat(h, src.AsSlice(), dst.AsSlice(), payload))
}

// Finish sets the length field and IPv4 header checksum of a packet that has
// been edited, and returns it.
func Finish(p []byte) []byte {
	if !is4(p) {
		be.PutUint16(p[4:], uint16(len(p)-40))
		return p
	}
	be.PutUint16(p[2:], uint16(len(p)))
	if len(p) > 0xffff { // BIG TCP
		be.PutUint16(p[2:], 0)
	}
	be.PutUint16(p[10:], 0)
	be.PutUint16(p[10:], ^Sum(p[:headerLen(p)]))
	return p
}

// Segment is the part of a TCP packet that follows the ports.
type Segment struct {
	Seq, Ack uint32
	Flags    uint8
	Window   uint16
	Options  []byte // a multiple of 4 bytes
	Payload  []byte
}

// TCP returns a TCP packet.
func TCP(src, dst netip.AddrPort, s Segment) []byte {
	h := be.AppendUint32(be.AppendUint32(ports(src, dst), s.Seq), s.Ack)
	h = be.AppendUint16(append(h, byte(5+len(s.Options)/4)<<4, s.Flags), s.Window)
	return summed(src.Addr(), dst.Addr(), protoTCP, 16, slices.Concat(h, make([]byte, 4), s.Options, s.Payload))
}

// UDP returns a UDP packet.
func UDP(src, dst netip.AddrPort, payload []byte) []byte {
	h := be.AppendUint16(ports(src, dst), uint16(8+len(payload)))
	return summed(src.Addr(), dst.Addr(), protoUDP, 6, slices.Concat(h, []byte{0, 0}, payload))
}

// ICMP returns an ICMP or ICMPv6 message of the given type, with code 0.
func ICMP(src, dst netip.Addr, typ uint8, id, seq uint16, payload []byte) []byte {
	proto := uint8(protoICMPv6)
	if src.Is4() {
		proto = protoICMP
	}
	h := be.AppendUint16(be.AppendUint16([]byte{typ, 0, 0, 0}, id), seq)
	return summed(src, dst, proto, 2, append(h, payload...))
}

// Ping returns an echo request.
func Ping(src, dst netip.Addr, id, seq uint16, payload []byte) []byte {
	if src.Is4() {
		return ICMP(src, dst, 8, id, seq, payload)
	}
	return ICMP(src, dst, 128, id, seq, payload)
}

// Pong returns an echo reply.
func Pong(src, dst netip.Addr, id, seq uint16, payload []byte) []byte {
	if src.Is4() {
		return ICMP(src, dst, 0, id, seq, payload)
	}
	return ICMP(src, dst, 129, id, seq, payload)
}

// WithOptions returns the IPv4 packet p with size more bytes of no-op options.
// size is a multiple of 4.
func WithOptions(p []byte, size int) []byte {
	out := slices.Concat(p[:20], slices.Repeat([]byte{1}, size), p[20:])
	out[0] += byte(size / 4)
	return Finish(out)
}

// WithExtension returns the IPv6 packet p with a zero-filled extension header
// put first. size is a multiple of 8.
func WithExtension(p []byte, kind uint8, size int) []byte {
	ext := make([]byte, size)
	ext[0], ext[1] = p[6], byte(size/8-1)
	if kind == protoAuth {
		ext[1] = byte(size/4 - 2)
	}
	out := slices.Concat(p[:40], ext, p[40:])
	out[6] = kind
	return Finish(out)
}

// Fragments cuts p into fragments that each carry size bytes of its payload.
// size is a multiple of 8. IPv4 keeps only the low 16 bits of id.
func Fragments(p []byte, id uint32, size int) [][]byte {
	header, payload := p[:headerLen(p)], p[headerLen(p):]
	var out [][]byte
	for offset := 0; offset < len(payload); offset += size {
		end, more := offset+size, uint16(1)
		if end >= len(payload) {
			end, more = len(payload), 0
		}
		f := slices.Clone(header)
		if is4(p) {
			be.PutUint16(f[4:], uint16(id))
			be.PutUint16(f[6:], more<<13|uint16(offset/8))
		} else {
			f[6] = protoFragment
			f = be.AppendUint32(be.AppendUint16(append(f, p[6], 0), uint16(offset)|more), id)
		}
		out = append(out, Finish(append(f, payload[offset:end]...)))
	}
	return out
}

// Valid reports whether the length field and checksums of p are right. p is a
// whole TCP, UDP or ICMP packet with no extension headers.
func Valid(p []byte) bool {
	if !slices.Equal(p, Finish(slices.Clone(p))) {
		return false
	}
	l4 := p[headerLen(p):]
	if is4(p) {
		return transportSum(p[12:20], p[9], l4) == 0xffff
	}
	return transportSum(p[8:40], p[6], l4) == 0xffff
}

// Sum is the ones-complement sum of b, computed the slow and obvious way.
func Sum(b []byte) uint16 {
	var sum uint64
	for i, c := range b {
		sum += uint64(c) << (8 * (1 - i%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}

// summed stores the checksum of l4 at the given offset, and adds an IP header.
func summed(src, dst netip.Addr, proto uint8, at int, l4 []byte) []byte {
	check := ^transportSum(append(src.AsSlice(), dst.AsSlice()...), proto, l4)
	if check == 0 && proto == protoUDP {
		check = 0xffff // to UDP, 0 means no checksum
	}
	be.PutUint16(l4[at:], check)
	return IP(src, dst, proto, l4)
}

func transportSum(addrs []byte, proto uint8, l4 []byte) uint16 {
	if proto == protoICMP {
		return Sum(l4)
	}
	return Sum(slices.Concat(addrs, be.AppendUint32([]byte{0, proto}, uint32(len(l4))), l4))
}

func ports(src, dst netip.AddrPort) []byte {
	return be.AppendUint16(be.AppendUint16(nil, src.Port()), dst.Port())
}

func is4(p []byte) bool { return p[0]>>4 == 4 }

func headerLen(p []byte) int {
	if is4(p) {
		return int(p[0]&0x0f) * 4
	}
	return 40
}
