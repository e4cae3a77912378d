package authority

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

var errRevoked = forbid("this host has been revoked")

func (a *authority) sync(ctx context.Context, from caller, s *protocol.Sync) (*protocol.Update, error) {
	visit, err := a.presence.arrive(from.id())
	if err != nil {
		return nil, err
	}
	defer visit.leave(ctx)
	header, err := policy.ParseHeader(s.Header)
	if err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "%v", err)
	}
	certs, err := pki.ParseCerts([]byte(s.Certificate))
	if err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "certificate: %v", err)
	}
	var h *store.Host
	var lacks protocol.Update
	if err := a.Store.View(ctx, func(tx *store.Tx) (err error) {
		if h, err = tx.Host(from.id()); err == nil {
			lacks, err = a.compare(tx, header, s.Ledger)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if h == nil || slices.ContainsFunc(certs, func(c cert.Certificate) bool { return h.Find(c) == nil }) {
		if h, err = a.learn(ctx, h, from, s.Certificate); err != nil {
			return nil, err
		}
	}
	if h.ShutOut() {
		return nil, errRevoked
	}

	visit.report(store.Report{
		Host: h.ID, From: from.addr.String(), Version: s.Version, Serial: header.Serial, Stored: s.Stored,
		Issuer: certs[0].Issuer(), Expires: certs[0].NotAfter().UTC(), Problems: s.Problems,
	})
	if lacks.WantLedger || lacks.WantPolicy {
		return &lacks, nil
	}
	if s.Ledger != nil {
		a.catchUp.hear(h.ID, answer{time.Now(), s.LedgerEmpty})
	}
	return a.awaitNews(ctx, h, header.Serial, s)
}

// compare asks for what a host has and the database lacks. The ledger comes first, since it tells when
// a revoked certificate expires and a policy does not.
func (a *authority) compare(tx *store.Tx, header policy.Header, ledger *int64) (protocol.Update, error) {
	if ledger != nil {
		if included, err := tx.Includes(*ledger); err != nil || !included {
			return protocol.Update{WantLedger: true}, err
		}
	}
	if e, _ := a.edition.load(); e != nil && e.Header == header {
		return protocol.Update{}, nil
	}
	known, err := tx.KnowsPolicy(header)
	if err == nil && !known && !header.SignedBy(a.Keys.Public()) {
		err = protocol.Refuse(http.StatusBadRequest, "%v", policy.ErrForged)
	}
	return protocol.Update{WantPolicy: !known}, err
}

// awaitNews returns as soon as there is something for the host, or it has waited long enough.
func (a *authority) awaitNews(ctx context.Context, h *store.Host, serial uint64, s *protocol.Sync) (*protocol.Update, error) {
	for timeout := time.After(protocol.PollTime); ; {
		_, newEdition := a.edition.load()
		_, newRecords := a.head.load()
		e, err := a.ready(ctx)
		if err != nil {
			return nil, err
		}
		witness := s.Ledger != nil && slices.ContainsFunc(h.Current.Addrs, e.Rules.IsLighthouse)
		if h, err = a.refresh(ctx, h, e, witness && !s.LedgerEmpty); err != nil {
			return nil, err
		}
		update := &protocol.Update{}
		if e.Serial > serial {
			update.Policy = e.Bytes
		}
		if h.Certificate != s.Certificate {
			update.Certificate = h.Certificate
		}
		if !witness {
			newRecords = nil
		} else if err := a.addRecords(ctx, update, *s.Ledger); err != nil {
			return nil, err
		}
		if !s.Wait || update.Policy != nil || update.Certificate != "" || update.Records != nil || update.WantLedger {
			return update, nil
		}
		select {
		case <-newEdition:
		case <-newRecords:
		case <-timeout:
			return update, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if e, _ := a.edition.load(); e == nil { // the database has been rolled back, and the next request is compared with it
			return update, nil
		}
	}
}
