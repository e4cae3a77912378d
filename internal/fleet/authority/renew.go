package authority

import (
	"context"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// renewalIsDue is true from about half of either certificate's life. The jitter of a tenth parts the hosts that joined together.
// It is also true of one that a fast clock has dated in the future.
func renewalIsDue(h *store.Host, e *edition, now time.Time) bool {
	if h.Membership == nil || h.ShutOut() || h.Ended(now) {
		return false
	}
	lifetime := h.Membership.Lifetime
	jitter := lifetime / 10_000 * time.Duration(crc32.ChecksumIEEE([]byte(h.Current.Fingerprint))%1000)
	certs, err := h.Certs() // and the renewal then reports the error
	return err != nil || slices.ContainsFunc(certs, func(c cert.Certificate) bool {
		left := c.NotAfter().Sub(now) - protocol.PollTime // by the host's next request
		return c.Issuer() != e.caFingerprint || c.NotBefore().After(now.Add(pki.ClockSlack)) || h.Withholds(c) ||
			left < lifetime/20*9+jitter && !keyring.EndsWith(c.NotAfter(), e.ca) && !h.IsLast(c.NotAfter())
	})
}

// errRenewing is what a host whose certificate has expired hears, if it has to hear something before its renewal is confirmed.
const errRenewing admin.Delay = "the renewal waits for the lighthouses to store it"

// refresh brings the row of a waiting host up to date with an edition, and queues its renewal if that is due. The request does not wait for
// that, as a policy or a ledger's page may come first. It reads the database only if it has cause, since a new edition wakes every host at once.
func (a *authority) refresh(ctx context.Context, r *syncRequest, e *edition) error {
	if _, blocked := slices.BinarySearch(e.Blocklist, r.host.Current.Fingerprint); blocked {
		if err := a.viewHost(ctx, r.from.id(), r.readHost); err != nil {
			return err
		}
	}
	if r.renewal != nil || r.renewalFailed {
		return nil
	}
	latest := &r.visit.visitor.renewal
	if g := latest.Load(); g != nil && !isClosed(g.done) {
		r.withheld, r.renewal = errRenewing, g
	} else if renewalIsDue(r.host, e, a.Now()) {
		r.withheld, r.renewal = errRenewing, a.renew(r.host.ID, e)
		latest.Store(r.renewal)
	}
	return nil
}

// renew outlasts its request, since a lighthouse's may each be answered at once.
func (a *authority) renew(id string, e *edition) *grant {
	return a.grants.add(nil, id, "", func(tx *store.Tx, trust *store.Trust) (*store.Host, error) {
		h, err := liveHost(tx, id)
		if err != nil || !renewalIsDue(h, e, a.Now()) {
			return h, err
		}
		if err := a.Keys.Renew(trust, h, a.Now()); err != nil {
			return nil, err
		}
		return h, tx.PutHost(h)
	})
}

// renewed follows a renewal that is done.
func (a *authority) renewed(ctx context.Context, r *syncRequest) error {
	g := r.renewal
	r.renewal, r.withheld = nil, nil
	r.visit.visitor.renewal.CompareAndSwap(g, nil)
	switch {
	case protocol.IsFinal(g.err):
		return g.err
	case protocol.HasStatus(g.err, http.StatusTooManyRequests):
		r.renewalFailed, r.withheld, r.timeout = true, g.err, time.After(protocol.Pause(g.err, time.Second))
	case g.err != nil: // the host must still get the policy
		a.Log.Warn("Cannot renew a certificate", "name", r.host.Current.Name, "error", g.err)
		r.renewalFailed = true
	default:
		if g.confirmed {
			r.confirmedCertificate = g.host.Certificate
		}
		return a.viewHost(ctx, r.from.id(), r.readHost) // which a command may have changed since
	}
	return nil
}
