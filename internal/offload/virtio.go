// Package offload converts between the super-packets that a TUN device reads
// and writes and the datagram-sized pieces that cross the network. It allocates nothing
// for a packet, and only a Rejoiner copies payload.
package offload

import (
	"encoding/binary"

	"laneway/internal/packet"
)

// HeaderLen is the length of the virtio header before every packet on the device.
const HeaderLen = 10

// MaxPacket is the longest packet or super-packet.
const MaxPacket = 65535

// MaxBigPacket is the longest write with BIG TCP (Linux 6.3), whose IPv4 header gives a length of 0.
const MaxBigPacket = 256 << 10

const (
	needsChecksum = 1

	gsoTCPv4 = 1
	gsoTCPv6 = 4
	gsoUDP   = 5
	gsoECN   = 0x80

	tcpFlags = 13
	tcpCWR   = 0x80
	tcpECE   = 0x40
	// lastOnly are the TCP flags that belong to a super-packet's last byte.
	lastOnly = packet.FIN | packet.PSH

	// maxHeaders bounds the IP and transport headers of a packet that is joined or sliced.
	maxHeaders = 256
)

var be = binary.BigEndian

// virtio is struct virtio_net_hdr, in the host's byte order.
type virtio struct {
	flags, gso                 uint8
	headers, segment           uint16
	checksumStart, checksumOff uint16
}

func parseVirtio(b []byte) virtio {
	ne := binary.NativeEndian
	return virtio{b[0], b[1], ne.Uint16(b[2:]), ne.Uint16(b[4:]), ne.Uint16(b[6:]), ne.Uint16(b[8:])}
}

func (v virtio) put(b []byte) {
	ne := binary.NativeEndian
	b[0], b[1] = v.flags, v.gso
	ne.PutUint16(b[2:], v.headers)
	ne.PutUint16(b[4:], v.segment)
	ne.PutUint16(b[6:], v.checksumStart)
	ne.PutUint16(b[8:], v.checksumOff)
}

// headersLen returns the length of the IP and transport headers of a whole TCP
// or UDP packet, and 0 for any other packet.
func headersLen(b []byte, info *packet.Info) int {
	n := 0
	switch {
	case info.FirstFragment || info.LaterFragment:
	case info.Proto == packet.UDP:
		n = info.L4 + packet.UDPHeaderLen
	case info.Proto == packet.TCP && len(b) >= info.L4+packet.TCPHeaderLen:
		if size := int(b[info.L4+12]>>4) * 4; size >= packet.TCPHeaderLen {
			n = info.L4 + size
		}
	}
	if n > len(b) {
		return 0
	}
	return n
}

// hasOptions reports whether a packet has IPv4 options or IPv6 extension headers. They may hold a source route or a home
// address, which its checksum covers in place of the IP header's. So only its sender can sum it.
func hasOptions(info *packet.Info) bool {
	if info.V6 {
		return info.L4 != packet.IPv6HeaderLen
	}
	return info.L4 != packet.IPv4HeaderLen
}

// checksumOffset returns where a TCP or UDP header keeps its checksum.
func checksumOffset(proto uint8) int {
	if proto == packet.TCP {
		return 16
	}
	return 6
}

// Length returns the length that a packet's IP header gives for it.
func Length(b []byte, v6 bool) int {
	if v6 {
		return packet.IPv6HeaderLen + int(be.Uint16(b[4:]))
	}
	return int(be.Uint16(b[2:]))
}

// resize makes the headers at the start of b describe a packet of total bytes
// whose checksum is yet to be completed.
func resize(b []byte, info *packet.Info, total int) {
	if info.V6 {
		be.PutUint16(b[4:], uint16(total-packet.IPv6HeaderLen))
	} else {
		be.PutUint16(b[2:], uint16(total))
		if total > MaxPacket {
			be.PutUint16(b[2:], 0)
		}
		be.PutUint16(b[10:], 0)
		be.PutUint16(b[10:], ^packet.Sum(b[:info.L4], 0))
	}
	l4 := b[info.L4:]
	if info.Proto == packet.UDP {
		be.PutUint16(l4[4:], uint16(total-info.L4))
	}
	be.PutUint16(l4[checksumOffset(info.Proto):], packet.PseudoSum(&info.Flow, total-info.L4))
}

// advance makes a super-packet's headers those of its part that begins at the
// given payload offset and segment number.
func advance(b []byte, info *packet.Info, offset, segment int, last bool) {
	if !info.V6 {
		be.PutUint16(b[4:], be.Uint16(b[4:])+uint16(segment))
	}
	if info.Proto != packet.TCP {
		return
	}
	tcp := b[info.L4:]
	be.PutUint32(tcp[4:], be.Uint32(tcp[4:])+uint32(offset))
	if offset > 0 {
		tcp[tcpFlags] &^= tcpCWR
	}
	if !last {
		tcp[tcpFlags] &^= lastOnly
	}
}

// complete finishes the checksum of b that is stored at the given offset.
func complete(b []byte, offset int) {
	sum := ^packet.Sum(b, 0)
	if sum == 0 {
		sum = 0xffff // the same value, and in UDP zero means none
	}
	be.PutUint16(b[offset:], sum)
}
