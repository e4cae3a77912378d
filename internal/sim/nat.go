package sim

import "net/netip"

// NATKind is what stands between a host and the network.
type NATKind uint8

const (
	// NoNAT lets everything in.
	NoNAT NATKind = iota
	// Firewall lets in what comes to the listen port, and replies.
	Firewall
	// PreservingNAT keeps the source port, and lets in only replies.
	PreservingNAT
	// SymmetricNAT takes a new port for each port pair, and lets in only replies.
	SymmetricNAT
)

// pinhole is a local or public port, and the remote address that it has sent to.
type pinhole struct {
	port   uint16
	remote netip.AddrPort
}

// nat holds mappings that never time out.
type nat struct {
	kind    NATKind
	outward map[pinhole]uint16
	inward  map[pinhole]uint16
	next    uint16
}

func (n *nat) forget() { n.outward, n.inward = map[pinhole]uint16{}, map[pinhole]uint16{} }

// out returns the public port of a datagram that leaves.
func (n *nat) out(port uint16, to netip.AddrPort) uint16 {
	if n.kind == NoNAT {
		return port
	}
	public, ok := n.outward[pinhole{port, to}]
	if !ok {
		if public = port; n.kind == SymmetricNAT {
			n.next++
			public = 10000 + n.next%20000
		}
		n.outward[pinhole{port, to}], n.inward[pinhole{public, to}] = public, port
	}
	return public
}

// in returns the local port of a datagram that arrives, or 0 if it is kept out.
func (n *nat) in(public uint16, from netip.AddrPort) uint16 {
	if n.kind == NoNAT || n.kind == Firewall && public == ListenPort {
		return public
	}
	return n.inward[pinhole{public, from}]
}
