// Package packet reads and builds the IP packets that travel inside the
// tunnel: it finds a packet's flow, sums it, and makes the replies that a host
// sends in the kernel's place. Nothing here allocates or keeps state.
package packet

import "net/netip"

// IP protocol numbers.
const (
	ICMP   = 1
	TCP    = 6
	UDP    = 17
	ICMPv6 = 58
)

// Header sizes, without options or extensions.
const (
	IPv4HeaderLen = 20
	IPv6HeaderLen = 40
	TCPHeaderLen  = 20
	UDPHeaderLen  = 8
	ICMPHeaderLen = 8
)

// TCP flags, as they lie in byte 13 of the header.
const (
	FIN = 1 << iota
	SYN
	RST
	PSH
	ACK
)

// ICMP and ICMPv6 types.
const (
	timestampRequest = 13
	EchoRequest      = 8
	EchoReply        = 0
	EchoRequestV6    = 128
	EchoReplyV6      = 129
)

// Flow is one direction of a conversation. It has no padding, so it can be
// compared and hashed as plain memory.
type Flow struct {
	// Src and Dst hold IPv4 addresses as ::ffff:a.b.c.d. An IPv6 packet can
	// carry those same bytes, so only V6 tells the family.
	Src, Dst [16]byte
	// The ports are 0 unless the packet holds a TCP or UDP header.
	SrcPort, DstPort uint16
	Proto            uint8
	V6               bool
}

// SrcAddr returns the source address, in the packet's own family.
func (f *Flow) SrcAddr() netip.Addr { return f.addr(&f.Src) }

// DstAddr returns the destination address, in the packet's own family.
func (f *Flow) DstAddr() netip.Addr { return f.addr(&f.Dst) }

func (f *Flow) addr(a *[16]byte) netip.Addr {
	if f.V6 {
		return netip.AddrFrom16(*a)
	}
	return netip.AddrFrom4([4]byte(a[12:]))
}

// Reverse returns the flow that answers f.
func (f *Flow) Reverse() Flow {
	return Flow{Src: f.Dst, Dst: f.Src, SrcPort: f.DstPort, DstPort: f.SrcPort, Proto: f.Proto, V6: f.V6}
}

// Info is what Parse learns about a packet.
type Info struct {
	Flow
	// L4 is the offset of the transport header or, in a later fragment, of the
	// fragment's data. It is never beyond the end of the packet.
	L4 int
	// FragID is shared by the fragments of one datagram, and 0 in a whole one.
	FragID uint32
	// FirstFragment and LaterFragment are both false in a whole datagram.
	FirstFragment, LaterFragment bool
	// Query marks the ICMP messages that Linux answers: echo and timestamp requests.
	Query bool
	// TCPFlags is 0 for another protocol, and for a header that is cut off before them.
	TCPFlags uint8
	// EchoID is the ICMP identifier. As in Nebula, it is read from every IPv4
	// ICMP message, but only from ICMPv6 echoes.
	EchoID uint16
	// FilterSrcPort and FilterDstPort are the ports that the firewall judges.
	// They are the flow's, except that Nebula reads the first four bytes of any
	// other IPv4 protocol but ICMP as ports too, and rules for SCTP rely on it.
	FilterSrcPort, FilterDstPort uint16
}

// IsAck reports whether b is a TCP acknowledgement and nothing more, with no IP options or extension headers.
func IsAck(b []byte) bool {
	l4, ok := tcpHeaderAt(b)
	return ok && b[l4+13] == ACK && len(b) == l4+int(b[l4+12]>>4)*4
}

// BareAck is the fields of a packet for which IsAck is true.
type BareAck struct {
	Seq, Ack uint32
	Window   uint16
}

// ParseAck returns false for any other packet.
func ParseAck(b []byte) (BareAck, bool) {
	if !IsAck(b) {
		return BareAck{}, false
	}
	l4, _ := tcpHeaderAt(b)
	return BareAck{be.Uint32(b[l4+4:]), be.Uint32(b[l4+8:]), be.Uint16(b[l4+14:])}, true
}

// IsTCP reports whether b looks like a TCP segment, without parsing it.
func IsTCP(b []byte) bool {
	_, ok := tcpHeaderAt(b)
	return ok
}

func tcpHeaderAt(b []byte) (l4 int, ok bool) {
	l4, proto := IPv4HeaderLen, 9
	if len(b) > 0 && b[0]>>4 == 6 {
		l4, proto = IPv6HeaderLen, 6
	}
	return l4, len(b) >= l4+TCPHeaderLen && b[proto] == TCP
}

// PortBit returns one bit of 64, which is the same for both directions of a flow.
func (f *Flow) PortBit() uint64 { return 1 << ((f.SrcPort ^ f.DstPort) % 64) }
