// Package offloadtest plays the kernel's side of a TUN device with offloads,
// the slow and obvious way. It shares no code with package offload, so each
// checks the other. It knows TCP and UDP, without IPv6 extension headers.
package offloadtest

import (
	"encoding/binary"
	"slices"

	"laneway/internal/packet/packettest"
)

const (
	virtioLen = 10
	tcp       = 6
)

var be, ne = binary.BigEndian, binary.NativeEndian

// layout is where things lie in a packet.
type layout struct {
	v6, tcp               bool
	l4, checksum, payload int
}

func layoutOf(p []byte) layout {
	l := layout{l4: int(p[0]&0x0f) * 4, tcp: p[9] == tcp}
	if p[0]>>4 == 6 {
		l = layout{v6: true, l4: 40, tcp: p[6] == tcp}
	}
	l.checksum, l.payload = l.l4+6, l.l4+8
	if l.tcp {
		l.checksum, l.payload = l.l4+16, l.l4+int(p[l.l4+12]>>4)*4
	}
	return l
}

func (l layout) pseudoSum(p []byte) uint16 {
	addrs, proto := p[12:20], p[9]
	if l.v6 {
		addrs, proto = p[8:40], p[6]
	}
	return packettest.Sum(be.AppendUint32(append(slices.Clone(addrs), 0, proto), uint32(len(p)-l.l4)))
}

func (l layout) gsoType() byte {
	switch {
	case !l.tcp:
		return 5
	case l.v6:
		return 4
	}
	return 1
}

// Plain returns the read that yields a finished packet.
func Plain(p []byte) []byte { return append(make([]byte, virtioLen), p...) }

// Super returns the read that yields p with its checksum left to the device
// and, unless segment is 0, its payload to be cut to that size.
func Super(p []byte, segment int) []byte {
	l, b := layoutOf(p), Plain(p)
	b[0] = 1
	ne.PutUint16(b[6:], uint16(l.l4))
	ne.PutUint16(b[8:], uint16(l.checksum-l.l4))
	be.PutUint16(b[virtioLen+l.checksum:], l.pseudoSum(p))
	if segment != 0 {
		b[1] = l.gsoType()
		ne.PutUint16(b[2:], uint16(l.payload))
		ne.PutUint16(b[4:], uint16(segment))
	}
	return b
}

// Packets returns the finished packets that a read or write stands for. It
// panics on one that the kernel would refuse or misread.
func Packets(b []byte) [][]byte {
	p := slices.Clone(b[virtioLen:])
	if b[0] == 0 && b[1] == 0 {
		return [][]byte{p}
	}
	l, segment := layoutOf(p), int(ne.Uint16(b[4:]))
	if b[0] != 1 || int(ne.Uint16(b[6:])) != l.l4 || int(ne.Uint16(b[8:])) != l.checksum-l.l4 ||
		be.Uint16(p[l.checksum:]) != l.pseudoSum(p) || !slices.Equal(p, packettest.Finish(slices.Clone(p))) {
		panic("offloadtest: wrong checksum fields or length")
	}
	if b[1] == 0 {
		return [][]byte{l.finish(p)}
	}
	if b[1]&^0x80 != l.gsoType() || int(ne.Uint16(b[2:])) != l.payload {
		panic("offloadtest: wrong segmentation fields")
	}
	var all [][]byte
	for at := l.payload; at < len(p); at += segment {
		end := min(at+segment, len(p))
		s := slices.Concat(p[:l.payload], p[at:end])
		if !l.v6 {
			be.PutUint16(s[4:], be.Uint16(p[4:])+uint16(len(all)))
		}
		if l.tcp {
			const cwr, pushAndFin = 0x80, 0x09
			be.PutUint32(s[l.l4+4:], be.Uint32(p[l.l4+4:])+uint32(at-l.payload))
			if at > l.payload {
				s[l.l4+13] &^= cwr
			}
			if end < len(p) {
				s[l.l4+13] &^= pushAndFin
			}
		} else {
			be.PutUint16(s[l.l4+4:], uint16(len(s)-l.l4))
		}
		all = append(all, l.finish(packettest.Finish(s)))
	}
	return all
}

func (l layout) finish(p []byte) []byte {
	be.PutUint16(p[l.checksum:], l.pseudoSum(p))
	sum := ^packettest.Sum(p[l.l4:])
	if sum == 0 {
		sum = 0xffff
	}
	be.PutUint16(p[l.checksum:], sum)
	return p
}

// Payload returns what follows a packet's headers, and for TCP its sequence number.
func Payload(p []byte) (payload []byte, seq uint32) {
	l := layoutOf(p)
	if l.tcp {
		seq = be.Uint32(p[l.l4+4:])
	}
	return p[l.payload:], seq
}
