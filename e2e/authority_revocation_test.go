package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/pki"
)

// firstWithFleets is release 0.2.0.
const firstWithFleets = "74acca17"

// install puts a program where startInstalled runs it, and where an upgrade then looks.
func (m *member) install(binary string) *member {
	m.fleet.t.Helper()
	_ = os.Remove(m.dir + ".program") // there is none at first
	check(m.fleet.t, os.Symlink(binary, m.dir+".program"))
	return m
}

func (m *member) startInstalled() *member {
	m.fleet.t.Helper()
	return m.startProgram(m.dir + ".program")
}

func (m *member) upgrade() error {
	out, err := m.Run(m.fleet.t.Context(), m.fleet.binary, "upgrade", "--socket", m.file("control.sock"))
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	successor, _ := os.FindProcess(m.status().Process.PID) // the lab knows only its predecessor
	m.fleet.t.Cleanup(func() { _ = successor.Kill() })
	return nil
}

// refuseWrites leaves the stored state as it is, as a full disk does.
func (m *member) refuseWrites() {
	eventually(m.fleet.t, patience, func() error { return os.MkdirAll(m.file("state/.fleet.tmp/in-the-way"), 0o700) })
}

// stallWrites makes each write to the state directory wait, until the file that it returns is closed.
func (m *member) stallWrites() *os.File {
	dir, err := os.Open(m.file("state"))
	check(m.fleet.t, err)
	check(m.fleet.t, syscall.Flock(int(dir.Fd()), syscall.LOCK_EX))
	return dir
}

func TestAnUpgradeKeepsARevocationThatTheDiskLacks(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	server.daemon.Kill()
	server.install(f.binary).startInstalled().awaitFreshness(api.Confirmed)
	server.refuseWrites()
	f.run("revoke", "laptop")
	serial := f.status().Serial
	server.awaitSerial(serial)
	check(t, f.lab.Partition([]*lab.Host{server.Host}, []*lab.Host{f.machine, f.lighthouse.Host}))

	for commit, why := range map[string]string{"da8302b": "would drop the fleet's revocations", firstWithFleets: "would go back to an older policy"} {
		older, err := binaries.Released(commit)
		check(t, err)
		wantOutput(t, fmt.Sprint(server.install(older).upgrade()), why)
	}
	check(t, server.install(f.binary).upgrade())
	if got := server.status().Host.Fleet; got.Serial != serial || got.Freshness != api.Confirmed {
		t.Errorf("it had policy %d, and now %+v", serial, got)
	}
	server.refuses(laptop)
}

func TestAHostGoesOnFromTheStateThatTheFirstReleaseWithFleetsStored(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	server.daemon.Kill()
	check(t, os.RemoveAll(server.file("state")))
	joinedWith := server.install(released).startInstalled().status().Host.Certificate.Fingerprint
	f.run("groups", "server", "files")
	f.run("revoke", "laptop")
	var was api.Host
	eventually(t, patience, func() error {
		stored, err := server.Run(t.Context(), released, "-test", "-config", server.dir)
		if was = server.status().Host; was.Certificate.Fingerprint == joinedWith || was.Fleet.Serial != f.status().Serial ||
			!strings.Contains(stored, was.Certificate.Fingerprint) || !strings.Contains(stored, was.BlocklistDigest) {
			return fmt.Errorf("it has not stored all of %+v: %w", was, err)
		}
		return nil
	})
	server.awaitFreshness(api.Confirmed)
	check(t, f.lab.Partition([]*lab.Host{server.Host}, []*lab.Host{f.machine, f.lighthouse.Host}))

	_, err = server.Run(t.Context(), f.binary, "-test", "-strict", "-config", server.dir)
	check(t, err)
	check(t, server.install(f.binary).upgrade())
	if now := server.status().Host; now.Fleet.Serial != was.Fleet.Serial || now.BlocklistDigest != was.BlocklistDigest ||
		now.Certificate.Fingerprint != was.Certificate.Fingerprint || now.Fleet.Freshness != api.Unconfirmed || now.Fleet.LighthousesOnly {
		t.Errorf("it had %+v, and has %+v", was, now)
	}
	check(t, f.lab.Heal())
	server.awaitFreshness(api.Confirmed)
	server.refuses(laptop)
	check(t, server.install(released).upgrade())
	server.refuses(laptop)
}

func TestAStalledDiskHoldsUpNoRevocationAndConfirmsNone(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	stall := server.stallWrites()
	defer stall.Close()
	f.editRules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]")
	check(t, server.daemon.Signal(syscall.SIGHUP)) // a reload waits for the disk too

	wantOutput(t, f.run("revoke", "laptop"), "in force on 1 of 2 hosts")
	serial := f.status().Serial
	server.awaitSerial(serial)
	server.refuses(laptop)
	f.awaitRow(server, patience, func(h admin.HostStatus) bool { return h.Serial == serial })
	server.awaitProblem("fleet_state", patience)
	check(t, stall.Close())
	eventually(t, patience, func() error {
		if out := f.run("revoke", "laptop"); !strings.Contains(out, "in force on 2 of 2 hosts") {
			return fmt.Errorf("with the disk back: %s", out)
		}
		return nil
	})
}

func TestARefusedReloadHoldsUpNoPolicy(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	text, err := os.ReadFile(f.dir + "/ca.crt")
	check(t, err)
	cas, err := pki.ParseCerts(text)
	check(t, err)
	server.write("list.yml", fmt.Sprintf("pki: {blocklist: [%q, %q]}", strings.Repeat("ab", 32), pki.Fingerprint(cas[0])))
	_, err = server.api().Reload(t.Context())
	wantOutput(t, fmt.Sprint(err), "only the blocklist has grown")

	f.run("revoke", "laptop")
	server.awaitSerial(f.status().Serial)
	server.refuses(laptop)
}

func TestAHostThatLosesItsFleetFileKeepsTheBlocklist(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	wantOutput(t, f.run("revoke", "laptop"), "in force on 2 of 2 hosts")
	check(t, os.Remove(server.file("fleet.yml")))
	for _, next := range []func(){server.reload, func() { server.daemon.Kill(); server.start() }, func() { check(t, server.upgrade()) }} {
		next()
		server.refuses(laptop)
		server.awaitProblem("config", patience)
	}
}

func TestARenewalDoesNotPassAHostsOwnBlocklist(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	listed := laptop.status().Host.Certificate.Fingerprint
	check(t, errors.Join(server.daemon.Signal(syscall.SIGTERM), server.daemon.Wait()))
	server.write("list.yml", fmt.Sprintf("pki: {blocklist: [%q]}", listed))
	f.run("groups", "laptop", "more")
	eventually(t, 2*patience, func() error {
		if laptop.status().Host.Certificate.Fingerprint == listed {
			return errors.New("the laptop has no new certificate")
		}
		return nil
	})
	laptop.daemon.Kill() // and with it any call under the old one

	server.start().awaitFreshness(api.Confirmed)
	laptop.start().awaitFreshness(api.Confirmed)
	server.refuses(laptop)
	check(t, os.Remove(server.file("list.yml")))
	server.reload()
	laptop.reach(server)
}
