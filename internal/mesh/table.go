package mesh

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// stage is where a base tunnel is in its life.
type stage uint8

const (
	// unconfirmed: we answered a message 1, which anyone can replay or forge.
	unconfirmed stage = iota
	// live: the peer has proved its key. One live tunnel per peer is primary.
	live
	// closing: we have sent a close, and only receive what was in flight.
	closing
	gone
)

// tunnel is one base tunnel. It has only what several machines need to know. Each attaches the rest, by StateOf.
type tunnel struct {
	*plane.Tunnel
	table      *table
	peer       *peer
	attached   []any
	cert       *pki.Peer
	own        *pki.Credential
	stage      stage
	controller PathController
	created    mono.Time
	// confirmed is when the peer's first sealed packet came, or 0.
	confirmed mono.Time
	// peerTime is the Time field of the peer's handshake message.
	peerTime uint64
	// asked is when the first copy of message 1 came, if this host is the responder.
	asked mono.Time
	// namedVersion is as in handshake.Result.
	namedVersion bool
	// rtt is the round trip of the handshake, or 0 if unknown. retried is its whole time, if the peer may have been too busy to answer.
	rtt, retried time.Duration
}

func (t *tunnel) primary() bool { return t.peer.primary == t }
func (t *tunnel) relayed() bool { return t.Path().Relay != nil }

// flowing reports whether data has passed within some time.
func (t *tunnel) flowing(within time.Duration, now mono.Time) bool {
	act := t.Activity()
	last := max(act.DataHeard, act.DataSpoke)
	return last != 0 && now.Sub(last) < within
}

// guide returns the tunnel whose path t had best take. Only a primary is kept on
// a path that works, so a spare follows it if both go straight to one host.
func (t *tunnel) guide() *tunnel {
	p := t.peer.primary
	if p == nil || p.Quirks().SinglePath != t.Quirks().SinglePath || p.relayed() || t.relayed() {
		return t
	}
	if a, b := p.Path().Addr, t.Path().Addr; a == b || !t.Quirks().SinglePath && a.Addr() == b.Addr() {
		return p
	}
	return t
}

// peer is one overlay identity: the first address of a certificate.
type peer struct {
	addr netip.Addr
	// tunnels is in the order in which they were made or became primary.
	tunnels []*tunnel
	primary *tunnel
	// paths is what all its tunnels have found out about the ways to it.
	paths path.Record
	// time is the Time field of the last handshake that the peer proved to be its own.
	time     uint64
	attached []any
}

// table finds tunnels. Only lifecycle adds and removes them.
type table struct {
	peers map[netip.Addr]*peer
	// primaries holds each primary tunnel under every address of its certificate.
	primaries map[netip.Addr]*tunnel
	byLocal   map[wire.Index]*tunnel
	// byRemote needs the peer's underlay address to tell tunnels apart, since
	// peers choose their indexes independently.
	byRemote lookup[wire.Index]
	// byUnderlay holds the primaries that are not relayed.
	byUnderlay lookup[netip.AddrPort]
	// laneway counts the primaries whose peer runs Laneway.
	laneway  int
	asNebula bool
}

func newTable(asNebula bool) *table {
	return &table{
		asNebula:   asNebula,
		peers:      map[netip.Addr]*peer{},
		primaries:  map[netip.Addr]*tunnel{},
		byLocal:    map[wire.Index]*tunnel{},
		byRemote:   lookup[wire.Index]{},
		byUnderlay: lookup[netip.AddrPort]{},
	}
}

// find returns nil for a tunnel that has been removed.
func (tb *table) find(pt *plane.Tunnel) *tunnel {
	if t := tb.byLocal[pt.LocalIndex()]; t != nil && t.Tunnel == pt {
		return t
	}
	return nil
}

// tunnelsTo lists the tunnels of the peer that has an address. The slice is the caller's.
func (tb *table) tunnelsTo(addr netip.Addr) []*tunnel {
	if t := tb.primaries[addr]; t != nil {
		addr = t.peer.addr
	}
	if p := tb.peers[addr]; p != nil {
		return slices.Clone(p.tunnels)
	}
	return nil
}

// all lists every tunnel, in the order of the peers' addresses.
func (tb *table) all() []*tunnel {
	var all []*tunnel
	for _, addr := range sortedAddrs(tb.peers) {
		all = append(all, tb.peers[addr].tunnels...)
	}
	return all
}

func (tb *table) insert(t *tunnel) {
	addr := t.cert.Addrs[0]
	if tb.peers[addr] == nil {
		tb.peers[addr] = &peer{addr: addr}
	}
	t.table, t.peer, t.controller = tb, tb.peers[addr], Unwatched{}
	t.peer.tunnels = append(t.peer.tunnels, t)
	tb.byLocal[t.LocalIndex()] = t
	tb.byRemote.add(t.RemoteIndex(), t)
	t.Reconsider()
}

// setPrimary makes t, which may be nil, the tunnel that p is sent to on.
func (tb *table) setPrimary(p *peer, t *tunnel) {
	if old := p.primary; old != nil {
		if old.Laneway() {
			tb.laneway--
		}
		tb.byUnderlay.remove(old.Path().Addr, old)
		for _, addr := range old.cert.Addrs {
			if tb.primaries[addr] == old {
				delete(tb.primaries, addr)
			}
		}
	}
	if p.primary = t; t != nil {
		if t.Laneway() {
			tb.laneway++
		}
		tb.byUnderlay.add(t.Path().Addr, t)
		p.tunnels = append(without(p.tunnels, t), t)
		for _, addr := range t.cert.Addrs {
			tb.primaries[addr] = t
		}
	}
}

// delete ends a tunnel. If it was primary, SetPrimary must follow.
func (tb *table) delete(t *tunnel) {
	t.stage = gone
	delete(tb.byLocal, t.LocalIndex())
	tb.byRemote.remove(t.RemoteIndex(), t)
	if t.peer.tunnels = without(t.peer.tunnels, t); len(t.peer.tunnels) == 0 {
		delete(tb.peers, t.peer.addr)
	}
}

// lookup lists tunnels under a key that a few may share. Those with the zero key are left out.
type lookup[K comparable] map[K][]*tunnel

func (l lookup[K]) add(key K, t *tunnel) {
	var zero K
	if key != zero {
		l[key] = append(l[key], t)
	}
}

func (l lookup[K]) remove(key K, t *tunnel) {
	if l[key] = without(l[key], t); len(l[key]) == 0 {
		delete(l, key)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(v T) bool { return v == item })
}

// freeIndex draws an index that free accepts.
func freeIndex(rng *rand.Rand, free func(wire.Index) bool) wire.Index {
	for {
		if index := wire.Index(rng.Uint32()); index != 0 && free(index) {
			return index
		}
	}
}

// sortedAddrs keeps Go's map order out of everything that a Mesh does.
func sortedAddrs[V any](m map[netip.Addr]V) []netip.Addr {
	return slices.SortedFunc(maps.Keys(m), netip.Addr.Compare)
}

// markClosed follows the close of a tunnel that still receives.
func (t *tunnel) markClosed(now mono.Time) {
	t.stage = closing
	t.Closed(now)
}

// basePath returns the path that the tunnel's messages take. With a Laneway peer that need not be the primary path.
func (t *tunnel) basePath() plane.Path {
	if !t.Quirks().SinglePath {
		return t.Base().Path()
	}
	return t.Path()
}

// Sizes counts what a Table holds. Lookups are the entries of its indexes.
type Sizes struct{ Peers, LanewayPeers, Tunnels, Lookups int }

// Sizes returns them as they are now.
func (tb *table) Sizes() Sizes {
	return Sizes{len(tb.peers), tb.laneway, len(tb.byLocal), len(tb.primaries) + len(tb.byRemote) + len(tb.byUnderlay)}
}

// Peers lists every peer, in the order of their addresses.
func (tb *table) Peers() []*peer {
	return slices.SortedFunc(maps.Values(tb.peers), func(a, b *peer) int { return a.addr.Compare(b.addr) })
}

// Accept makes an unconfirmed tunnel live, and gives it its controller.
func (t *tunnel) Accept(controller PathController) {
	t.stage, t.controller, t.peer.time = live, controller, t.peerTime
}
