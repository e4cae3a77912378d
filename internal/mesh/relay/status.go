package relay

import (
	"net/netip"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/wire"
)

// Status describes an Entry.
type Status struct {
	Target                  netip.Addr
	LocalIndex, RemoteIndex wire.Index
	Forwards, Usable        bool
}

// StatusOf describes a relay tunnel's entries, in the order of their targets.
func StatusOf(t *hostmap.Tunnel) (all []Status) {
	entries := entriesOf(t).byTarget
	for _, target := range hostmap.SortedAddrs(entries) {
		e := entries[target]
		all = append(all, Status{Target: target, LocalIndex: e.local, RemoteIndex: e.remote, Forwards: e.role == Forwarder, Usable: e.usable()})
	}
	return all
}
