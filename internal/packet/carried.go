package packet

import (
	"encoding/binary"
	"math/bits"
)

const (
	// Where its handshake was missed, quicRun datagrams in a row must look like QUIC's. That is more than a counter in the first byte stays under 128 for.
	quicRun = 160
	// Header protection makes five bits of QUIC's first byte random (RFC 9001, 5.4.1), so they take most of their 32 values.
	quicValues = 24

	ethernetLen, overlayLen          = 14, 8
	etherIPv4, etherIPv6, etherFrame = 0x0800, 0x86dd, 0x6558
)

// Carried finds out whether a UDP flow carries a transport that sends its losses again: QUIC, or TCP inside VXLAN or Geneve.
// To such a flow a late packet is no worse than a lost one. Its zero value has seen nothing.
type Carried struct {
	// run counts the latest datagrams that began as QUIC's short header does, and values has a bit for each value of their protected bits.
	values   uint32
	run      uint8
	reliable bool
}

// Reliable reports whether the flow has been found to carry one. That does not change again.
func (c *Carried) Reliable() bool { return c.reliable }

// Note takes the payloads of some of the flow's datagrams, which lie end to end. All but the last have one length, which is not 0.
func (c *Carried) Note(payloads []byte, length int) {
	c.reliable = c.reliable || tunnelsTCP(payloads) || beginsQUIC(payloads)
	for at := 0; at < len(payloads) && !c.reliable; at += length {
		first := payloads[at]
		if first&0x80 != 0 { // the bit after it may be random too (RFC 9287)
			*c = Carried{}
			return
		}
		c.run, c.values = c.run+1, c.values|1<<(first&0x1f)
		if c.run == quicRun {
			*c = Carried{reliable: bits.OnesCount32(c.values) >= quicValues}
		}
	}
}

// beginsQUIC reports whether a payload has the long header of QUIC's handshake, in version 1 or 2 (RFC 9000, 17.2; RFC 9369).
func beginsQUIC(b []byte) bool {
	if len(b) < 5 || b[0]&0x80 == 0 {
		return false
	}
	version := binary.BigEndian.Uint32(b[1:])
	return version == 1 || version == 0x6b3343cf
}

// tunnelsTCP reports whether a payload is a TCP segment in VXLAN (RFC 7348) or Geneve (RFC 8926). Sites put those on any port.
func tunnelsTCP(b []byte) bool {
	if len(b) < overlayLen {
		return false
	}
	if geneve := b[0]>>6 == 0 && binary.BigEndian.Uint16(b[2:]) == etherFrame; geneve {
		return isTCPFrame(b[min(overlayLen+4*int(b[0]), len(b)):])
	}
	const hasNetwork = 0x08
	return b[0]&hasNetwork != 0 && b[7] == 0 && isTCPFrame(b[overlayLen:])
}

func isTCPFrame(frame []byte) bool {
	if len(frame) < ethernetLen+20 {
		return false
	}
	ip := frame[ethernetLen:]
	switch binary.BigEndian.Uint16(frame[ethernetLen-2:]) {
	case etherIPv4:
		return ip[0]>>4 == 4 && ip[9] == TCP
	case etherIPv6:
		return ip[0]>>4 == 6 && ip[6] == TCP
	}
	return false
}
