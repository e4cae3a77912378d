package offload

import (
	"cmp"
	"encoding/binary"

	"laneway/internal/packet"
)

// A super-packet of a UDP tunnel, such as VXLAN, has TCP or UDP inside, and each of its packets repeats both sets of headers.
// The kernel then needs a longer virtio header (Linux 6.17). Only the device's queues see that: of its further fields the rest
// of the program needs just the offset of the inner IP header, which takes the place of the unused length of the headers.

const (
	// LongHeaderLen is that of struct virtio_net_hdr_v1_hash_tunnel.
	LongHeaderLen = 24

	gsoInIPv4, gsoInIPv6 = 0x20, 0x40
	gsoTunnel            = gsoInIPv4 | gsoInIPv6
	outerChecksum        = 8
)

// Extension is what the long header has after the usual one.
type Extension [LongHeaderLen - HeaderLen]byte

// Fold moves what matters of e into the header that was read before it.
func (e *Extension) Fold(header []byte) {
	if header[1]&gsoTunnel != 0 {
		binary.NativeEndian.PutUint16(header[2:], binary.LittleEndian.Uint16(e[12:]))
	}
}

// parseTunnel returns the length of both sets of headers, or 0 if they are not as v says.
func (s *Super) parseTunnel(v virtio) int {
	s.inner, s.outerSummed = int(v.headers), v.flags&outerChecksum != 0
	inUDP := s.Info.Proto == packet.UDP && s.inner >= s.Info.L4+packet.UDPHeaderLen && s.inner < len(s.Data)
	var info packet.Info
	if !inUDP || packet.Parse(s.Data[s.inner:], &info) != nil {
		return 0
	}
	if n := headersLen(s.Data[s.inner:], &info); n != 0 {
		return s.inner + n
	}
	return 0
}

// finishTunnelled does the rest for b, whose outer headers are those of its place in a tunnel's super-packet.
func (c *Cutter) finishTunnelled(b []byte, offset int, last bool) {
	s, info := c.super, &c.inner
	inner := b[s.inner:]
	advance(inner, info, offset, c.done, last)
	resize(inner, info, len(inner))
	l4, at := inner[info.L4:], checksumOffset(info.Proto)
	if hasOptions(info) {
		c.reseed(b, s.inner+info.L4, at)
	}
	seed := be.Uint16(l4[at:])
	complete(l4, at)
	udp, sum := b[s.Info.L4:], uint16(0)
	switch headers := udp[:len(udp)-len(l4)]; {
	case !s.outerSummed:
	case len(headers)%2 == 0: // the inner transport now sums to the complement of its seed, so it is not read again
		sum = cmp.Or(^packet.Sum(headers, ^seed), 0xffff)
	default:
		sum = cmp.Or(^packet.Sum(udp, 0), 0xffff)
	}
	be.PutUint16(udp[checksumOffset(packet.UDP):], sum)
}
