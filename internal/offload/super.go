package offload

import (
	"errors"

	"laneway/internal/packet"
)

// ErrOffload reports a virtio header that does not fit its packet.
var ErrOffload = errors.New("offload header does not match its packet")

// Super is one read from the TUN device: a packet, or a super-packet that
// stands for several.
type Super struct {
	Info packet.Info
	Data []byte

	// headers and segment are zero unless this is a super-packet.
	headers, segment int
	// unsummed says that the checksum at start+offset covers only the pseudo-header.
	unsummed      bool
	start, offset int
	// seeded says that a super-packet's checksum must be built on the kernel's sum of the pseudo-header.
	seeded bool
	// inner is where the inner IP header of a tunnel's super-packet begins, or else 0. The Cutter finishes its checksums, of which the outer is optional.
	inner       int
	outerSummed bool
}

// Parse reads b, which starts with the virtio header, and keeps it.
func (s *Super) Parse(b []byte) error {
	if len(b) < HeaderLen {
		return ErrOffload
	}
	v := parseVirtio(b)
	s.Data = b[HeaderLen:]
	if err := packet.Parse(s.Data, &s.Info); err != nil {
		return err
	}
	s.headers, s.segment, s.inner = 0, 0, 0
	s.unsummed, s.start, s.offset = v.flags&needsChecksum != 0, int(v.checksumStart), int(v.checksumOff)
	if s.unsummed && s.start+s.offset+2 > len(s.Data) {
		return ErrOffload
	}
	if v.gso == 0 {
		return nil
	}
	s.headers, s.segment = headersLen(s.Data, &s.Info), int(v.segment)
	if v.gso&gsoTunnel != 0 {
		s.headers = s.parseTunnel(v)
	}
	if s.headers == 0 || s.segment == 0 || s.headers == len(s.Data) {
		return ErrOffload
	}
	s.seeded = s.unsummed && hasOptions(&s.Info)
	s.unsummed, s.start, s.offset = s.inner == 0, s.Info.L4, checksumOffset(s.Info.Proto)
	return nil
}

// Segments returns how many packets s stands for.
func (s *Super) Segments() int {
	if s.segment == 0 {
		return 1
	}
	return (len(s.Data) - s.headers + s.segment - 1) / s.segment
}

// SegmentLen returns the length of the longest of those packets.
func (s *Super) SegmentLen() int {
	if s.segment == 0 {
		return len(s.Data)
	}
	return min(len(s.Data), s.headers+s.segment)
}

// LastSegmentLen returns the length of the last of them.
func (s *Super) LastSegmentLen() int { return len(s.Data) - (s.Segments()-1)*s.segment }

// TCPSegment returns the segment size of a TCP super-packet, and otherwise 0.
func (s *Super) TCPSegment() int {
	if s.Info.Proto != packet.TCP {
		return 0
	}
	return s.segment
}

// timestampedHeader is the length of a TCP header with timestamps. One with a signature (MD5 or AO) is longer.
const timestampedHeader = 32

// SliceSegment is TCPSegment for all that may be cut at any byte, as may one segment of ordinary data that has no checksum yet, and no signature.
func (s *Super) SliceSegment() int {
	if !s.CanGoBare() {
		return 0
	}
	if s.segment == 0 && s.Info.TCPFlags&^(lastOnly|tcpECE|tcpCWR) == packet.ACK {
		if headers := headersLen(s.Data, &s.Info); headers-s.Info.L4 <= timestampedHeader {
			return len(s.Data) - headers
		}
	}
	return s.TCPSegment()
}

// HasPayload reports whether anything follows its TCP or UDP header.
func (s *Super) HasPayload() bool {
	headers := headersLen(s.Data, &s.Info)
	return headers != 0 && headers < len(s.Data)
}

// Sequence returns the TCP sequence numbers of the payload's first byte and of the one after its last. Both are 0 if there is no TCP header.
func (s *Super) Sequence() (first, end uint32) {
	headers := headersLen(s.Data, &s.Info)
	if headers == 0 || s.Info.Proto != packet.TCP {
		return 0, 0
	}
	first = be.Uint32(s.Data[s.Info.L4+4:])
	return first, first + uint32(len(s.Data)-headers)
}

// IsFin reports whether this ends one direction of a TCP connection.
func (s *Super) IsFin() bool {
	return s.Info.Proto == packet.TCP && headersLen(s.Data, &s.Info) != 0 && s.Data[s.Info.L4+tcpFlags]&packet.FIN != 0
}

// CanGoBare reports whether a receiver can restore the checksum from the packet
// alone, so that it need not be computed.
func (s *Super) CanGoBare() bool {
	return s.unsummed && !hasOptions(&s.Info) && headersLen(s.Data, &s.Info) != 0 &&
		s.start == s.Info.L4 && s.offset == checksumOffset(s.Info.Proto)
}

// Cutter yields the packets of a Super in turn. It writes each one's headers
// over the end of the one before, so a packet is valid only until the next.
type Cutter struct {
	super    *Super
	template []byte
	done     int
	bare     bool
	inner    packet.Info // of a tunnel's super-packet
}

// Reset starts on s. If bare, checksums are left unfinished.
func (c *Cutter) Reset(s *Super, bare bool) {
	c.super, c.done, c.bare = s, 0, bare
	c.template = append(c.template[:0], s.Data[:s.headers]...)
	if s.inner != 0 {
		_ = packet.Parse(s.Data[s.inner:], &c.inner) // as Super.Parse has
	}
}

// Next returns the next packet. It may be called Segments times.
func (c *Cutter) Next() []byte {
	s, b := c.super, c.Take(1)
	if s.unsummed && !c.bare {
		complete(b[s.start:], s.offset)
	}
	return b
}

// Take returns the next n packets as one super-packet, whose checksum is left unfinished.
func (c *Cutter) Take(n int) []byte {
	s, b := c.super, c.super.Data
	if s.segment != 0 {
		offset := c.done * s.segment
		end := min(offset+s.headers+n*s.segment, len(b))
		b = b[offset:end]
		copy(b, c.template)
		advance(b, &s.Info, offset, c.done, end == len(s.Data))
		resize(b, &s.Info, len(b))
		if s.seeded {
			c.reseed(b, s.start, s.offset)
		}
		if s.inner != 0 {
			c.finishTunnelled(b, offset, end == len(s.Data))
		}
		c.done += n
	}
	return b
}

// reseed gives a transport header of b the kernel's sum of its pseudo-header. That counts the whole super-packet's length (RFC 1624).
func (c *Cutter) reseed(b []byte, start, offset int) {
	var lengths [4]byte
	be.PutUint16(lengths[0:], ^uint16(len(c.super.Data)-start))
	be.PutUint16(lengths[2:], uint16(len(b)-start))
	be.PutUint16(b[start+offset:], packet.Sum(lengths[:], be.Uint16(c.template[start+offset:])))
}
