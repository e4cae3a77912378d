package hostmap

import (
	"net/netip"

	"laneway/internal/path"
)

// Peer is one overlay identity: the first address of a certificate.
type Peer struct {
	Addr    netip.Addr
	tunnels []*Tunnel
	primary *Tunnel
	// Paths is what all its tunnels have found out about the paths to it.
	Paths    path.Record
	time     uint64
	attached []any
}

// Primary returns the tunnel that data for the peer takes, or nil.
func (p *Peer) Primary() *Tunnel { return p.primary }

// Tunnels lists them in the order in which they were made or became primary. The slice changes with the Table.
func (p *Peer) Tunnels() []*Tunnel { return p.tunnels }

// Time returns the Time field of the last handshake that the peer proved to be its own.
func (p *Peer) Time() uint64 { return p.time }
