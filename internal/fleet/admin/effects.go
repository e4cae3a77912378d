package admin

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/diff"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

// RulesChange says what a file of shared rules changes. "fleet policy --json" prints it, and its lists are never null.
type RulesChange struct {
	Diff     string   `json:"diff"` // of the text, in unified form
	Effects  []Effect `json:"effects"`
	Touched  []string `json:"touched"` // the hosts of all the effects
	Warnings []string `json:"warnings"`

	Head int64 `json:"-"` // for AwaitPublished
	// Trying has the IDs of the online hosts whose settings change.
	Trying []string `json:"-"`
}

// Effect is one change, with the joined hosts that get it.
type Effect struct {
	Change
	Hosts []string `json:"hosts"`
}

// Change is of a setting, whose value is empty where it is not set, or else of the parts below.
type Change struct {
	What         string `json:"what"`
	From         string `json:"from,omitempty"`
	To           string `json:"to,omitempty"`
	NeedsRestart bool   `json:"needs_restart,omitempty"`
}

// The parts of the rules that are not settings.
const (
	firewallPart   = "firewall rules"
	trunksPart     = "caps in trunks"
	identitiesPart = "identities that may join"
	networkPart    = "lighthouses, relays or other parts that all hosts share"
)

// IsSetting reports whether What is a key.
func (c Change) IsSetting() bool {
	return !slices.Contains([]string{firewallPart, trunksPart, identitiesPart, networkPart}, c.What)
}

// changesFor compares two sets of rules for a host with some groups.
func changesFor(old, next *policy.Rules, groups []string) (changes []Change) {
	rest := func(r policy.Rules) policy.Rules {
		r.Text, r.Changed, r.Firewall, r.Settings, r.Trunks, r.Identities = "", time.Time{}, nil, nil, nil, nil
		return r
	}
	if !reflect.DeepEqual(rest(*old), rest(*next)) {
		changes = append(changes, Change{What: networkPart})
	}
	if !reflect.DeepEqual(old.For(groups), next.For(groups)) {
		changes = append(changes, Change{What: firewallPart})
	}
	if !reflect.DeepEqual(old.CapsOn(groups), next.CapsOn(groups)) {
		changes = append(changes, Change{What: trunksPart})
	}
	from, to := old.SettingsFor(groups), next.SettingsFor(groups)
	both := maps.Clone(from)
	maps.Copy(both, to)
	for _, key := range both.Keys() {
		if from[key] != to[key] {
			changes = append(changes, Change{key, from[key], to[key], config.NeedsRestart(key)})
		}
	}
	return changes
}

// describeChange leaves out the hosts that no policy reaches.
func describeChange(tx *store.Tx, old, next *policy.Rules) (*RulesChange, error) {
	hosts, hostsErr := tx.HostsInUse()
	reports, reportsErr := tx.Reports(time.Now())
	warnings, err := unknownGroups(tx, next)
	if err := cmp.Or(hostsErr, reportsErr, err); err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h *store.Host) bool { return h.ShutOut() || h.Membership == nil })
	slices.SortFunc(hosts, func(a, b *store.Host) int { return units.CompareNames(a.Current.Name, b.Current.Name) })
	c := &RulesChange{Diff: diffOf(old, next), Effects: []Effect{}, Touched: []string{}, Warnings: append([]string{}, warnings...)}
	byGroups, byChange := map[string][]Change{}, map[Change][]string{}
	for _, h := range hosts {
		groups := fmt.Sprintf("%q", h.Current.Groups)
		changes, known := byGroups[groups]
		if !known {
			changes = changesFor(old, next, h.Current.Groups)
			byGroups[groups], c.Warnings = changes, append(c.Warnings, conflicts(next, h)...)
		}
		for _, change := range changes {
			byChange[change] = append(byChange[change], h.Current.Name)
		}
		if len(changes) > 0 {
			c.Touched = append(c.Touched, h.Current.Name)
		}
		if r := reports[h.ID]; r != nil && r.Online && slices.ContainsFunc(changes, Change.IsSetting) {
			c.Trying = append(c.Trying, h.ID)
		}
	}
	if !reflect.DeepEqual(old.Identities, next.Identities) {
		byChange[Change{What: identitiesPart}] = []string{}
	}
	for change, names := range byChange {
		c.Effects = append(c.Effects, Effect{change, names})
	}
	slices.SortFunc(c.Effects, func(a, b Effect) int {
		return cmp.Or(cmp.Compare(a.What, b.What), cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From))
	})
	return c, nil
}

func diffOf(old, next *policy.Rules) string {
	_, text, _ := strings.Cut(string(diff.Diff("before", []byte(old.Text), "after", []byte(next.Text))), "\n") // the first line is a command
	return text
}

// conflicts warns of each key to which two of a host's groups give different values.
func conflicts(rules *policy.Rules, h *store.Host) (warnings []string) {
	setBy := map[string]policy.GroupSettings{}
	for _, g := range rules.Settings {
		if g.Group == "" || !slices.Contains(h.Current.Groups, g.Group) {
			continue
		}
		for _, key := range g.Keys.Keys() {
			if earlier, set := setBy[key]; set && earlier.Keys[key] != g.Keys[key] {
				warnings = append(warnings, fmt.Sprintf("the groups %q and %q both set %s, so hosts such as %s go by the later, %[2]q", earlier.Group, g.Group, key, h.Current.Name))
			}
			setBy[key] = g
		}
	}
	return warnings
}
