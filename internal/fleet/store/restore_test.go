package store

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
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
	if slices.Contains(published, ledger.Current.Fingerprint) {
		t.Error("the first restore blocks the sound certificate")
	}

	old, _ = member()
	if rowAfter(t, old, func(tx *Tx) error { return errors.Join(tx.mergeHost(ledger), tx.Block(published)) }).ShutOut() {
		t.Error("the second restore shuts the host out")
	}
}

func endRound(tx *Tx, now time.Time) error {
	return errors.Join(tx.PutRules(&policy.Rules{}), tx.EndRound(must(tx.BeginRound()), now))
}

func TestAGroupThatNoLedgerHasGrantedIsBlockedAsTheRoundEnds(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	h, wider := member("render", "admin")
	rowAfter(t, h, func(tx *Tx) error {
		h.Learn(wider, now)
		err := errors.Join(tx.PutHost(h), endRound(tx, now))
		if list := must(tx.PolicyBlocklist(now)); !slices.Equal(list, []string{h.Find(wider[0]).Fingerprint}) {
			t.Errorf("the blocklist is %q", list)
		}
		return err
	})
}

func TestARestoreLeavesASpotHostTheTimeToRenew(t *testing.T) {
	h, _ := member()
	h.Membership.Ephemeral = true
	lapses := h.Lapses().Unix()
	for forgotten, want := range map[int64]bool{lapses - 1: true, lapses: false, 0: false} {
		row := rowAfter(t, h, func(tx *Tx) error { return errors.Join(tx.NoteForgotten(forgotten), endRound(tx, h.Lapses())) })
		if kept := row != nil; kept != want {
			t.Errorf("it lapses at %d, and the fleet has forgotten up to %d, but kept is %v", lapses, forgotten, kept)
		}
	}
}

func TestAnotherToolsCertificateIsJudgedWhileALighthouseIsAwaited(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	h, wider := member("render", "admin")
	rowAfter(t, h, func(tx *Tx) error {
		must(tx.BeginRound())
		h.Learn(wider, now)
		err := errors.Join(tx.SetRestored(false), tx.PutHost(h))
		if list := must(tx.PolicyBlocklist(now)); !slices.Equal(list, []string{h.Find(wider[0]).Fingerprint}) {
			t.Errorf("after a plain restart the blocklist is %q", list)
		}
		return err
	})

	h, narrower := member()
	first, ca := h.Current.Fingerprint, must(pki.NewSigner(cert.TBSCertificate{Name: "ca", Version: cert.Version2}, now, time.Hour))
	narrower[0] = must(ca.Sign(pki.Subject(narrower[0]), now, time.Minute)) // which begins later
	rowAfter(t, h, func(tx *Tx) error {
		h.Learn(narrower, now)
		err := tx.PutHost(h)
		if list := must(tx.PolicyBlocklist(now)); !slices.Equal(list, []string{first}) {
			t.Errorf("after a demotion in an old database the blocklist is %q", list)
		}
		return err
	})
}

// policyAfter returns what a database would publish that has h, after a change.
func policyAfter(t *testing.T, h *Host, now time.Time, change func(*Host)) *policy.Policy {
	p := new(policy.Policy)
	rowAfter(t, h, func(tx *Tx) (err error) {
		h := must(tx.Host(h.ID))
		change(h)
		must(h, tx.PutHost(h))
		p.Blocklist = must(tx.PolicyBlocklist(now))
		p.Revocations = must(tx.Revocations(p.Blocklist))
		p.Grants, p.EphemeralGrants, err = tx.Grants()
		return err
	})
	return p
}

func TestPoliciesTellADemotionFromARevocationWheneverTheRowComes(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	for _, ephemeral := range []bool{false, true} {
		old, successor := member()
		old.Membership.Ephemeral = ephemeral
		demote := func(h *Host) {
			h.Issued[0].Blocked = true
			h.SetGrant(nil, now)
			h.Assign(successor, now, Chosen)
		}
		handBack := func(p *policy.Policy) func(*Tx) error {
			return func(tx *Tx) error { return tx.mergeRevocations(p, now) }
		}
		steps := map[rune]func(*Tx) error{
			'd': handBack(policyAfter(t, old, now, demote)),
			'r': handBack(policyAfter(t, old, now, func(h *Host) { demote(h); h.Revoked = true })),
			'l': func(tx *Tx) error { return errors.Join(tx.mergeHost(old), tx.Block(nil)) },
		}
		// The demotion's policy, the revocation's, and a ledger that has neither.
		for _, order := range []string{"ld", "dl", "ldr", "lrd", "dlr", "drl", "rdl", "rld"} {
			s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
			for _, step := range order {
				must(step, s.Update(t.Context(), steps[step]))
			}
			h := must(Read(t.Context(), s, func(tx *Tx) (*Host, error) { return tx.Host(old.ID) }))
			if revoked := len(order) == 3; h.ShutOut() != revoked || !revoked && !h.Denies("render") {
				t.Errorf("ephemeral is %t, and after %q the row is shut out: %t, with the grant %+v", ephemeral, order, h.ShutOut(), h.Grant)
			}
		}
	}
}

func TestWhatALedgersRowsShowOfThoseThatItHasDropped(t *testing.T) {
	row := func(written, lapses int64) Row { return Row{Seq: time.Unix(written, 0).UnixMicro(), DropAt: lapses} }
	for name, c := range map[string]struct {
		rows []Row
		want int64
	}{
		"none that lapses":    {[]Row{row(10, 0)}, 100},
		"none that has":       {[]Row{row(10, 200)}, 100},
		"some that have":      {[]Row{row(10, 70), row(20, 0), row(10, 50), row(10, 60)}, 49},
		"one by a slow clock": {[]Row{row(10, 50), row(55, 0), row(10, 60)}, 55},
	} {
		var r Remains
		for page := range slices.Chunk(c.rows, 2) {
			r.Add(page)
		}
		if got := r.Forgotten(time.Unix(100, 0)); got != c.want {
			t.Errorf("with %s, it has forgotten up to %d, not %d", name, got, c.want)
		}
	}
}

func TestALostChangeOfGroupsRevokesNoHostWhoseRowHasChangedSince(t *testing.T) {
	now, later := pkitest.NotBefore.Add(time.Hour), pkitest.NotBefore.Add(2*time.Hour)
	lost, successor := member("gpu")
	first := lost.Current.Fingerprint
	lost.Issued[0].Blocked = true
	lost.SetGrant([]string{"gpu"}, now)
	lost.Assign(successor, now, Chosen)
	setAgain := func() *Host { // as "fleet groups" does with the same groups
		h, _ := member()
		h.SetGrant(h.Current.Groups, later)
		h.Assign(must(h.Certs()), later, Chosen)
		return h
	}
	joinedAgain, _ := member()
	joinedAgain.Changed = later
	demoting := policyAfter(t, lost, now, func(*Host) {})
	for name, old := range map[string]*Host{"set again": setAgain(), "joined again": joinedAgain} {
		for by, h := range map[string]*Host{
			"a policy":     rowAfter(t, old, func(tx *Tx) error { return tx.mergeRevocations(demoting, later) }),
			"a ledger":     rowAfter(t, old, func(tx *Tx) error { return tx.mergeHost(lost) }),
			"the database": rowAfter(t, lost, func(tx *Tx) error { return tx.mergeHost(old) }),
		} {
			if i := h.entry(first); h.ShutOut() || !i.Blocked && !i.Withheld {
				t.Errorf("%s, with the change in %s, it is shut out: %t, and its first certificate is %+v", name, by, h.ShutOut(), i)
			}
		}
	}

	for name, p := range map[string]*policy.Policy{
		"0.2.0's":                {Blocklist: []string{first}},
		"one with no new grant":  policyAfter(t, setAgain(), now, func(h *Host) { h.Issued[0].Withheld = true }),
		"one that names the key": policyAfter(t, lost, now, func(h *Host) { h.Revoked = true }),
	} {
		if !rowAfter(t, setAgain(), func(tx *Tx) error { return tx.mergeRevocations(p, later) }).ShutOut() {
			t.Errorf("a revocation in %s passes for a change of groups", name)
		}
	}
}

func TestTheLaterOfTwoCopiesCommandsDecidesAHostsGroups(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	sign := func(group string, subnets ...string) []cert.Certificate {
		return pkitest.NewCA("ca").Issue(pkitest.Host{Name: "gw", Networks: []string{"10.0.0.7/24"}, Groups: []string{group}, UnsafeNetworks: subnets}).Certs
	}
	const lan = "192.168.1.0/24"
	first := sign("render", lan)
	row := func(at time.Time, certs []cert.Certificate) *Host {
		h := &Host{Membership: &Membership{}}
		h.Assign(first, pkitest.NotBefore, Chosen)
		h.SetGrant(certs[0].Groups(), at)
		h.Assign(certs, at, Chosen)
		h.Issued[0].Blocked = len(h.Issued) > 1
		return h
	}
	for name, c := range map[string]struct {
		setAgain        time.Time
		successor, want []cert.Certificate
	}{
		"later":                       {now.Add(time.Second), sign("gpu", lan), first},
		"earlier":                     {now.Add(-time.Second), sign("gpu", lan), sign("gpu", lan)},
		"after a subnet was lost too": {now.Add(time.Second), sign("gpu"), sign("gpu")},
	} {
		for _, order := range [][]int{{0, 1}, {1, 0}, {0, 1, 1, 0}} {
			copyOf := func(i int) *Host { return []*Host{row(c.setAgain, first), row(now, c.successor)}[i] }
			h := copyOf(order[0])
			for _, i := range order[1:] {
				h.merge(copyOf(i))
			}
			if i := h.Find(first[0]); h.ShutOut() || h.Current.Fingerprint != pki.Fingerprint(c.want[0]) || !i.Blocked && !i.Withheld {
				t.Errorf("with the groups set again %s, the order %v gives %+v of %+v", name, order, h.Current, h.Issued)
			}
		}
	}
}

func TestACommandThatFailsHalfwayUndoesNoLostDemotion(t *testing.T) {
	now, later := pkitest.NotBefore.Add(time.Hour), pkitest.NotBefore.Add(2*time.Hour)
	for _, granted := range []bool{false, true} {
		old, successor := member("gpu")
		lost, _ := member()
		if granted {
			old.SetGrant(old.Current.Groups, pkitest.NotBefore)
		}
		lost.Issued[0].Blocked = true
		lost.SetGrant([]string{"gpu"}, now)
		lost.Assign(successor, now, Chosen)
		if old.Prepare(successor, later); old.Denies("gpu") || old.Denies("render") {
			t.Fatalf("the first step leaves the grant %+v", old.Grant)
		}
		demoting := policyAfter(t, lost, now, func(*Host) {})
		for by, h := range map[string]*Host{
			"a policy": rowAfter(t, old, func(tx *Tx) error { return tx.mergeRevocations(demoting, later) }),
			"a ledger": rowAfter(t, old, func(tx *Tx) error { return tx.mergeHost(lost) }),
		} {
			if h.ShutOut() || !h.Denies("render") {
				t.Errorf("with the demotion in %s, it is shut out: %t, and has the grant %+v", by, h.ShutOut(), h.Grant)
			}
		}
	}
}
