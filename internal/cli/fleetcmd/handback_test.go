package fleetcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/ledger"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// addExpired joins a host whose certificate has already ended.
func (r *rig) addExpired(name string) *host {
	r.ahead.Store(int64(-2 * time.Minute))
	defer r.ahead.Store(0)
	return r.add(name, "--lifetime", "1m")
}

// renewAtStart does what a daemon does before it can load an expired certificate.
func (h *host) renewAtStart() {
	h.rig.t.Helper()
	state, _, _ := h.InForce()
	renewed, err := state.RenewExpired(h.rig.t.Context(), h.own, h.material, agent.Options{Dir: statedir.Dir(h.file("state")), Version: "test"})
	check(h.rig.t, err)
	check(h.rig.t, h.enforce(renewed))
}

func (h *host) ledgerFile() string { return filepath.Join(h.file("state"), ledger.FileName) }

func TestALighthouseThatABackupDoesNotKnowHandsBackItsLedger(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, backup := r.lighthouse(), r.backUp()
	south := r.secondLighthouse()
	r.rotate()
	noneLost := changeAfterBackup(t, r, func() {})
	r.awaitEveryLedger()
	north.stop()
	r.restore(backup).serveTrusting(true)
	if noneLost(); !south.admits(r.add("new").cert()) {
		t.Error("the retired CA signs")
	}
}

func TestALighthouseThatHasLostAGroupSinceTheBackupIsWaitedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "--groups", "admin").serve()
	north, south := r.twoLighthouses()
	early, backup, admin := r.token(), r.backUp(), north.cert()
	south.stop()
	r.add("shows-the-policy").start()
	r.run("groups", "north", "")
	noneLost := changeAfterBackup(t, r, func() {})
	north.stop()
	r.restore(backup).serve()
	south.start().await("told of the block", func() bool {
		return slices.Contains(query(r, func(tx *store.Tx) ([]string, error) { return tx.Blocklist(time.Now()) }), pki.Fingerprint(admin))
	})
	r.signsNothing(early)
	north.launch()
	noneLost()
}

func TestAnExpiredLighthouseIsRenewedByTheAuthorityThatWaitsForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	south := r.addExpired("south")
	r.ahead.Store(int64(-2 * time.Minute))
	r.promote(south).stop()
	r.stop()
	r.ahead.Store(0)
	r.serve()
	south.renewAtStart()
}

func TestAnExpiredHostIsRenewedByAnAuthorityThatLacksItsPolicy(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	backup := r.backUp()
	r.run("policy", r.rules("relays:", "relays: []"))
	laptop := r.addExpired("laptop")
	r.run("policy", r.rules("relays: []", "relays: [north]"))
	r.restore(backup).serve().policy()
	laptop.renewAtStart()
}

func TestALighthouseSetsAnotherFleetsLedgerAside(t *testing.T) {
	t.Parallel()
	before := newRig(t).serve().lighthouse()
	before.stop()
	r := newRig(t).serve()
	north := r.fromInit("north").join(r.token())
	check(t, os.Rename(before.file("state"), north.file("state")))
	north.launch()
	north.await("keeping the new ledger", func() bool { return len(r.status().Problems) == 0 })
	lost := r.add("lost")
	if r.run("revoke", "lost"); north.admits(lost.cert()) {
		t.Error("it takes no policy")
	}
	if kept, _ := filepath.Glob(north.ledgerFile() + ".*"); len(kept) != 1 {
		t.Errorf("the other fleet's ledger is in %q", kept)
	}
}

func TestADamagedRecordCostsNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, backup := r.lighthouse(), ""
	noneLost := changeAfterBackup(t, r, func() { backup = r.backUp() })
	north.stop()
	db, err := store.OpenSQLite(north.ledgerFile())
	check(t, err)
	_, err = db.ExecContext(t.Context(), `UPDATE records SET sealed = x'00' WHERE id = 'settings/imported'`)
	check(t, err)
	check(t, db.Close())
	r.restore(backup).serve()
	north.launch()
	north.await("heard", func() bool { return r.row("late").Joined })
	wantText(t, r.run("status"), "the ledger of north is lost or damaged")
	r.stop()
	r.serveTrusting(true)
	noneLost()
}

// The other lighthouse can learn the address only from a policy, by gossip.
func TestAnAuthorityThatHasMovedSaysSoWhileItWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, _ := r.twoLighthouses()
	r.restore(r.backUp()).listen = ownLoopback()
	north.stop()
	write(t, north.file("moved.yml"), fmt.Sprintf("fleet: {authorities: [%q]}", r.serve().listen))
	check(t, north.load())
	north.start().await("given a policy with the address", func() bool { return north.knows(r) })
	wantText(t, r.run("status"), "let south reach the authority")
}

// expiredLighthouse returns south, which keeps the ledger and has been off for too long.
func (r *rig) expiredLighthouse() *host {
	r.ahead.Store(int64(-2 * time.Minute))
	defer r.ahead.Store(0)
	south := r.promote(r.add("south", "--lifetime", "1m", "--groups", "admin"))
	south.stop()
	return south
}

// As it starts, 0.2.0 asks once for a certificate, before it opens its ledger.
func TestAnExpiredLighthouseThatOffersNoLedgerIsRenewed(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){"granting": func(*rig) {}, "restarted": func(r *rig) { r.stop(); r.serve() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			south := r.expiredLighthouse()
			meanwhile(r)
			old, request := south.client()
			update, err := old.Sync(t.Context(), request)
			check(t, err)
			stopgap := certIn(t, update.Certificate)
			if wantGroups(t, update.Certificate); !south.admits(stopgap) || time.Until(stopgap.NotAfter()) > 5*time.Minute {
				t.Errorf("it is given %v", stopgap)
			}
			south.renewAtStart()
			wantGroups(t, pki.EncodeCerts(south.cert()), "admin")
			if r.run("revoke", "south"); !r.policy().Blocks(stopgap) {
				t.Error("a revocation misses the certificate that it started with")
			}
		})
	}
}

func TestAnExpiredLighthouseGetsNothingWhileAnotherMayKnowItRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south, backup := r.lighthouse(), r.expiredLighthouse(), r.backUp()
	r.run("revoke", "south")
	north.stop()
	r.restore(backup).serve()
	old, request := south.client()
	_, err := old.Sync(t.Context(), request)
	wantError(t, err, "let north and south reach")
}

func TestALedgerThatGoesByItsOwnClockShowsWhichSpotHostsAreForgotten(t *testing.T) {
	t.Parallel()
	for _, released := range []string{"lighthouse", "authority"} {
		t.Run("the "+released+" ran 0.2.0", func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			north := r.lighthouse()
			r.add("gone", "--ephemeral", "--lifetime", "1h")
			spot, backup := r.add("spot", "--ephemeral"), r.backUp()
			r.add("late")
			north.stop()
			r.restore(backup)
			edit := func(path, statement string, args ...any) {
				db, err := store.OpenSQLite(path)
				check(t, err)
				_, err = db.ExecContext(t.Context(), statement, args...)
				check(t, errors.Join(err, db.Close()))
			}
			edit(north.ledgerFile(), `DELETE FROM records WHERE drop_at > 0 AND drop_at < ?`, time.Now().Add(2*time.Hour).Unix()) // at its last write
			if north.timeless = released == "lighthouse"; !north.timeless {
				edit(north.ledgerFile(), `DELETE FROM records WHERE id = 'settings/forgotten'`)
				edit(r.file("fleet.db"), `DELETE FROM settings WHERE id = 'forgotten'`)
			}
			r.ahead.Store(int64(2 * ephemeralLifetime))
			r.serve()
			north.launch()
			r.awaitSigning()
			if r.row("gone").Joined || !r.row("spot").Joined {
				t.Fatalf("the host that may have been revoked is %+v, and the one that lapsed in the outage is %+v", r.row("gone"), r.row("spot"))
			}
			spot.renew(2 * ephemeralLifetime)
		})
	}
}
