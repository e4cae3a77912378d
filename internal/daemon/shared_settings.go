package daemon

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/tun"
)

// sharedSettings is what has become of the settings that a member has from its fleet.
type sharedSettings struct {
	skipped config.Skipped
	// unfit says why none is in force: the host's own files have changed, and no longer go with them.
	unfit error
	// failedStart says why this process could not start with them.
	failedStart error
}

// takeSettings sets own from the host's files and the settings of its state. If it fails, own has the files alone.
func (m *membership) takeSettings(networks []netip.Prefix) error {
	file, skipped, err := m.file.With(m.state.Settings(), networks)
	if err == nil && !file.Config.Tun.Disabled {
		_, err = tun.OptionsFrom(file.Config.Tun, networks, 1).DeviceMTU()
	}
	if err != nil {
		file, skipped = m.file, config.Skipped{}
	}
	m.own, m.shared.skipped, m.shared.unfit = file.Config, skipped, err
	return err
}

// dropSettings is for a start that has failed, and reports whether there were any to blame. m may be nil.
func (m *membership) dropSettings(failure error) bool {
	if m == nil || len(m.state.Settings()) == 0 {
		return false
	}
	m.state, m.own, m.shared = m.state.WithoutSettings(), m.file.Config, sharedSettings{failedStart: failure}
	return true
}

func (m *membership) hasSettingsOf(other *membership) bool {
	return maps.Equal(m.state.Settings(), other.state.Settings())
}

func (c *inForce) describeSettings() protocol.Settings {
	m := c.member
	s := m.state.DescribeSettings()
	if s.State != protocol.SettingsApplied {
		return s
	}
	if m.shared.unfit != nil {
		s.State, s.Why = protocol.SettingsRefused, shorten(m.shared.unfit.Error())
	}
	s.Own, s.Unknown = m.shared.skipped.Own, m.shared.skipped.Unknown
	for _, key := range c.needRestart {
		if _, shared := m.state.Settings()[key]; shared && !slices.Contains(s.Own, key) {
			s.NeedRestart = append(s.NeedRestart, key)
		}
	}
	for _, failure := range c.turnedDown {
		if slices.ContainsFunc(m.state.Settings().Keys(), func(key string) bool { return sectionOf(key) == sectionOf(failure) && !slices.Contains(s.Own, key) }) {
			s.Failed = append(s.Failed, shorten(failure))
		}
	}
	return s
}

// sectionOf takes a key, or a message that begins with one.
func sectionOf(key string) string {
	section, _, _ := strings.Cut(key, ".")
	return section
}

// settingsStatus returns nil if the host has no settings from its fleet.
func (c *inForce) settingsStatus() *api.FleetSettings {
	s := c.describeSettings()
	if s.State == "" {
		return nil
	}
	status := &api.FleetSettings{State: string(s.State), Why: s.Why, Keys: c.member.state.Settings(), Own: s.Own, Unknown: s.Unknown}
	if failure := c.member.shared.failedStart; failure != nil && len(s.NeedRestart) > 0 {
		status.StartError = failure.Error()
	}
	return status
}

func (f *follower) Settings() protocol.Settings { return f.current.Load().describeSettings() }

func (f *follower) AnyAnswers(ctx context.Context, peers []netip.Addr) bool {
	answers := make(chan bool, len(peers))
	answered := func(r lanes.PingResult) bool { return !r.Lost }
	_ = f.parts.control.call(ctx, func(now mono.Time) { // it fails only if ctx has ended, or will
		for _, peer := range peers {
			f.parts.mesh.Ping(peer, now, func(results []lanes.PingResult, _ error) { answers <- slices.ContainsFunc(results, answered) })
		}
	})
	for range peers {
		select {
		case yes := <-answers:
			if yes {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return false
}
