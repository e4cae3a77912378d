package authority

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// replace gives a new key what the machine of a token has now. It returns that machine's keys, revoked, and writes nothing.
func (a *authority) replace(tx *store.Tx, h *store.Host, trust *store.Trust, from caller, j *protocol.Join, token *store.Token) ([]*store.Host, error) {
	named, err := tx.Host(token.Replaces)
	if err != nil {
		return nil, err
	}
	if named == nil || named.ShutOut() {
		return nil, forbid("token %s replaces %s, which has been revoked or replaced since", token.ID(), token.Name)
	}
	keys, err := admin.KeysToReplace(tx, named)
	if err != nil {
		return nil, protocol.Refuse(http.StatusConflict, "%v", err)
	}
	old := keys[len(keys)-1]
	if err := checkKeepsName(old, j); err != nil {
		return nil, err
	}
	for _, k := range keys { // so a guest's machine is one still
		if until := k.Until(); !until.IsZero() && (token.Until.IsZero() || until.Before(token.Until)) {
			token.Until = until
		}
	}
	if err := a.Keys.Succeed(trust, old, h, from.key, token.Membership(), a.Now()); err != nil {
		return nil, protocol.Refuse(http.StatusConflict, "%v", err)
	}
	if slices.ContainsFunc(keys, func(k *store.Host) bool { return k.Grant != nil }) { // which hosts may have kept, and hold against a backdated certificate
		h.SetGrant(h.Current.Groups, a.Now())
	}
	for _, k := range keys {
		k.Expel(a.Now())
	}
	return keys, nil
}

// checkGuest is for a host that keeps its certificate through a join.
func checkGuest(h *store.Host, token *store.Token) error {
	const rounding = 5 * time.Second
	outlasts := func(i store.Issued) bool { return i.NotAfter.After(token.Until.Add(rounding)) }
	if !token.Until.IsZero() && slices.ContainsFunc(h.Issued, outlasts) {
		return forbid("%q has a certificate that would outlast this token's --until: revoke it, and join as a new host", h.Current.Name)
	}
	lacksSubnet := slices.ContainsFunc(h.Current.Subnets, func(n netip.Prefix) bool { return !slices.Contains(token.UnsafeNetworks, n) })
	if !h.Until().IsZero() && (lacksSubnet || !pki.HasAll(token.Groups, h.Current.Groups)) {
		return forbid("%q is a guest, whose time only a token with its groups %q and its networks can change", h.Current.Name, h.Current.Groups)
	}
	return nil
}
