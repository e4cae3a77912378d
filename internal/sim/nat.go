package sim

import (
	"math/rand/v2"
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
	// SymmetricNAT takes its next port for each port pair, and lets in only replies.
	SymmetricNAT
	// RandomNAT is the same with ports drawn from all above 1023.
	RandomNAT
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
	// limit is how many sessions it allows, unless it is 0.
	limit  int
	random *rand.Rand
}

func (n *nat) forget() { n.outward, n.inward = map[pinhole]session{}, map[pinhole]session{} }

// follow returns the port at a session's other side, or 0 if there is none or it has expired.
func (n *nat) follow(s session, now mono.Time) uint16 {
	if n.timeout != 0 && now.Sub(s.used) > n.timeout {
		return 0
	}
	return s.port
}

// out returns the public port of a datagram that leaves, or 0 if the NAT is full.
func (n *nat) out(port uint16, to netip.AddrPort, now mono.Time) uint16 {
	if n.kind == NoNAT {
		return port
	}
	public := n.follow(n.outward[pinhole{port, to}], now)
	if public == 0 {
		if n.limit != 0 && n.sessions(now) >= n.limit {
			return 0
		}
		public = n.allocate(port, to, now)
	}
	n.outward[pinhole{port, to}], n.inward[pinhole{public, to}] = session{public, now}, session{port, now}
	return public
}

func (n *nat) allocate(port uint16, to netip.AddrPort, now mono.Time) uint16 {
	for n.kind == RandomNAT {
		if public := uint16(1024 + n.random.IntN(64512)); n.follow(n.inward[pinhole{public, to}], now) == 0 {
			return public
		}
	}
	if n.kind == SymmetricNAT {
		n.next++
		return 10000 + n.next%20000
	}
	return port
}

func (n *nat) sessions(now mono.Time) (live int) {
	for _, s := range n.outward {
		if n.follow(s, now) != 0 {
			live++
		}
	}
	return live
}

// SetNATLimit makes the host's NAT drop whatever would take more than so many sessions.
func (h *Host) SetNATLimit(sessions int) { h.nat.limit = sessions }

// NATSessions counts those that the host's NAT holds.
func (h *Host) NATSessions() int { return h.nat.sessions(h.world.now) }

// in returns the local port of a datagram that arrives, or 0 if it is kept out.
func (n *nat) in(public uint16, from netip.AddrPort, now mono.Time) uint16 {
	if n.kind == NoNAT || n.kind == Firewall && public == ListenPort {
		return public
	}
	return n.follow(n.inward[pinhole{public, from}], now)
}

// OpenOtherNATSessions has other programs behind a SymmetricNAT take its next n ports.
func (h *Host) OpenOtherNATSessions(n uint16) { h.nat.next += n }
