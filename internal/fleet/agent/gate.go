package agent

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/fleet/gossip"
	"laneway/internal/pki"
)

var errHeld = errors.New("this host admits only lighthouses until it has the fleet's newest policy")

// Gate refuses new tunnels while a host may lack a revocation. It outlasts an agent, and tells the next
// what the host knew. The zero Gate is that of a host which is starting, and admits nobody.
type Gate struct {
	mu          sync.Mutex
	freshness   gossip.Freshness // it is open above Waiting
	lighthouses []netip.Addr     // which pass even so
	// listens lets the others make tunnels too; see gossip.Node.Listens.
	listens bool
	// sealed says that there may be such tunnels. It is set with listens, and holds until the host no longer waits.
	sealed atomic.Bool
}

// NewGate returns the gate of a host that knows so much.
func NewGate(freshness gossip.Freshness) *Gate { return &Gate{freshness: freshness} }

// InheritGate is NewGate for a process that takes over the tunnels of one which had state.
func InheritGate(freshness gossip.Freshness, state *State) *Gate {
	g := NewGate(freshness)
	g.sealed.Store(freshness == gossip.Waiting && state.isLighthouse() && len(state.Policy.Quorum) > 0)
	return g
}

// Freshness is what a new agent or process starts from.
func (g *Gate) Freshness() gossip.Freshness {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.freshness
}

func (g *Gate) follow(node *gossip.Node, lighthouses []netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.freshness, g.lighthouses = node.Freshness(), lighthouses; node.Holds() {
		g.freshness = min(g.freshness, gossip.Waiting)
	}
	g.listens = node.Listens()
	g.sealed.Store(g.listens || g.sealed.Load() && node.Freshness() <= gossip.Waiting)
}

// Admit is for pki.Material.
func (g *Gate) Admit(p *pki.Peer) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.freshness <= gossip.Waiting && !g.listens && !g.hasLighthouse(p.Addrs) {
		return errHeld
	}
	return nil
}

// Carries reports whether a peer that has a tunnel may have flows too.
func (g *Gate) Carries(addrs []netip.Addr) bool {
	if !g.sealed.Load() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hasLighthouse(addrs)
}

func (g *Gate) hasLighthouse(addrs []netip.Addr) bool {
	return slices.ContainsFunc(addrs, func(a netip.Addr) bool { return slices.Contains(g.lighthouses, a) })
}
