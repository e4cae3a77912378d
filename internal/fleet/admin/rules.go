package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
)

// MaxRules bounds the rules as a policy carries them, which leaves most of that to the blocklist.
const MaxRules = 1 << 20

// RulesFile is a file of shared rules.
type RulesFile struct {
	Name string
	Text []byte // UTF-8
	// Force allows a change that would cut hosts off, and Test only checks the file.
	Force, Test bool
	// Revert takes the rules before the last change for Text. They stay the previous ones, so it can be repeated.
	Revert bool
}

// SetRules checks a file against the fleet, and makes it the shared rules.
func (a Admin) SetRules(ctx context.Context, f RulesFile) (change *RulesChange, err error) {
	if _, err := config.ParseSharedRules(f.Name, f.Text); err != nil { // before any wait
		return nil, err
	}
	if !f.Test { // the file would outrank any rules that a ledger has yet to bring
		if err := a.AwaitSigning(ctx); err != nil {
			return nil, err
		}
	}
	head, err := a.update(ctx, func(tx *store.Tx) error {
		old, err := tx.Rules()
		if err != nil {
			return err
		}
		previous := store.PreviousRules{Text: old.Text}
		if f.Revert {
			if previous, err = previousRules(tx, old); err != nil {
				return err
			}
			f.Text = []byte(previous.Text)
		}
		rules, err := f.check(tx, old)
		if err != nil {
			return err
		}
		if change, err = describeChange(tx, old, rules); err != nil || f.Test || reflect.DeepEqual(rules, old) {
			return err
		}
		rules.Changed = a.later(old.Changed)
		previous.Before = rules.Changed
		tx.Log(rulesEntry(f, change))
		if err := cmp.Or(putRules(tx, rules, f.Force), tx.MergePreviousRules(previous)); err != nil || f.Force {
			return err
		}
		return checkReplacementIsHeard(tx, old, rules)
	})
	if err != nil {
		return nil, err
	}
	change.Head = head
	return change, nil
}

func previousRules(tx *store.Tx, present *policy.Rules) (store.PreviousRules, error) {
	previous, err := tx.PreviousRules()
	if err == nil && (previous.Before.IsZero() || !previous.Before.Equal(present.Changed)) {
		err = errors.New("no earlier rules are on record: these are the first, or an older version has published them")
	}
	return previous, err
}

// check returns the rules that the file stands for, with the Changed of those in force.
func (f RulesFile) check(tx *store.Tx, old *policy.Rules) (*policy.Rules, error) {
	parsed, err := config.ParseSharedRules(f.Name, f.Text)
	if err != nil {
		return nil, err
	}
	rules, err := resolve(tx, parsed)
	if err == nil && !f.Force {
		err = cmp.Or(checkContinuity(tx, old, rules), checkSettings(tx, rules))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Name, err)
	}
	rules.Text, rules.Changed = string(f.Text), old.Changed
	if encoded, err := json.Marshal(rules); err != nil || len(encoded) > MaxRules {
		return nil, fmt.Errorf("%s: the rules take more than %d MiB", f.Name, MaxRules>>20)
	}
	return rules, nil
}

// putRules refuses to drop a lighthouse whose ledger is the only one with a confirmed change.
func putRules(tx *store.Tx, rules *policy.Rules, force bool) error {
	if err := CheckCaughtUp(tx); err != nil {
		return err
	}
	before, err := tx.Keepers()
	if err != nil {
		return err
	}
	if err := cmp.Or(tx.PutRules(rules), tx.Reenlist(before)); err != nil || force || len(before) == 0 {
		return err
	}
	after, err := tx.Keepers()
	if err != nil || after.Include(before) {
		return err
	}
	return checkEnoughStay(tx, before, after)
}

func checkEnoughStay(tx *store.Tx, before, after store.Keepers) error {
	was, wasErr := tx.Confirmed(before)
	is, isErr := tx.Confirmed(after)
	enough, err := tx.CanConfirm(after)
	switch err := cmp.Or(wasErr, isErr, err); {
	case err != nil:
		return err
	case len(after) == 0:
		return errors.New("lighthouses: none of those that stay has a copy of the fleet's records: run 'laneway join' on one and start it first, or pass --force")
	case after[0].Host != before[0].Host && after[0].Since > was:
		return fmt.Errorf("lighthouses: a restored database would know none of those that stay: let %s reach the authority first, or pass --force",
			strings.Join(before.Lacking(after[0].Since), " or "))
	case !enough:
		return errors.New("lighthouses: half of those that vote must stay, and be online: take them out one at a time, the dead ones first, or pass --force")
	case is < was:
		return fmt.Errorf("lighthouses: those that stay lack some of the fleet's records: let %s reach the authority first, or pass --force",
			strings.Join(after.Lacking(was), " and "))
	}
	return nil
}

// checkReplacementIsHeard refuses to put one lighthouse in another's place while those that stay are off.
// After a power cut with no authority they would refuse the new one, and wait for the old.
func checkReplacementIsHeard(tx *store.Tx, old, next *policy.Rules) error {
	hasOther := func(a, than *policy.Rules) bool {
		return slices.ContainsFunc(a.Lighthouses, func(l policy.Lighthouse) bool { return !than.IsLighthouse(l.Addr) })
	}
	absent, err := tx.AbsentKeepers(store.NoSuccessor)
	if err != nil || len(absent) == 0 || !hasOther(old, next) || !hasOther(next, old) {
		return err
	}
	return fmt.Errorf("lighthouses: those that stay would not know the new one after a power cut: let %s reach the authority first, or pass --force",
		strings.Join(absent, " and "))
}

// resolve puts overlay addresses in the place of names.
func resolve(tx *store.Tx, s *config.SharedRules) (*policy.Rules, error) {
	trust, err := tx.Trust()
	if err != nil {
		return nil, err
	}
	rules := &policy.Rules{Cipher: s.Cipher, Trunks: s.Trunks}
	for _, name := range slices.Sorted(maps.Keys(s.Lighthouses)) {
		l, err := resolveLighthouse(tx, trust, name, s.Lighthouses[name])
		if err == nil && rules.IsLighthouse(l.Addr) {
			err = fmt.Errorf("%q is there twice, by its name and by its address", name)
		}
		if err != nil {
			return nil, fmt.Errorf("lighthouses: %w", err)
		}
		rules.Lighthouses = append(rules.Lighthouses, l)
	}
	for _, name := range s.Relays {
		h, err := findLive(tx, name)
		if err != nil {
			return nil, fmt.Errorf("relays: %w", err)
		}
		rules.Relays = append(rules.Relays, h.Current.Addrs[0])
	}
	for _, name := range slices.Sorted(maps.Keys(s.TCP)) {
		l, err := resolveLighthouse(tx, trust, name, s.TCP[name])
		if err == nil && !rules.IsLighthouse(l.Addr) && !slices.Contains(rules.Relays, l.Addr) {
			err = fmt.Errorf("%q is neither a lighthouse nor a relay", name)
		}
		if err != nil {
			return nil, fmt.Errorf("tcp: %w", err)
		}
		rules.TCP = append(rules.TCP, l)
	}
	addFirewall(rules, "", s.Firewall)
	addSettings(rules, s)
	if err := addIdentities(rules, trust, s.Identities); err != nil {
		return nil, err
	}
	for _, group := range slices.Sorted(maps.Keys(s.Groups)) {
		if group == "" || group == "any" {
			return nil, fmt.Errorf("groups: %q is not a group: put the rules for every host under firewall", group)
		}
		addFirewall(rules, group, s.Groups[group])
	}
	return rules, nil
}

func resolveLighthouse(tx *store.Tx, trust *store.Trust, name string, remotes []config.HostPort) (l policy.Lighthouse, err error) {
	h, err := findLive(tx, name)
	if err != nil {
		return l, err
	}
	if len(remotes) == 0 {
		return l, fmt.Errorf("%q has no address", name)
	}
	for _, remote := range remotes {
		if addr, ok := remote.AddrPort(); ok && trust.Network.Contains(addr.Addr()) {
			return l, fmt.Errorf("%s lies in the overlay %s: give the real address of %q", addr.Addr(), trust.Network, name)
		}
	}
	return policy.Lighthouse{Addr: h.Current.Addrs[0], Remotes: remotes}, nil
}

func addFirewall(rules *policy.Rules, group string, set config.RuleSet) {
	convert := func(list []config.Rule) (converted []policy.Rule) {
		for _, r := range list {
			converted = append(converted, policy.Rule(r))
		}
		return converted
	}
	if len(set.Inbound)+len(set.Outbound) > 0 {
		rules.Firewall = append(rules.Firewall, policy.GroupRules{Group: group, Inbound: convert(set.Inbound), Outbound: convert(set.Outbound)})
	}
}

// checkContinuity refuses a change after which a host that missed it would find no lighthouse, or a new host no peer.
func checkContinuity(tx *store.Tx, old, next *policy.Rules) error {
	live, err := tx.Lighthouses()
	if err != nil || len(live) == 0 {
		return err
	}
	if len(next.Lighthouses) == 0 {
		return errors.New("lighthouses: there is none, so hosts would find no peers: start from the file that 'laneway fleet policy' prints")
	}
	if next.Cipher != old.Cipher {
		return fmt.Errorf("cipher: new hosts would use %s, and could not talk to those with %s: keep that, or pass --force", next.Cipher, old.Cipher)
	}
	for _, was := range old.Lighthouses {
		for _, is := range next.Lighthouses {
			if was.Addr == is.Addr && slices.ContainsFunc(was.Remotes, func(r config.HostPort) bool { return slices.Contains(is.Remotes, r) }) {
				return nil
			}
		}
	}
	return errors.New("lighthouses: none keeps an address that it has now, so one mistake would cut every host off: " +
		"add the new ones first, and remove the old once 'laneway fleet status' shows no problem, or pass --force")
}

// unknownGroups warns of the groups that no host or token has, which may be misspelt.
func unknownGroups(tx *store.Tx, rules *policy.Rules) (warnings []string, err error) {
	known := map[string]bool{"": true}
	add := func(groups []string) {
		for _, g := range groups {
			known[g] = true
		}
	}
	hosts, hostsErr := tx.Hosts()
	for _, h := range hosts {
		add(h.Current.Groups)
	}
	tokens, tokensErr := tx.Tokens()
	for _, t := range tokens {
		add(t.Groups)
	}
	var named []string
	for _, id := range rules.Identities {
		add(id.Groups)
	}
	for _, set := range rules.Firewall {
		named = append(named, set.Group)
		for _, r := range slices.Concat(set.Inbound, set.Outbound) {
			named = append(named, r.Groups...)
		}
	}
	for _, c := range rules.Trunks {
		named = append(named, c.From, c.To)
	}
	for _, set := range rules.Settings {
		named = append(named, set.Group)
	}
	for _, g := range named {
		if !known[g] {
			known[g], warnings = true, append(warnings, fmt.Sprintf("no host or token has the group %q", g))
		}
	}
	return warnings, errors.Join(hostsErr, tokensErr)
}
