package fabric

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Offsets in a virtio-net header.
const (
	vnetGSOType   = 1
	vnetHeaderLen = 2
	vnetGSOSize   = 4
	vnetCsumStart = 6
	vnetLen       = 10
)

const (
	tcpFIN, tcpPSH = 0x01, 0x08
	// ecnBits are the low bits of the traffic class. Both set means congestion experienced.
	ecnBits = 3
)

// segments views a frame as the packets that it stands for, so that a fault
// can hit one of them and the runs on either side can travel on as super-packets.
// Any other frame is one segment.
type segments struct {
	frame     []byte
	transport int // where the TCP or UDP header starts
	payload   int // where the payload starts; 0 unless it is a super-packet
	size      int // of each segment's payload but the last's
}

func segmentsOf(frame []byte) segments {
	if frame[vnetGSOType] == unix.VIRTIO_NET_HDR_GSO_NONE {
		return segments{frame: frame, size: len(frame)}
	}
	s := segments{frame: frame, size: int(binary.NativeEndian.Uint16(frame[vnetGSOSize:]))}
	s.transport = vnetLen + int(binary.NativeEndian.Uint16(frame[vnetCsumStart:]))
	s.payload = s.transport + 8
	if !s.isUDP() {
		s.payload = s.transport + int(frame[s.transport+12]>>4)*4
	}
	return s
}

func (s segments) isUDP() bool { return s.frame[vnetGSOType] == unix.VIRTIO_NET_HDR_GSO_UDP_L4 }

func (s segments) count() int { return (len(s.frame) - s.payload + s.size - 1) / s.size }

func (s segments) run(from, to int) []byte {
	return s.frame[s.payload+from*s.size : min(s.payload+to*s.size, len(s.frame))]
}

// packetSize returns the size of segment i as an IP packet.
func (s segments) packetSize(i int) int { return s.payload + len(s.run(i, i+1)) - frameOverhead }

// trafficClass returns the IP header's DSCP and ECN bits.
func (s segments) trafficClass() byte {
	ip := s.frame[frameOverhead:]
	if ip[0]>>4 == 4 {
		return ip[1]
	}
	return ip[0]<<4 | ip[1]>>4
}

// appendRun appends a frame that holds segments from, up to but not including to.
func (s segments) appendRun(b []byte, from, to int) []byte {
	start := len(b)
	b = append(append(b, s.frame[:s.payload]...), s.run(from, to)...)
	if s.payload == 0 {
		return b
	}
	frame := b[start:]
	removed := uint16(len(s.frame) - len(frame))
	clear(frame[vnetHeaderLen:vnetGSOSize]) // only a hint, which may now pass the frame's end
	if to-from == 1 {
		frame[vnetGSOType] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	// A checksum field holds the pseudo-header's sum, not yet inverted.
	ip, transport := frame[frameOverhead:], frame[s.transport:]
	if s.isUDP() {
		shorten(transport[4:], removed)
		addOnesComplement(transport[6:], ^removed)
	} else {
		binary.BigEndian.PutUint32(transport[4:], binary.BigEndian.Uint32(transport[4:])+uint32(from*s.size))
		addOnesComplement(transport[16:], ^removed)
		if to < s.count() {
			transport[13] &^= tcpFIN | tcpPSH
		}
	}
	if ip[0]>>4 == 4 {
		shorten(ip[2:], removed)
		addOnesComplement(ip[10:], removed)
	} else {
		shorten(ip[4:], removed)
	}
	return b
}

// markCongested sets both ECN bits of an IP packet.
func markCongested(ip []byte) {
	if ip[0]>>4 != 4 {
		ip[1] |= ecnBits << 4
		return
	}
	added := ^ip[1] & ecnBits
	ip[1] |= added
	addOnesComplement(ip[10:], ^uint16(added))
}

func shorten(length []byte, by uint16) {
	binary.BigEndian.PutUint16(length, binary.BigEndian.Uint16(length)-by)
}

func addOnesComplement(field []byte, n uint16) {
	sum := uint32(binary.BigEndian.Uint16(field)) + uint32(n)
	binary.BigEndian.PutUint16(field, uint16(sum+sum>>16))
}
