package authority

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"laneway/internal/fleet/identity"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// ticket is what a host joins with: a token's secret, or an ID token. That stands for a token of one use, and so takes the same checks.
type ticket struct {
	hash  string
	proof *identity.Proof // nil for a secret
}

// readTicket may wait for an issuer, so it comes before any transaction.
func (a *authority) readTicket(ctx context.Context, e *edition, from caller, j *protocol.Join) (ticket, error) {
	if j.IDToken == "" {
		return ticket{hash: protocol.TokenHash(j.Secret)}, nil
	}
	proof, err := a.idTokens.Verify(ctx, j.IDToken, e.Rules.Identities)
	if errors.Is(err, identity.ErrUnreachable) {
		a.failures.count(from.addr.Addr())
		a.Log.Warn("Cannot check an ID token", "from", from.addr, "error", err)
		return ticket{}, protocol.Refuse(http.StatusServiceUnavailable, "%v: see its log", identity.ErrUnreachable) // which has what the issuer said
	}
	if err == nil { // so that a stranger's takes no place in the queue
		_, err = proof.Match(e.Rules.Identities)
	}
	if err != nil {
		return ticket{}, forbid("%v", err)
	}
	return ticket{proof.Hash(), proof}, nil
}

// token returns the one on record, or else what the rules now grant an ID token, or else nil.
func (t ticket) token(tx *store.Tx) (*store.Token, error) {
	token, err := tx.Token(t.hash)
	if token != nil || err != nil || t.proof == nil {
		return token, err
	}
	rules, err := tx.Rules()
	if err != nil {
		return nil, err
	}
	id, err := t.proof.Match(rules.Identities)
	if err != nil {
		return nil, forbid("%v", err)
	}
	return &store.Token{
		Hash: t.hash, FromIdentity: true, Name: id.Name, Groups: id.Groups, Lifetime: id.Lifetime, Ephemeral: true, Expires: t.proof.Expires.UTC(), Uses: 1,
	}, nil
}

// bearer names a host in the log.
func (t ticket) bearer(from caller) string {
	if t.proof == nil {
		return from.source()
	}
	return fmt.Sprintf("%s as %.200s of %s", from.source(), t.proof.Subject, t.proof.Issuer)
}

func (c caller) source() string { return c.addr.Addr().Unmap().String() }
