// Package hostmap is what the machines of package mesh share: this host, its peers, and the tunnels to them.
//
// It alone changes which tunnels there are, their stages and paths, and which is primary. It decides none of that.
// Start with Tunnel and Env. Quirks says how a peer differs from a Laneway, and StateOf is where a machine keeps its own state.
package hostmap

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/claim"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Table finds tunnels. Only lifecycle adds and removes them.
type Table struct {
	peers map[netip.Addr]*Peer
	// primaries holds each primary tunnel under every address of its certificate.
	primaries map[netip.Addr]*Tunnel
	displaced claim.Displaced[*Tunnel]
	byLocal   map[wire.Index]*Tunnel
	// byRemote needs the peer's underlay address to tell tunnels apart, since
	// peers choose their indexes independently.
	byRemote lookup[wire.Index]
	// byUnderlay holds the primaries that are not relayed.
	byUnderlay lookup[netip.AddrPort]
	// laneway counts the primaries whose peer runs Laneway.
	laneway  int
	asNebula bool
}

// NewTable returns an empty Table. asNebula is as in Self.
func NewTable(asNebula bool) *Table {
	return &Table{
		asNebula:   asNebula,
		peers:      map[netip.Addr]*Peer{},
		primaries:  map[netip.Addr]*Tunnel{},
		byLocal:    map[wire.Index]*Tunnel{},
		byRemote:   lookup[wire.Index]{},
		byUnderlay: lookup[netip.AddrPort]{},
	}
}

// Find returns nil for a tunnel that has been removed.
func (tb *Table) Find(pt *plane.Tunnel) *Tunnel {
	if t := tb.byLocal[pt.LocalIndex()]; t != nil && t.Tunnel == pt {
		return t
	}
	return nil
}

// Primary returns the tunnel that data for an overlay address takes, or nil.
func (tb *Table) Primary(addr netip.Addr) *Tunnel { return tb.primaries[addr] }

// PrimaryOf returns that of a certificate's holder, or nil. Unlike Primary, it is not misled by another certificate that has the same address second.
func (tb *Table) PrimaryOf(c *pki.Peer) *Tunnel {
	if p := tb.peers[c.Addrs[0]]; p != nil {
		return p.primary
	}
	return nil
}

// PrimariesAt lists the primaries that go straight to an underlay address. The slice changes with the Table.
func (tb *Table) PrimariesAt(remote netip.AddrPort) []*Tunnel { return tb.byUnderlay[remote] }

// WithRemoteIndex lists the tunnels whose peers have chosen an index. The slice changes with the Table.
func (tb *Table) WithRemoteIndex(index wire.Index) []*Tunnel { return tb.byRemote[index] }

// TunnelsTo lists the tunnels of the peer that has an address. The slice is the caller's.
func (tb *Table) TunnelsTo(addr netip.Addr) []*Tunnel {
	if t := tb.primaries[addr]; t != nil {
		addr = t.Peer.Addr
	}
	if p := tb.peers[addr]; p != nil {
		return slices.Clone(p.tunnels)
	}
	return nil
}

// Senders lists the certificate of each tunnel that can deliver a packet from an overlay address, in no order.
func (tb *Table) Senders(addr netip.Addr) (all []*pki.Peer) {
	for _, p := range tb.peers { // as certificates can share any of their addresses
		for _, t := range p.tunnels {
			if slices.Contains(t.Cert.Addrs, addr) && (t.Stage() != Unconfirmed || t.Confirmed()) {
				all = append(all, t.Cert)
			}
		}
	}
	return all
}

// All lists every tunnel, in the order of the peers' addresses.
func (tb *Table) All() []*Tunnel {
	var all []*Tunnel
	for _, addr := range SortedAddrs(tb.peers) {
		all = append(all, tb.peers[addr].tunnels...)
	}
	return all
}

// Insert adds an unconfirmed tunnel, and its peer if that is new.
func (tb *Table) Insert(t *Tunnel) {
	addr := t.Cert.Addrs[0]
	if tb.peers[addr] == nil {
		tb.peers[addr] = &Peer{Addr: addr}
	}
	t.table, t.Peer, t.controller = tb, tb.peers[addr], Unwatched{}
	t.Peer.tunnels = append(t.Peer.tunnels, t)
	tb.byLocal[t.LocalIndex()] = t
	tb.byRemote.add(t.RemoteIndex(), t)
	t.Reconsider()
}

// SetPrimary makes t, which may be nil, the tunnel that p is sent to on.
func (tb *Table) SetPrimary(p *Peer, t *Tunnel) {
	if old := p.primary; old != nil {
		if old.Laneway() {
			tb.laneway--
		}
		tb.byUnderlay.remove(old.Path().Addr, old)
		for _, addr := range old.Cert.Addrs {
			tb.displaced.Release(tb.primaries, addr, old)
		}
	}
	if p.primary = t; t != nil {
		if t.Laneway() {
			tb.laneway++
		}
		tb.byUnderlay.add(t.Path().Addr, t)
		p.tunnels = append(without(p.tunnels, t), t)
		for _, addr := range t.Cert.Addrs {
			tb.displaced.Take(tb.primaries, addr, t)
		}
	}
}

// Delete ends a tunnel. If it was primary, SetPrimary must follow.
func (tb *Table) Delete(t *Tunnel) {
	t.stage = Gone
	delete(tb.byLocal, t.LocalIndex())
	tb.byRemote.remove(t.RemoteIndex(), t)
	if t.Peer.tunnels = without(t.Peer.tunnels, t); len(t.Peer.tunnels) == 0 {
		delete(tb.peers, t.Peer.Addr)
	}
}

// lookup lists tunnels under a key that a few may share. Those with the zero key are left out.
type lookup[K comparable] map[K][]*Tunnel

func (l lookup[K]) add(key K, t *Tunnel) {
	var zero K
	if key != zero {
		l[key] = append(l[key], t)
	}
}

func (l lookup[K]) remove(key K, t *Tunnel) {
	if l[key] = without(l[key], t); len(l[key]) == 0 {
		delete(l, key)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(v T) bool { return v == item })
}

// Sizes counts what a Table holds. Lookups are the entries of its indexes.
type Sizes struct{ Peers, LanewayPeers, Tunnels, Lookups int }

// Sizes returns them as they are now.
func (tb *Table) Sizes() Sizes {
	return Sizes{len(tb.peers), tb.laneway, len(tb.byLocal), len(tb.primaries) + len(tb.byRemote) + len(tb.byUnderlay)}
}

// Peers lists every peer, in the order of their addresses.
func (tb *Table) Peers() []*Peer {
	return slices.SortedFunc(maps.Values(tb.peers), func(a, b *Peer) int { return a.Addr.Compare(b.Addr) })
}
