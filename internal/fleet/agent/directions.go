package agent

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

const (
	// directionsGap is how often a host that is cut off asks its lighthouses for directions.
	directionsGap = 4 * time.Second
	// directionsRate bounds the signatures that a host checks in a second for those who ask.
	directionsRate = 200
)

// Direct takes the directions of a host that has no tunnel to this one, and does not block. It returns this host's, if those differ.
func (a *Agent) Direct(theirs []byte) []byte {
	p := a.inForce.Load()
	if p == nil || !p.Key.Named(theirs) || bytes.Equal(theirs, p.Directions) || !a.directing.Allow() {
		return nil
	}
	if _, err := policy.OpenDirections(theirs, p.Key); err != nil {
		return nil
	}
	return p.Directions
}

// seekDirections asks for them, until ctx ends, whenever neither the authority nor gossip can bring a policy.
func (a *Agent) seekDirections(ctx context.Context) {
	for {
		select {
		case <-time.After(directionsGap):
		case <-ctx.Done():
			return
		}
		status := a.Status()
		if !isUnreachable(status.Authority) {
			continue
		}
		state, cfg, id := a.Daemon.InForce()
		peers := a.Daemon.Peers()
		if !status.Holds && slices.ContainsFunc(peers, state.Policy.Rules.IsLighthouse) {
			continue
		}
		found := state.ask(ctx, cfg, func(addr netip.Addr) bool { return id.IsOwn(addr) || slices.Contains(peers, addr) })
		if len(found.Authorities) > 0 {
			a.directed.Store(&found.Authorities)
		}
		if found.Grants.Merge(state.directedGrants); len(found.Grants) > 0 && !reflect.DeepEqual(found.Grants, state.directedGrants) {
			a.amend(ctx, func(now *State) *State {
				next := *now
				next.directedGrants = found.Grants
				return &next
			})
		}
	}
}

// isUnreachable reports whether a request has failed with no word from an authority.
func isUnreachable(err error) bool {
	_, answered := errors.AsType[*protocol.Refusal](err)
	return err != nil && !answered
}

// ask returns the directions of the lighthouses, but for some, without the authorities that the host knows of.
func (s *State) ask(ctx context.Context, cfg *config.Config, except func(netip.Addr) bool) policy.Directions {
	var remotes []config.HostPort
	for _, l := range s.Policy.Rules.Lighthouses {
		if !except(l.Addr) && s.Policy.Directions != nil {
			remotes = append(remotes, l.Remotes...)
		}
	}
	var unknown []config.HostPort
	found := s.dialer(cfg, nil).Ask(ctx, remotes, s.Policy.Directions)
	for _, address := range found.Authorities {
		if !slices.Contains(unknown, address) && !slices.Contains(s.authorities(cfg), address) {
			unknown = append(unknown, address)
		}
	}
	found.Authorities = unknown
	return found
}
