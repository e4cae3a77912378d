package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// Hosts returns every key on record by its ID.
func (a Admin) Hosts(ctx context.Context) (map[string]*store.Host, error) {
	all, err := store.Read(ctx, a.Store, (*store.Tx).Hosts)
	byID := make(map[string]*store.Host, len(all))
	for _, h := range all {
		byID[h.ID] = h
	}
	return byID, err
}

// record runs f, in one Grant, on the row of each set of certificates that a command has signed with the directory's CA.
func (a Admin) record(ctx context.Context, sets [][]cert.Certificate, f func(*store.Tx, *store.Host, []cert.Certificate) error) error {
	if len(sets) == 0 {
		return nil
	}
	_, err := a.Grant(ctx, func(tx *store.Tx) error { return updateEach(tx, sets, f) })
	return err
}

func updateEach(tx *store.Tx, sets [][]cert.Certificate, f func(*store.Tx, *store.Host, []cert.Certificate) error) error {
	trust, err := tx.Trust()
	if err != nil {
		return err
	}
	for _, certs := range sets {
		if ca, _, err := trust.Issuer(certs[0]); err != nil { // another network's CA may share the directory
			continue
		} else if ca.State == store.CARetired {
			return errors.New("the fleet has retired this CA: sign with the ca.crt and ca.key that its authority writes")
		}
		h, err := tx.HostFor(certs[0])
		if err != nil {
			return err
		}
		if err := f(tx, h, certs); err != nil {
			return err
		}
		if err := tx.PutHost(h); err != nil {
			return err
		}
	}
	return nil
}

func singly(certs []cert.Certificate) [][]cert.Certificate {
	return slices.Collect(slices.Chunk(certs, 1))
}

// Reserve records the new hosts of "init". It fails if a host that is not revoked has one of their names, or any has one of their
// addresses. Until Deliver, the same machine can be reserved again, so that a run which has failed can be repeated.
func (a Admin) Reserve(ctx context.Context, certs []cert.Certificate) error {
	return a.record(ctx, singly(certs), func(tx *store.Tx, h *store.Host, certs []cert.Certificate) error {
		machine := store.MachineOf(certs[0])
		named, at, err := holders(tx, certs[0], func(other *store.Host) bool { return other.Source == store.Reserved && other.Machine() == machine })
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(named, func(other *store.Host) bool { return !other.ShutOut() }):
			return fmt.Errorf("a host of the fleet has the name %s: revoke that one first, or choose another name", machine.Name)
		case len(at) > 0:
			return fmt.Errorf("%q of the fleet has just been given the address %s: run this again", at[0].Current.Name, machine.Addr)
		}
		h.Assign(certs, a.Now(), store.Reserved)
		return nil
	})
}

// Deliver notes that the files of reserved hosts have been written.
func (a Admin) Deliver(ctx context.Context, certs []cert.Certificate) error {
	return a.record(ctx, singly(certs), func(_ *store.Tx, h *store.Host, certs []cert.Certificate) error {
		h.Learn(certs, a.Now())
		return nil
	})
}

// holders returns the hosts that have a certificate's name, and those that have one of its addresses, but for some.
func holders(tx *store.Tx, c cert.Certificate, except func(*store.Host) bool) (named, at []*store.Host, err error) {
	named, namedErr := tx.HostsNamed(c.Name())
	at, atErr := tx.HostsAtAny(c.Networks())
	return slices.DeleteFunc(named, except), slices.DeleteFunc(at, except), errors.Join(namedErr, atErr)
}

// Assign makes the certificates of "cert sign" those of their key, and returns what the operator should be warned of.
func (a Admin) Assign(ctx context.Context, certs []cert.Certificate) (warnings []string, err error) {
	a.successor = store.Successor(store.HostID(certs[0].PublicKey()))
	prepared, err := a.prepare(ctx, certs)
	if err != nil {
		return nil, err
	}
	var joined bool
	err = a.record(ctx, [][]cert.Certificate{certs}, func(tx *store.Tx, h *store.Host, certs []cert.Certificate) (err error) {
		if warnings, err = a.checkAssignable(tx, h, certs); err != nil {
			return err
		}
		if h.Membership != nil {
			warnings = append(warnings, fmt.Sprintf("%s has joined the fleet, which will send it this certificate and keep renewing what that says", describe(h)))
		}
		wasJoined, err := hasJoined(tx, h)
		if err != nil {
			return err
		}
		if h.Choose(certs, wasJoined, a.Now()); slices.ContainsFunc(certs, h.Blocks) {
			return errors.New("this very certificate has been signed before, and is blocked: choose another --duration")
		}
		h.Prepared = prepared
		if err := a.outdateGrants(tx, h, certs[0]); err != nil {
			return err
		}
		if joined, err = hasJoined(tx, h); err != nil || !joined {
			return err
		}
		others, err := otherKeys(tx, h)
		if err != nil {
			return err
		}
		demoted, err := a.limitKeys(tx, others, h.Current.Groups)
		if demoted {
			warnings = append(warnings, fmt.Sprintf("the other keys of %s lose the groups that this certificate lacks", describe(h)))
		}
		return err
	})
	if err == nil && joined { // even if it has taken nothing away, as an earlier run may have failed here
		_, err = a.confirmAll(ctx)
	}
	return warnings, err
}

// outdateGrants gives a key a grant of its own if its certificate is backdated to before that of a revoked key of its machine.
// The policy has no more of that one, but hosts may have kept it.
func (a Admin) outdateGrants(tx *store.Tx, h *store.Host, c cert.Certificate) error {
	keys, err := tx.HostsAt(h.Current.Addrs[0])
	if h.Grant == nil && slices.ContainsFunc(keys, func(k *store.Host) bool {
		return k.Machine() == h.Machine() && k.ShutOut() && k.Grant != nil && !c.NotBefore().After(k.Grant.Changed)
	}) {
		h.SetGrant(c.Groups(), a.Now())
	}
	return err
}

// prepare has a ledger store certificates that are for a known key of a machine which has joined, and reports whether they are.
func (a Admin) prepare(ctx context.Context, certs []cert.Certificate) (bool, error) {
	joined, err := store.Read(ctx, a.Store, func(tx *store.Tx) (bool, error) {
		h, err := tx.HostFor(certs[0])
		if err != nil {
			return false, err
		}
		return hasJoined(tx, h)
	})
	if err != nil || !joined {
		return false, err
	}
	return true, a.record(ctx, [][]cert.Certificate{certs}, func(tx *store.Tx, h *store.Host, certs []cert.Certificate) error {
		_, err := a.checkAssignable(tx, h, certs)
		h.Prepare(certs, a.Now())
		return err
	})
}

func (a Admin) checkAssignable(tx *store.Tx, h *store.Host, certs []cert.Certificate) (warnings []string, err error) {
	if h.Certificate != "" && h.ShutOut() {
		return nil, fmt.Errorf("the key of %s has been revoked: sign a new one", describe(h))
	}
	return a.checkClashes(tx, h.ID, certs[len(certs)-1])
}

// otherKeys returns those of the machine of h that are not shut out.
func otherKeys(tx *store.Tx, h *store.Host) ([]*store.Host, error) {
	keys, err := tx.HostsAt(h.Current.Addrs[0])
	return slices.DeleteFunc(keys, func(k *store.Host) bool { return k.ID == h.ID || k.Machine() != h.Machine() || k.ShutOut() }), err
}

// hasJoined reports whether the machine of h has, with any of its keys. It is false for a key that has no certificate yet.
func hasJoined(tx *store.Tx, h *store.Host) (bool, error) {
	if h.Certificate == "" {
		return false, nil
	}
	others, err := otherKeys(tx, h)
	return slices.ContainsFunc(append(others, h), func(k *store.Host) bool { return k.Membership != nil }), err
}

// limitKeys holds keys to some groups, and reports whether one loses any.
func (a Admin) limitKeys(tx *store.Tx, keys []*store.Host, groups []string) (demoted bool, err error) {
	for _, k := range keys {
		k.SetGrant(groups, a.Now())
		demoted = demoted || slices.ContainsFunc(k.Current.Groups, k.Denies)
		if err := tx.PutHost(k); err != nil {
			return false, err
		}
	}
	return demoted, nil
}

// checkClashes refuses the name or address of another machine that has joined, and warns of one that has not, which may be gone.
func (a Admin) checkClashes(tx *store.Tx, id string, c cert.Certificate) (warnings []string, err error) {
	named, at, err := holders(tx, c, func(other *store.Host) bool {
		return other.ID == id || other.Machine() == store.MachineOf(c) || other.ShutOut() || other.Membership == nil && a.Now().After(other.Current.NotAfter)
	})
	for _, other := range slices.Concat(named, at) {
		if !strings.EqualFold(other.Current.Name, c.Name()) &&
			!slices.ContainsFunc(c.Networks(), func(n netip.Prefix) bool { return slices.Contains(other.Current.Addrs, n.Addr()) }) {
			continue // it has been moved on
		}
		if other.Membership != nil {
			return nil, fmt.Errorf("that name or address belongs to %s, which has joined the fleet: choose another, or revoke that host first", describe(other))
		}
		warnings = append(warnings, fmt.Sprintf("the fleet also has %s: revoke it if it is gone", describe(other)))
	}
	return slices.Compact(warnings), err
}

// RecordRenewed records the certificates of "cert renew". A renewal changes no host's rights, since its file may be out of date.
func (a Admin) RecordRenewed(ctx context.Context, certs []cert.Certificate) error {
	return a.record(ctx, singly(certs), func(_ *store.Tx, h *store.Host, certs []cert.Certificate) error {
		c := certs[0]
		if h.Blocks(c) {
			return fmt.Errorf("the fleet has revoked %q, or taken one of its groups: leave its file out", c.Name())
		}
		held, _ := h.Certs() // none for a new host
		if h.RecordSigned(a.Now(), c); len(held) == 0 || h.Membership == nil && pki.SameRights(c, held[len(held)-1]) {
			h.Assign(h.WithPartner(certs, a.Now()), a.Now(), h.Source)
		}
		return nil
	})
}
