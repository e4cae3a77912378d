package fabric

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Offsets in a virtio-net header.
const (
	vnetGSOType   = 1
	vnetGSOSize   = 4
	vnetCsumStart = 6
	vnetLen       = 10
)

// segments views a frame as the datagrams that it stands for, so that a fault
// can hit one of them and the runs on either side can travel on as super-packets.
// Any other frame is one segment.
type segments struct {
	header, payload []byte // the header runs from virtio's through UDP's
	size            int    // of each segment's payload but the last's
}

func segmentsOf(frame []byte) segments {
	if frame[vnetGSOType] != unix.VIRTIO_NET_HDR_GSO_UDP_L4 {
		return segments{payload: frame, size: len(frame)}
	}
	end := vnetLen + int(binary.NativeEndian.Uint16(frame[vnetCsumStart:])) + 8
	return segments{header: frame[:end], payload: frame[end:], size: int(binary.NativeEndian.Uint16(frame[vnetGSOSize:]))}
}

func (s segments) count() int { return (len(s.payload) + s.size - 1) / s.size }

func (s segments) run(from, to int) []byte {
	return s.payload[from*s.size : min(to*s.size, len(s.payload))]
}

// packetSize returns the size of segment i as an IP packet.
func (s segments) packetSize(i int) int { return len(s.header) + len(s.run(i, i+1)) - frameOverhead }

// appendRun appends a frame that holds segments from, up to but not including to.
func (s segments) appendRun(b []byte, from, to int) []byte {
	start := len(b)
	b = append(append(b, s.header...), s.run(from, to)...)
	if s.header == nil {
		return b
	}
	frame, removed := b[start:], uint16(len(s.payload)-len(s.run(from, to)))
	if to-from == 1 {
		frame[vnetGSOType] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	ip, udp := frame[frameOverhead:], frame[len(s.header)-8:]
	shorten(udp[4:], removed)
	addOnesComplement(udp[6:], ^removed) // holds the pseudo-header's sum, not yet inverted
	if ip[0]>>4 == 4 {
		shorten(ip[2:], removed)
		addOnesComplement(ip[10:], removed)
	} else {
		shorten(ip[4:], removed)
	}
	return b
}

func shorten(length []byte, by uint16) {
	binary.BigEndian.PutUint16(length, binary.BigEndian.Uint16(length)-by)
}

func addOnesComplement(field []byte, n uint16) {
	sum := uint32(binary.BigEndian.Uint16(field)) + uint32(n)
	binary.BigEndian.PutUint16(field, uint16(sum+sum>>16))
}
