package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// lastWithoutSettings skips the settings in the shared rules.
const lastWithoutSettings = "e3a2b90a"

// setSettings publishes the rules with another end, from their settings on. It returns all that the command says.
func (f *managedFleet) setSettings(end string, flags ...string) (said string, ok bool) {
	f.t.Helper()
	head, _, _ := strings.Cut(f.run("policy"), "\nsettings:")
	path := filepath.Join(f.lab.Dir, "rules.yml")
	check(f.t, os.WriteFile(path, []byte(head+"\nsettings: "+end), 0o600))
	out, err := f.try(append([]string{"policy", path}, flags...)...)
	return fmt.Sprint(out, err), err == nil
}

func (m *member) ip(args ...string) string {
	m.fleet.t.Helper()
	out, err := m.Run(m.fleet.t.Context(), "ip", args...)
	check(m.fleet.t, err)
	return out
}

func wantAll(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func TestSettingsReachEachHostBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(lastWithoutSettings)
	check(t, err)
	f := newManagedFleet(t, lab.Options{})
	f.lighthouse.daemon.Kill()
	north := f.lighthouse.startProgram(released)
	render, own := f.add("render", "--groups", "render"), f.add("own")
	old := f.addMachine(lab.HostOptions{Name: "old"}).join(f.token()).startProgram(released)
	own.write("mine.yml", "tun: {mtu: 1350}")
	_, err = own.api().Reload(t.Context())
	check(t, err)
	f.awaitOnline(north, render, own, old)

	said, ok := f.setSettings(fmt.Sprintf(`{tun: {mtu: 1400, unsafe_routes: [{route: 172.16.1.0/24, via: %s}]}}
groups: {render: {settings: {tun: {tx_queue: 7777}}}}`, own.addr))
	if !ok {
		t.Fatal(said)
	}
	wantAll(t, said, "in force on 4 of 4 hosts", "settings are in force on 2 of the 4 online hosts")
	wantAll(t, f.run("status"), "Has its own tun.mtu: own.", "Needs a restart for tun.tx_queue: render.", "too old: north, old.", `old: Its version does not apply "settings"`)
	wantAll(t, render.ip("link", "show", "laneway0")+render.ip("route"), "mtu 1400", "172.16.1.0/24 dev laneway0")
	if has := own.ip("link", "show", "laneway0") + own.ip("route"); !strings.Contains(has, "mtu 1350") || strings.Contains(has, "172.16.1.0") {
		t.Errorf("the gateway, with its own MTU, has:\n%s", has)
	}

	// A new host needs no restart.
	fresh := f.add("fresh", "--groups", "render")
	wantAll(t, fresh.ip("link", "show", "laneway0"), "mtu 1400", "qlen 7777")
	fresh.reach(old)
	f.run("revoke", "fresh")
	f.awaitRow(old, patience, func(h admin.HostStatus) bool { return h.Serial == f.status().Serial && !old.hasTunnelTo(fresh) })

	// The old lighthouse passes on what it cannot read.
	render.daemon.Kill()
	render.route("add")
	f.run("policy", "--revert")
	render.start()
	eventually(t, patience, func() error {
		if has := render.ip("link", "show", "laneway0"); !strings.Contains(has, "mtu 1300") {
			return fmt.Errorf("it has %s", has)
		}
		return nil
	})
}

func TestAHostUndoesSettingsThatCutItOff(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	routed, muted := f.add("routed", "--groups", "routed"), f.add("muted", "--groups", "muted")
	routed.reach(muted)
	f.awaitOnline(routed, muted)
	said, ok := f.setSettings(fmt.Sprintf(`{tun: {mtu: 1400}}
groups:
  routed: {settings: {tun: {unsafe_routes: [{route: %s/32, via: %s}]}}}
  muted: {settings: {lanes: {links: {never: "*"}}}}`, f.machine.Underlay(), f.lighthouse.addr))
	if ok {
		t.Errorf("the command succeeds:\n%s", said)
	}
	wantAll(t, said, "in force on 1 of the 3 online hosts", "could not reach the authority: routed.", "could not reach a lighthouse or any other peer: muted.")
	routed.reach(muted)
	muted.awaitProblem("fleet_settings", patience)
	f.run("policy", "--revert")
	f.awaitRow(muted, patience, func(h admin.HostStatus) bool { return h.Settings == nil })
}

func TestAHostStartsWithoutSettingsThatWouldStopIt(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	if said, ok := f.setSettings("{tun: {mtu: 1400}, lanes: {ports: 50000-50000}}"); !ok {
		t.Fatal(said)
	}
	pc := f.addMachine(lab.HostOptions{Name: "pc"}).join(f.token())
	pc.write("mine.yml", "listen: {port: 50000}")
	pc.start().reach(f.lighthouse)
	f.awaitRow(pc, patience, func(h admin.HostStatus) bool {
		return h.Settings != nil && slices.Equal(h.Settings.NeedRestart, []string{"lanes.ports"}) && pc.status().Host.MTU == 1400
	})
	pc.awaitProblem("fleet_settings", patience)
}

func TestAHostTakesRefusedSettingsOnceItsOwnFilesSuit(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	north := f.lighthouse
	f.awaitOnline(north)
	said, _ := f.setSettings("{tun: {mtu: 1400}, stats: {type: prometheus, path: /metrics}}", "--force")
	wantAll(t, said, "Has refused the settings", "needs stats.listen", "1 host kept the earlier settings")
	north.write("mine.yml", "stats: {listen: '127.0.0.1:9100'}")
	_, err := north.api().Reload(t.Context())
	check(t, err)
	f.awaitRow(north, 2*patience, func(h admin.HostStatus) bool {
		return h.Settings.State == protocol.SettingsApplied && north.status().Host.MTU == 1400
	})
}
