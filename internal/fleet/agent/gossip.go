package agent

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

// sendBatch is the most messages that wait for the inbox to be read.
const sendBatch = 256

// role returns the host's part in the gossip. The policy's lighthouses are the fleet's, and the configuration may add some of the host's own.
func (s *State) role(cfg *config.Config, id *pki.Identity) gossip.Role {
	var named []netip.Addr
	for _, l := range s.Policy.Rules.Lighthouses {
		named = append(named, l.Addr)
	}
	all := slices.DeleteFunc(slices.Concat(named, cfg.Lighthouse.Hosts), id.IsOwn)
	slices.SortFunc(all, netip.Addr.Compare)
	role := gossip.Role{Own: id.Addrs(), Lighthouses: slices.Compact(all), IsLighthouse: slices.ContainsFunc(named, id.IsOwn), Blank: s.blank, AdmitUnconfirmed: cfg.Fleet.AdmitUnconfirmed}
	if role.Required = role.Lighthouses; len(named) > 0 {
		role.Required = slices.DeleteFunc(named, func(a netip.Addr) bool { return id.IsOwn(a) || slices.Contains(s.Policy.RevokedLighthouses, a) })
	}
	return role
}

// gossip drives a gossip.Node, and the gate by it, until ctx ends.
func (a *Agent) gossip(ctx context.Context) {
	state, _, _ := a.Daemon.InForce()
	node := gossip.New(state.Policy, a.Gate.Freshness(), a.Daemon.Peers, time.Now())
	timer, retry := time.NewTimer(0), time.NewTimer(0)
	var unsent []gossip.Message
	flush := func() {
		if len(unsent) > 0 {
			a.Daemon.Send(ctx, unsent)
			unsent = nil
		}
	}
	for {
		if node.Freshness() == gossip.Confirmed {
			a.caughtUp(ctx)
		}
		a.updateNode(node)
		// Each Send waits for a turn of the daemon's control loop, and all of a site's hosts may be waiting for an answer.
		if len(unsent) >= sendBatch || len(a.inbox) == 0 {
			flush()
		}
		timer.Reset(time.Until(node.Deadline()))
		var out gossip.Output
		select {
		case m := <-a.inbox:
			if m.Body == nil {
				out = node.Met(m.Peer)
			} else {
				out = node.Handle(m, time.Now())
			}
		case lighthouse := <-a.pinged:
			node.Pinged(lighthouse, time.Now())
		case <-timer.C:
			unsent = append(unsent, node.Tick(time.Now()).Send...)
			flush()
		case <-a.synced:
			node.Confirm()
		case <-retry.C: // the cause may have gone, and no peer sends it twice
			state, _, _ := a.Daemon.InForce()
			out.Fetched = state.newerRefused()
			retry.Reset(protocol.PollTime)
		case <-ctx.Done():
			return
		}
		unsent = append(unsent, out.Send...)
		if out.Unreadable != nil {
			a.note(&a.status.Refused, out.Unreadable, "What the fleet has sent is refused")
		}
		if p := cmp.Or(out.Fetched, out.Rival); p != nil {
			_, _ = a.take(ctx, &protocol.Update{Policy: p.Bytes}, nil) // updateNode reads the outcome
			if state, _, _ := a.Daemon.InForce(); state.Policy.Header != p.Header && state.Policy.Serial <= p.Serial {
				a.stray.Store(p)
			}
		}
	}
}

// updateNode tells the node what is in force, and sets the gate and the status from what it knows.
func (a *Agent) updateNode(node *gossip.Node) {
	state, cfg, id := a.Daemon.InForce()
	role := state.role(cfg, id)
	role.ShutOut = a.shutOut.Load()
	role.Blank = role.Blank || len(state.Policy.Quorum) > 0 && !a.notACopy.Load() // or it would vote with what it had long ago
	node.SetRole(role)
	if state.Policy.Serial > node.Serial() {
		node.Adopt(state.Policy, time.Now())
	}
	if p := state.newerRefused(); p != nil {
		node.Refuse(p.Serial)
	}
	a.signpost.Store(newSignpost(state.Policy, id))
	a.Gate.follow(node, role.Lighthouses)

	a.mu.Lock()
	defer a.mu.Unlock()
	was := a.status.Freshness
	a.status.Freshness, a.status.Holds, a.status.Awaited, a.status.Lacks = node.Freshness(), node.Holds(), node.Awaited(), node.Lacks()
	switch node.Freshness() {
	case was, gossip.Starting:
	case gossip.Waiting, gossip.Unconfirmed:
		a.Log.Warn("Neither the authority nor a lighthouse has confirmed that this host has the newest policy",
			"serial", state.Policy.Serial, "admits_peers", !node.Holds(), "waits_for", a.status.Awaited)
	case gossip.Confirmed:
		a.storeSoon() // over a file that could not be read
	}
}
