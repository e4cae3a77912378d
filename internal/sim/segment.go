package sim

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/sim/tcp"
)

const (
	protocolAt = 9
	tcpAt      = 20
	checksumAt = 16
	// Each option follows two bytes of padding: a kind and a length.
	timestampOption = 0x0101080a
	sackOption      = 0x01010500
	blockLen        = 8
	// firstSeq is the SYN's number on the wire, so that the numbers of a transfer soon wrap.
	firstSeq = 1<<32 - 1<<20
	// The fields of the virtio header.
	needsChecksum, gsoTCPv4 = 1, 1
	// period is a prime, after which a transfer's bytes repeat.
	period = 131071
)

var be = binary.BigEndian

var pattern = func() []byte {
	b := make([]byte, period)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it never fails
	return append(b, b[:offload.MaxPacket]...)
}()

// payload returns the n bytes of the transfer from a sequence number on.
func (t *Transfer) payload(seq int64, n int) []byte {
	return pattern[(seq+int64(t.id)*7919)%period:][:n]
}

func blocksOf(s *tcp.Segment) []tcp.Range {
	if i := slices.Index(s.Blocks[:], tcp.Range{}); i >= 0 {
		return s.Blocks[:i]
	}
	return s.Blocks[:]
}

func headersLen(s *tcp.Segment) int {
	if n := len(blocksOf(s)); n > 0 {
		return tcp.HeaderLen + 4 + n*blockLen
	}
	return tcp.HeaderLen
}

func appendSeq(b []byte, seq int64) []byte { return be.AppendUint32(b, uint32(seq+firstSeq)) }

// readSeq returns the sequence number nearest to near that has these 32 bits.
func readSeq(b []byte, near int64) int64 {
	return near + int64(int32(be.Uint32(b)-uint32(near+firstSeq)))
}

func pseudoSum(ip []byte) uint16 {
	length := len(ip) - tcpAt
	return packet.Sum([]byte{0, packet.TCP, byte(length >> 8), byte(length)}, packet.Sum(ip[12:tcpAt], 0))
}

// appendPacket adds what the TUN device yields for a segment: a virtio header, and a packet with its checksum unfinished.
func (s *socket) appendPacket(b []byte, out *tcp.Segment) []byte {
	t, headers := s.transfer, headersLen(out)
	gso, size := byte(0), 0
	if out.Length > t.mss {
		gso, size = gsoTCPv4, t.mss
	}
	b = append(b, needsChecksum, gso)
	for _, field := range [...]int{headers, size, tcpAt, checksumAt} {
		b = binary.NativeEndian.AppendUint16(b, uint16(field))
	}
	start, from, to := len(b), s.host.Addr.As4(), s.peer.host.Addr.As4()
	b = be.AppendUint16(be.AppendUint16(append(b, 0x45, 0), uint16(headers+out.Length)), s.ipID)
	s.ipID += uint16(max(1, (out.Length+t.mss-1)/t.mss))
	b = append(append(append(b, 0x40, 0, 64, packet.TCP, 0, 0), from[:]...), to[:]...)
	b = be.AppendUint16(be.AppendUint16(b, s.port), s.peer.port)
	b = append(appendSeq(appendSeq(b, out.Seq), out.Ack), byte(headers-tcpAt)<<2, out.Flags, 0xff, 0xff, 0, 0, 0, 0)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, timestampOption), out.Stamp), out.Echo)
	if blocks := blocksOf(out); len(blocks) > 0 {
		b = be.AppendUint32(b, sackOption|uint32(2+len(blocks)*blockLen))
		for _, r := range blocks {
			b = appendSeq(appendSeq(b, r.Start), r.End)
		}
	}
	b = append(b, t.payload(out.Seq, out.Length)...)
	ip := b[start:]
	be.PutUint16(ip[10:], ^packet.Sum(ip[:tcpAt], 0))
	be.PutUint16(ip[tcpAt+checksumAt:], pseudoSum(ip))
	return b
}

// socketAt returns the socket that a TCP packet is addressed to, or nil.
func (w *World) socketAt(ip []byte) *socket {
	from, to := int(be.Uint16(ip[tcpAt:])), int(be.Uint16(ip[tcpAt+2:]))
	id := max(0, min(from, to)-firstListenPort)*transferPorts + max(from, to) - firstLocal
	switch {
	case id < 0 || id >= len(w.transfers):
		return nil
	case to > from:
		return &w.transfers[id].client
	}
	return &w.transfers[id].far
}

// deliveredTCP checks a write to a host's device, and gives it to its socket.
func (w *World) deliveredTCP(to *Host, write []byte) {
	ip := write[offload.HeaderLen:]
	s, h := w.socketAt(ip), ip[tcpAt:]
	headers := int(h[12] >> 4 << 2)
	switch {
	case s == nil || s.host != to || s.peer.host.Addr != netip.AddrFrom4([4]byte(ip[12:])):
		w.fault("%s was given a segment that nobody sent it: %x", to.Name, ip[:tcpAt+packet.TCPHeaderLen])
		return
	case int(be.Uint16(ip[2:])) != len(ip) || packet.Sum(ip[:tcpAt], 0) != 0xffff || headers < tcp.HeaderLen-tcpAt || headers > len(h),
		write[0]&needsChecksum == 0 && packet.Sum(h, pseudoSum(ip)) != 0xffff:
		w.fault("a segment of transfer %d has a wrong length or checksum", s.transfer.id)
		return
	}
	in := tcp.Segment{
		Seq: readSeq(h[4:], s.peer.seq), Ack: readSeq(h[8:], s.seq), Length: len(h) - headers, Flags: h[13],
		Stamp: be.Uint32(h[24:]), Echo: be.Uint32(h[28:]),
	}
	for i, at := 0, tcp.HeaderLen-tcpAt+4; at < headers; i, at = i+1, at+blockLen {
		in.Blocks[i] = tcp.Range{Start: readSeq(h[at:], s.seq), End: readSeq(h[at+4:], s.seq)}
	}
	if in.Length > 0 && (in.Seq < 1 || !bytes.Equal(h[headers:], s.transfer.payload(in.Seq, in.Length))) {
		w.fault("the %d bytes at %d of transfer %d were changed on the way", in.Length, in.Seq-1, s.transfer.id)
		return
	}
	if to.proc != nil && to.proc.trainLink >= 0 && in.Length > 0 {
		s.peer.link = to.proc.trainLink
	}
	s.receive(&in, 0)
}
