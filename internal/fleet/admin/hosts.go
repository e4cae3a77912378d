package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
)

// CheckFree fails if any host has one of the addresses, or one that is not revoked has one of the names.
func (a Admin) CheckFree(ctx context.Context, hosts map[string]netip.Addr) error {
	return a.Store.View(ctx, func(tx *store.Tx) error {
		for _, name := range slices.Sorted(maps.Keys(hosts)) {
			named, namedErr := tx.HostsNamed(name)
			at, atErr := tx.HostsAt(hosts[name])
			switch {
			case namedErr != nil || atErr != nil:
				return errors.Join(namedErr, atErr)
			case slices.ContainsFunc(named, func(h *store.Host) bool { return !h.ShutOut() }):
				return fmt.Errorf("a host of the fleet has the name %s: revoke that one first, or choose another name", name)
			case len(at) > 0:
				return fmt.Errorf("%q of the fleet has the address %s, which is next: add %s with 'laneway join', or choose its address with 'laneway cert sign'",
					at[0].Current.Name, hosts[name], name)
			}
		}
		return nil
	})
}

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
		if err == nil {
			err = tx.NoteRevoking(hosts)
		}
		if err != nil {
			return err
		}
		for _, host := range hosts {
			found, err := find(tx, host)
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
	h.Revoked, r.Hosts = true, append(r.Hosts, h)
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

// sign runs f on a host once an authority has caught up. Before that, the database may not know that the host is revoked.
func (a Admin) sign(ctx context.Context, host string, f func(*store.Trust, *store.Host) error) (h *store.Host, head int64, err error) {
	if err := a.AwaitSigning(ctx); err != nil {
		return nil, 0, err
	}
	head, err = a.update(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		if h, err = findLive(tx, host); err != nil {
			return err
		}
		if err := f(trust, h); err != nil {
			return fmt.Errorf("%s: %w", describe(h), err)
		}
		return tx.PutHost(h)
	})
	return h, head, err
}

// SetGroups gives a host a certificate with other groups, and blocks its earlier ones that have a group which it loses.
func (a Admin) SetGroups(ctx context.Context, keys *keyring.Keyring, host string, groups []string) (*store.Host, int64, error) {
	return a.sign(ctx, host, func(trust *store.Trust, h *store.Host) error {
		for i, earlier := range h.Issued {
			h.Issued[i].Blocked = earlier.Blocked || slices.ContainsFunc(earlier.Groups, func(g string) bool { return !slices.Contains(groups, g) })
		}
		if slices.Equal(h.Current.Groups, groups) {
			return nil
		}
		return keys.Reissue(trust, h, a.Now(), func(subject *cert.TBSCertificate) { subject.Groups = groups })
	})
}

// Current returns a host with the certificate that it should have. It first renews one that is past half its life or another CA is signing.
func (a Admin) Current(ctx context.Context, keys *keyring.Keyring, host string) (*store.Host, error) {
	h, _, err := a.sign(ctx, host, func(trust *store.Trust, h *store.Host) error {
		signing := trust.In(store.CASigning)
		ca, err := signing.Cert()
		if err != nil {
			return err
		}
		certs, err := h.Certs()
		if err != nil {
			return err
		}
		aging := h.Current.NotAfter.Sub(a.Now()) < keyring.Lifetime(certs[0])/2 && !keyring.EndsWith(h.Current.NotAfter, ca)
		if !aging && h.Current.Issuer == signing.Fingerprint {
			return nil
		}
		return keys.Renew(trust, h, a.Now())
	})
	return h, err
}
