package dial

import (
	"net/netip"

	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Mesh is what this package needs of the other machines.
type Mesh interface {
	// Install adds the tunnel that a reply has made. Accept puts it to use, or else Close ends it.
	Install(res handshake.Result, path plane.Path, now mono.Time) (*hostmap.Tunnel, error)
	Accept(t *hostmap.Tunnel, now mono.Time)
	Close(t *hostmap.Tunnel, why string, now mono.Time)
	// Verify tests a primary, and replaces it if there is no answer.
	Verify(t *hostmap.Tunnel, why hostmap.Symptom, now mono.Time)
	Health(t *hostmap.Tunnel) hostmap.Health
	// MayEndByHandshake precedes each message 1 that a tunnel's peer may answer.
	MayEndByHandshake(t *hostmap.Tunnel)
	// ListenPort returns the one that a Laneway peer has stated.
	ListenPort(t *hostmap.Tunnel) (port uint16, known bool)

	// Query asks the lighthouses where a host is.
	Query(addr netip.Addr, now mono.Time)
	// Call tells a host, through the lighthouses, that it cannot be reached. Any answer comes to CallAnswered.
	Call(addr netip.Addr, need wire.Need, now mono.Time)
	// CheckLighthouses tests the paths to those that have been silent since a query.
	CheckLighthouses(asked, now mono.Time)
	// DeadPaths reports whether this host has lately found one, to any peer.
	DeadPaths(now mono.Time) bool

	// RequestEntry asks a relay for a path to a target, which comes to RelayReady. silent says that the dial is ForSilence.
	RequestEntry(relay, target netip.Addr, silent bool, now mono.Time)
	// RelayTunnel returns the tunnel that carries a relayed path, or nil if the path is direct or its entry has ended.
	RelayTunnel(path plane.Path) *hostmap.Tunnel
	// HasEntries reports whether a tunnel carries relay frames.
	HasEntries(t *hostmap.Tunnel) bool
}
