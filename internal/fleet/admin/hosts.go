package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
)

// Revocation is the outcome of Revoke.
type Revocation struct {
	Head  int64
	Hosts []*store.Host
	// Tokens are those that the hosts joined with, and could join with again.
	Tokens []*store.Token
	// Lighthouse says that the rules name one of the hosts as such.
	Lighthouse bool
}

// Revoke shuts out, for good, every key that has had one of some names or addresses. If any is unknown it changes nothing.
func (a Admin) Revoke(ctx context.Context, hosts []string, force bool) (r Revocation, err error) {
	r.Head, err = a.takeAway(ctx, func(tx *store.Tx) error {
		r = Revocation{}
		before, err := tx.Lighthouses()
		if err != nil {
			return err
		}
		for _, host := range hosts {
			found, err := find(tx, host)
			if err == nil {
				err = tx.NoteRevoking(store.Revoking{Host: host, At: a.Now()})
			}
			if err != nil {
				return err
			}
			for _, h := range found {
				if err := a.revoke(tx, h, &r); err != nil {
					return err
				}
			}
		}
		after, err := tx.Lighthouses()
		if r.Lighthouse = len(after) < len(before); err == nil && r.Lighthouse && len(after) == 0 && !force {
			return errors.New("that would leave no lighthouse, so hosts would find no peers: add another with 'laneway fleet policy' first, or pass --force")
		}
		return err
	})
	return r, err
}

func (a Admin) revoke(tx *store.Tx, h *store.Host, r *Revocation) error {
	h.Expel(a.Now())
	r.Hosts = append(r.Hosts, h)
	if m := h.Membership; m != nil && !slices.ContainsFunc(r.Tokens, func(t *store.Token) bool { return t.Hash == m.Token }) {
		token, err := tx.Token(m.Token)
		if err != nil {
			return err
		}
		if token != nil && token.Usable(a.Now()) {
			r.Tokens = append(r.Tokens, token)
		}
	}
	return tx.PutHost(h)
}

// sign runs f on each key of a machine, as a Grant, and returns the key in use. f is told whether it has that one.
func (a Admin) sign(ctx context.Context, host string, f func(trust *store.Trust, h *store.Host, inUse bool) error) (h *store.Host, head int64, err error) {
	head, err = a.Grant(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		keys, err := findKeys(tx, host)
		if err != nil {
			return err
		}
		h = keys[len(keys)-1]
		for _, key := range keys {
			if err := f(trust, key, key == h); err != nil {
				return fmt.Errorf("%s: %w", describe(key), err)
			}
			if err := tx.PutHost(key); err != nil {
				return err
			}
		}
		return nil
	})
	return h, head, err
}

// SetGroups gives a machine a certificate with other groups. Those of all its keys that have a group which it loses are then blocked.
func (a Admin) SetGroups(ctx context.Context, keys *keyring.Keyring, host string, groups []string) (*store.Host, int64, error) {
	regroup := func(trust *store.Trust, h *store.Host) error {
		return keys.Reissue(trust, h, a.Now(), func(subject *cert.TBSCertificate) { subject.Groups = groups })
	}
	successors := map[string][]cert.Certificate{} // by the fingerprint that they replace
	if _, _, err := a.sign(ctx, host, func(trust *store.Trust, h *store.Host, inUse bool) error {
		if !inUse && h.Membership == nil {
			return nil
		}
		next := *h
		if !slices.Equal(h.Current.Groups, groups) {
			if err := regroup(trust, &next); err != nil {
				return err
			}
		}
		certs, err := next.Certs()
		if successors[h.Current.Fingerprint] = certs; err == nil {
			h.Prepare(certs, a.Now())
		}
		return err
	}); err != nil {
		return nil, 0, err
	}
	return a.sign(ctx, host, func(trust *store.Trust, h *store.Host, inUse bool) error {
		if h.SetGrant(groups, a.Now()); !inUse && h.Membership == nil {
			return nil
		}
		for i, earlier := range h.Issued { // for good, as they have a successor
			h.Issued[i].Blocked = earlier.Blocked || slices.ContainsFunc(earlier.Groups, func(g string) bool { return !slices.Contains(groups, g) })
		}
		certs := successors[h.Current.Fingerprint]
		if certs == nil || slices.ContainsFunc(certs, h.Withholds) || slices.ContainsFunc(certs, h.Blocks) { // another change has come between
			return regroup(trust, h)
		}
		h.Prune(a.Now())
		h.Assign(certs, a.Now(), store.Chosen)
		h.Prepared = true
		return nil
	})
}

// Current returns a host with the certificates that it should have. It first renews them if one is past half its life or another CA is signing.
func (a Admin) Current(ctx context.Context, keys *keyring.Keyring, host string) (*store.Host, error) {
	h, _, err := a.sign(ctx, host, func(trust *store.Trust, h *store.Host, inUse bool) error {
		signing := trust.In(store.CASigning)
		ca, err := signing.Cert()
		if err != nil {
			return err
		}
		due := func(c cert.Certificate) bool {
			return c.Issuer() != signing.Fingerprint || h.Withholds(c) ||
				c.NotAfter().Sub(a.Now()) < keyring.Lifetime(c)/2 && !keyring.EndsWith(c.NotAfter(), ca)
		}
		if certs, err := h.Certs(); err != nil || !inUse || !slices.ContainsFunc(certs, due) {
			return err
		}
		return keys.Renew(trust, h, a.Now())
	})
	return h, err
}
