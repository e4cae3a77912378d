package fleetcmd

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lab/postgres"
)

// ownServer gives a rig a PostgreSQL that its test may stop.
func (r *rig) ownServer() *postgres.Server {
	server := postgres.ForTest(r.t)
	url, err := server.NewDatabase()
	check(r.t, err)
	r.database = url
	return server
}

// secondAuthority starts one with a copy of the directory.
func (r *rig) secondAuthority() *rig {
	second := emptyRig(r.t)
	check(r.t, os.CopyFS(second.dir, os.DirFS(r.dir)))
	return second.serve()
}

func (r *rig) moveToPostgres() {
	r.stop()
	r.database = newDatabase(r.t)
	r.serve().database = ""
}

// An authority that was cut off cannot tell a replica that was behind from the server that it had.
func TestAnotherRunOfPostgresWaitsForEveryLedger(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	server := r.ownServer()
	north, _ := r.serve().twoLighthouses()
	token := r.token()
	north.stop()
	server.Crash()
	check(t, server.Start())
	north.await("waited for", func() bool { return strings.Contains(r.run("status"), "let north reach the authority") })
	r.refuses("let north reach the authority", "export")
	north.launch()
	r.newHost().join(token)
}

func TestEachLighthouseMayAnswerAnotherAuthority(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	north, south := r.serve().twoLighthouses()
	north.stop()
	south.stop()
	second := r.secondAuthority()
	for h, to := range map[*host]*rig{north: r, south: second} {
		h.only = make([]config.HostPort, 1)
		check(t, h.only[0].UnmarshalText([]byte(to.listen)))
		check(t, h.load())
		h.launch()
	}
	var rollBack func()
	noneLost := changeAfterBackup(t, r, func() { rollBack = r.copyTables() })
	rollBack()
	noneLost()
}

func TestAnAuthorityThatHasLostItsDatabaseSaysSoAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	server := r.ownServer()
	a := r.applicant(r.serve().token())
	check(t, server.Signal(syscall.SIGSTOP))
	defer func() { check(t, server.Signal(syscall.SIGCONT)) }()
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := a.join(ctx, "a"); !protocol.HasStatus(err, http.StatusServiceUnavailable) {
			return errors.Join(errors.New("the join is not sent elsewhere"), err)
		}
		return nil
	})
}

func TestNoCommandWritesToADatabaseThatHasMoved(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("lost")
	slow, err := open(r.command())
	check(t, err)
	defer slow.Store.Close()
	before := read(t, r.file(manifestFile))
	r.moveToPostgres()
	_, err = admin.Admin{Store: slow.Store, Now: r.now}.Revoke(t.Context(), []string{"lost"}, false)
	wantError(t, err, "has moved to PostgreSQL")

	// One that starts during the move waits for its end.
	after := r.file("after")
	check(t, os.Rename(r.file(manifestFile), after))
	write(t, r.file(manifestFile), before)
	time.AfterFunc(200*time.Millisecond, func() { _ = os.Rename(after, r.file(manifestFile)) })
	if r.run("revoke", "lost"); !r.row("lost").Revoked {
		t.Error("the revocation is lost")
	}
}

func TestARestoredAuthorityStaysWithPostgres(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.moveToPostgres()
	second := r.secondAuthority()
	r.restore(r.backUp()).serve().add("shared")
	if !r.row("shared").Joined || !second.row("shared").Joined {
		t.Error("the two authorities have a database each")
	}
}

func TestABackupFromBeforeTheMoveLearnsOfIt(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, backup := r.lighthouse(), r.backUp()
	r.moveToPostgres()
	noneLost := changeAfterBackup(t, r, func() {})
	restored, err := open(r.restore(backup).command())
	check(t, err)
	defer restored.Store.Close()
	r.serve()
	north.await("telling of the move", func() bool {
		_, err := restored.Status(t.Context())
		return err != nil && strings.Contains(err.Error(), "with --database fleet.db")
	})
	r.stop()
	r.database = databaseFile
	r.serve()
	noneLost()
}

func TestARunningAuthorityFillsAnEmptiedPostgres(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	r.serve().lighthouse()
	r.stop()
	background(t, func(ctx context.Context) { _, _ = laneway(ctx, "fleet", "serve", "--dir", r.dir, "--listen", r.listen) })
	noneLost := changeAfterBackup(t, r, func() {})
	check(t, postgres.Exec(r.database, "SELECT FROM head FOR UPDATE; DROP SCHEMA public CASCADE; CREATE SCHEMA public"))
	eventually(t, func() error { _, err := r.try("policy"); return err })
	noneLost()

	check(t, postgres.Exec(r.database, "INSERT INTO head TABLE head"))
	r.refuses("a dump has been loaded over", "token")
	check(t, postgres.Exec(r.database, "DELETE FROM head"))
	r.refuses("tables have been emptied", "token")
}
