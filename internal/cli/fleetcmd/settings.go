package fleetcmd

import (
	"maps"
	"slices"
	"strings"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
)

// settingsCell sums up a host's settings, which may be nil, for a table.
func settingsCell(s *protocol.Settings) string {
	switch {
	case s == nil:
		return ""
	case len(s.Failed) > 0:
		return "failed"
	case len(s.NeedRestart) > 0:
		return "needs restart"
	case len(s.Own)+len(s.Unknown) > 0:
		return "differs"
	}
	return strings.ReplaceAll(string(s.State), "_", " ")
}

// departures lists the ways in which a host does not run with the settings that the rules have for it. s may be nil.
func departures(s *protocol.Settings) (ways []string) {
	if s == nil {
		return nil
	}
	switch s.State {
	case protocol.SettingsUndone:
		return []string{"Has undone the settings, as with them " + s.Why}
	case protocol.SettingsRefused:
		return []string{"Has refused the settings (" + s.Why + ")"}
	case protocol.SettingsTrying, admin.SettingsPending:
		return []string{"Has yet to confirm the settings"}
	case admin.SettingsNotApplied:
		return []string{"Does not apply settings, as it runs Nebula, has not joined or is too old"}
	case protocol.SettingsApplied:
	}
	for what, keys := range map[string][]string{"Has its own ": s.Own, "Is too old for ": s.Unknown, "Needs a restart for ": s.NeedRestart, "Has failed at ": s.Failed} {
		for _, key := range keys {
			ways = append(ways, what+key)
		}
	}
	return ways
}

// listSettings has a line for each departure, which names up to limit hosts.
func (f *fleet) listSettings(hosts []admin.HostStatus, limit int) {
	names := map[string][]string{}
	for _, h := range hosts {
		for _, way := range departures(h.Settings) {
			names[way] = append(names[way], h.Name)
		}
	}
	for _, way := range slices.Sorted(maps.Keys(names)) {
		f.say("%s: %s.", way, someOf(names[way], limit))
	}
}
