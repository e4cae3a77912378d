package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// desk is a host that runs a real Nebula, and the agent beside it.
type desk struct {
	*member
	program string
	agent   *lab.Process
}

func (f *managedFleet) deskOf(m *member, version string) *desk {
	check(f.t, os.Remove(m.file("local.yml")))
	return &desk{member: m, program: software(f.t, version).Binary}
}

func (d *desk) flags(more ...string) []string {
	return append([]string{"agent", "--dir", d.dir, "--nebula", d.program, "--pid-file", d.file("pid")}, more...)
}

func (d *desk) tryJoin(token string, flags ...string) error {
	_, err := d.Run(d.fleet.t.Context(), d.fleet.binary, d.flags(append([]string{"join", token}, flags...)...)...)
	return err
}

func (d *desk) startNebula(config string) *desk {
	d.daemon = d.fleet.spawn(d.Host, "sh", "-c", `echo $$ >"$0"; exec "$1" -config "$2"`, d.file("pid"), d.program, config)
	eventually(d.fleet.t, patience, func() error {
		if has := d.ip("-4", "address"); !strings.Contains(has, " 10.76.") {
			return fmt.Errorf("its Nebula has not come up:\n%s", has)
		}
		return nil
	})
	return d
}

func (d *desk) startAgent() *desk {
	d.agent = d.fleet.spawn(d.Host, d.fleet.binary, d.flags()...)
	d.fleet.awaitRow(d.member, patience, func(h admin.HostStatus) bool { d.addr = h.Address; return h.Online })
	return d
}

// addDesk joins a new one, and starts it.
func (f *managedFleet) addDesk(name, version string, tokenFlags ...string) *desk {
	f.t.Helper()
	d := f.deskOf(f.addMachine(lab.HostOptions{Name: name}), version)
	check(f.t, d.tryJoin(f.token(tokenFlags...), "--name", name))
	return d.startNebula(d.dir).startAgent()
}

func (d *desk) awaitProblem(check, message string) {
	d.fleet.t.Helper()
	d.fleet.awaitRow(d.member, 2*patience, func(h admin.HostStatus) bool {
		return slices.ContainsFunc(h.Problems, func(p protocol.Problem) bool { return p.Check == check && strings.Contains(p.Message, message) })
	})
}

func (d *desk) fleetFile() string {
	text, err := os.ReadFile(d.file("zz-laneway.yml"))
	check(d.fleet.t, err)
	return string(text)
}

// awaitShutOut returns how long a host went on getting answers.
func (m *member) awaitShutOut(from *member) time.Duration {
	m.fleet.t.Helper()
	began, last := time.Now(), time.Duration(0)
	for m.pings(from, time.Second) {
		if last = time.Since(began); last > patience {
			m.fleet.t.Fatalf("%s still reaches %s", m.Name, from.Name)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return last
}

func TestTheAgentKeepsEachNebulaInTheFleet(t *testing.T) {
	t.Parallel()
	for _, version := range append(binaries.Versions()[1:], "1.8.2") {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
			pc := f.addDesk("pc", version, "--groups", "artist")
			lost, render := f.add("lost"), f.add("render", "--groups", "render")
			lost.reach(pc.member)
			render.reach(pc.member)
			f.awaitOnline(lost, render)
			wantAll(t, f.run("status", "--problems"), "No problems")

			f.editRules("inbound: []", "inbound: [{proto: tcp, port: 21-22, group: render}, {proto: tcp, port: 23, group: admin}]")
			f.run("groups", "pc", "admin")
			if !render.connects(pc.Machine, netip.AddrPortFrom(pc.addr, 22), true) || lost.connects(pc.Machine, netip.AddrPortFrom(pc.addr, 21), false) {
				t.Error("the shared rule is not in force")
			}
			if !pc.connects(render.Machine, netip.AddrPortFrom(render.addr, 23), true) {
				t.Error("the new certificate is not in use")
			}

			lost.reach(pc.member)
			lost.route("add") // as a thief would, so that it is not told
			fingerprint, began := lost.status().Host.Certificate.Fingerprint, time.Now()
			wantAll(t, f.run("revoke", "lost"), "in force on 3 of 3 hosts")
			arrived := time.Since(began)
			wantAll(t, pc.fleetFile(), fingerprint)
			t.Logf("the revocation arrived in %v, and Nebula answered for %v more", arrived, lost.awaitShutOut(pc.member))
			render.reach(pc.member)
		})
	}
}

func TestTheAgentRenewsAndAdoptsAndOutlivesItsState(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	spot := f.addDesk("spot", binaries.Latest, "--lifetime", "30s")
	first := f.status().Hosts[1].Expires

	old := f.deskOf(f.addSigned("old", false), binaries.Latest)
	old.write("fleet.yml", f.run("export", "old"))
	old.startNebula(old.file("config.yml"))
	token := f.token()
	if err := old.tryJoin(token); !strings.Contains(fmt.Sprint(err), "would not read") {
		t.Fatalf("a Nebula that runs from one file joins: %v", err)
	}
	old.daemon.Kill()
	old.startNebula(old.dir).reach(f.lighthouse)
	check(t, old.tryJoin(token))
	old.startAgent().reach(spot.member)

	lost := f.add("lost")
	fingerprint := lost.status().Host.Certificate.Fingerprint
	f.run("revoke", "lost")
	old.agent.Kill()
	check(t, os.RemoveAll(old.file("state")))
	old.route("add")
	old.agent = f.spawn(old.Host, f.binary, old.flags()...)
	eventually(t, patience, func() error { _, err := os.Stat(old.file("state/fleet")); return err })
	wantAll(t, old.fleetFile(), fingerprint)
	old.route("del")

	f.awaitRow(spot.member, 2*patience, func(h admin.HostStatus) bool { return h.Expires.After(first) })
	f.add("late").reach(spot.member)

	// Laneway takes its place, with the renewed certificate.
	spot.agent.Kill()
	check(t, spot.daemon.Signal(syscall.SIGTERM))
	check(t, spot.daemon.Wait())
	check(t, os.Remove(spot.file("zz-laneway.yml")))
	spot.write("local.yml", fmt.Sprintf("control: {socket: %q}", spot.file("control.sock")))
	if spot.start(); !spot.status().Host.Certificate.NotAfter.After(first) {
		t.Error("Laneway has the first certificate")
	}
}

func TestTheAgentConfirmsNothingThatNebulaWouldRefuse(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	pc, lost := f.addDesk("pc", binaries.Latest), f.add("lost")
	gate := f.deskOf(f.addSigned("gate", true), "1.8.2")
	f.editRules("inbound: []", "inbound: [{proto: icmp, port: any, host: any, local_cidr: any}]")
	check(t, gate.tryJoin(f.token()))
	gate.startNebula(gate.dir).startAgent().reach(f.lighthouse)
	lost.reach(pc.member)

	pc.write("broken.yml", "stats: {type: prometheus, interval: 1s}")
	wantAll(t, f.run("revoke", "lost"), "yet to confirm it (see 'laneway fleet status'): pc.")
	pc.awaitProblem("fleet_policy", "-test")
	check(t, os.Remove(pc.file("broken.yml")))
	f.awaitRow(pc.member, patience, func(h admin.HostStatus) bool { return h.Serial == f.status().Serial })
	gate.awaitProblem("nebula_rules", "misread")
	pc.daemon.Kill()
	pc.awaitProblem("nebula", "not running")
}

func TestTheAgentTakesNebulaThroughANewCA(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	old, latest := f.addDesk("old", "1.9.5"), f.addDesk("latest", binaries.Latest)
	old.reach(latest.member)
	f.awaitOnline(f.lighthouse)
	wantAll(t, f.run("rotate-ca"), "from the new CA: 3.", "The old CA is retired")
	late := f.add("late")
	late.reach(old.member)
	late.reach(latest.member)
	old.reach(latest.member)
}
