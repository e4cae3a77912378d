// Package nebulaapi serves the two local sockets of Nebula 1.12, for the programs that were written for them:
// the control socket of "nebula ctl", and the info socket, which says who holds an overlay address.
// It also has the control socket's client. The JSON names are Nebula's.
package nebulaapi

import (
	"context"
	"net/netip"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/pki"
)

// Host is the daemon: its own API, and what that lacks. Methods are called concurrently.
type Host interface {
	Status(context.Context, api.Query) (*api.Status, error)
	Reload(context.Context) (*api.Reload, error)

	Identity() *pki.Identity
	// KnownHosts lists, in order, every overlay address that has a tunnel or a known underlay address.
	KnownHosts(context.Context) ([]netip.Addr, error)
	// Tunnels lists the confirmed tunnels of the peer that has an address.
	Tunnels(context.Context, netip.Addr) ([]Tunnel, error)
	// Senders lists the certificates under which a packet from an address may just have come.
	Senders(context.Context, netip.Addr) ([]cert.Certificate, error)
	Handshakes(context.Context) ([]Tunnel, error)
	Sources(context.Context, netip.Addr) (Sources, error)
	QueryLighthouses(context.Context, netip.Addr) error
	// Connect begins a handshake, which also tries remote if that is valid.
	Connect(ctx context.Context, addr netip.Addr, remote netip.AddrPort) error
	ChangeRemote(ctx context.Context, addr netip.Addr, remote netip.AddrPort) error
	Disconnect(ctx context.Context, addr netip.Addr, tellPeer bool) error
}

// Tunnel is a base tunnel, or a handshake under way.
type Tunnel struct {
	Addrs       []netip.Addr     `json:"vpnAddrs"`
	LocalIndex  uint32           `json:"localIndex"`
	RemoteIndex uint32           `json:"remoteIndex"`
	Candidates  []netip.AddrPort `json:"remoteAddrs"`
	Cert        cert.Certificate `json:"cert"`
	Sent        uint64           `json:"messageCounter"`
	Remote      netip.AddrPort   `json:"currentRemote"`
	Via         []netip.Addr     `json:"currentRelaysToMe"`
	Targets     []netip.Addr     `json:"currentRelaysThroughMe"`

	Primary bool         `json:"-"`
	Entries []RelayEntry `json:"-"`
}

// RelayEntry is one tunnel's half of a relayed pair. Its fields have their JSON names.
type RelayEntry struct {
	Type                    RelayType
	State                   RelayState
	PeerAddr                netip.Addr
	LocalIndex, RemoteIndex uint32
	RelayedThrough          []netip.Addr
}

type (
	// RelayType says whether this host is an end of the pair, or its relay.
	RelayType string
	// RelayState says whether an entry can carry frames.
	RelayState string
)

// Their values.
const (
	Terminal    RelayType  = "terminal"
	Forwarding  RelayType  = "forwarding"
	Requested   RelayState = "requested"
	Established RelayState = "established"
)

// Sources holds a host's underlay addresses, by the overlay address of whoever gave them.
type Sources map[netip.Addr]Addresses

// Addresses is what one source gave.
type Addresses struct {
	Learned  []netip.AddrPort `json:"learned,omitempty"`
	Reported []netip.AddrPort `json:"reported,omitempty"`
	Relays   []netip.Addr     `json:"relay"`
}

// nonNil makes an empty list [] in JSON.
func nonNil[T any](list []T) []T { return append([]T{}, list...) }
