package agent

import (
	"context"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
)

// maxKept bounds State.kept, at about the length of the longest blocklist. The oldest entries go first.
const maxKept = 1 << 16

// Revoked returns every fingerprint that the fleet is known to have blocked.
func (s *State) Revoked() []string { return slices.Concat(s.kept, s.Policy.Blocklist) }

// Expels is for pki.Material.
func (s *State) Expels(c cert.Certificate) bool {
	p := s.newerRefused()
	return s.Policy.ExpelsDespite(c, s.directedGrants) || p != nil && p.ExpelsDespite(c, s.directedGrants) || s.Policy.HasLost(c, s.keptGrants, s.directedGrants)
}

// keepingGrantsOf is for a state whose policy has replaced one that the authority has not seen.
func (s *State) keepingGrantsOf(replaced *policy.Signed) *State {
	next := *s
	next.keptGrants = s.Policy.Grants.Missing(s.keptGrants, replaced.Grants)
	return &next
}

// newerRefused returns nil once the policy in force has caught up.
func (s *State) newerRefused() *policy.Signed {
	if s.refused == nil || s.refused.Serial <= s.Policy.Serial {
		return nil
	}
	return s.refused
}

// withRevocationsOf is for a policy that the host cannot use whole. It returns s itself if that has them.
func (s *State) withRevocationsOf(p *policy.Signed) *State {
	if s = s.revoking(p.Blocklist); s.refused != nil && s.refused.Serial >= p.Serial {
		return s
	}
	next := *s
	next.refused = p
	return &next
}

// OnlyRevokesMore reports whether s has the policy and certificates of before.
func (s *State) OnlyRevokesMore(before *State) bool {
	return s.Policy == before.Policy && slices.Equal(s.certs, before.certs)
}

// revoking returns s itself unless one of the fingerprints is new.
func (s *State) revoking(fingerprints []string) *State {
	seen := map[string]bool{}
	kept := slices.DeleteFunc(slices.Concat(s.kept, fingerprints), func(f string) bool {
		if _, listed := slices.BinarySearch(s.Policy.Blocklist, f); listed || seen[f] {
			return true
		}
		seen[f] = true
		return false
	})
	if len(kept) == len(s.kept) {
		return s
	}
	next := *s
	next.kept = slices.Clone(kept[max(0, len(kept)-maxKept):])
	return &next
}

// withPolicy takes the newer of p and s's own, and keeps what either blocks. It returns s itself if p adds nothing.
func (s *State) withPolicy(p *policy.Signed) *State {
	if p.Serial <= s.Policy.Serial {
		return s.revoking(p.Blocklist)
	}
	next := *s
	next.Policy, next.kept = p, nil
	return next.revoking(s.Revoked())
}

func (a *Agent) dropKeptGrants(ctx context.Context) {
	if state, _, _ := a.Daemon.InForce(); len(state.keptGrants) > 0 {
		a.amend(ctx, func(now *State) *State {
			next := *now
			next.keptGrants = nil
			return &next
		})
	}
}
