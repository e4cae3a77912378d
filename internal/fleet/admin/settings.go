package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// These are the states that a host cannot report itself.
const (
	SettingsPending    protocol.SettingsState = "pending"     // it has yet to say that it has them
	SettingsNotApplied protocol.SettingsState = "not_applied" // its program is too old
)

// addSettings puts those of a file in the rules.
func addSettings(rules *policy.Rules, s *config.SharedRules) {
	if len(s.Settings) > 0 {
		rules.Settings = append(rules.Settings, policy.GroupSettings{Keys: s.Settings})
	}
	for _, g := range s.GroupSettings {
		rules.Settings = append(rules.Settings, policy.GroupSettings{Group: g.Group, Keys: g.Settings})
	}
}

// checkSettings refuses those that a host in no group, or in one, would refuse unless its own files made up for the mistake.
func checkSettings(tx *store.Tx, rules *policy.Rules) error {
	trust, err := tx.Trust()
	if err != nil {
		return err
	}
	for _, g := range rules.Settings {
		err := rules.SettingsFor([]string{g.Group}).Check([]netip.Prefix{trust.Network})
		if err != nil && g.Group != "" {
			err = fmt.Errorf("groups.%s: %w", g.Group, err)
		}
		if err != nil {
			return fmt.Errorf("%w\nIf each host's own files make up for that, pass --force", err)
		}
	}
	return nil
}

// settingsOf returns nil if the rules have none for a host, and it runs with none. r may be nil.
func settingsOf(rules *policy.Rules, h *store.Host, r *store.Report) *protocol.Settings {
	wanted := rules.SettingsFor(h.Current.Groups).Digest()
	switch {
	case h.ShutOut(), wanted == "" && (r == nil || r.Settings.State == ""):
		return nil
	case r == nil && h.Membership == nil, r != nil && !slices.Contains(r.Sections, policy.SectionSettings):
		return &protocol.Settings{State: SettingsNotApplied}
	case r == nil || r.Settings.Digest != wanted:
		return &protocol.Settings{State: SettingsPending}
	}
	return &r.Settings
}

// AwaitSettings waits for up to limit until none of some hosts has its settings on trial, or is online and has yet to get them.
// It returns the status of each.
func (a Admin) AwaitSettings(ctx context.Context, ids []string, limit time.Duration) (hosts []HostStatus, err error) {
	const errSlow Delay = "a host is trying its settings" // which its status says
	c := &census{now: a.Now()}
	if err := a.Store.View(ctx, c.read); err != nil {
		return nil, err
	}
	slices.Sort(ids)
	awaited := slices.DeleteFunc(c.hosts, func(h *store.Host) bool { _, found := slices.BinarySearch(ids, h.ID); return !found })
	err = a.await(ctx, limit, func(tx *store.Tx) (err error) {
		if c.reports, err = tx.Reports(time.Now()); err == nil && slices.ContainsFunc(awaited, c.isUnsettled) {
			err = errSlow
		}
		return err
	})
	if err != nil && !errors.Is(err, errSlow) {
		return nil, err
	}
	for _, h := range awaited {
		hosts = append(hosts, c.describe(h))
	}
	sortHosts(hosts)
	return hosts, nil
}

func (c *census) isUnsettled(h *store.Host) bool {
	r := c.reports[h.ID]
	s := settingsOf(c.rules, h, r)
	if s != nil && s.State == SettingsPending {
		return r != nil && r.Online
	}
	return s != nil && s.State == protocol.SettingsTrying // which may keep it offline for a while
}
