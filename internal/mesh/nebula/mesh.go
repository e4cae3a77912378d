package nebula

import (
	"net/netip"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Mesh is what this package needs of the other machines.
type Mesh interface {
	// Pairs lists the pairs of addresses that may reach a tunnel's peer, with or without those that cost more than its path.
	Pairs(t *hostmap.Tunnel, costly bool) []plane.Path
	// Leaving precedes a monitor's move to another of the peer's addresses.
	Leaving(t *hostmap.Tunnel, now mono.Time)
	// Moved is told of each of a monitor's moves that the peer has followed.
	Moved(t *hostmap.Tunnel, from plane.Path, why string, now mono.Time)
	// AskToOpen has a peer open its NAT to some of our ports.
	AskToOpen(t *hostmap.Tunnel, ports []int, now mono.Time)
	// BehindNAT reports whether a lighthouse has given a private address for a peer, beside the one in use.
	BehindNAT(t *hostmap.Tunnel) bool
	// Verify tests a primary, and replaces it if there is no answer.
	Verify(t *hostmap.Tunnel, why hostmap.Symptom, now mono.Time)
	Health(t *hostmap.Tunnel) hostmap.Health
	// DialRelayed makes sure of a handshake with a host that was last on a relay.
	DialRelayed(addr netip.Addr, now mono.Time)
	// HasEntries reports whether a tunnel carries relay frames.
	HasEntries(t *hostmap.Tunnel) bool
}
