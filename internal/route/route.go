// Package route decides which peer an outbound packet is sent to.
package route

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"laneway/internal/config"
	"laneway/internal/packet"
)

// Table maps destinations to peers. It never changes, so any number of threads
// may read it; a reload or a change of the system's routes makes a new one.
type Table struct {
	overlay       []netip.Prefix
	ignored       []netip.Addr
	dropMulticast bool
	routes        bart.Table[*gateways]
	// standIns has, for each gateway, those with which it shares a route.
	standIns map[netip.Addr][]netip.Addr
	losses   map[netip.Addr]loss
}

// New builds the table of a host whose certificate lists the given networks.
// system holds the routes adopted from the kernel's table. Of routes with equal
// prefixes the last wins, and the system's come after the configured ones.
func New(networks []netip.Prefix, tun config.Tun, system []config.UnsafeRoute) *Table {
	t := &Table{overlay: slices.Clone(networks), dropMulticast: tun.DropMulticast, standIns: map[netip.Addr][]netip.Addr{}}
	for _, n := range networks {
		t.ignored = append(t.ignored, n.Addr())
		// Linux takes the broadcast address for no host's. A /31 has two hosts and no such address (RFC 3021).
		if n.Addr().Is4() && n.Bits() < 31 {
			t.ignored = append(t.ignored, broadcast(n))
		}
	}
	for _, r := range slices.Concat(tun.UnsafeRoutes, system) {
		if len(r.Via) > 0 {
			t.routes.Insert(r.Prefix, newGateways(r.Via))
		}
		for _, g := range r.Via {
			for _, other := range r.Via {
				if other.Addr != g.Addr && !slices.Contains(t.standIns[g.Addr], other.Addr) {
					t.standIns[g.Addr] = append(t.standIns[g.Addr], other.Addr)
				}
			}
		}
	}
	return t
}

// Lookup returns the overlay address of the peer that carries f: the
// destination itself if it lies in the overlay, and otherwise a gateway of the
// longest matching route. others are that route's remaining gateways, to be
// used while via has no tunnel; the caller must not modify them.
func (t *Table) Lookup(f *packet.Flow) (via netip.Addr, others []netip.Addr, ok bool) {
	dst := f.DstAddr()
	if t.ignores(dst) {
		return netip.Addr{}, nil, false
	}
	for _, n := range t.overlay {
		if n.Contains(dst) {
			return dst, nil, true
		}
	}
	g, ok := t.routes.Lookup(dst)
	if !ok {
		return netip.Addr{}, nil, false
	}
	via, others = g.pick(f)
	if len(t.losses) > 0 {
		via, others = t.avoidLosses(dst, via, others)
	}
	return via, others, true
}

// SharesRoute reports whether a peer is one of several gateways of some route. A nil Table has none.
func (t *Table) SharesRoute(peer netip.Addr) bool { return len(t.StandIns(peer)) > 0 }

// StandIns returns the other gateways of a peer's routes. The caller must not modify them.
func (t *Table) StandIns(peer netip.Addr) []netip.Addr {
	if t == nil {
		return nil
	}
	return t.standIns[peer]
}

// Ignores reports whether f goes to this host's own address, or is a broadcast,
// or a multicast that the configuration drops. Lookup fails for such a flow, but
// unlike one with no route it earns no reject.
func (t *Table) Ignores(f *packet.Flow) bool { return t.ignores(f.DstAddr()) }

func (t *Table) ignores(dst netip.Addr) bool {
	return slices.Contains(t.ignored, dst) || t.dropMulticast && dst.IsMulticast()
}

func broadcast(n netip.Prefix) netip.Addr {
	a := n.Addr().As4()
	binary.BigEndian.PutUint32(a[:], binary.BigEndian.Uint32(a[:])|^uint32(0)>>n.Bits())
	return netip.AddrFrom4(a)
}

// gateways are the next hops of one route.
type gateways struct {
	ring []netip.Addr // the list twice, so "all but one" is always a subslice
	ends []uint64     // running total of the weights
}

func newGateways(via []config.Gateway) *gateways {
	g := new(gateways)
	var total uint64
	for _, gw := range via {
		total += uint64(gw.Weight)
		g.ring, g.ends = append(g.ring, gw.Addr), append(g.ends, total)
	}
	g.ring = slices.Repeat(g.ring, 2)
	return g
}

func (g *gateways) pick(f *packet.Flow) (netip.Addr, []netip.Addr) {
	n := len(g.ends)
	if n == 1 {
		return g.ring[0], nil
	}
	point, _ := bits.Mul64(spread(f), g.ends[n-1])
	i, _ := slices.BinarySearch(g.ends, point+1)
	return g.ring[i], g.ring[i+1 : i+n : i+n]
}

// spread hashes a flow. It has no seed, so a flow keeps its gateway, and any
// NAT state there, across reloads and restarts.
func spread(f *packet.Flow) uint64 {
	be := binary.BigEndian
	var h uint64
	for _, word := range [...]uint64{be.Uint64(f.Src[8:]), be.Uint64(f.Dst[8:]), uint64(f.SrcPort)<<16 | uint64(f.DstPort)} {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		h ^= h >> 32
	}
	return h * 0xd6e8feb86659fd93
}
