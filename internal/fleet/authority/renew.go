package authority

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// renewalIsDue is true from about half of either certificate's life. The jitter of a tenth parts the hosts that joined together.
// It is also true of one that a fast clock has dated in the future.
func renewalIsDue(h *store.Host, e *edition, now time.Time) bool {
	if h.Membership == nil || h.ShutOut() {
		return false
	}
	lifetime := h.Membership.Lifetime
	jitter := lifetime / 10_000 * time.Duration(crc32.ChecksumIEEE([]byte(h.Current.Fingerprint))%1000)
	certs, err := h.Certs() // and the renewal then reports the error
	return err != nil || slices.ContainsFunc(certs, func(c cert.Certificate) bool {
		left := c.NotAfter().Sub(now) - protocol.PollTime // by the host's next request
		return c.Issuer() != e.caFingerprint || c.NotBefore().After(now.Add(pki.ClockSlack)) || h.Withholds(c) ||
			left < lifetime/20*9+jitter && !keyring.EndsWith(c.NotAfter(), e.ca)
	})
}

// refresh brings the row of a waiting host up to date with an edition. It reads the database only if
// it has cause, since a new edition wakes every host at once.
func (a *authority) refresh(ctx context.Context, h *store.Host, e *edition) (*store.Host, error) {
	reread := func(tx *store.Tx) (*store.Host, error) { return liveHost(tx, h.ID) }
	if _, blocked := slices.BinarySearch(e.Blocklist, h.Current.Fingerprint); blocked {
		fresh, err := store.Read(ctx, a.Store, reread)
		if err != nil {
			return nil, err
		}
		h = fresh
	}
	if !renewalIsDue(h, e, a.Now()) {
		return h, nil
	}
	var fresh *store.Host
	err := a.issue(ctx, func(tx *store.Tx, trust *store.Trust) (err error) {
		if fresh, err = reread(tx); err != nil {
			return err
		}
		if renewalIsDue(fresh, e, a.Now()) {
			if err := a.Keys.Renew(trust, fresh, a.Now()); err != nil {
				return err
			}
		}
		return tx.PutHost(fresh)
	})
	if err != nil && !protocol.IsFinal(err) { // the host must still get the policy
		a.Log.Warn("Cannot renew a certificate", "name", h.Current.Name, "error", err)
		return h, nil
	}
	return fresh, err
}
