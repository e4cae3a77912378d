package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// NewToken stores a grant, whose Hash it fills in, and whose Replaces is a name or an address, and returns the only copy of its secret.
func (a Admin) NewToken(ctx context.Context, grant *store.Token) (token protocol.Token, err error) {
	a.successor = store.AnySuccessor  // and a token that is lost admits nobody
	_, _ = rand.Read(token.Secret[:]) // it never fails
	grant.Hash = protocol.TokenHash(token.Secret[:])
	// An authority that has only just been started has yet to say where it listens.
	if err := a.await(ctx, authorityTime, func(tx *store.Tx) error {
		authorities, err := tx.Authorities()
		if token.Authorities = store.Addresses(authorities); err == nil && len(authorities) == 0 {
			err = ErrNoAuthority
		}
		return err
	}); err != nil {
		return token, err
	}
	head, err := a.update(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		ca, err := trust.In(store.CASigning).Cert()
		if err != nil {
			return err
		}
		if err := checkGrant(ca, grant); err != nil {
			return err
		}
		if grant.Replaces != "" {
			if err := bindReplacement(tx, grant); err != nil {
				return err
			}
		}
		token.Key = trust.Key
		return tx.PutToken(grant)
	})
	if err != nil {
		return token, err
	}
	if err = a.Confirm(ctx, head); isDelay(err) { // nobody gets its secret, so it should not be listed
		_, _, failure := a.Withdraw(ctx, grant.ID())
		err = errors.Join(err, failure)
	}
	return token, err
}

// checkGrant refuses now what the CA would refuse at each join.
func checkGrant(ca cert.Certificate, grant *store.Token) error {
	for _, group := range grant.Groups {
		if allowed := ca.Groups(); len(allowed) > 0 && !slices.Contains(allowed, group) {
			return fmt.Errorf("--groups: the CA allows only %q, and not %q", allowed, group)
		}
	}
	for _, network := range grant.UnsafeNetworks {
		covers := func(p netip.Prefix) bool { return p.Contains(network.Addr()) && p.Bits() <= network.Bits() }
		if allowed := ca.UnsafeNetworks(); len(allowed) > 0 && !slices.ContainsFunc(allowed, covers) {
			return fmt.Errorf("--unsafe-networks: the CA allows only %v, and not %s", allowed, network)
		}
		if ca.Version() == cert.Version1 && network.Addr().Is6() {
			return fmt.Errorf("--unsafe-networks: the fleet's certificates are of version 1, which cannot hold %s", network)
		}
	}
	return nil
}

// Withdraw ends a token. The hosts that have joined with it stay.
func (a Admin) Withdraw(ctx context.Context, id string) (token *store.Token, head int64, err error) {
	head, err = a.takeAway(ctx, func(tx *store.Tx) error {
		all, err := tx.Tokens()
		if err != nil {
			return err
		}
		i := slices.IndexFunc(all, func(t *store.Token) bool { return t.ID() == id })
		if i < 0 {
			return fmt.Errorf("%w %.40q: see 'laneway fleet token list'", errNoToken, id)
		}
		token = all[i]
		token.Withdrawn = true
		return tx.PutToken(token)
	})
	return token, head, err
}
