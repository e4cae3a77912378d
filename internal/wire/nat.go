package wire

import (
	"encoding/binary"
	"net/netip"
)

const kindOpenPaths = 12

// NAT is what happens to the source of a host's datagrams on their way to a peer.
type NAT uint8

// The kinds of NAT.
const (
	// NoNAT also stands for one that has yet to show.
	NoNAT NAT = iota
	// KeepsPorts changes only the address.
	KeepsPorts
	ChangesPorts
)

// Reflection is the part of a Hello from which hosts learn of NATs, as they would from STUN (RFC 8489).
type Reflection struct {
	// Seen is the receiver's end of the primary path, as the sender sees it. A Hello with none has no Reflection.
	Seen netip.AddrPort
	// NAT is the sender's own, by what the receiver has Seen.
	NAT NAT
}

func (r Reflection) appendReflection(b []byte) []byte {
	if !r.Seen.IsValid() {
		return b
	}
	return append(appendEndpoint(b, r.Seen), uint8(r.NAT))
}

func (c *cursor) reflection() Reflection { return Reflection{c.endpoint(), c.nat()} }

func appendEndpoint(b []byte, e netip.AddrPort) []byte {
	addr := e.Addr().As16()
	return binary.BigEndian.AppendUint16(append(b, addr[:]...), e.Port())
}

func (c *cursor) endpoint() netip.AddrPort { return netip.AddrPortFrom(c.addr(), c.u16()) }
func (c *cursor) addr() netip.Addr         { return netip.AddrFrom16([16]byte(c.take(16))).Unmap() }
func (c *cursor) nat() NAT                 { return min(NAT(c.u8()), ChangesPorts) }

// OpenPaths asks the peer to open paths in its NAT or firewall, by a Probe on each. A repeat opens the same ones, and so takes no more sessions.
type OpenPaths struct {
	// Urgent says that the sender has no path that works.
	Urgent bool
	// Pool is how many of the peer's pool ports are to send to our listen.port, and Ports those of ours that its listen.port is to send to.
	Pool  uint8
	Ports []uint16
}

// Append adds the message to b. There may be 255 ports.
func (m *OpenPaths) Append(b []byte) []byte {
	return appendPorts(append(b, kindOpenPaths, flag(m.Urgent), m.Pool), m.Ports)
}
