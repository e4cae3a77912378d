package authority

import (
	"context"
	"slices"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// stopgapLifetime is as long as a restore can forget one.
const stopgapLifetime = pki.ClockSlack

// stranded has the lighthouses that cannot start, by name, with the PEM of the last stopgap that each was given.
// One that runs 0.2.0 opens its ledger only once it has a valid certificate, and its renewal may wait for that very ledger.
type stranded struct {
	turn     turn
	stopgaps map[string]string
}

// isStranded takes the answer that the caller would get.
func (a *authority) isStranded(r *syncRequest, u *protocol.Update, err error) bool {
	return r.Ledger == nil && r.host != nil && r.expired(a.Now()) && !protocol.IsFinal(err) && (u == nil || u.Certificate == "")
}

// stopgap returns a short certificate with no groups for a lighthouse whose ledger is needed, and "" for any other host.
// No ledger has it yet, so it waits for every lighthouse that could still say that this one has been revoked.
func (a *authority) stopgap(ctx context.Context, from caller) (certificate string, err error) {
	a.stranded.turn.Lock()
	defer a.stranded.turn.Unlock()
	err = a.Store.Update(ctx, func(tx *store.Tx) error {
		lighthouses, err := tx.Lighthouses()
		i := slices.IndexFunc(lighthouses, func(h *store.Host) bool { return h.ID == from.id() && h.Membership != nil })
		if i < 0 {
			return err
		}
		h := lighthouses[i]
		last := a.stranded.stopgaps[h.Current.Name]
		a.stranded.stopgaps[h.Current.Name] = last
		if alone, err := a.stranded.areAllThatIsAwaited(tx); err != nil || !alone {
			return err
		}
		if certificate, err = a.renewStopgap(tx, h, last); err == nil {
			a.stranded.stopgaps[h.Current.Name] = certificate
		}
		return err
	})
	return certificate, err
}

func (s *stranded) areAllThatIsAwaited(tx *store.Tx) (bool, error) {
	round, err := tx.Round()
	if err != nil || round.ID == "" || round.Over {
		return round.Over, err
	}
	answers, err := tx.Answers(round)
	return !slices.ContainsFunc(answers.Silent, func(name string) bool { _, is := s.stopgaps[name]; return !is }), err
}

// renewStopgap returns last, if that is on record and has half its life left.
func (a *authority) renewStopgap(tx *store.Tx, h *store.Host, last string) (string, error) {
	if certs, err := pki.ParseCerts([]byte(last)); err == nil && h.Find(certs[0]) != nil && certs[0].NotAfter().Sub(a.Now()) > stopgapLifetime/2 {
		return last, nil
	}
	trust, err := tx.Trust()
	if err != nil {
		return "", err
	}
	certificate, err := a.Keys.WithoutGroups(trust, h, stopgapLifetime, a.Now())
	if err != nil {
		return "", err
	}
	return certificate, tx.PutHost(h)
}
