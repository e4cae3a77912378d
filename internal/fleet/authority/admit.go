package authority

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/units"
)

// repeats reports whether a host that is on record has joined by this very request.
func (a *authority) repeats(tx *store.Tx, h *store.Host, from caller, j *protocol.Join, hash string) (bool, error) {
	if h.ShutOut() {
		return false, errRevoked
	}
	token, err := tx.Token(hash)
	if err != nil || h.Membership == nil {
		return false, err
	}
	if isUnfinished(h, j) {
		if err := a.checkNotOvertaken(tx, h, token); err != nil || token == nil || token.Withdrawn {
			return false, err
		}
	}
	if h.Membership.Token != hash {
		return false, nil
	}
	if h.Ended(a.Now()) {
		return false, errEnded(h)
	}
	if !isUnfinished(h, j) { // a crowd behind one NAT may all have missed their replies
		a.failures.count(from.addr.Addr())
	}
	return true, checkKeepsName(h, j)
}

// isUnfinished reports whether a host's join is on record, though it never got the reply.
func isUnfinished(h *store.Host, j *protocol.Join) bool {
	return h != nil && h.Membership != nil && j.Certificate == ""
}

func (a *authority) admit(tx *store.Tx, trust *store.Trust, e *edition, from caller, j *protocol.Join, t ticket) (*store.Host, error) {
	h, hostErr := tx.Host(from.id())
	token, err := t.token(tx)
	if err := cmp.Or(hostErr, err); err != nil {
		return nil, err
	}
	if h != nil {
		if repeated, err := a.repeats(tx, h, from, j, t.hash); err != nil || repeated {
			return h, err
		}
	}
	if err := checkToken(token, a.Now()); err != nil {
		return nil, err
	}
	var replaced []*store.Host
	switch isNew := h == nil && j.Certificate == ""; {
	case token.Replaces != "" && !isNew:
		err = forbid("token %s is for a new key: join in an empty directory", token.ID())
	case token.Replaces != "":
		h = &store.Host{ID: from.id()}
		replaced, err = a.replace(tx, h, trust, from, j, token)
	case isNew:
		h = &store.Host{ID: from.id()}
		err = a.enrol(tx, h, trust, e, from, j, token)
	case isUnfinished(h, j):
		h.SetGrant(token.Groups, a.Now())
		err = cmp.Or(checkKeepsAddress(h, token), a.enrol(tx, h, trust, e, from, j, token))
	case token.FromIdentity: // which must not prolong rights that it does not grant
		err = forbid("an ID token is for a new key: join in an empty directory")
	default:
		h, err = a.adopt(tx, h, trust, e, from, j, token)
	}
	if err != nil {
		return nil, err
	}
	h.Membership, h.Changed = token.Membership(), store.Later(a.Now(), h.Changed)
	h.Membership.Adopted, h.Membership.Since = j.Certificate != "", time.Now().UTC()
	defer tx.ActAs(t.bearer(from))()
	token.Used++
	if err := tx.PutToken(token); err != nil {
		return nil, err
	}
	for _, old := range replaced {
		if err := tx.PutHost(old); err != nil {
			return nil, err
		}
	}
	return h, tx.PutHost(h)
}

func checkToken(t *store.Token, now time.Time) error {
	const another = "make another with 'laneway fleet token'"
	switch {
	case t == nil:
		return forbid("the authority does not know this token: %s", another)
	case t.Usable(now):
		return nil
	case t.FromIdentity:
		return forbid("this ID token has been used: get another from its issuer")
	case t.Withdrawn:
		return forbid("token %s has been withdrawn", t.ID())
	case t.Used >= t.Uses:
		return forbid("token %s is spent, as %s joined with it: %s", t.ID(), units.Count(t.Used, "host"), another)
	}
	return forbid("token %s expired at %s: %s", t.ID(), t.Expires.UTC().Format(time.RFC3339), another)
}

// enrol gives a key a name, an address and what its token grants. Of what another token gave it, only the address stays.
func (a *authority) enrol(tx *store.Tx, h *store.Host, trust *store.Trust, e *edition, from caller, j *protocol.Join, token *store.Token) error {
	if len(e.Rules.Lighthouses) == 0 {
		return protocol.Refuse(http.StatusConflict, "the fleet's rules name no lighthouse, so a new host would find no peer: add one with 'laneway fleet policy'")
	}
	name, err := chooseName(tx, &e.Rules, token, j, from.id())
	if err != nil {
		return err
	}
	subject := cert.TBSCertificate{Version: e.ca.Version(), Name: name, Groups: token.Groups, UnsafeNetworks: token.UnsafeNetworks, PublicKey: from.key}
	if earlier, _ := h.Certs(); len(earlier) > 0 {
		subject.Networks = earlier[0].Networks()[:1]
	} else {
		addr, err := a.lease(tx, trust.Network, &e.Rules)
		if err != nil {
			return err
		}
		subject.Networks = []netip.Prefix{netip.PrefixFrom(addr, trust.Network.Bits())}
	}
	for i := range h.Issued {
		h.Issued[i].Blocked = true
	}
	if err := a.Keys.Issue(trust, h, []cert.TBSCertificate{subject}, token.Membership().LifetimeAt(a.Now()), a.Now()); err != nil {
		return protocol.Refuse(http.StatusConflict, "%v", err)
	}
	return nil
}

// lease finds the highest free address, or else one that a host has left. "laneway init" gives out the lowest, and knows nothing of the database.
func (a *authority) lease(tx *store.Tx, network netip.Prefix, rules *policy.Rules) (netip.Addr, error) {
	told, err := tx.Hearsay()
	if err != nil {
		return netip.Addr{}, err
	}
	// An ephemeral host may have left a role behind, and a machine that a restore has lost its grant.
	encumbered := func(addr netip.Addr) bool {
		return rules.IsLighthouse(addr) || slices.Contains(rules.Relays, addr) || len(told.Grants[addr]) > 0
	}
	starts := []netip.Addr{broadcast(network).Prev()}
	if hint := a.leaseFrom.Load(); hint != nil {
		starts = slices.Insert(starts, 0, *hint)
	}
	for _, top := range starts {
		addr, err := tx.FreeAddress(top, network.Addr().Next())
		for err == nil && encumbered(addr) {
			addr, err = tx.FreeAddress(addr.Prev(), network.Addr().Next())
		}
		if err != nil {
			return addr, err
		} else if addr.IsValid() {
			a.leaseFrom.Store(&addr)
			return addr, nil
		}
	}
	// These come last, since a peer that lacks the blocklist would take the old key for the address's.
	vacated, err := tx.VacatedAddresses()
	if err != nil {
		return netip.Addr{}, err
	}
	if i := slices.IndexFunc(vacated, func(addr netip.Addr) bool { return network.Contains(addr) && !encumbered(addr) }); i >= 0 {
		return vacated[i], nil
	}
	return netip.Addr{}, protocol.Refuse(http.StatusConflict, "network %s has no address left", network)
}

func broadcast(network netip.Prefix) netip.Addr {
	b := network.Addr().AsSlice()
	for bit := network.Bits(); bit < 8*len(b); bit++ {
		b[bit/8] |= 0x80 >> (bit % 8)
	}
	addr, _ := netip.AddrFromSlice(b)
	return addr
}

// adopt takes in a host that has a certificate, and leaves it what that says. h is nil if its key is not on record.
func (a *authority) adopt(tx *store.Tx, h *store.Host, trust *store.Trust, e *edition, from caller, j *protocol.Join, token *store.Token) (*store.Host, error) {
	if h == nil || h.Membership == nil {
		certs, err := a.verify(trust, from, j.Certificate)
		if err == nil && h == nil {
			h, err = newcomer(tx, certs)
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(certs, e.Blocks) || slices.ContainsFunc(certs, h.Blocks) {
			return nil, forbid("this host's certificate is on the blocklist, or has a group that the host has lost")
		}
		h.Adopt(certs, a.Now())
	}
	return h, cmp.Or(checkFits(token, h.Current.Name), checkKeepsAddress(h, token), checkKeepsName(h, j), checkGuest(h, token))
}

// checkKeepsAddress spares a host whose join a restore has lost. That has only a certificate as short as the token's.
func checkKeepsAddress(h *store.Host, token *store.Token) error {
	const rounding = time.Minute
	outlasts := func(i store.Issued) bool { return i.NotAfter.Sub(i.Signed) > token.Lifetime+pki.ClockSlack+rounding }
	forgotten := h.Membership == nil && h.Source == store.Seen && !slices.ContainsFunc(h.Issued, outlasts)
	if token.Ephemeral && !h.Ephemeral() && !forgotten {
		return forbid("%q is in the network already, and an ephemeral token would have its address given away: use one without --ephemeral", h.Current.Name)
	}
	return nil
}

// newcomer returns an empty row for a key that is not on record. No revoked host's address is leased again, so a
// certificate that has one is taken for an earlier one of that machine. So is an earlier one with its name.
func newcomer(tx *store.Tx, certs []cert.Certificate) (*store.Host, error) {
	const remedy = "if this certificate is meant to have it, put a copy in the CA's directory"
	told, err := tx.Hearsay()
	if err != nil {
		return nil, err
	}
	for _, c := range certs {
		named, namedErr := tx.HostsNamed(c.Name())
		at, atErr := tx.HostsAtAny(c.Networks())
		switch {
		case namedErr != nil || atErr != nil:
			return nil, cmp.Or(namedErr, atErr)
		case told.Spares(c):
		case told.Expels(c):
			return nil, forbid("%q has a revoked host's key, name or address: %s", c.Name(), remedy)
		case slices.ContainsFunc(at, (*store.Host).ShutOut):
			return nil, forbid("%q has a revoked host's address: %s", c.Name(), remedy)
		case slices.ContainsFunc(named, func(h *store.Host) bool { return h.Revoked && !c.NotBefore().After(cmp.Or(h.Expelled, h.Changed)) }):
			return nil, forbid("%q is a revoked host's name: %s", c.Name(), remedy)
		}
	}
	return tx.HostFor(certs[0])
}

func checkKeepsName(h *store.Host, j *protocol.Join) error {
	if j.Name != "" && j.Name != h.Current.Name {
		return protocol.Refuse(http.StatusConflict, "this host's key already has the name %q", h.Current.Name)
	}
	return nil
}

// verify returns the certificates of a request, if they are the caller's, and the fleet's CA vouches for them now.
func (a *authority) verify(trust *store.Trust, from caller, text string) ([]cert.Certificate, error) {
	certs, err := pki.ParseCerts([]byte(text))
	if err != nil || len(certs) > 2 || len(certs) == 2 && certs[0].Version() == certs[1].Version() {
		return nil, protocol.Refuse(http.StatusBadRequest, "expected this host's certificate, or one of each version")
	}
	for _, c := range certs {
		ca, _, err := trust.Issuer(c)
		if err == nil {
			err = pki.CheckValidity(c, a.Now())
		}
		switch {
		case err != nil:
			return nil, forbid("this host's certificate is refused: %v", err)
		case ca.State == store.CARetired:
			return nil, forbid("the CA of this host's certificate has been retired")
		case !bytes.Equal(c.PublicKey(), from.key):
			return nil, forbid("the certificate of %q is not for this host's key", c.Name())
		}
	}
	return certs, nil
}

// learn puts on record a certificate that was signed by hand, or that the database has lost, so that its address
// is not leased and a revocation covers it. A host that is known by its key needs no good certificate, and is sent one.
func (a *authority) learn(ctx context.Context, known *store.Host, from caller, text string) (h *store.Host, err error) {
	trust, err := store.Read(ctx, a.Store, (*store.Tx).Trust)
	if err != nil {
		return nil, err
	}
	certs, err := a.verify(trust, from, text)
	if err != nil && known != nil {
		return known, nil
	} else if err != nil {
		return nil, forbid("the authority does not know this host, which must join afresh: %v", err)
	}
	err = a.Store.Update(ctx, func(tx *store.Tx) (err error) {
		if h, err = tx.Host(from.id()); err != nil {
			return err
		}
		blocklist, err := tx.Blocklist(a.Now())
		if err != nil {
			return err
		}
		listed := &policy.Policy{Blocklist: blocklist} // Learn judges those that are on record
		if slices.ContainsFunc(certs, func(c cert.Certificate) bool { return listed.Blocks(c) && (h == nil || h.Find(c) == nil) }) {
			if h == nil {
				return errRevoked
			}
			return nil
		}
		if h == nil {
			if h, err = newcomer(tx, certs); err != nil {
				return err
			}
		}
		h.Learn(certs, a.Now())
		return tx.PutHost(h)
	})
	return h, err
}
