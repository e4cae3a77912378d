package wire

import (
	"fmt"
	"math"
	"net/netip"

	"google.golang.org/protobuf/encoding/protowire"
)

// AddrForm is how a lighthouse or relay message writes overlay addresses.
type AddrForm uint8

const (
	// OldForm writes a 32-bit number, so it cannot name an IPv6 address. It goes
	// with version 1 certificates, and is all that Nebula 1.9 and older can read.
	OldForm AddrForm = iota
	// NewForm writes 128 bits. It goes with version 2 certificates.
	NewForm
)

// MetaType says what a lighthouse message is for.
type MetaType uint32

// The lighthouse messages that Nebula sends. Others are parsed, and ignored.
const (
	MetaQuery     MetaType = 1
	MetaReply     MetaType = 2
	MetaUpdate    MetaType = 3
	MetaPunch     MetaType = 5
	MetaUpdateAck MetaType = 10
)

// MetaListMax is how many IPv4 addresses, how many IPv6 addresses and how many
// relays a receiver keeps from one lighthouse message.
const MetaListMax = 10

// Meta is a lighthouse message, Nebula's NebulaMeta.
type Meta struct {
	Type MetaType
	// Form is NewForm for a parsed message that names no host.
	Form AddrForm
	// Host is the overlay address that the message is about, if it names one.
	Host netip.Addr
	// Addrs are underlay addresses. The wire keeps their order within a family.
	Addrs  []netip.AddrPort
	Relays []netip.Addr
	// Callers is a Laneway lighthouse's addition to a reply. A Nebula is never sent one.
	Callers Callers
}

// Callers is how many hosts have lately asked for the one that a reply is about.
type Callers uint32

// The values of Callers.
const (
	UnknownCallers Callers = iota
	FewCallers
	ManyCallers
)

const callersField = 1000

// Append encodes m as Nebula does. OldForm leaves out IPv6 overlay addresses.
func (m *Meta) Append(b []byte) []byte {
	b = appendVarintField(b, 1, uint64(m.Type))
	b, details := openNested(b, 2)
	if m.Form == OldForm {
		b = appendVarintField(b, 1, addrToUint32(m.Host))
	}
	for _, a := range m.Addrs {
		if a.Addr().Is4() {
			var start int
			b, start = openNested(b, 2)
			b = appendVarintField(b, 1, addrToUint32(a.Addr()))
			b = appendVarintField(b, 2, uint64(a.Port()))
			b = closeNested(b, start)
		}
	}
	for _, a := range m.Addrs {
		if a.Addr().Is6() {
			b = appendAddr16(b, 4, a.Addr(), a.Port())
		}
	}
	if m.Form == OldForm {
		packed := make([]byte, 0, 5*MetaListMax)
		for _, relay := range m.Relays {
			if relay.Is4() {
				packed = protowire.AppendVarint(packed, addrToUint32(relay))
			}
		}
		b = appendBytesField(b, 5, packed)
	} else {
		b = appendAddr16(b, 6, m.Host, 0)
		for _, relay := range m.Relays {
			b = appendAddr16(b, 7, relay, 0)
		}
	}
	return closeNested(appendVarintField(b, callersField, uint64(m.Callers)), details)
}

// Parse replaces m with the message in b, reusing m's lists so that a busy
// lighthouse need not allocate. Each list is cut at MetaListMax.
func (m *Meta) Parse(b []byte) error {
	*m = Meta{Form: NewForm, Addrs: m.Addrs[:0], Relays: m.Relays[:0]}
	r := protoReader{rest: b}
	for r.next() {
		switch r.num {
		case 1:
			m.Type = MetaType(r.uint32())
		case 2:
			r.fail(m.parseDetails(r.bytes()))
		}
	}
	if r.err != nil {
		return fmt.Errorf("lighthouse message: %w", r.err)
	}
	return nil
}

func (m *Meta) parseDetails(b []byte) error {
	r := protoReader{rest: b}
	for r.next() {
		switch r.num {
		case 1:
			if host := r.addr4(); host.IsValid() {
				m.Host, m.Form = host, OldForm
			}
		case 2:
			m.addAddr(r.addrPort4())
		case 4:
			m.addAddr(r.addr16())
		case 5:
			m.parseOldRelays(&r)
		case 6:
			if host := r.addr16().Addr(); m.Form == NewForm {
				m.Host = host
			}
		case 7:
			m.addRelay(r.addr16().Addr())
		case callersField:
			m.Callers = Callers(r.uint32())
		}
	}
	return r.err
}

// parseOldRelays takes the list packed or one to a field, as protobuf requires.
func (m *Meta) parseOldRelays(r *protoReader) {
	if r.typ == protowire.VarintType {
		m.addRelay(addrFromUint32(r.uint32()))
		return
	}
	for packed := r.bytes(); len(packed) > 0; {
		v, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			r.fail(protowire.ParseError(n))
			return
		}
		m.addRelay(addrFromUint32(uint32(v)))
		packed = packed[n:]
	}
}

func (m *Meta) addAddr(addr netip.AddrPort) {
	sameFamily := 0
	for _, a := range m.Addrs {
		if a.Addr().Is4() == addr.Addr().Is4() {
			sameFamily++
		}
	}
	if sameFamily < MetaListMax {
		m.Addrs = append(m.Addrs, addr)
	}
}

func (m *Meta) addRelay(relay netip.Addr) {
	if len(m.Relays) < MetaListMax {
		m.Relays = append(m.Relays, relay)
	}
}

// addrPort4 reads a nested {1 address, 2 port}.
func (r *protoReader) addrPort4() netip.AddrPort {
	var (
		addr uint32
		port uint16
	)
	in := protoReader{rest: r.bytes()}
	for in.next() {
		switch in.num {
		case 1:
			addr = in.uint32()
		case 2:
			port = uint16(in.atMost(math.MaxUint16))
		}
	}
	r.fail(in.err)
	return netip.AddrPortFrom(addrFromUint32(addr), port)
}
