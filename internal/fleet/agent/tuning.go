package agent

import (
	"fmt"
	"maps"

	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
)

// maxWhy keeps a report within protocol.MaxRequest.
const maxWhy = 400

// tuning is where a host stands with the settings in the shared rules. They come into force apart
// from the rest of a policy, so that refusing or undoing them leaves a revocation in force.
type tuning struct {
	// InForce is on trial while it differs from Proven, under which the host is known to have kept in touch.
	InForce config.Shared `json:"in_force,omitempty"`
	Proven  config.Shared `json:"proven,omitempty"`
	// Rejected is not tried again for as long as the policy has it. It may be nil.
	Rejected *rejection `json:"rejected,omitempty"`
}

type rejection struct {
	Digest string                 `json:"digest"`
	State  protocol.SettingsState `json:"state"` // refused or undone
	Why    string                 `json:"why"`
}

func (t *tuning) onTrial() bool { return !maps.Equal(t.InForce, t.Proven) }

func (t *tuning) rejects(s config.Shared) bool {
	return t.Rejected != nil && t.Rejected.Digest == s.Digest()
}

// undone returns to the proven settings, and will try those that were in force again.
func (t *tuning) undone() *tuning { return &tuning{InForce: t.Proven, Proven: t.Proven} }

// reread is for a host that has read its own files again, which may now go with the settings that it has refused.
func (t *tuning) reread() *tuning {
	if t.Rejected != nil && t.Rejected.State == protocol.SettingsRefused {
		return t.undone()
	}
	return t
}

// rejecting returns to the proven settings, and will not try s again.
func (t *tuning) rejecting(s config.Shared, state protocol.SettingsState, why string) *tuning {
	next := t.undone()
	next.Rejected = &rejection{s.Digest(), state, fmt.Sprintf("%.*s", maxWhy, why)}
	return next
}

// Settings returns those that the host is to run with.
func (s *State) Settings() config.Shared { return s.tuning.InForce }

// WithoutSettings is for a host that cannot start with them. It tries them again once it runs.
func (s *State) WithoutSettings() *State { return s.tuned(&tuning{}) }

func (s *State) tuned(t *tuning) *State {
	next := *s
	next.tuning = t
	return &next
}

// startingWithWanted is for a host that has no record of its settings. It need not restart for any.
func (s *State) startingWithWanted() *State { return s.tuned(&tuning{InForce: s.wantedSettings()}) }

// wantedSettings returns those that the policy has for the host.
func (s *State) wantedSettings() config.Shared {
	var groups []string
	for _, c := range s.certs {
		groups = append(groups, c.Groups()...)
	}
	return s.Policy.Rules.SettingsFor(groups)
}

// DescribeSettings leaves the lists of keys to the daemon.
func (s *State) DescribeSettings() protocol.Settings {
	t, wanted := s.tuning, s.wantedSettings()
	described := protocol.Settings{Digest: wanted.Digest()}
	switch {
	case t.rejects(wanted):
		described.State, described.Why = t.Rejected.State, t.Rejected.Why
	case t.onTrial() || !maps.Equal(t.InForce, wanted):
		described.State = protocol.SettingsTrying
	case len(wanted) > 0:
		described.State = protocol.SettingsApplied
	}
	return described
}
