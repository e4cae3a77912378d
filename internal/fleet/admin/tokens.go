package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// PublicToken returns one with no secret, which only lets a host find and recognise the fleet.
func (a Admin) PublicToken(ctx context.Context) (token protocol.Token, err error) {
	// An authority that has only just been started has yet to say where it listens.
	err = a.await(ctx, authorityTime, func(tx *store.Tx) error {
		trust, trustErr := tx.Trust()
		authorities, err := tx.Authorities()
		if err := cmp.Or(trustErr, err); err != nil {
			return err
		} else if len(authorities) == 0 {
			return ErrNoAuthority
		}
		token.Key, token.Authorities = trust.Key, store.Addresses(authorities)
		return nil
	})
	return token, err
}

// NewToken stores a grant, whose Hash it fills in, and whose Replaces is a name or an address, and returns the only copy of its secret.
func (a Admin) NewToken(ctx context.Context, grant *store.Token) (token protocol.Token, err error) {
	if token, err = a.PublicToken(ctx); err != nil {
		return token, err
	}
	if grant.Replaces != "" {
		if err := a.AwaitSigning(ctx); err != nil {
			return token, err
		}
	}
	a.successor = store.AnySuccessor  // and a token that is lost admits nobody
	_, _ = rand.Read(token.Secret[:]) // it never fails
	grant.Hash = protocol.TokenHash(token.Secret[:])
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

// addIdentities puts those of a file in the rules.
func addIdentities(rules *policy.Rules, trust *store.Trust, identities []config.Identity) error {
	ca, err := trust.In(store.CASigning).Cert()
	for i, id := range identities {
		if err == nil {
			err = checkGrant(ca, &store.Token{Groups: id.Groups})
		}
		if err != nil {
			return fmt.Errorf("identities[%d]: %s", i, strings.TrimPrefix(err.Error(), "--"))
		}
	}
	rules.Identities = identities
	return err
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
