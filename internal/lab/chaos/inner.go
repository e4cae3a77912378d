package chaos

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	flagFIN = 0x01
	flagSYN = 0x02
	flagRST = 0x04
	flagPSH = 0x08
	flagACK = 0x10
	flagCWR = 0x80

	icmpUnreachable  = 3
	icmpTimeExceeded = 11
)

// Header is the part of an inner packet that stays the same however offloads cut or join it.
type Header struct {
	Src   netip.AddrPort `json:"src"`
	Dst   netip.AddrPort `json:"dst"`
	Proto uint8          `json:"proto"`
	Flags uint8          `json:"flags,omitempty"` // of TCP
	// Data marks TCP with a payload or a FIN, which is matched by its sequence numbers.
	Data bool `json:"data,omitempty"`
	// Rest is a checksum of TCP's acknowledgement, window and options, or of an ICMP header.
	// For empty TCP segments it covers the IP ID too, which alone tells duplicate acknowledgements apart.
	Rest uint32 `json:"rest,omitempty"`
	// Again marks a count of repeats, and not of packets.
	Again bool `json:"again,omitempty"`
}

// inner is a packet, or a super-packet, that crossed a TUN device.
type inner struct {
	Header
	seq, ack uint32 // seq is a later fragment's offset
	length   uint32 // of the payload, with a FIN
	icmpType uint8
}

// parseInner reads the start of a packet of some length. All that is not IPv4 differs only in Rest.
func parseInner(b []byte, length int) (p inner) {
	be := binary.BigEndian
	if len(b) < 20 || b[0]>>4 != 4 || int(b[0]&15)*4 > len(b) {
		p.Rest = crc32.ChecksumIEEE(b)
		return p
	}
	l4 := b[int(b[0]&15)*4:]
	// BIG TCP leaves the header's length 0.
	size := max(cmp.Or(int(be.Uint16(b[2:])), length)-(len(b)-len(l4)), 0)
	var srcPort, dstPort uint16
	p.Proto, p.seq = b[9], uint32(be.Uint16(b[6:])&0x1fff)
	switch {
	case p.seq != 0 || len(l4) < 8:
	case p.Proto == unix.IPPROTO_UDP:
		srcPort, dstPort, p.length = be.Uint16(l4), be.Uint16(l4[2:]), uint32(max(size-8, 0))
	case p.Proto == unix.IPPROTO_TCP && len(l4) >= 20:
		n := min(max(int(l4[12]>>4)*4, 20), len(l4))
		srcPort, dstPort, p.seq, p.ack = be.Uint16(l4), be.Uint16(l4[2:]), be.Uint32(l4[4:]), be.Uint32(l4[8:])
		p.Flags, p.length = l4[13]&^(flagFIN|flagPSH|flagCWR), uint32(max(size-n, 0))+uint32(l4[13]&flagFIN)
		p.Data = p.length > 0
		for _, part := range [][]byte{l4[8:13], l4[14:16], l4[18:n]} {
			p.Rest = crc32.Update(p.Rest, crc32.IEEETable, part)
		}
		if !p.Data {
			p.Rest = crc32.Update(p.Rest, crc32.IEEETable, b[4:6])
		}
	default:
		p.Rest, p.icmpType = crc32.ChecksumIEEE(l4[:8]), l4[0]
	}
	p.Src = netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[12:])), srcPort)
	p.Dst = netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[16:])), dstPort)
	return p
}

// routersError reports whether p is one that any router may make up.
func (p *inner) routersError() bool {
	return p.Proto == unix.IPPROTO_ICMP && (p.icmpType == icmpUnreachable || p.icmpType == icmpTimeExceeded)
}

func (h Header) String() string {
	what := fmt.Sprint("a packet of protocol ", h.Proto)
	switch {
	case h.Data:
		what = "TCP data"
	case h.Proto == unix.IPPROTO_TCP:
		what = fmt.Sprintf("an empty TCP segment with flags %#02x", h.Flags)
	}
	return fmt.Sprintf("%s from %v to %v", what, h.Src, h.Dst)
}
