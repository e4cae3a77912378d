package admin

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

// Status is what "laneway fleet status --json" prints, so fields are added but never renamed. Its lists are never null.
// Hosts choose much of its text, and whoever shows that escapes it.
type Status struct {
	Serial      uint64             `json:"serial"`
	Problems    []protocol.Problem `json:"problems"` // of the fleet as a whole
	CAExpires   time.Time          `json:"ca_expires"`
	Authorities []AuthorityStatus  `json:"authorities"`
	Hosts       []HostStatus       `json:"hosts"` // by name, with numbers in their natural order
}

// AuthorityStatus describes one "fleet serve".
type AuthorityStatus struct {
	Addresses []config.HostPort `json:"addresses"`
	Phase     store.Phase       `json:"phase"`
}

// HostStatus describes one host. Serial, Version and LastSeen are zero if it has never reported.
type HostStatus struct {
	Name       string             `json:"name"`
	Address    netip.Addr         `json:"address"`
	Online     bool               `json:"online"`
	Serial     uint64             `json:"serial"`
	Version    string             `json:"version"`
	Expires    time.Time          `json:"expires"`
	LastSeen   time.Time          `json:"last_seen,omitzero"`
	Groups     []string           `json:"groups"`
	Joined     bool               `json:"joined"`
	Ephemeral  bool               `json:"ephemeral"`
	Lighthouse bool               `json:"lighthouse"`
	Revoked    bool               `json:"revoked"`
	Problems   []protocol.Problem `json:"problems"`
	// BoostedUntil is when its boost ends, if it has one.
	BoostedUntil time.Time `json:"boosted_until,omitzero"`
	// Until is absent unless the host is a guest, and Ended says that its time is up.
	Until time.Time `json:"until,omitzero"`
	Ended bool      `json:"ended,omitempty"`
	// Settings is absent if the shared rules have none for it. Its State may also be SettingsPending or SettingsNotApplied.
	Settings *protocol.Settings `json:"settings,omitempty"`
}

// State is revoked, ended, online, offline or not_joined.
func (h HostStatus) State() string {
	switch {
	case h.Revoked:
		return "revoked"
	case h.Ended:
		return "ended"
	case h.Online:
		return "online"
	case h.Joined:
		return "offline"
	}
	return "not_joined"
}

// census is one consistent reading of the database.
type census struct {
	now         time.Time
	serial      uint64
	answers     store.Answers
	keepers     store.Keepers
	absent      []string // see store.Tx.AbsentKeepers
	trust       *store.Trust
	rules       *policy.Rules
	boosts      store.Boosts
	authorities []*store.Authority
	hosts       []*store.Host
	reports     map[string]*store.Report
	// holders has the hosts whose certificates are good for each address.
	holders map[netip.Addr][]*store.Host
}

func (c *census) read(tx *store.Tx) (err error) {
	if c.trust, err = tx.Trust(); err != nil {
		return err
	}
	if c.rules, err = tx.Rules(); err != nil {
		return err
	}
	if c.boosts, err = tx.Boosts(); err != nil {
		return err
	}
	if c.serial, err = tx.Serial(); err != nil {
		return err
	}
	if err := c.readLedgers(tx); err != nil {
		return err
	}
	if c.authorities, err = tx.Authorities(); err != nil {
		return err
	}
	if c.hosts, err = tx.HostsInUse(); err != nil {
		return err
	}
	c.reports, err = tx.Reports(time.Now())
	return err
}

func (c *census) readLedgers(tx *store.Tx) error {
	round, err := tx.Round()
	if err != nil {
		return err
	}
	if c.answers, err = tx.Answers(round); err != nil {
		return err
	}
	if c.keepers, err = tx.Keepers(); err != nil {
		return err
	}
	c.absent, err = tx.AbsentKeepers(store.NoSuccessor)
	return err
}

// Status describes the fleet. It leaves out revoked hosts once their certificates have ended, and those that have left.
func (a Admin) Status(ctx context.Context) (*Status, error) {
	c := &census{now: a.Now(), holders: map[netip.Addr][]*store.Host{}}
	if err := a.Store.View(ctx, c.read); err != nil {
		return nil, err
	}
	ca, err := c.trust.In(store.CASigning).Cert()
	if err != nil {
		return nil, err
	}
	s := &Status{Serial: c.serial, CAExpires: ca.NotAfter().UTC(), Authorities: []AuthorityStatus{}, Hosts: make([]HostStatus, 0, len(c.hosts))}
	for _, authority := range c.authorities {
		if !authority.Running(time.Now()) {
			authority.Phase = store.Stopped
		}
		s.Authorities = append(s.Authorities, AuthorityStatus{authority.Addresses, authority.Phase})
	}
	for _, h := range c.hosts {
		if addr := h.Current.Addrs[0]; !h.ShutOut() && c.now.Before(h.Current.NotAfter) {
			c.holders[addr] = append(c.holders[addr], h)
		}
	}
	for _, h := range c.hosts {
		if !h.ShutOut() || !h.Left && c.now.Before(h.Lapses()) {
			s.Hosts = append(s.Hosts, c.describe(h))
		}
	}
	sortHosts(s.Hosts)
	s.Problems = c.fleetProblems(ca)
	return s, nil
}

func sortHosts(hosts []HostStatus) {
	slices.SortFunc(hosts, func(a, b HostStatus) int {
		return cmp.Or(units.CompareNames(a.Name, b.Name), a.Address.Compare(b.Address), cmp.Compare(a.State(), b.State())) // a revoked key last
	})
}

func (c *census) describe(h *store.Host) HostStatus {
	s := HostStatus{
		Name: h.Current.Name, Address: h.Current.Addrs[0], Expires: h.Current.NotAfter, Groups: append([]string{}, h.Current.Groups...),
		Joined: h.Membership != nil, Ephemeral: h.Ephemeral(), Lighthouse: slices.ContainsFunc(h.Current.Addrs, c.rules.IsLighthouse),
		Revoked: h.ShutOut(), Problems: []protocol.Problem{},
	}
	if until := c.boosts[s.Name].Until; until.After(c.now) {
		s.BoostedUntil = until
	}
	r := c.reports[h.ID]
	s.Settings = settingsOf(c.rules, h, r)
	if r != nil {
		s.Online, s.Serial, s.Version, s.Expires, s.LastSeen = r.Online && !h.ShutOut(), r.Serial, r.Version, r.Expires, r.Seen.UTC()
	}
	if s.Until, s.Ended = h.Until(), h.Ended(c.now); s.Ended {
		s.Online, s.Settings = false, nil
	} else if !h.ShutOut() {
		s.Problems = append(s.Problems, c.hostProblems(s, h)...)
		s.Problems = append(s.Problems, c.deniedGroup(h)...)
	} else {
		s.Problems = append(s.Problems, inferredRevocation(h)...)
	}
	if s.Online {
		s.Problems = append(s.Problems, r.Problems...)
		s.Problems = append(s.Problems, c.skippedSections(h, r)...)
	}
	if s.Online && r.SlowClock {
		(*problems)(&s.Problems).add("clock", failure, "set it, and run an NTP client", "Its clock is slow, so it refuses certificates that have just been signed.")
	}
	return s
}
