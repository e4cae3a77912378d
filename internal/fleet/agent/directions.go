package agent

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

const (
	// directionsGap is how often a host that is cut off asks its lighthouses for directions.
	directionsGap = 4 * time.Second
	// directionsRate bounds the signatures that a host checks in a second for those who ask.
	directionsRate = 200
)

// signpost is what a host tells those that ask for directions.
type signpost struct {
	key        policy.Key
	directions []byte
}

func newSignpost(p *policy.Signed, id *pki.Identity) *signpost {
	var own netip.Addr
	for _, l := range p.Rules.Lighthouses {
		if id.IsOwn(l.Addr) {
			own = l.Addr
		}
	}
	return &signpost{p.Key, p.DirectionsAt(own)}
}

// Direct takes the query of a host that has no tunnel to this one, and does not block. It returns this host's directions, if those are news.
func (a *Agent) Direct(query []byte) []byte {
	s := a.signpost.Load()
	if s == nil || s.directions == nil || !s.key.Named(query) || bytes.Equal(query, s.directions) || !a.directing.Allow() || !s.key.Accepts(query) {
		return nil
	}
	return s.directions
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
		if !isUnreachable(status.Authority) && !protocol.HasStatus(status.Authority, http.StatusServiceUnavailable) {
			continue
		}
		state, cfg, id := a.Daemon.InForce()
		peers := a.Daemon.Peers()
		if !status.Holds && slices.ContainsFunc(peers, state.Policy.Rules.IsLighthouse) {
			continue
		}
		found := state.ask(ctx, cfg, a.Network, func(addr netip.Addr) bool { return id.IsOwn(addr) || slices.Contains(peers, addr) })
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
func (s *State) ask(ctx context.Context, cfg *config.Config, network protocol.Network, except func(netip.Addr) bool) policy.Directions {
	var queries []protocol.Query
	for _, l := range s.Policy.Rules.Lighthouses {
		if except(l.Addr) {
			continue
		}
		for _, at := range l.Remotes {
			queries = append(queries, protocol.Query{At: at, Shown: s.Policy.Query(l.Addr)})
		}
	}
	var unknown []config.HostPort
	found := s.dialer(cfg, network, nil).Ask(ctx, queries)
	for _, address := range found.Authorities {
		if !slices.Contains(unknown, address) && !slices.Contains(s.authorities(cfg), address) {
			unknown = append(unknown, address)
		}
	}
	found.Authorities = unknown
	return found
}
