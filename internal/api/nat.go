package api

import "net/netip"

// The values of NAT.Kind.
const (
	NATUnknown      = "unknown"
	NATNone         = "none"
	NATKeepsPorts   = "keeps_ports"
	NATChangesPorts = "changes_ports"
)

// NAT is what this host is behind, as the Laneways in its static_host_map see it.
type NAT struct {
	Kind string           `json:"kind"`
	Seen []netip.AddrPort `json:"seen,omitempty"`
	// Sessions counts those that lanes have used in the last 30 s, if it changes ports. MaxSessions is lanes.nat.sessions.
	Sessions    int  `json:"sessions"`
	MaxSessions int  `json:"max_sessions"`
	HasRelay    bool `json:"has_relay"` // relay.relays is not empty
}

// TCP says which host made the connections of a tunnel that has no UDP. It is empty for any other.
type TCP string

// The ends. A dialled one's lanes have no Remote.
const (
	TCPDialled  TCP = "dialled"
	TCPAccepted TCP = "accepted"
)
