package wire

import "net/netip"

const kindRendezvous = 13

// AdjacentPorts is how far apart a NAT's ports may lie, and still count as Adjacent.
const AdjacentPorts = 128

// Step is what a Rendezvous says. One of a later version is ignored.
type Step uint8

// The steps.
const (
	// StepCall: the sender cannot reach the receiver.
	StepCall Step = iota
	// StepAnswer: it has had the call, and opened its NAT.
	StepAnswer
	// StepRefusal: it has had the caller's handshake, and does not accept the certificate.
	StepRefusal
	// StepScanned: it has opened its NAT to many of the receiver's ports.
	StepScanned
	// StepShow is for the lighthouse alone. It has come by a new session in the sender's NAT.
	StepShow
)

// Need is what a caller is after. An answer repeats it.
type Need uint8

// The needs.
const (
	// NeedPunch: an ordinary hole punch may yet do.
	NeedPunch Need = iota
	// NeedDirect: the pair has a relay.
	NeedDirect
	// NeedTunnel: it has no other way.
	NeedTunnel
)

// Rendezvous is a message to another host, by way of a lighthouse.
type Rendezvous struct {
	Step Step
	Need Need
	// Ports is how many of its pool's the receiver of StepScanned is to send from.
	Ports uint8
	// Peer is the overlay address of the receiver. The lighthouse puts the sender's in its place.
	Peer netip.Addr
	// NAT is the sender's. The lighthouse adds where it has Seen the sender, and whether the ports that it has seen are Adjacent.
	NAT      NAT
	Seen     netip.AddrPort
	Adjacent bool
}

// Append adds the message to b.
func (m *Rendezvous) Append(b []byte) []byte {
	peer := m.Peer.As16()
	b = append(append(b, kindRendezvous, uint8(m.Step), uint8(m.Need), m.Ports), peer[:]...)
	b = append(b, uint8(m.NAT), flag(m.Seen.IsValid())|flag(m.Adjacent)<<1)
	if m.Seen.IsValid() {
		b = appendEndpoint(b, m.Seen)
	}
	return b
}

func (c *cursor) rendezvous() *Rendezvous {
	m := &Rendezvous{Step: Step(c.u8()), Need: Need(c.u8()), Ports: c.u8(), Peer: c.addr(), NAT: c.nat()}
	flags := c.u8()
	if m.Adjacent = flags&2 != 0; flags&1 != 0 {
		m.Seen = c.endpoint()
	}
	return m
}
