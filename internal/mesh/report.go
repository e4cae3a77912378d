package mesh

import (
	"errors"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/lanes"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/underlay"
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
	// Carrier is that of a tunnel which is not relayed.
	Carrier underlay.Carrier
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

// These are described where they are kept.
type (
	PendingStatus = dial.Status
	Counters      = hostmap.Counters
	Messages      = hostmap.Messages
)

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
