package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/units"
)

// leastCALifetime keeps "12m", meant as months, from ending the whole fleet.
const leastCALifetime = 3 * time.Hour

// Stage is how far a change of CA has got. It follows from the states of the CAs, so a change that is interrupted can go on.
type Stage int

const (
	// Settled fleets have one CA of their own.
	Settled Stage = iota
	// Trusting hosts learn of the new CA, which signs nothing yet.
	Trusting
	// Renewing hosts get certificates from the new CA, and still trust the old.
	Renewing
)

func stageOf(t *store.Trust) Stage {
	switch {
	case t.In(store.CANext) != nil:
		return Trusting
	case t.In(store.CAFormer) != nil && !t.In(store.CASigning).KeyIsLost():
		return Renewing
	}
	return Settled
}

// Rotation is a change of CA.
type Rotation struct {
	Admin
	Keys *keyring.Keyring
	// Lifetime is the new CA's, or 0 for that of the old one.
	Lifetime time.Duration
}

// Stage returns the present one, and the CA that is signing.
func (r Rotation) Stage(ctx context.Context) (Stage, cert.Certificate, error) {
	trust, err := store.Read(ctx, r.Store, (*store.Tx).Trust)
	if err != nil {
		return 0, nil, err
	}
	signing, err := trust.In(store.CASigning).Cert()
	return stageOf(trust), signing, err
}

// Advance goes from a stage to the next, and returns once a ledger has that and it is published.
func (r Rotation) Advance(ctx context.Context, from Stage) error {
	head, err := r.Grant(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		if stageOf(trust) != from {
			return errors.New("another 'laneway fleet rotate-ca' is at work")
		}
		switch next := trust.In(store.CANext); {
		case from == Settled || from == Trusting && next.KeyIsLost():
			if err := r.addSuccessor(trust); err != nil {
				return err
			}
		case from == Trusting:
			trust.In(store.CASigning).State, next.State = store.CAFormer, store.CASigning
		case from == Renewing:
			for old := trust.In(store.CAFormer); old != nil; old = trust.In(store.CAFormer) {
				old.State, old.SealedKey = store.CARetired, nil
			}
		}
		trust.Changed = r.later(trust.Changed)
		return tx.PutTrust(trust)
	})
	if err == nil {
		_, err = r.AwaitPublished(ctx, head)
	}
	return err
}

// addSuccessor makes a CA with the same name, version, curve and limits, so that rules with ca_name and old Nebula hosts go on working.
func (r Rotation) addSuccessor(trust *store.Trust) error {
	old, err := trust.In(store.CASigning).Cert()
	if err != nil {
		return err
	}
	if r.Lifetime != 0 && r.Lifetime < min(leastCALifetime, keyring.Lifetime(old)) {
		return fmt.Errorf("--duration: every certificate would expire in %v: m is minutes, and a year is 8760h", r.Lifetime)
	}
	next, err := pki.NewSigner(pki.Subject(old), r.Now(), cmp.Or(r.Lifetime, keyring.Lifetime(old)))
	if err != nil {
		return err
	}
	for lost := trust.In(store.CANext); lost != nil; lost = trust.In(store.CANext) {
		lost.State = store.CAFormer
	}
	trust.CAs = append(trust.CAs, r.Keys.Entry(next, store.CANext))
	return r.Keys.CheckFleet(trust)
}

// AwaitHosts waits for up to limit until every online host has done its part in the present stage.
func (r Rotation) AwaitHosts(ctx context.Context, limit time.Duration) (Tally, error) {
	trust, err := store.Read(ctx, r.Store, (*store.Tx).Trust)
	if err != nil {
		return Tally{}, err
	}
	serial, err := r.confirmAll(ctx) // an earlier run may have failed at that
	if err != nil {
		return Tally{}, err
	}
	signing := trust.In(store.CASigning).Fingerprint
	return r.awaitHosts(ctx, limit, func(report *store.Report) bool { return report.Serial >= serial && report.Issuer == signing })
}

// NoteSecondStop records that the operator is shown the stop before the old CA is retired, and reports whether that is the first time.
func (r Rotation) NoteSecondStop(ctx context.Context) (first bool, err error) {
	err = r.Store.Update(ctx, func(tx *store.Tx) error {
		trust, trustErr := tx.Trust()
		shown, err := tx.StoppedFor()
		if err := cmp.Or(trustErr, err); err != nil {
			return err
		}
		signing := trust.In(store.CASigning).Fingerprint
		first = shown != signing
		return tx.SetStoppedFor(signing)
	})
	return first, err
}

// SlowClocks names the online hosts that would refuse the certificates of a new CA, as not yet valid.
func (r Rotation) SlowClocks(ctx context.Context) ([]string, error) {
	return store.Read(ctx, r.Store, func(tx *store.Tx) (names []string, _ error) {
		hosts, hostsErr := tx.HostsInUse()
		reports, err := tx.Reports(time.Now())
		for _, h := range hosts {
			if report := reports[h.ID]; report != nil && report.Online && report.SlowClock {
				names = append(names, h.Current.Name)
			}
		}
		slices.SortFunc(names, units.CompareNames)
		return names, cmp.Or(hostsErr, err)
	})
}
