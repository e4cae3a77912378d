package offload

import (
	"bytes"

	"laneway/internal/packet"
)

// maxParts bounds one write, and is the most UDP segments that every kernel takes.
const maxParts = 64

// dontFragment is in byte 6 of an IPv4 header. Such a packet's ID means nothing (RFC 6864).
const dontFragment = 0x40

// Joiner gathers packets of one flow into one TUN write. It refers to their
// payloads, which must stay untouched until the write is done.
type Joiner struct {
	Info packet.Info

	head    [HeaderLen + maxHeaders]byte // the virtio header, then the first packet's headers
	parts   [1 + maxParts][]byte
	n       int // parts used, with the head
	headers int // 0 for a packet that is passed on as it is
	segment int
	payload int
	bare    bool
	closed  bool // nothing more can follow
	sliced  bool // built from a Whole's slices
}

func (j *Joiner) begin(info *packet.Info, headers, payload []byte, segment int) {
	j.Info, j.headers, j.segment, j.payload = *info, len(headers), segment, len(payload)
	copy(j.head[HeaderLen:], headers)
	j.parts[1], j.n = payload, 2
	j.closed, j.sliced = false, false
}

func (j *Joiner) add(payload []byte) {
	j.parts[j.n] = payload
	j.n++
	j.payload += len(payload)
}

// Start begins a write with b. If bare, b's checksum was left out. Datagrams of
// UDP are joined only if the device takes them so (uso).
func (j *Joiner) Start(b []byte, info *packet.Info, bare, uso bool) {
	n := headersLen(b, info)
	if n == 0 || n > maxHeaders || !wellSized(b, info) {
		j.begin(info, nil, b, 0)
		j.bare, j.closed = false, true
		return
	}
	j.begin(info, b[:n], b[n:], len(b)-n)
	j.bare = bare
	if info.Proto == packet.TCP {
		j.closed = !plainAck(b[info.L4:])
	} else {
		j.closed = !uso
	}
	j.closed = j.closed || hasOptions(info)
}

// wellSized reports whether the length fields of a TCP or UDP packet are right.
func wellSized(b []byte, info *packet.Info) bool {
	return Length(b, info.V6) == len(b) &&
		(info.Proto != packet.UDP || int(be.Uint16(b[info.L4+4:])) == len(b)-info.L4)
}

// Extend adds b if the kernel would cut the result back into the same packets,
// but for PSH, which moves to the last (RFC 9293, 3.9.1.2). Linux sets it on every
// super-packet, and a slow flow's hold only two or three segments.
func (j *Joiner) Extend(b []byte, bare bool) bool {
	size := len(b) - j.headers
	if j.closed || j.sliced || bare != j.bare || size <= 0 || size > j.segment ||
		j.n == len(j.parts) || j.headers+j.payload+size > MaxPacket || !j.follows(b) || !wellSized(b, &j.Info) {
		return false
	}
	// The kernel will trust a joined packet, so a damaged one must not hide in it.
	if !bare && (j.n == 2 && !j.summed(j.head[HeaderLen:], j.parts[1]) || !j.summed(b, b[j.headers:])) {
		j.closed = true
		return false
	}
	j.add(b[j.headers:])
	j.closed = size < j.segment
	if flags := j.Info.L4 + tcpFlags; j.Info.Proto == packet.TCP && b[flags]&packet.PSH != 0 {
		j.head[HeaderLen+flags] |= packet.PSH
	}
	return true
}

// follows reports whether b's headers are those that the next packet must have.
func (j *Joiner) follows(b []byte) bool {
	return follows(b, j.head[HeaderLen:HeaderLen+j.headers], &j.Info, j.n-1, j.payload)
}

// plainAck reports whether a TCP header's flags allow more segments to be joined behind it.
func plainAck(tcp []byte) bool { return tcp[tcpFlags]&^(tcpECE|packet.PSH) == packet.ACK }

// follows reports whether b, which is no shorter than the headers h, comes so many packets and bytes of payload after them.
func follows(b, h []byte, info *packet.Info, packets, payload int) bool {
	l4 := info.L4
	if info.V6 {
		if be.Uint32(b) != be.Uint32(h) || !bytes.Equal(b[6:l4+4], h[6:l4+4]) {
			return false
		}
	} else {
		if be.Uint16(b) != be.Uint16(h) || be.Uint32(b[6:]) != be.Uint32(h[6:]) || !bytes.Equal(b[12:l4+4], h[12:l4+4]) ||
			h[6]&dontFragment == 0 && be.Uint16(b[4:]) != be.Uint16(h[4:])+uint16(packets) {
			return false
		}
	}
	if info.Proto == packet.UDP {
		return true
	}
	b, h = b[l4:len(h)], h[l4:]
	const ackToWindow = ^uint64(packet.PSH << 16)
	return be.Uint32(b[4:]) == be.Uint32(h[4:])+uint32(payload) &&
		be.Uint64(b[8:])&ackToWindow == be.Uint64(h[8:])&ackToWindow && bytes.Equal(b[18:], h[18:])
}

func (j *Joiner) summed(headers, payload []byte) bool {
	l4 := headers[j.Info.L4:j.headers]
	return packet.Sum(payload, packet.Sum(l4, packet.PseudoSum(&j.Info.Flow, len(l4)+len(payload)))) == 0xffff
}

// Finish returns the write, as parts that begin with the virtio header.
func (j *Joiner) Finish() [][]byte {
	var v virtio
	if joined := j.payload > j.segment && j.headers != 0; joined || j.bare {
		resize(j.head[HeaderLen:], &j.Info, j.headers+j.payload)
		v = virtio{flags: needsChecksum, checksumStart: uint16(j.Info.L4), checksumOff: uint16(checksumOffset(j.Info.Proto))}
		if joined {
			v.gso, v.headers, v.segment = j.gsoType(), uint16(j.headers), uint16(j.segment)
		}
	}
	v.put(j.head[:])
	j.parts[0] = j.head[:HeaderLen+j.headers]
	return j.parts[:j.n]
}

func (j *Joiner) gsoType() uint8 {
	if j.Info.Proto == packet.UDP {
		return gsoUDP
	}
	gso := uint8(gsoTCPv4)
	if j.Info.V6 {
		gso = gsoTCPv6
	}
	if j.head[HeaderLen+j.Info.L4+tcpFlags]&tcpCWR != 0 {
		gso |= gsoECN
	}
	return gso
}

// Plain returns the write for one finished packet.
func Plain(b []byte) [][]byte { return [][]byte{make([]byte, HeaderLen), b} }
