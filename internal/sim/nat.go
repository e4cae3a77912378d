package sim

import (
	"net/netip"
	"time"

	"laneway/internal/mono"
)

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

// session is what a pinhole leads to, and when it was last sent through.
type session struct {
	port uint16
	used mono.Time
}

// nat holds sessions. Only what leaves keeps one open, which is all that RFC 4787 asks.
type nat struct {
	kind NATKind
	// timeout ends a session that has been idle for so long, unless it is 0.
	timeout time.Duration
	outward map[pinhole]session
	inward  map[pinhole]session
	next    uint16
}

func (n *nat) forget() { n.outward, n.inward = map[pinhole]session{}, map[pinhole]session{} }

// follow returns the port at a session's other side, or 0 if there is none or it has expired.
func (n *nat) follow(s session, now mono.Time) uint16 {
	if n.timeout != 0 && now.Sub(s.used) > n.timeout {
		return 0
	}
	return s.port
}

// out returns the public port of a datagram that leaves.
func (n *nat) out(port uint16, to netip.AddrPort, now mono.Time) uint16 {
	if n.kind == NoNAT {
		return port
	}
	public := n.follow(n.outward[pinhole{port, to}], now)
	if public == 0 {
		if public = port; n.kind == SymmetricNAT {
			n.next++
			public = 10000 + n.next%20000
		}
	}
	n.outward[pinhole{port, to}], n.inward[pinhole{public, to}] = session{public, now}, session{port, now}
	return public
}

// in returns the local port of a datagram that arrives, or 0 if it is kept out.
func (n *nat) in(public uint16, from netip.AddrPort, now mono.Time) uint16 {
	if n.kind == NoNAT || n.kind == Firewall && public == ListenPort {
		return public
	}
	return n.follow(n.inward[pinhole{public, from}], now)
}
