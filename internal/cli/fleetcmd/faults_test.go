package fleetcmd

import (
	"context"
	"fmt"
	"net"
	"os"
	"testing"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
	"laneway/internal/lab/postgres"
	"laneway/internal/pki"
)

// twoLighthouses returns once both keep the ledger.
func (r *rig) twoLighthouses() (north, south *host) {
	return r.lighthouse(), r.secondLighthouse()
}

func (r *rig) secondLighthouse() *host { return r.promote(r.add("south")) }

// promote starts south as a lighthouse, and returns once every ledger says so.
func (r *rig) promote(south *host) *host {
	before := len(query(r, (*store.Tx).Keepers))
	r.run("policy", r.rules("lighthouses:\n", "lighthouses:\n  south: [\"192.0.2.2:4242\"]\n"))
	south.start().await("keeping the ledger", func() bool { return len(query(r, (*store.Tx).Keepers)) > before })
	r.awaitEveryLedger()
	return south
}

func query[T any](r *rig, f func(*store.Tx) (T, error)) T {
	return view(r, func(a admin.Admin, ctx context.Context) (T, error) { return store.Read(ctx, a.Store, f) })
}

func (r *rig) awaitEveryLedger() {
	eventually(r.t, func() error {
		if behind := query(r, func(tx *store.Tx) ([]string, error) {
			keepers, err := tx.Keepers()
			return keepers.Lacking(tx.Head()), err
		}); len(behind) > 0 {
			return fmt.Errorf("%q lack changes", behind)
		}
		return nil
	})
}

func (r *rig) awaitSigning() {
	eventually(r.t, func() error {
		_, err := r.try("policy")
		return err
	})
}

func (r *rig) signsNothing(token string) {
	r.t.Helper()
	_, err := r.applicant(token).join(r.t.Context(), "early") // which waits for longer than a second opinion takes
	wantError(r.t, err, "signs nothing until")
}

func TestAStaleOrEmptyLighthouseDoesNotVouchForABackup(t *testing.T) {
	t.Parallel()
	for _, ledger := range []string{"stale", "empty"} {
		t.Run(ledger, func(t *testing.T) {
			onEachDatabase(t, func(t *testing.T, r *rig) {
				north, south := r.twoLighthouses()
				early, backup := r.token(), ""
				noneLost := changeAfterBackup(t, r, func() { backup = r.backUp(); south.stop() })
				north.stop()
				r.stop()
				if ledger == "empty" {
					check(t, os.RemoveAll(south.file("state")))
				}
				if r.dir = backup; r.database != "" {
					r.database = newDatabase(t)
				}
				r.serve().signsNothing(early)
				r.stop() // a restart must not make it forget that it is a backup
				r.serve()
				south.start()
				r.signsNothing(early)
				north.start()
				if ledger == "empty" { // which may have had the only copy of a change
					r.refuses("the ledger of south is lost", "policy")
					r.stop()
					r.serveTrusting(true)
				}
				noneLost()
			})
		})
	}
}

// A snapshot of the disk, unlike a backup, does not know that it is one.
func TestAnEmptyLighthouseDoesNotVouchForASnapshot(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token := r.lighthouse(), r.token()
	north.stop()
	r.stop()
	check(t, os.RemoveAll(north.file("state")))
	r.serve()
	north.start()
	r.signsNothing(token)
	r.stop()
	r.serveTrusting(true).newHost().join(token)
}

func TestABackupFromBeforeAnyLighthouseJoinedCatchesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	early, backup := r.token(), r.backUp()
	north := r.lighthouse()
	noneLost := changeAfterBackup(t, r, func() {})
	north.stop()
	r.stop()
	r.dir = backup
	r.serve().signsNothing(early)
	north.launch()
	noneLost()
}

func TestANewCAThatIsBegunAtOneAuthorityAndFinishedAtAnother(t *testing.T) {
	t.Parallel()
	first, second := newRig(t), emptyRig(t)
	first.database = newDatabase(t)
	north, off := first.serve().lighthouse(), first.add("off")
	old := north.cert()
	check(t, os.CopyFS(second.dir, os.DirFS(first.dir)))
	second.serve()
	first.refuses("stopped, and no host is cut off", "rotate-ca")
	off.start()
	first.stop()
	wantText(t, second.run("rotate-ca", "--force"), "The old CA is retired")
	north.await("rid of the old CA", func() bool { return !north.admits(old) && north.admits(off.cert()) })

	background(t, func(ctx context.Context) {
		_, _ = laneway(ctx, "fleet", "serve", "--dir", first.dir, "--listen", first.listen)
	})
	eventually(t, func() error {
		if ca := certIn(t, read(t, first.file("ca.crt"))); pki.Fingerprint(ca) != north.cert().Issuer() {
			return fmt.Errorf("%s still has the retired CA", first.dir)
		}
		return nil
	})
	if first.init("by-hand"); !north.admits(certIn(t, read(t, first.file("by-hand.crt")))) {
		t.Error("init has written a host that nobody trusts")
	}
	first.run("groups", "off", "render") // which needs the fleet's key from the new files
}

func TestACommandGivesUpOnADatabaseThatIsSilent(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", ownLoopback())
	check(t, err)
	defer silent.Close()
	r := newRig(t)
	check(t, manifest{Format: manifestFormat, Database: "postgres://laneway@" + silent.Addr().String() + "/fleet"}.write(r.file(manifestFile)))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err = laneway(ctx, "fleet", "--dir", r.dir, "revoke", "north")
	if wantError(t, err, "^PostgreSQL: "); ctx.Err() != nil {
		t.Error("the command waits for ever")
	}
}

func TestNoJoinIsConfirmedThatARestoreWouldForget(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token, late := r.lighthouse(), r.token(), r.newHost()
	r.add("lost")
	backup := r.backUp()
	north.stop()
	wantError(t, late.tryJoin(token, "--timeout", "15s"), "until a lighthouse has stored it")
	r.refuses("until a lighthouse has stored it: let north", "revoke", "lost")
	north.start()
	late.join(token)
	r.stop()
	r.dir = backup
	wantError(t, r.serve().newHost().tryJoin(token), "is spent")
}

func TestACommandGivesUpOnADatabaseThatFallsSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	r.serve().token()
	r.stop()
	check(t, postgres.Exec(r.database, `CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END';
		CREATE TRIGGER hang BEFORE INSERT ON tokens EXECUTE FUNCTION hang()`))
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	_, err := laneway(ctx, "fleet", "--dir", r.dir, "token")
	wantError(t, err, "database: no answer in")
}
