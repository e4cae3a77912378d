package policy

import (
	"maps"
	"slices"

	"laneway/internal/config"
)

// SectionSettings is the Section of Rules.Settings.
const SectionSettings Section = "settings"

// GroupSettings are those of the hosts in a group, or of all hosts if Group is empty.
type GroupSettings struct {
	Group string        `json:"group,omitempty"`
	Keys  config.Shared `json:"keys"`
}

// SettingsFor returns those of a host in some groups. Of two values for one key, the later holds.
func (r *Rules) SettingsFor(groups []string) config.Shared {
	all := config.Shared{}
	for _, g := range r.Settings {
		if g.Group == "" || slices.Contains(groups, g.Group) {
			maps.Copy(all, g.Keys)
		}
	}
	return all
}
