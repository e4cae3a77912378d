// Package underlay names a way to a peer, for the data path and for the state machines that choose it.
package underlay

import (
	"net/netip"

	"laneway/internal/packet"
	"laneway/internal/wire"
)

// Carrier is what takes a direct path's datagrams to the peer. It picks the pump.Carrier that sends them.
type Carrier uint8

// The carriers. On TCP, a path has only Addr and Channel.
const (
	// UDP sends each as it is. It alone has ports and links to choose from, and NATs to punch.
	UDP Carrier = iota
	// DialledTCP is this host's connections to a peer. Addr has the peer's overlay address, since a proxy may hide any other.
	DialledTCP
	// AcceptedTCP is a peer's connections to this host. Addr is about where the first came from.
	AcceptedTCP
)

// DialTCP returns the path on which datagrams make connections to a host of relay.tcp_remotes.
func DialTCP(host netip.Addr) Path {
	return Path{Carrier: DialledTCP, Addr: netip.AddrPortFrom(host, 0)}
}

// HasRemote reports whether Addr is an underlay address.
func (p Path) HasRemote() bool { return p.Relay == nil && p.Carrier != DialledTCP }

// Remote returns Addr if it is an underlay address, and otherwise zero.
func (p Path) Remote() netip.AddrPort {
	if !p.HasRemote() {
		return netip.AddrPort{}
	}
	return p.Addr
}

// OverTCP reports whether either host has made connections for the path.
func (p Path) OverTCP() bool { return p.Carrier != UDP }

// Path is a way to reach a peer.
type Path struct {
	// Port is the local port's slot: 0 for listen.port, and from 1 the pool.
	Port int
	// Local is the source address, and Link the index of the interface. Zero leaves each to the kernel.
	Local netip.Addr
	Link  int
	Addr  netip.AddrPort
	// Whole sends Nebula's datagrams unfragmented, whatever MTU the kernel has learnt for Addr. A lane's always go so.
	Whole bool
	// Carrier, unless it is UDP, gives the fields before it a meaning of its own.
	Carrier Carrier
	// Channel is which of Relay's the datagrams take, or which connection. A Laneway relay's hops may give each a path of its own.
	Channel uint8
	// Relay, if set, carries the datagrams, and the fields before Channel mean nothing.
	Relay *Relay
}

// Fixed reports whether the path is all that there is of its kind: it has no ports or links to choose, and nothing to punch.
func (p Path) Fixed() bool { return p.Relay != nil || p.OverTCP() }

// Headers returns the bytes of UDP and IP that each datagram has beside its own.
func (p Path) Headers() int {
	if p.Addr.Addr().Is4() {
		return packet.UDPHeaderLen + packet.IPv4HeaderLen
	}
	return packet.UDPHeaderLen + packet.IPv6HeaderLen
}

// ByHop returns the path held to one of its route's next hops, which its ports pick. With no hops it is unchanged.
func (p Path) ByHop(hops []int) Path {
	if len(hops) > 0 {
		p.Link = hops[(p.Port+int(p.Addr.Port()))%len(hops)]
	}
	return p
}

// ByOtherHops returns the path held to each of them but its own.
func (p Path) ByOtherHops(hops []int) (paths []Path) {
	own := p.Link
	for _, p.Link = range hops {
		if p.Link != own {
			paths = append(paths, p)
		}
	}
	return paths
}

// SameEnds reports whether two paths differ at most in Link and Whole, so that neither the peer nor a NAT can tell them apart.
func (p Path) SameEnds(other Path) bool {
	p.Link, p.Whole = other.Link, other.Whole
	return p == other
}

// Relay stands for one relay entry. It is compared by address, since a later entry may have the same index.
type Relay struct {
	// Index is the one that the entry's frames arrive with.
	Index wire.Index
	// Entry is the data path's own state for it, which no other package reads.
	Entry any
}
