package daemon

import (
	"context"
	"fmt"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/handover"
	"laneway/internal/upgrade"
)

// memory is what a running daemon knows of whom it must refuse, and its files and its disk may
// lack. A reload and an upgrade start from it. It is empty at any other start.
type memory struct {
	blocklists config.FolderBlocklists
	fleet      *agent.State
	gate       *agent.Gate
	history    *history
	// reported stands in for fleet and gate after a predecessor that hands over neither. It is from that one's status.
	reported *api.Fleet
}

func (c *inForce) memory() memory {
	m := memory{blocklists: c.blocklists, history: c.history}
	if c.member != nil {
		m.fleet, m.gate = c.member.state, c.member.gate
	} else if c.left != nil {
		m.fleet = c.left.state
	}
	return m
}

func (m memory) fleetToHandOver() *handover.Fleet {
	if m.fleet == nil {
		return nil
	}
	f := &handover.Fleet{State: m.fleet.Encode()}
	if m.gate != nil {
		f.Freshness = uint8(m.gate.Freshness())
	}
	return f
}

func inheritMemory(ctx context.Context, setup *handover.Setup) (memory, error) {
	if setup.Fleet == nil { // 0.2.0 takes no policy while it waits for its successor, so its status stays true
		m := memory{blocklists: setup.Blocklists, reported: new(api.Fleet)}
		if s, err := api.NewClient(socketPathOf(setup.Descriptors.API)).Query(ctx, api.Query{NoPeers: true}); err == nil && s.Host.Fleet != nil {
			m.reported = s.Host.Fleet
		}
		return m, nil
	}
	state, err := agent.Decode(setup.Fleet.State)
	if err != nil {
		return memory{}, fmt.Errorf("the fleet's state that was handed over: %w", err)
	}
	return memory{blocklists: setup.Blocklists, fleet: state, gate: agent.InheritGate(gossip.Freshness(setup.Fleet.Freshness), state)}, nil
}

// gateFor returns the gate of a host that now has state.
func (m memory) gateFor(state *agent.State) *agent.Gate {
	switch {
	case m.reported != nil:
		return agent.NewGate(freshnessAfter(m.reported, state.Policy.Serial))
	case m.gate == nil || !state.SameFleet(m.fleet):
		return agent.NewGate(gossip.Starting)
	}
	return m.gate
}

// freshnessAfter lets a successor admit whom 0.2.0 did. It confirms nobody else by that, as 0.2.0 takes a stale lighthouse's word.
func freshnessAfter(was *api.Fleet, serial uint64) gossip.Freshness {
	if was.Freshness == api.Confirmed && was.UpdateError == "" && was.Serial == serial {
		return gossip.Unconfirmed
	}
	return gossip.Waiting
}

// checkFleetSource refuses a successor that would admit a host which the fleet has revoked.
func (c *inForce) checkFleetSource(s *upgrade.Successor) error {
	switch {
	case c.memory().fleet == nil || s.Fleet == upgrade.FleetFromSetup:
	case c.member == nil || s.Fleet == upgrade.FleetUnknown:
		return fmt.Errorf("version %s would drop the fleet's revocations: install a later one, or else put the output of 'laneway fleet export NAME' in fleet.yml, and restart", s.Release)
	case !c.member.state.IsStored(c.member.dir):
		return fmt.Errorf("version %s would go back to an older policy, as %s lacks the one in force: see 'laneway status'", s.Release, agent.StoredAt(c.member.dir))
	}
	return nil
}
