package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
)

// member returns the row of a host that has joined, and a certificate of its key with other groups.
func member(groups ...string) (*Host, []cert.Certificate) {
	ca := pkitest.NewCA("ca")
	certs := ca.Issue(pkitest.Host{Name: "pc", Networks: []string{"10.0.0.7/24"}, Groups: []string{"render"}}).Certs
	h := &Host{ID: HostID(certs[0].PublicKey()), Membership: &Membership{}}
	h.Assign(certs, pkitest.NotBefore, Chosen)
	return h, pkitest.NewCA("ca").Issue(pkitest.Host{Name: "pc", Networks: []string{"10.0.0.7/24"}, Groups: groups}).Certs
}

// rowAfter returns what a database that had h has of it after f.
func rowAfter(t *testing.T, h *Host, f func(*Tx) error) *Host {
	s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
	must(h, s.Update(t.Context(), func(tx *Tx) error { return errors.Join(tx.PutHost(h), tx.SetRestored(true), f(tx)) }))
	return must(Read(t.Context(), s, func(tx *Tx) (*Host, error) { return tx.Host(h.ID) }))
}

func TestAnOldRowDoesNoHarmToAPromotedHost(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	old, promoted := member("render", "gpu")
	ledger, _ := member()
	ledger.SetGrant(promoted[0].Groups(), now)
	ledger.Assign(promoted, now, Chosen)
	var published []string
	rowAfter(t, old, func(tx *Tx) error {
		old.Learn(promoted, now)
		err := tx.PutHost(old)
		published = must(tx.PolicyBlocklist(now))
		return err
	})
	var blocked, revoked error
	if slices.Contains(published, ledger.Current.Fingerprint) {
		blocked = errors.New("the first restore blocks the sound certificate")
	}
	knownbug.Always(t, "restore-blocks-a-promoted-host", blocked)

	old, _ = member()
	if rowAfter(t, old, func(tx *Tx) error { return errors.Join(tx.mergeHost(ledger), tx.Block(published)) }).ShutOut() {
		revoked = errors.New("the second restore shuts the host out")
	}
	knownbug.Always(t, "second-restore-revokes-a-promoted-host", revoked)
}

func TestARestoreLeavesASpotHostTheTimeToRenew(t *testing.T) {
	h, _ := member()
	h.Membership.Ephemeral = true
	var symptom error
	if rowAfter(t, h, func(tx *Tx) error {
		return errors.Join(tx.PutRules(&policy.Rules{}), tx.EndRound(must(tx.BeginRound()), h.Lapses()))
	}) == nil {
		symptom = fmt.Errorf("%s is forgotten as the round ends", h.Current.Name)
	}
	knownbug.Always(t, "restore-forgets-running-spot-hosts", symptom)
}
