package mesh

import (
	"errors"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Why a call about one peer fails.
var (
	ErrNoTunnel   = errors.New("no tunnel to that address")
	ErrOwnAddress = errors.New("that address is this host's own")
)

// PeerStatus describes one peer by the tunnel that data for it takes.
type PeerStatus struct {
	Peer       *pki.Peer
	Laneway    bool
	Lighthouse bool
	Initiator  bool
	FullCap    float64 // see plane.Tunnel.FullCap
	// Confirmed is false until the peer's first sealed packet.
	Confirmed               bool
	Since                   mono.Time
	LocalIndex, RemoteIndex wire.Index
	// Tunnels counts base tunnels, and is above 1 while one replaces another.
	Tunnels   int
	Local     netip.Addr
	LocalPort uint16
	// Remote is invalid, and Relay is the relay's overlay address, when relayed.
	Remote netip.AddrPort
	Relay  netip.Addr
	// RTT is that of the handshake or the last test request, or 0 if unknown.
	RTT time.Duration
	// Forbidden says why this host sends nothing to Remote, if it does not.
	Forbidden string
	// Suspect says that a test request is overdue.
	Suspect   bool
	Duplicate Duplicate
	// Dropping is the reason for which this host has lately dropped all the peer's data, or "".
	Dropping string
	Activity plane.Activity
	// Loss and Lost are of a Nebula peer's paths. Lost counts its datagrams that never came.
	Loss compat.Loss
	Lost uint64
	// Lanes is nil for a Nebula peer.
	Lanes *lanes.Status
	// Moves are the latest changes of the tunnel's own path, oldest first. Lane is 0.
	Moves []lanes.Move
}

// Stats holds table sizes and running totals.
type Stats struct {
	Tables   Tables
	Counters Counters
	Lanes    lanes.Stats
}

// Tables are sizes now.
type Tables struct {
	Peers        int // hostmap.main.hosts
	LanewayPeers int
	Tunnels      int // hostmap.main.indexes and remoteIndexes
	Unconfirmed  int
	Pending      int // hostmap.pending.hosts and indexes
	Relays       int // hostmap.main.relayIndexes
	Queued       int // jobs waiting or running
	Timers       int
	Lookups      int // entries in the indexes over the tables above
	Hints        int // hosts with remembered underlay addresses
}

// Counters only rise.
type Counters struct {
	Initiated uint64 // handshake_manager.initiated
	TimedOut  uint64 // handshake_manager.timed_out
	// Completed counts the answered handshakes that this host began, and
	// HandshakeTime sums how long they took.
	Completed     uint64
	HandshakeTime time.Duration
	Answered      uint64
	Duplicates    uint64 // messages 1 answered from the cache
	Refused       uint64 // handshake messages that were malformed, barred or not trusted
	Shed          uint64 // handshake messages that found no room in the queue
	Roams         uint64
	PortMoves     uint64 // changes of source port toward a Nebula peer

	Rx, Tx Messages
	// Punches is messages.tx.punchy, and HolePunches messages.tx.holepunch.
	Punches, HolePunches uint64
	// LighthouseRx and LighthouseTx are indexed by wire.MetaType; 0 counts the others.
	LighthouseRx, LighthouseTx [11]uint64
}

// Messages counts control messages in one direction, as Nebula's messages.rx and messages.tx do.
type Messages struct {
	Handshake, RecvError, Lighthouse, TestRequest, TestResponse, Close, Relay uint64
}
