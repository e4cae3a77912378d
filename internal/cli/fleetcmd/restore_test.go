package fleetcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"laneway/internal/lab/postgres"
	"laneway/internal/pki"
)

func (r *rig) backUp() string {
	dir := filepath.Join(r.t.TempDir(), "backup")
	r.run("backup", dir)
	return dir
}

// restore stops the authority, and puts another directory in the place of its own.
func (r *rig) restore(dir string) *rig {
	r.stop()
	r.dir = dir
	return r
}

// copyTables returns a function that makes PostgreSQL look as a replica does that was this far behind.
func (r *rig) copyTables() (rollBack func()) {
	forEachTable := func(statement string) (all string) {
		for table := range strings.FieldsSeq("changes hosts tokens settings names addresses blocked policies authorities reports rounds ledgers revoking") {
			all += strings.ReplaceAll(statement, "@", table)
		}
		return all
	}
	check(r.t, postgres.Exec(r.database, "SELECT FROM head FOR UPDATE;"+forEachTable("CREATE TABLE old_@ AS TABLE @;")))
	return func() {
		check(r.t, postgres.Exec(r.database, "UPDATE head SET seq = (SELECT max(seq) FROM old_changes);"+forEachTable("DELETE FROM @; INSERT INTO @ TABLE old_@;")))
	}
}

// changeAfterBackup makes a change of each kind, once backUp has run. It returns a check that none is lost.
func changeAfterBackup(t *testing.T, r *rig, backUp func()) (noneLost func()) {
	spent, withdrawn := r.token(), r.token()
	revoked, demoted := r.add("revoked"), r.add("demoted", "--groups", "admin")
	backUp()
	late := r.newHost().join(spent, "--name", "late") // which never starts, so only the ledger knows of it
	r.run("token", "withdraw", withdrawn)
	r.run("revoke", "revoked")
	r.run("groups", "demoted", "render")
	r.run("policy", r.rules("relays:", "relays: [north]"))
	unused, before := r.token(), r.policy()
	return func() {
		t.Helper()
		if next := r.newHost().join(unused); addrOf(next.cert()) == addrOf(late.cert()) {
			t.Error("an address is leased twice")
		}
		wantError(t, r.newHost().tryJoin(spent), "is spent")
		wantError(t, r.newHost().tryJoin(withdrawn), "has been withdrawn")
		wantError(t, revoked.tryJoin(r.token()), "has been revoked")
		if p := r.policy(); p.Serial < before.Serial || !p.Blocks(revoked.cert()) || !p.Blocks(demoted.cert()) || len(p.Rules.Relays) != 1 {
			t.Errorf("policy %d has %q and the relays %v", p.Serial, p.Blocklist, p.Rules.Relays)
		}
		if demoted, late := r.row("demoted"), r.row("late"); demoted.Revoked || demoted.Groups[0] != "render" || !late.Joined {
			t.Errorf("the hosts are %+v and %+v", demoted, late)
		}
	}
}

func TestARestoredAuthorityCatchesUpBeforeItSigns(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, early := r.lighthouse(), r.token()
		var backup string
		noneLost := changeAfterBackup(t, r, func() { backup = r.backUp() })
		north.stop()
		r.stop()
		if r.dir = backup; r.database != "" {
			r.database = newDatabase(t)
		}

		r.serve()
		_, err := r.applicant(early).join(t.Context(), "early")
		wantError(t, err, "signs nothing until a lighthouse")
		r.refuses("waits for a lighthouse", "export", "revoked")
		wantText(t, r.run("status"), "signs nothing until a lighthouse", "--trust-database")
		north.launch()
		noneLost()
	})
}

func TestALostDatabaseIsRebuiltFromALighthouse(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.rotate()
	noneLost := changeAfterBackup(t, r, func() {})
	r.stop()
	check(t, os.Remove(r.file(databaseFile)))
	r.refuses("restore a backup, or start 'laneway fleet serve'", "status")
	r.serve()
	noneLost()
}

func TestADatabaseThatIsRolledBackUnderARunningAuthority(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	r.serve().lighthouse()
	var rollBack func()
	noneLost := changeAfterBackup(t, r, func() { rollBack = r.copyTables() })
	rollBack()
	noneLost()
}

func TestWithNoLighthouseHostsBringBackRevocationsAndAddresses(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, lost, other := r.lighthouse(), r.add("lost"), r.add("other")
	backup := r.backUp()
	late := r.add("late").start()
	r.run("revoke", "lost")
	north.stop()
	late.stop()
	r.stop()

	// The override signs a second policy with the same serial, and then a higher one.
	r.dir = backup
	r.serveTrusting(true).run("revoke", "other")
	r.run("policy", r.rules("relays:", "relays: [north]"))
	late.start().await("refusing other", func() bool { return !late.admits(other.cert()) })
	if late.admits(lost.cert()) || !r.row("lost").Revoked {
		t.Error("the revocation that the backup lacks is lost")
	}
	if addrOf(r.add("next").cert()) == addrOf(late.cert()) {
		t.Error("the address of a running host is leased again")
	}
	wantText(t, r.run("status"), "^late: .*its join is not on record")
}

func TestABackupFromBeforeANewCAGetsItsKey(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	old, backup := north.cert(), r.backUp()
	r.refuses("already exists", "backup", backup)
	r.rotate()
	ca := certIn(t, read(t, r.file("ca.crt")))
	r.stop()
	r.dir = backup
	if h := r.serve().add("new"); h.cert().Issuer() != pki.Fingerprint(ca) || h.admits(old) || !north.admits(h.cert()) {
		t.Error("the old CA is back")
	}
}

func TestServeRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	other := newRig(t)
	other.database = newDatabase(t)
	other.serve()
	r := newRig(t)
	for want, flags := range map[string][]string{
		"belongs to another fleet": {"--database", other.database},
		"expected a URL":           {"--database", "mysql://db"},
		"lies in the overlay":      {"--advertise", "10.42.0.1"},
		"is not an address or DNS": {"--advertise", "https://fleet.example.org"},
		`"0.0.0.0" is not`:         {"--advertise", "0.0.0.0"},
	} {
		r.refuses(want, append([]string{"serve", "--listen", r.listen}, flags...)...)
	}
	emptyRig(t).refuses("has no ca.crt", "serve")
}

func TestTrustDatabaseKeepsACAThatAHostKnowsOf(t *testing.T) {
	t.Parallel()
	r, ca := newRig(t), read(t, newRig(t).file("ca.crt"))
	write(t, r.file("other-cas.pem"), ca)
	north := r.serve().lighthouse()
	r.add("server").start()
	r.put("other-cas.pem", "# none now\n")
	r.run("trust")
	backup := r.backUp()
	r.put("other-cas.pem", ca+read(t, newRig(t).file("ca.crt")))
	r.run("trust")
	r.restoreWithoutLedger(backup, north)
	if r.awaitSigning(); len(r.policy().Trusted) != 3 {
		t.Errorf("%d CAs are trusted", len(r.policy().Trusted))
	}
}
