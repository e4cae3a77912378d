package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The entries for hosts, tokens and CAs follow from what a write changes, so that no writer can leave one out.

// HostEntry describes a host as it is now.
func HostEntry(action Action, h *Host) Entry {
	e := Entry{Action: action, Host: h.Current.Name, Address: h.Current.Addrs[0], Groups: h.Current.Groups, Ephemeral: h.Ephemeral()}
	if action == ActionJoin {
		e.Token = (&Token{Hash: h.Membership.Token}).ID()
	}
	return e
}

// Departure says how a host has come to be shut out.
func (h *Host) Departure() Action {
	if h.Left {
		return ActionLeave
	}
	return ActionRevoke
}

// logHost takes nil for a new key.
func (tx *Tx) logHost(old, h *Host) {
	if tx.actor == "" {
		return
	}
	was, is := cmp.Or(old, new(Host)), h.Current
	switch {
	case h.Membership != nil && (was.Membership == nil || !was.Membership.Since.Equal(h.Membership.Since)):
		tx.Log(HostEntry(ActionJoin, h).withSubnets(is))
	case was.Current.Name != is.Name || !slices.Equal(was.Current.Addrs, is.Addrs) || gainsOrLosesSubnets(was.Current, is):
		tx.Log(HostEntry(ActionSign, h).withSubnets(is))
	case !slices.Equal(was.Current.Groups, is.Groups):
		e := HostEntry(ActionGroups, h)
		e.Detail = "had " + cmp.Or(strings.Join(was.Current.Groups, ","), "none")
		tx.Log(e)
	}
	if h.ShutOut() && (old == nil || !old.ShutOut()) {
		tx.Log(HostEntry(h.Departure(), h))
	}
}

func gainsOrLosesSubnets(was, is Issued) bool {
	return was.Version != 0 && !slices.Equal(was.Subnets, is.Subnets) // 0.2.0 records neither
}

func (e Entry) withSubnets(c Issued) Entry {
	if len(c.Subnets) > 0 {
		e.Detail = fmt.Sprint("routes for ", c.Subnets)
	}
	return e
}

func (tx *Tx) logToken(t *Token) error {
	if tx.actor == "" || t.FromIdentity { // whose join tells of it
		return nil
	}
	r, err := tx.row(tokens, t.Hash)
	e := Entry{Token: t.ID(), Host: t.Name, Groups: t.Groups, Ephemeral: t.Ephemeral}
	switch {
	case err != nil:
	case r.seq == 0:
		e.Action, e.Detail = ActionToken, fmt.Sprintf("uses %d, expires %s, certificates of %v", t.Uses, t.Expires.UTC().Format(time.RFC3339), t.Lifetime)
		if len(t.UnsafeNetworks) > 0 {
			e.Detail += fmt.Sprint(", routes for ", t.UnsafeNetworks)
		}
		if !t.Until.IsZero() {
			e.Detail += ", guests until " + t.Until.UTC().Format(time.RFC3339)
		}
		if t.Replaces != "" {
			e.Detail += ", replaces that machine"
		}
		tx.Log(e)
	case t.Withdrawn:
		var old *Token
		if old, err = tx.Token(t.Hash); err == nil && !old.Withdrawn {
			e.Action, e.Detail = ActionWithdraw, fmt.Sprintf("after %d of %d uses", t.Used, t.Uses)
			tx.Log(e)
		}
	}
	return err
}

var caChanges = map[CAState]string{
	CANext: "is new, and trusted", CASigning: "signs", CAFormer: "no longer signs", CARetired: "is retired", CAForeign: "is another's, and trusted",
}

func (tx *Tx) logTrust(t *Trust) error {
	if tx.actor == "" {
		return nil
	}
	old, err := settingOrZero[Trust](tx, trustID)
	for _, ca := range t.CAs {
		if was := old.Find(ca.Fingerprint); was == nil || was.State != ca.State {
			tx.Log(CAEntry(ca))
		}
	}
	for _, ca := range old.CAs {
		if !t.Has(ca.Fingerprint) {
			tx.Log(ca.entry("is no longer trusted"))
		}
	}
	return err
}

// CAEntry describes a CA's coming to its present state.
func CAEntry(ca CA) Entry { return ca.entry(caChanges[ca.State]) }

func (ca *CA) entry(change string) Entry {
	if c, err := ca.Cert(); err == nil { // a policy does not bring that of a retired one
		change = fmt.Sprintf("%q %s", c.Name(), change)
	}
	return Entry{Action: ActionCA, CA: ca.Fingerprint, Detail: change}
}
