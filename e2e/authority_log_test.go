package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"laneway/internal/fleet/store"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/postgres"
)

// history sums up "fleet log", with a question mark for each entry that names nobody.
func (f *managedFleet) history() string {
	f.t.Helper()
	f.run("policy") // which waits for the ledger
	var log struct{ Entries []store.Entry }
	check(f.t, json.Unmarshal([]byte(f.run("log", "--json")), &log))
	var all []string
	for _, e := range log.Entries {
		if e.By == "" {
			e.Action += "?"
		}
		all = append(all, strings.TrimSpace(fmt.Sprint(e.Action, " ", e.Host)))
	}
	return strings.Join(all, ", ")
}

func TestTheLogBeginsWithWhatAnOlderAuthorityStored(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ release, database, earlier string }{
		{firstWithFleets, "SQLite", "join? north, join? lost, revoke? lost, rules?"},
		{lastWithoutSettings, "SQLite", "join? north, join? lost, revoke? lost, rules?"},
		{lastWithoutSettings, "PostgreSQL", "join? north, join? lost, revoke? lost, rules?"},
	} {
		t.Run(c.release+c.database, func(t *testing.T) {
			t.Parallel()
			released, err := binaries.Released(c.release)
			check(t, err)
			f := newFleetOf(t, released, lab.Options{})
			serveWith := func(binary string, flags ...string) {
				f.authority.Kill()
				f.binary = binary
				f.serve(flags...)
			}
			token, afresh := f.token(), func() []string { return nil }
			if c.database == "PostgreSQL" {
				server := postgres.ForTest(t)
				afresh = func() []string {
					url, err := server.NewDatabase()
					check(t, err)
					return []string{"--database", url}
				}
			}
			serveWith(released, afresh()...)
			_, err = f.enrol("lost", token)
			check(t, err)
			f.run("revoke", "lost")
			f.editRules("relays:", "relays: []")
			backup := filepath.Join(f.lab.Dir, "backup")
			f.run("backup", backup)

			serveWith(software(t, ours).Binary)
			_, err = f.enrol("new", f.token())
			check(t, err)
			want := c.earlier + ", token, join new"
			if got := f.history(); got != want {
				t.Errorf("the log has %s", got)
			}

			// The old lighthouse has kept the entries, which the old backup lacks.
			f.authority.Kill()
			replaceDir(t, f.dir, backup)
			f.serve(afresh()...)
			eventually(t, patience, func() error { _, err := f.try("policy"); return err })
			if got := f.history(); got != want {
				t.Errorf("after the restore the log has %s", got)
			}

			if c.release == lastWithoutSettings { // to which the authority can still go back
				serveWith(released)
				f.run("revoke", "new")
				serveWith(software(t, ours).Binary)
				if got := f.history(); got != want+", revoke? new" {
					t.Errorf("after a rollback the log has %s", got)
				}
			}
		})
	}
}
