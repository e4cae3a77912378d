package admin

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

const (
	// byDirectory is the actor of what other tools have changed in the CA's directory.
	byDirectory = "the CA's directory"
	// maxLoggedDiff bounds the part of a change to the rules that the log keeps.
	maxLoggedDiff = 64 << 10
)

// Log returns every entry, oldest first. It adds what the records show of the changes that an older program has made.
func (a Admin) Log(ctx context.Context) ([]store.Entry, error) {
	return store.Read(ctx, a.Store, func(tx *store.Tx) ([]store.Entry, error) {
		logged, logErr := tx.Entries()
		inferred, err := inferEntries(tx)
		latest := map[subject]time.Time{}
		for _, e := range logged {
			latest[subjectOf(e)] = e.At
		}
		all := slices.DeleteFunc(inferred, func(e store.Entry) bool {
			return e.At.IsZero() || e.At.Before(latest[subjectOf(e)].Add(pki.ClockSlack))
		})
		slices.SortFunc(all, func(a, b store.Entry) int { return strings.Compare(a.Host, b.Host) })
		all = append(all, logged...)
		slices.SortStableFunc(all, func(a, b store.Entry) int { return a.At.Compare(b.At) })
		return all, cmp.Or(logErr, err)
	})
}

// subject is what a row of the database has only the latest change of.
type subject struct {
	action   store.Action
	host, ca string
	address  netip.Addr
}

func subjectOf(e store.Entry) subject { return subject{e.Action, e.Host, e.CA, e.Address} }

// inferEntries returns the latest change of each kind for which a row has the time, or else a zero time.
func inferEntries(tx *store.Tx) (entries []store.Entry, err error) {
	hosts, hostsErr := tx.Hosts()
	trust, trustErr := tx.Trust()
	rules, err := tx.Rules()
	if err := cmp.Or(hostsErr, trustErr, err); err != nil {
		return nil, err
	}
	add := func(e store.Entry, at time.Time) {
		e.At = at.UTC()
		entries = append(entries, e)
	}
	addFor := func(h *store.Host, e store.Entry, at time.Time) {
		if at.IsZero() {
			e.Detail, at = "at an unknown time: this is that of its last certificate", h.Changed
		}
		add(e, at)
	}
	for _, h := range hosts {
		if h.Membership != nil {
			joined := store.HostEntry(store.ActionJoin, h)
			joined.Groups = nil // which may have changed since
			addFor(h, joined, h.Membership.Since)
		}
		if h.Grant != nil && slices.ContainsFunc(h.Issued, func(i store.Issued) bool { return !slices.Equal(i.Groups, h.Current.Groups) }) {
			add(store.HostEntry(store.ActionGroups, h), h.Grant.Changed)
		}
		if h.ShutOut() {
			addFor(h, store.HostEntry(h.Departure(), h), h.Expelled)
		}
	}
	for _, ca := range trust.CAs {
		add(store.CAEntry(ca), ca.Added)
	}
	add(store.Entry{Action: store.ActionRules}, rules.Changed)
	return entries, nil
}

func rulesEntry(f RulesFile, c *RulesChange) store.Entry {
	e := store.Entry{Action: store.ActionRules, Diff: c.Diff}
	if len(e.Diff) > maxLoggedDiff {
		e.Diff = e.Diff[:strings.LastIndexByte(e.Diff[:maxLoggedDiff], '\n')+1] + "(and more)\n"
	}
	var parts []string
	for _, effect := range c.Effects {
		parts = append(parts, effect.What)
	}
	e.Detail = "changes " + cmp.Or(strings.Join(slices.Compact(parts), "; "), "nothing on any host")
	if f.Revert {
		e.Detail = "by --revert, " + e.Detail
	}
	if f.Force {
		e.Detail = "by --force, " + e.Detail
	}
	return e
}
