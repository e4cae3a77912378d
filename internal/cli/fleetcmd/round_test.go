package fleetcmd

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/ledger"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// snapshot copies the disk of an authority, and restarts it.
func (r *rig) snapshot() (dir string) {
	r.stop()
	eventually(r.t, func() error { // SQLite may still be removing its log
		dir = r.t.TempDir()
		return os.CopyFS(dir, os.DirFS(r.dir))
	})
	r.serve().policy()
	return dir
}

// copyState copies a host's state directory, and restarts it. The result stops it, and puts the copy back.
func (h *host) copyState() (rollBack func()) {
	state, old := h.file("state"), h.file("old-state")
	h.stop()
	check(h.rig.t, os.CopyFS(old, os.DirFS(state)))
	h.start()
	return func() {
		h.stop()
		check(h.rig.t, errors.Join(os.RemoveAll(state), os.Rename(old, state), h.load()))
	}
}

// snapshotState is copyState for a snapshot of the disk, which leaves the ledger the same file.
func (h *host) snapshotState() (rollBack func()) {
	putCopyBack, original := h.copyState(), filepath.Join(h.dir, ledger.FileName)
	check(h.rig.t, os.Link(h.ledgerFile(), original))
	return func() {
		putCopyBack()
		check(h.rig.t, os.Rename(write(h.rig.t, original, read(h.rig.t, h.ledgerFile())), h.ledgerFile()))
	}
}

func TestAStaleLighthouseDoesNotVouchForASnapshot(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	early, snapshot := r.token(), ""
	noneLost := changeAfterBackup(t, r, func() { snapshot = r.snapshot(); south.stop() })
	north.stop()
	r.restore(snapshot).serve()
	south.start()
	r.signsNothing(early)
	wantText(t, r.run("status"), "let north reach the authority.*--trust-database")
	north.launch()
	noneLost()
}

func TestARevocationDoesNotWaitForADeadLighthouse(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	server, first, second := r.add("server").start(), r.add("first"), r.add("second")
	north.stop()
	r.stop()
	if r.serve().run("revoke", "first"); south.admits(first.cert()) {
		t.Error("one ledger is not enough")
	}
	south.stop()
	r.stop()
	r.serve().refuses("not yet safe", "revoke", "second")
	server.await("refusing it", func() bool { return !server.admits(second.cert()) })

	// That is also how to be rid of one.
	south.start()
	r.run("revoke", "north")
	r.add("next")
}

func TestASecondRestoreGetsTheLedgerAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	early, first, second := r.token(), "", ""
	noneLost := changeAfterBackup(t, r, func() { first, second = r.backUp(), r.backUp(); south.stop() })
	r.restore(first).serve()
	north.await("done with handing back", func() bool { return r.row("late").Joined && r.row("north").Online })
	r.signsNothing(early)
	r.restore(second).serve().signsNothing(early)
	south.launch()
	noneLost()
}

func TestNoCommandBelievesABackup(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, rules := r.lighthouse(), r.rules("relays:", "relays: []")
	r.add("pc")
	backup := r.backUp()
	r.run("revoke", "pc")
	again, token := r.add("pc", "--name", "pc"), r.token()
	r.add("late")
	north.stop()
	r.restore(backup).serve().refusesAll("let north reach the authority",
		"policy", "policy "+rules, "export", "revoke pc", "revoke late", "token", "token withdraw "+token, "rotate-ca")
	wantText(t, r.run("token", "list"), "may be out of date")
	north.launch()
	if !r.policy().Blocks(again.cert()) {
		t.Error("the revocation has missed the key that the backup lacked")
	}
}

// restoreWithoutLedger loses the only lighthouse with the authority.
func (r *rig) restoreWithoutLedger(backup string, north *host) {
	north.stop()
	r.restore(backup).serveTrusting(true)
}

func TestTrustDatabaseLeasesNoRunningHostsAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token, backup := r.lighthouse(), r.token(), r.backUp()
	running := r.add("running")
	r.restoreWithoutLedger(backup, north)
	r.signsNothing(token) // a host may be so long between two tries
	running.launch()
	if addrOf(r.newHost().join(token).cert()) == addrOf(running.cert()) {
		t.Error("an address is leased twice")
	}
}

func TestTrustDatabaseLastsUntilTheLighthouseReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token := r.lighthouse(), r.token()
	r.restoreWithoutLedger(r.dir, north)
	r.add("meanwhile")
	r.stop()
	r.serve().add("after-a-restart")
	r.stop()
	r.serveTrusting(true)
	north.start().await("keeping the ledger again", func() bool { return len(r.status().Problems) == 0 })
	north.stop()
	_, err := r.applicant(token).join(t.Context(), "unsafe")
	wantError(t, err, "until a lighthouse has stored it")
}

func TestTrustDatabaseRenewsNoHostThatAnotherKnowsToBeRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	thief, held := r.joinByHand("thief", "--lifetime", "100h")
	r.add("server").start()
	backup := r.backUp()
	r.ahead.Store(int64(200 * time.Hour)) // so that the only certificate in the backup is on no blocklist
	_, err := thief.Sync(t.Context(), held)
	check(t, err)
	r.run("revoke", "thief")
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	_, err = thief.Sync(t.Context(), held)
	wantError(t, err, "has been revoked")
}

func TestTrustDatabaseBringsBackNoCAThatAHostKnowsToBeRetired(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, server := r.lighthouse(), r.add("server").start()
	old, token, backup := server.cert(), r.token(), r.backUp()
	r.rotate()
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	wantError(t, r.newHost().tryJoin(token), "run 'laneway fleet rotate-ca'")
	wantText(t, r.run("status"), "key was lost", "laneway fleet rotate-ca")
	r.stop()
	r.serve()
	server.await("back", func() bool { return r.row("server").Online })
	if r.rotate(); server.admits(old) || !server.admits(r.newHost().join(token).cert()) {
		t.Errorf("the fleet trusts %s", r.policy().CAs)
	}
}

func TestEntriesThatAHostHandsBackStillLapse(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, backup := r.lighthouse(), r.backUp()
	laptop := r.add("laptop").start()
	var entries []string
	for _, hours := range []int{1, 3} {
		entries = append(entries, pki.Fingerprint(r.add(fmt.Sprint("spot-", hours), "--ephemeral", "--lifetime", fmt.Sprint(hours, "h")).cert()))
	}
	r.run("revoke", "spot-1", "spot-3")
	laptop.stop()
	r.ahead.Store(int64(2 * time.Hour))
	r.restoreWithoutLedger(backup, north)
	laptop.start()
	if r.awaitSigning(); !slices.Equal(r.policy().Blocklist, entries[1:]) {
		t.Errorf("of %q, the blocklist has %q", entries, r.policy().Blocklist)
	}
	laptop.stop()
	r.ahead.Store(int64(4 * time.Hour))
	laptop.launch() // until it reports the new time, the leap looks like a fault of the authority's clock
	laptop.await("given an empty blocklist", func() bool {
		return len(laptop.current.Load().state.Policy.Blocklist) == 0 && len(r.policy().Blocklist) == 0
	})
}

func TestAnEphemeralHostOutlastsAnOutageOfTheAuthority(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	spot := r.add("spot", "--ephemeral")
	r.stop()
	r.ahead.Store(int64(2 * ephemeralLifetime))
	r.serve().policy()
	spot.renew(2 * ephemeralLifetime)
}

func TestARestoreRevivesNoEphemeralHostThatWasRevokedAndForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	thief, held := r.joinByHand("thief", "--ephemeral")
	backup := r.backUp()
	r.run("revoke", "thief")
	r.ahead.Store(int64(2 * ephemeralLifetime))
	r.run("policy", r.rules("relays:", "relays: []"))
	r.restore(backup).serve().policy()
	_, err := thief.Sync(t.Context(), held)
	wantStatus(t, err, http.StatusForbidden)
}

func TestTrustDatabaseAtANewAddressWaitsUntilHostsCanKnowThat(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, backup := r.lighthouse(), r.backUp()
	before := r.policy().Serial
	r.listen = ownLoopback()
	r.restoreWithoutLedger(backup, north)
	var first *admin.Status
	north.await("offered a policy with the address", func() bool { first = r.status(); return first.Serial > before })
	wantText(t, fmt.Sprint(first.Problems), "signs nothing until")
	r.awaitSigning()
}

// joinByHand returns a host that makes its own requests, and the one that it would make.
func (r *rig) joinByHand(name string, tokenFlags ...string) (*applicant, protocol.Sync) {
	a := r.applicant(r.token(tokenFlags...))
	joined, err := a.join(r.t.Context(), name)
	check(r.t, err)
	return a, protocol.Sync{Certificate: joined.Certificate, Header: joined.Policy[:policy.HeaderLen]}
}

func TestAPolicyThatNamesAnotherLighthouseBeginsARound(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, server, early := r.lighthouse(), r.add("server").start(), r.token()
	snapshot, rollBack := r.snapshot(), north.snapshotState()
	r.secondLighthouse().stop()
	server.stop()
	rollBack()
	r.restore(snapshot).serve()
	north.launch()
	r.awaitSigning() // as nothing on that machine knows of south
	server.start().await("heard", func() bool { return len(query(r, (*store.Tx).Rules).Lighthouses) == 2 })
	_, err := r.applicant(early).join(t.Context(), "early")
	wantError(t, err, "database is the newest: let .* reach the authority")
}

func TestTrustDatabaseOutlastsAnotherLighthousesReturn(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	backup := r.backUp()
	r.add("late")
	r.awaitEveryLedger()
	south.stop()
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	r.stop()
	r.serve()
	south.launch()
	south.await("done with handing back", func() bool { return r.row("late").Joined })
	r.run("policy")
}

func TestASnapshotsWaiverEndsIfItsLighthouseHasReturnedSince(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	leaked := r.token()
	r.restoreWithoutLedger(r.dir, north)
	r.awaitSigning()
	snapshot := r.snapshot()
	north.start().await("a keeper again", func() bool { return len(query(r, (*store.Tx).Keepers)) == 2 })
	r.awaitEveryLedger()
	south.stop()
	r.run("token", "withdraw", leaked)
	north.stop()
	r.restore(snapshot).serve()
	south.start()
	r.signsNothing(leaked)
}

func TestALedgerThatIsRestoredWithTheDatabaseDoesNotVouchForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.isOwn = func(netip.Addr) bool { return false }
	north := r.serve().lighthouse()
	r.run("policy", "--force", r.rules("192.0.2.1", netip.MustParseAddrPort(r.listen).Addr().String()))
	south, leaked := r.restoreFirstMachine(north.copyState)
	r.serve()
	north.start()
	r.signsNothing(leaked)
	wantText(t, r.run("status"), "north .* restored copy.*--trust-database")
	south.launch()
	wantError(t, r.newHost().tryJoin(leaked), "has been withdrawn")
}

func TestALedgerThatWasMovedVouchesOnceItIsFilledAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	north.copyState()()
	north.launch()
	north.await("given the rows again", func() bool {
		l, err := ledger.Open(t.Context(), north.ledgerFile())
		return err == nil && l.Close() == nil && !l.Copied()
	})
	r.stop()
	r.serve().run("policy")
}

// restoreFirstMachine takes the database and north back to before south existed, and before a token was withdrawn. It leaves all three stopped.
func (r *rig) restoreFirstMachine(saveNorth func() (rollBack func())) (south *host, leaked string) {
	leaked = r.token()
	snapshot, rollBack := r.snapshot(), saveNorth()
	south = r.secondLighthouse()
	r.run("token", "withdraw", leaked)
	south.stop()
	rollBack()
	r.restore(snapshot)
	return south, leaked
}

func TestAMachineThatVouchesForItselfListensForOthersFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	south, leaked := r.restoreFirstMachine(north.snapshotState)
	f, err := open(r.command())
	check(t, err)
	last := *query(r, (*store.Tx).Authorities)[0]
	last.Seen = last.Seen.Add(-time.Hour) // the snapshot's age
	check(t, errors.Join(f.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.PutAuthority(last) }), f.Store.Close()))
	r.serve()
	north.launch()
	r.signsNothing(leaked) // a lighthouse may be so long between two tries
	south.launch()
	wantError(t, r.newHost().tryJoin(leaked), "has been withdrawn")
}
