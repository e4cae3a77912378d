package authority

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

var (
	errRevoked = forbid("this host has been revoked")
	// errNewRound has a request that was waiting compared with the database again.
	errNewRound = errors.New("a round has begun")
)

// syncRequest is a Sync while it is being answered.
type syncRequest struct {
	*protocol.Sync
	from   caller
	visit  *visit
	header policy.Header
	certs  []cert.Certificate
	// timeout ends the wait for news.
	timeout <-chan time.Time

	host *store.Host
	// unconfirmed is the change that gave the host a certificate which it cannot have yet, and withheld says why.
	unconfirmed int64
	withheld    error
	// renewal is nil unless one is under way. After one has failed, the next request tries again.
	renewal       *grant
	renewalFailed bool
	// confirmedCertificate is the PEM that a renewal has brought.
	confirmedCertificate string
}

func (a *authority) sync(ctx context.Context, from caller, s *protocol.Sync) (_ *protocol.Update, err error) {
	r := &syncRequest{Sync: s, from: from, timeout: time.After(catchUpWait)}
	if s.Wait {
		r.timeout = time.After(protocol.PollTime)
	}
	if r.visit, err = a.presence.arrive(from.id()); err != nil {
		return nil, err
	}
	defer r.visit.leave(ctx)
	if r.header, err = policy.ParseHeader(s.Header); err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "%v", err)
	}
	if !a.inForce(r.header) && !r.header.SignedBy(a.Keys.Public()) {
		return nil, protocol.Refuse(http.StatusBadRequest, "%v", policy.ErrForged)
	}
	if r.certs, err = pki.ParseCerts([]byte(s.Certificate)); err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "certificate: %v", err)
	}
	for {
		update, err := a.syncInRound(ctx, r)
		if errors.Is(err, errNewRound) {
			continue
		}
		if a.isStranded(r, update, err) {
			if stopgap, err := a.stopgap(ctx, from); err != nil {
				a.Log.Warn("Cannot sign for a lighthouse whose certificate has expired", "from", from.addr, "error", err)
			} else if stopgap != "" {
				return &protocol.Update{Certificate: stopgap}, nil
			}
		}
		return update, err
	}
}

func (r *syncRequest) expired(now time.Time) bool {
	return slices.ContainsFunc(r.certs, func(c cert.Certificate) bool { return now.After(c.NotAfter()) })
}

func (a *authority) inForce(h policy.Header) bool {
	s, _ := a.standing.load()
	return s.edition != nil && s.edition.Header == h
}

// syncInRound takes what the caller has before it judges the caller, which an old database cannot do.
func (a *authority) syncInRound(ctx context.Context, r *syncRequest) (*protocol.Update, error) {
	s, _ := a.standing.load()
	if err := a.hearAnswer(ctx, r); err != nil {
		return nil, err
	}
	var lacks protocol.Update
	if err := a.viewHost(ctx, r.from.id(), func(tx *store.Tx) (err error) {
		if r.host, err = tx.Host(r.from.id()); err == nil {
			lacks, err = a.compare(tx, r)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if lacks.WantLedger || lacks.WantPolicy {
		return &lacks, nil
	}
	if err := a.recognise(ctx, r); protocol.IsForbidden(err) && s.stage < vouched && (r.host == nil || !r.host.Revoked) { // which no ledger undoes
		return nil, s.refusal()
	} else if err != nil {
		return nil, err
	}
	r.visit.report(store.Report{
		Host: r.host.ID, From: r.from.addr.String(), Version: r.Version, Serial: r.header.Serial, Stored: r.Stored, Problems: r.Problems, Own: r.Own,
		Issuer: r.certs[0].Issuer(), Fingerprint: pki.Fingerprint(r.certs[len(r.certs)-1]), Expires: r.certs[0].NotAfter().UTC(),
		SlowClock: !r.Time.IsZero() && time.Since(r.Time) > pki.ClockSlack, Nebula: r.Nebula, Sections: r.Sections, Settings: r.Settings,
	})
	r.visit.noteTime(r.Time)
	r.from.conn.host, r.from.conn.synced = r.host.Current, time.Now()
	return a.awaitNews(ctx, r, s.round)
}

func (a *authority) recognise(ctx context.Context, r *syncRequest) (err error) {
	if r.host == nil || r.host.Lacks(r.certs) {
		if r.host, err = a.learn(ctx, r.host, r.from, r.Certificate); err != nil {
			return err
		}
	}
	if r.host.ShutOut() {
		return errRevoked
	}
	if r.host.Ended(a.Now()) {
		return errEnded(r.host)
	}
	return nil
}

func errEnded(h *store.Host) error {
	return forbid("this host was a guest until %s", h.Until().UTC().Format(time.RFC3339))
}

// awaitNews returns as soon as there is something for the host, or it has waited long enough.
func (a *authority) awaitNews(ctx context.Context, r *syncRequest, round string) (*protocol.Update, error) {
	for {
		s, newStanding := a.standing.load()
		_, newRecords := a.head.load()
		_, newlyConfirmed := a.confirmed.load()
		if s == noDatabase {
			return nil, s.refusal()
		} else if s.round != round {
			return nil, errNewRound
		}
		update, err := a.news(ctx, r, s)
		if err != nil {
			return nil, err
		} else if r.isAnswered(update, s, a.Now()) {
			return update, r.excuse(update, s, a.Now())
		}
		if r.withheld == nil {
			newlyConfirmed = nil
		}
		if r.Ledger == nil {
			newRecords = nil
		}
		var renewed <-chan struct{}
		timeout := r.timeout
		if r.renewal != nil {
			renewed, newlyConfirmed = r.renewal.done, nil
			if r.Ledger == nil && r.expired(a.Now()) { // it cannot start without, and a renewal has its own bounds
				timeout = nil
			}
		}
		select {
		case <-renewed:
			if err := a.renewed(ctx, r); err != nil {
				return nil, err
			}
		case <-newStanding:
		case <-newRecords:
		case <-newlyConfirmed:
		case <-r.visit.visitor.newRow:
			if err := a.viewHost(ctx, r.from.id(), r.readHost); err != nil {
				return nil, err
			}
		case <-timeout:
			return update, r.excuse(update, s, a.Now())
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func liveHost(tx *store.Tx, id string) (*store.Host, error) {
	h, err := tx.Host(id)
	if err == nil && (h == nil || h.ShutOut()) {
		err = errRevoked
	}
	return h, err
}

func (r *syncRequest) readHost(tx *store.Tx) (err error) {
	r.host, err = liveHost(tx, r.host.ID)
	return err
}

// news returns what the host can be given now.
func (a *authority) news(ctx context.Context, r *syncRequest, s standing) (update *protocol.Update, err error) {
	update = &protocol.Update{}
	if s.stage != waiting && s.edition.Serial > r.header.Serial {
		update.Policy = s.edition.Bytes
	}
	if s.stage == granting {
		if err := a.refresh(ctx, r, s.edition); err != nil {
			return nil, err
		}
		if err := a.addCertificate(ctx, update, r); err != nil {
			return nil, err
		}
	}
	if r.Ledger != nil {
		err = a.addRecords(ctx, update, r)
	}
	return update, err
}

// addCertificate gives out none that a restore would forget, since a revocation would then miss it.
func (a *authority) addCertificate(ctx context.Context, u *protocol.Update, r *syncRequest) error {
	switch confirmed, _ := a.confirmed.load(); {
	case r.host.Certificate == r.Certificate:
		return nil
	case r.host.Certificate == r.confirmedCertificate:
		u.Certificate = r.host.Certificate
		return nil
	case (r.renewal != nil || confirmed < r.unconfirmed) && !r.host.Prepared:
		return nil
	}
	return a.viewHost(ctx, r.from.id(), func(tx *store.Tx) (err error) {
		if err := r.readHost(tx); err != nil {
			return err
		}
		if r.unconfirmed = 0; !r.host.Prepared {
			if r.unconfirmed, err = tx.HostSeq(r.host.ID); err != nil {
				return err
			}
		}
		if r.withheld = admin.CheckCaughtUp(tx); r.withheld == nil {
			r.withheld = admin.CheckConfirmed(tx, r.unconfirmed, store.NoSuccessor)
		}
		if r.withheld == nil {
			u.Certificate = r.host.Certificate
		}
		return nil
	})
}

// isAnswered reports whether an update is worth sending before the timeout.
func (r *syncRequest) isAnswered(u *protocol.Update, s standing, now time.Time) bool {
	switch {
	case u.Certificate != "" || u.Records != nil || u.WantLedger:
		return true
	case r.withheld != nil && r.Ledger == nil && r.expired(now): // as it starts, 0.2.0 asks only once
		return false
	case u.Policy != nil: // one that blocks the host's certificate had better come with the next
		return r.withheld == nil || !slices.ContainsFunc(r.certs, s.edition.Blocks)
	}
	return !r.Wait && r.withheld == nil && s.stage >= vouched
}

// excuse takes the place of an empty update, which tells a host that it has the newest policy and is owed no certificate.
func (r *syncRequest) excuse(u *protocol.Update, s standing, now time.Time) error {
	expired := r.expired(now)
	switch {
	case u.HasNews():
	case s.stage < vouched || expired && s.stage < granting:
		return s.refusal()
	case expired:
		return r.withheld
	}
	return nil
}
