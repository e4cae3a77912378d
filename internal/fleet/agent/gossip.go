package agent

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

// Lighthouses returns those of the configuration and the policy, but for this host.
func (s *State) Lighthouses(cfg *config.Config, id *pki.Identity) []netip.Addr {
	addrs := slices.Clone(cfg.Lighthouse.Hosts)
	for _, l := range s.Policy.Rules.Lighthouses { // which a lighthouse's configuration lacks
		if !slices.Contains(addrs, l.Addr) {
			addrs = append(addrs, l.Addr)
		}
	}
	return slices.DeleteFunc(addrs, id.IsOwn)
}

// gossip drives a gossip.Node, and the gate by it, until ctx ends.
func (a *Agent) gossip(ctx context.Context) {
	state, _, _ := a.Daemon.InForce()
	node := gossip.New(state.Policy, a.Status().Freshness, time.Now())
	timer := time.NewTimer(0)
	for {
		a.updateNode(node)
		timer.Reset(time.Until(node.Deadline()))
		var out gossip.Output
		select {
		case m := <-a.inbox:
			if m.Body == nil {
				out = node.Met(m.Peer)
			} else {
				out = node.Handle(m, time.Now())
			}
		case <-timer.C:
			out = node.Tick(time.Now())
		case <-a.synced:
			node.Confirm()
		case <-ctx.Done():
			return
		}
		if len(out.Send) > 0 {
			a.Daemon.Send(ctx, out.Send)
		}
		if out.Unreadable != nil {
			a.note(&a.status.Refused, out.Unreadable, "What the fleet has sent is refused")
		}
		if out.Fetched != nil && a.take(ctx, &protocol.Update{Policy: out.Fetched.Bytes}) != nil {
			node.Refuse(out.Fetched.Serial)
		}
	}
}

// updateNode tells the node what is in force, and sets the gate and the status from what it knows.
func (a *Agent) updateNode(node *gossip.Node) {
	state, cfg, id := a.Daemon.InForce()
	lighthouses := state.Lighthouses(cfg, id)
	node.SetLighthouses(lighthouses)
	if state.Policy.Serial > node.Serial() {
		node.Adopt(state.Policy, a.Daemon.Peers(), time.Now())
	}
	if node.Holds() {
		a.Gate.Close(lighthouses)
	} else {
		a.Gate.Open()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if node.Freshness() == gossip.Unconfirmed && a.status.Freshness != gossip.Unconfirmed {
		a.Log.Warn("Neither the authority nor a lighthouse has given this host the newest policy", "serial", state.Policy.Serial, "admits_peers", !node.Holds())
	}
	a.status.Freshness = node.Freshness()
}
