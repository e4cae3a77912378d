package promise

import (
	"encoding/binary"

	"laneway/internal/offload"
	"laneway/internal/packet"
)

var be = binary.BigEndian

// Where a TCP header keeps its fields.
const (
	seqAt, ackAt, lengthAt, flagsAt = 4, 8, 12, 13
	windowAt, checksumAt, urgentAt  = 14, 16, 18
)

// The flags and options that package packet does not name.
const (
	urg, ece, cwr = 0x20, 0x40, 0x80

	optionEnd, optionNOP, optionMSS, optionScale = 0, 1, 2, 3
	optionSACKPermitted, optionSACK, optionStamp = 4, 5, 8

	stampLen, sackBlockLen = 10, 8
	maxScale               = 14
)

// seq is a TCP sequence number, or a timestamp. Both wrap.
type seq uint32

func (s seq) before(o seq) bool { return int32(s-o) < 0 }
func (s seq) minus(o seq) int   { return int(int32(s - o)) }
func (s seq) plus(n int) seq    { return s + seq(n) }

func later(a, b seq) seq   { return a.plus(max(0, b.minus(a))) }
func earlier(a, b seq) seq { return a.plus(min(0, b.minus(a))) }

// segment is a TCP packet or super-packet on its way from or to the device. Its header is changed where it lies.
type segment struct {
	flow    packet.Flow
	tos     uint8
	header  []byte
	payload []byte
	// more has the rest of the payload, and length counts all of it.
	more   [][]byte
	length int
	// size is the payload of one of the packets that it stands for.
	size int
	// summed says that the checksum is complete, and so has to follow each change.
	summed bool

	// stamp is the offset of the timestamps in header, and sack that of the SACK option. Each is 0 for none.
	stamp, sack int
	scale       uint8
	scales      bool
	// foreign says that it uses something which this package does not follow: a signature, MPTCP or accurate ECN, say.
	foreign bool
}

// parse reads a packet that begins with its virtio header, and has all its headers in the part that has the first of them.
// It refuses all but whole TCP with no IP options.
func (s *segment) parse(first []byte, more [][]byte) bool {
	if len(first) < offload.HeaderLen {
		return false
	}
	ip := first[offload.HeaderLen:]
	if len(ip) == 0 && len(more) > 0 {
		ip, more = more[0], more[1:]
	}
	*s = segment{more: more}
	tcp := s.parseIP(ip)
	fixed, ok := packet.ParseSegment(tcp)
	if !ok {
		return false
	}
	s.header, s.payload, s.length = tcp[:len(tcp)-fixed.Length], tcp[len(tcp)-fixed.Length:], fixed.Length
	for _, part := range more {
		s.length += len(part)
	}
	s.flow.Proto, s.flow.SrcPort, s.flow.DstPort = packet.TCP, be.Uint16(tcp), be.Uint16(tcp[2:])
	if s.size, s.summed = offload.Described(first); s.size == 0 {
		s.size = s.length
	}
	s.foreign = !s.parseOptions() || tcp[lengthAt]&0x0f != 0
	return true
}

// parseIP returns what follows the IP header, or nil.
func (s *segment) parseIP(ip []byte) []byte {
	const fragmentBits = 0x3fff
	switch {
	case len(ip) >= packet.IPv4HeaderLen && ip[0] == 0x45 && ip[9] == packet.TCP && be.Uint16(ip[6:])&fragmentBits == 0:
		s.tos = ip[1]
		s.flow.Src[10], s.flow.Src[11], s.flow.Dst[10], s.flow.Dst[11] = 0xff, 0xff, 0xff, 0xff
		copy(s.flow.Src[12:], ip[12:16])
		copy(s.flow.Dst[12:], ip[16:20])
		return ip[packet.IPv4HeaderLen:]
	case len(ip) >= packet.IPv6HeaderLen && ip[0]>>4 == 6 && ip[6] == packet.TCP:
		s.tos, s.flow.V6 = uint8(be.Uint16(ip)>>4), true
		s.flow.Src, s.flow.Dst = [16]byte(ip[8:]), [16]byte(ip[24:])
		return ip[packet.IPv6HeaderLen:]
	}
	return nil
}

// parseOptions reports whether it knows them all.
func (s *segment) parseOptions() bool {
	for h, at := s.header, packet.TCPHeaderLen; at < len(h) && h[at] != optionEnd; {
		if h[at] == optionNOP {
			at++
			continue
		}
		if at+2 > len(h) || h[at+1] < 2 || at+int(h[at+1]) > len(h) {
			return false
		}
		switch kind, n := h[at], int(h[at+1]); {
		case kind == optionStamp && n == stampLen:
			s.stamp = at + 2
		case kind == optionSACK && n%sackBlockLen == 2:
			s.sack = at
		case kind == optionScale && n == 3:
			s.scale, s.scales = min(h[at+2], maxScale), true
		case kind != optionMSS && kind != optionSACKPermitted:
			return false
		}
		at += int(h[at+1])
	}
	return true
}

func (s *segment) has(flag uint8) bool { return s.header[flagsAt]&flag != 0 }
func (s *segment) seq() seq            { return seq(be.Uint32(s.header[seqAt:])) }
func (s *segment) end() seq            { return s.seq().plus(s.length) }
func (s *segment) ack() seq            { return seq(be.Uint32(s.header[ackAt:])) }
func (s *segment) window() int         { return int(be.Uint16(s.header[windowAt:])) }

// bare reports whether it takes up no sequence number.
func (s *segment) bare() bool { return s.length == 0 && !s.has(packet.FIN) }

// blocks yields the ranges of its SACK option.
func (s *segment) blocks(yield func(span) bool) {
	if s.sack == 0 {
		return
	}
	for b := s.header[s.sack+2 : s.sack+int(s.header[s.sack+1])]; len(b) > 0; b = b[sackBlockLen:] {
		if !yield(span{seq(be.Uint32(b)), seq(be.Uint32(b[4:]))}) {
			return
		}
	}
}

// put replaces bytes of the header, other than its checksum (RFC 1624).
func (s *segment) put(at int, b ...byte) {
	if !s.summed {
		copy(s.header[at:], b)
		return
	}
	was := packet.Sum(s.header, 0)
	copy(s.header[at:], b)
	var change [4]byte
	be.PutUint16(change[:], ^was)
	be.PutUint16(change[2:], packet.Sum(s.header, 0))
	be.PutUint16(s.header[checksumAt:], ^packet.Sum(change[:], ^be.Uint16(s.header[checksumAt:])))
}

func (s *segment) put16(at int, v uint16) { s.put(at, byte(v>>8), byte(v)) }
func (s *segment) put32(at int, v seq)    { s.put(at, byte(v>>24), byte(v>>16), byte(v>>8), byte(v)) }

func (s *segment) dropSACK() {
	for at := s.sack + int(s.header[s.sack+1]) - 1; at >= s.sack; at-- {
		s.put(at, optionNOP)
	}
	s.sack = 0
}

// maxHeaders is the most that draft.append appends.
const maxHeaders = offload.HeaderLen + packet.IPv6HeaderLen + packet.TCPHeaderLen + 2 + stampLen

// draft is the headers of a packet that is made here.
type draft struct {
	flow        packet.Flow
	tos, flags  uint8
	seq, ack    seq
	window      uint16
	stamps      bool
	stamp, echo seq
}

// append adds the virtio, IP and TCP headers for so much payload, in packets of a size, to an empty buffer.
func (d *draft) append(b []byte, payload, size int) []byte {
	var h [packet.TCPHeaderLen + 2 + stampLen]byte
	tcp := h[:packet.TCPHeaderLen]
	if d.stamps {
		tcp = be.AppendUint32(be.AppendUint32(append(tcp, optionNOP, optionNOP, optionStamp, stampLen), uint32(d.stamp)), uint32(d.echo))
	}
	be.PutUint16(tcp, d.flow.SrcPort)
	be.PutUint16(tcp[2:], d.flow.DstPort)
	be.PutUint32(tcp[seqAt:], uint32(d.seq))
	be.PutUint32(tcp[ackAt:], uint32(d.ack))
	tcp[lengthAt], tcp[flagsAt] = byte(len(tcp)/4<<4), d.flags
	be.PutUint16(tcp[windowAt:], d.window)
	be.PutUint16(tcp[checksumAt:], packet.PseudoSum(&d.flow, len(tcp)+payload))

	b = packet.AppendIPHeader(b[:offload.HeaderLen], &d.flow, len(tcp)+payload)
	ip := b[offload.HeaderLen:]
	if d.flow.V6 {
		be.PutUint16(ip, 6<<12|uint16(d.tos)<<4)
	} else {
		ip[1], ip[10], ip[11] = d.tos, 0, 0
		be.PutUint16(ip[10:], ^packet.Sum(ip, 0))
	}
	offload.DescribeTCP(b, len(ip), len(ip)+len(tcp), payload, size, d.flow.V6)
	return append(b, tcp...)
}
