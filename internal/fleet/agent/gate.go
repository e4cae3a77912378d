package agent

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"

	"laneway/internal/pki"
)

var errHeld = errors.New("this host admits only lighthouses while it fetches the fleet's newest policy")

// Gate refuses new tunnels while a host may lack a revocation. The zero Gate is open.
type Gate struct{ only atomic.Pointer[[]netip.Addr] }

// Close admits only the hosts at some overlay addresses.
func (g *Gate) Close(except []netip.Addr) { g.only.Store(&except) }

// Open admits all.
func (g *Gate) Open() { g.only.Store(nil) }

func (g *Gate) closed() bool { return g.only.Load() != nil }

// Admit is for pki.Material.
func (g *Gate) Admit(p *pki.Peer) error {
	if only := g.only.Load(); only != nil && !slices.ContainsFunc(p.Addrs, func(a netip.Addr) bool { return slices.Contains(*only, a) }) {
		return errHeld
	}
	return nil
}
