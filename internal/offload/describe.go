package offload

import "laneway/internal/packet"

// DescribeTCP puts at the start of b the virtio header of a TCP packet whose checksum covers only the pseudo-header.
// Its TCP header begins at l4, and its payload at headers. A payload above segment makes it a super-packet.
func DescribeTCP(b []byte, l4, headers, payload, segment int, v6 bool) {
	v := virtio{flags: needsChecksum, checksumStart: uint16(l4), checksumOff: uint16(checksumOffset(packet.TCP))}
	if payload > segment {
		v.gso, v.headers, v.segment = gsoTCPv4, uint16(headers), uint16(segment)
		if v6 {
			v.gso = gsoTCPv6
		}
	}
	v.put(b)
}

// Described reads the virtio header at the start of b. segment is 0 unless a super-packet follows, and summed says that its checksum is complete.
func Described(b []byte) (segment int, summed bool) {
	v := parseVirtio(b)
	if v.gso != 0 {
		return int(v.segment), false
	}
	return 0, v.flags&needsChecksum == 0
}
