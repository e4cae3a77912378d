package agent

import (
	"errors"
	"net/netip"
	"slices"
	"sync"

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
}

// NewGate returns the gate of a host that knows so much.
func NewGate(freshness gossip.Freshness) *Gate { return &Gate{freshness: freshness} }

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
}

// Admit is for pki.Material.
func (g *Gate) Admit(p *pki.Peer) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.freshness <= gossip.Waiting && !slices.ContainsFunc(p.Addrs, func(a netip.Addr) bool { return slices.Contains(g.lighthouses, a) }) {
		return errHeld
	}
	return nil
}
