package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/postgres"
)

// enrol joins a host that is never started.
func (f *managedFleet) enrol(name, token string) (string, error) {
	return f.machine.Run(f.t.Context(), f.binary, "join", token, "--dir", f.t.TempDir(), "--name", name)
}

func replaceDir(t *testing.T, dir, with string) {
	t.Helper()
	check(t, os.RemoveAll(dir))
	check(t, os.CopyFS(dir, os.DirFS(with)))
	check(t, os.Chmod(dir, 0o700))
}

// changeEachKind makes a backup, and then a change of each kind. It returns a check that none is lost, which joins a host.
func (f *managedFleet) changeEachKind(backup string) (noneLost func(newcomer string)) {
	t := f.t
	spent, withdrawn, unused := f.token(), f.token(), f.token("--uses", "9")
	_, err := f.enrol("lost", unused)
	check(t, err)
	f.run("backup", backup)
	_, err = f.enrol("late", spent)
	check(t, err)
	f.run("token", "withdraw", withdrawn)
	f.run("revoke", "lost")
	f.run("groups", "late", "render")
	f.editRules("relays:", "relays: []")
	hosts := func() (all []string) {
		for _, h := range f.status().Hosts {
			all = append(all, fmt.Sprint(h.Name, h.Address, h.Groups, h.Joined, h.Revoked))
		}
		return all
	}
	before, rules := hosts(), f.run("policy")
	return func(newcomer string) {
		t.Helper()
		_, err := f.enrol(newcomer, unused)
		check(t, err)
		for token, want := range map[string]string{spent: "is spent", withdrawn: "has been withdrawn"} {
			if out, err := f.enrol("intruder", token); !strings.Contains(fmt.Sprint(out, err), want) {
				t.Errorf("%s: a token that %s gives %q, %v", newcomer, want, out, err)
			}
		}
		if now := hosts(); slices.ContainsFunc(before, func(h string) bool { return !slices.Contains(now, h) }) || f.run("policy") != rules {
			t.Errorf("%s: the hosts were %q, and are %q, with the rules:\n%s", newcomer, before, now, f.run("policy"))
		}
	}
}

func TestAFleetOfTheLastReleaseIsUpgradedAndRestoredHalfway(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	for _, database := range []string{"SQLite", "PostgreSQL"} {
		t.Run(database, func(t *testing.T) {
			t.Parallel()
			f := newFleetOf(t, released, lab.Options{})
			serveAfresh := func() { f.serve() }
			if database == "PostgreSQL" {
				server := postgres.ForTest(t)
				serveAfresh = func() {
					url, err := server.NewDatabase()
					check(t, err)
					f.serve("--database", url)
				}
			}
			token := f.token()
			f.authority.Kill()
			serveAfresh()
			north, pc := f.lighthouse, f.addMachine(lab.HostOptions{Name: "pc"}).join(token).start()
			backup, ledger := filepath.Join(f.lab.Dir, "backup"), filepath.Join(f.lab.Dir, "ledger")
			noneLost := f.changeEachKind(backup)
			f.authority.Kill()
			replaceDir(t, ledger, north.file("state"))

			f.binary = software(t, ours).Binary
			f.serve()
			noneLost("with-its-database")

			f.authority.Kill()
			replaceDir(t, f.dir, backup)
			serveAfresh()
			noneLost("with-its-backup-and-lighthouse")

			f.authority.Kill()
			north.daemon.Kill()
			replaceDir(t, f.dir, backup)
			replaceDir(t, north.file("state"), ledger)
			serveAfresh()
			north.start()
			noneLost("with-its-ledger")

			// Its host takes a certificate and a policy.
			other := f.add("other")
			other.reach(pc)
			f.run("groups", "pc", "render")
			f.run("revoke", "other")
			f.awaitRow(pc, patience, func(h admin.HostStatus) bool { return h.Serial == f.status().Serial && !pc.hasTunnelTo(other) })
			if groups := pc.status().Host.Certificate.Groups; !slices.Equal(groups, []string{"render"}) {
				t.Errorf("the host has the groups %q", groups)
			}
		})
	}
}

func TestARefusedJoinChangesNothingAtAnAuthorityOfTheLastRelease(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	f := newFleetOf(t, released, lab.Options{})
	old := f.addMachine(lab.HostOptions{Name: "old"})
	f.init(old)
	old.write("own.yml", "pki: {blocklist: ["+strings.Repeat("ab", 32)+"]}")
	join := []string{"join", f.token(), "--dir", old.dir}
	if out, err := old.Run(t.Context(), software(t, ours).Binary, join...); !strings.Contains(fmt.Sprint(out, err), "--own-blocklist") {
		t.Errorf("the join gives %q, %v", out, err)
	}
	if slices.ContainsFunc(f.status().Hosts, func(h admin.HostStatus) bool { return h.Name == old.Name && h.Joined }) {
		t.Error("the host is on record as joined")
	}
	_, err = old.Run(t.Context(), software(t, ours).Binary, append(join, "--own-blocklist")...)
	check(t, err)
}

func (f *managedFleet) awaitStatus(good func(string) bool) {
	f.t.Helper()
	eventually(f.t, patience, func() error {
		if out := f.run("status"); !good(out) {
			return fmt.Errorf("the status is:\n%s", out)
		}
		return nil
	})
}

func TestAnExpiredLighthouseOfTheLastReleaseStartsUnderOurAuthority(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	f := newFleetOf(t, released, lab.Options{})
	south := f.addMachine(lab.HostOptions{Name: "south"}).join(f.token("--lifetime", "30s", "--groups", "admin"))
	f.editRules("  north:", "  south:", "--force")
	f.authority.Kill()
	f.lighthouse.daemon.Kill()
	f.binary = software(t, ours).Binary
	f.serve()
	south.startProgram(released)
	f.awaitOnline(south)
	f.awaitStatus(func(out string) bool { return !strings.Contains(out, "No lighthouse follows") })
	f.authority.Kill()
	south.daemon.Kill()
	time.Sleep(31 * time.Second)

	f.serve()
	f.awaitStatus(func(out string) bool { return strings.Contains(out, "let south reach the authority") })
	south.startProgram(released)
	eventually(t, patience, func() error {
		if c := south.status().Host.Certificate; !slices.Equal(c.Groups, []string{"admin"}) {
			return fmt.Errorf("it has %+v", c)
		}
		return nil
	})
	_, err = f.enrol("new", f.token())
	check(t, err)
}
