// Package underlay names a way to a peer, for the data path and for the state machines that choose it.
package underlay

import (
	"net/netip"

	"laneway/internal/wire"
)

// Path is a way to reach a peer.
type Path struct {
	// Port is the local port's slot: 0 for listen.port, and from 1 the pool.
	Port int
	// Local is the source address, and Link the index of the interface. Zero leaves each to the kernel.
	Local netip.Addr
	Link  int
	Addr  netip.AddrPort
	// Relay, if set, carries the datagrams, and the other fields mean nothing.
	Relay *Relay
}

// Relay stands for one relay entry. It is compared by address, since a later entry may have the same index.
type Relay struct {
	// Index is the one that the entry's frames arrive with.
	Index wire.Index
	// Entry is the data path's own state for it, which no other package reads.
	Entry any
}
