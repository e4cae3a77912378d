package relay

import (
	"net/netip"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Mesh is what this package needs of the other machines.
type Mesh interface {
	// Dial starts a handshake with a relay or a target.
	Dial(addr netip.Addr, now mono.Time)
	// Dialling returns the host that a handshake of ours with an index is for.
	Dialling(index wire.Index) (addr netip.Addr, ok bool)
	// Ready is told each time that a relay says that a path through it leads to a host.
	Ready(target netip.Addr, relayTunnel *hostmap.Tunnel, via plane.Path, now mono.Time)
	// RelaysOf returns those that a host can be reached by.
	RelaysOf(addr netip.Addr) []netip.Addr
	// HandleReply takes a message 2.
	HandleReply(e plane.Event, now mono.Time)

	// Close ends a tunnel and tells its peer. Remove only ends it.
	Close(t *hostmap.Tunnel, why string, now mono.Time)
	Remove(t *hostmap.Tunnel, why string, now mono.Time)
	// EnsureClosed repeats a tunnel's close until it is known to have arrived.
	EnsureClosed(t *hostmap.Tunnel, now mono.Time)
	// AfterCloses calls request once no such close is due to a relay tunnel's peer. It takes the place of an earlier one for the same target.
	AfterCloses(relayTunnel *hostmap.Tunnel, target netip.Addr, request func(mono.Time), now mono.Time)

	Health(t *hostmap.Tunnel) hostmap.Health
	// AwaitAnswer has a tunnel's path checked unless its peer is soon heard. isRelay says that the peer is one, and so has many callers.
	AwaitAnswer(t *hostmap.Tunnel, isRelay bool, now mono.Time)
	// Requested and WakeLanes tell a tunnel's lanes that it has sent a control message, or has moved.
	Requested(t *hostmap.Tunnel, now mono.Time)
	WakeLanes(t *hostmap.Tunnel, now mono.Time)
}
