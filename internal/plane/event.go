package plane

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// EventKind says what an Event reports.
type EventKind uint8

const (
	// EventHandshake is a handshake datagram: Header, Body and From.
	EventHandshake EventKind = iota
	// EventRecvError is a direct, unauthenticated recv_error: Header and From. If it may answer a probe, also Tunnel.
	// If it is a query for a fleet's directions, the sender's own are the Body.
	EventRecvError
	// EventUnknownIndex is a direct datagram for a session that we lack: Header and From.
	// If it is a relay frame around a handshake datagram, that is the Body, and if around data, Framed is set.
	// Such frames are also reported if their entry leads nowhere.
	EventUnknownIndex
	// EventConfirmed is Tunnel's first sealed packet: Header and From. It comes
	// before any other event that the tunnel's packets raise, and settles Tunnel.Laneway.
	EventConfirmed
	// EventMessage is a lighthouse, test, close or relay control message:
	// Tunnel, Header, Body, From and Stamp.
	EventMessage
	// EventLaneControl is a lane control message: Tunnel, Body, From and Stamp.
	EventLaneControl
	// EventRoamed says that Tunnel's newest packet came directly From an address
	// that is not that of its primary path. The plane does not move it by itself.
	EventRoamed
	// EventWanted says that packets are waiting for a tunnel to Addr.
	EventWanted
	// EventActive says that Tunnel has carried data since Sleep, or has gained a heavy flow. See SleepDeferred for Stamp.
	EventActive
	// EventOvertaken says that the peer has sent on Tunnel, which is Overtaken.
	EventOvertaken
	// EventUnvalidated says that packets are waiting for Tunnel to be Validated.
	EventUnvalidated
	// EventReturned says that data has come on a Tunnel that a Nebula had left. It counts as stragglers until ProveReturn.
	EventReturned
	// EventUnheard says that a packet is waiting until Tunnel's peer has been heard.
	EventUnheard
)

// Event is something for the control plane. Its Tunnel may since have been removed.
type Event struct {
	Kind   EventKind
	Tunnel *Tunnel
	From   Path
	Header wire.Header
	// Framed is the index of the data inside a relay frame, or 0.
	Framed wire.Index
	// Body follows the header, is unsealed if it was sealed, and is the receiver's to keep.
	Body []byte
	Addr netip.Addr
	// Stamp is when the kernel received the datagram, on the same clock as every other time.
	Stamp mono.Time
}

func (p *Plane) notify(e Event) bool {
	ok := p.cfg.Notify(e)
	if !ok {
		p.drop(DropControlBusy, 1)
	}
	return ok
}
