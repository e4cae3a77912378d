package e2e

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const authorityPort = 4280

// managedFleet is a network that is made and run by the commands in the manual alone.
type managedFleet struct {
	t      *testing.T
	lab    *lab.Lab
	binary string
	// The authority has a machine of its own, with no daemon.
	machine    *lab.Host
	dir        string
	authority  *lab.Process
	lighthouse *member
}

// member is a host of a managedFleet.
type member struct {
	*lab.Host
	fleet  *managedFleet
	dir    string
	addr   netip.Addr
	daemon *lab.Process
}

// newManagedFleet starts an authority, and a lighthouse named north that has joined it.
func newManagedFleet(t *testing.T, o lab.Options, initFlags ...string) *managedFleet {
	t.Helper()
	return newFleetOf(t, software(t, ours).Binary, o, initFlags...)
}

func newFleetOf(t *testing.T, binary string, o lab.Options, initFlags ...string) *managedFleet {
	t.Helper()
	f := &managedFleet{t: t, lab: lab.ForTest(t, o), binary: binary}
	f.machine, f.dir = f.addMachine(lab.HostOptions{Name: "authority"}).Host, filepath.Join(f.lab.Dir, "network")
	f.lighthouse = f.addMachine(lab.HostOptions{Name: "north"})
	f.init(f.lighthouse, initFlags...)
	f.serve()
	f.lighthouse.join(f.token()).start()
	return f
}

func (f *managedFleet) addMachine(o lab.HostOptions) *member {
	f.t.Helper()
	h, err := f.lab.AddHost(o)
	check(f.t, err)
	m := &member{Host: h, fleet: f, dir: filepath.Join(f.lab.Dir, h.Name)}
	check(f.t, os.Mkdir(m.dir, 0o700))
	m.write("local.yml", fmt.Sprintf("control: {socket: %q}\nstate: {dir: %q}\n", m.file("control.sock"), m.file("state")))
	return m
}

// add joins and starts a new host.
func (f *managedFleet) add(name string, tokenFlags ...string) *member {
	f.t.Helper()
	return f.addMachine(lab.HostOptions{Name: name}).join(f.token(tokenFlags...)).start()
}

// init gives a machine the file from "laneway init".
func (f *managedFleet) init(m *member, flags ...string) {
	f.t.Helper()
	_, err := f.machine.Run(f.t.Context(), f.binary, append([]string{"init", "--dir", f.dir, "--lighthouse", f.lighthouse.Endpoint().String(), m.Name}, flags...)...)
	check(f.t, err)
	text, err := os.ReadFile(filepath.Join(f.dir, m.Name+".yml"))
	check(f.t, err)
	m.write("config.yml", string(text))
}

// spawn starts a process, whose output is shown if the test fails.
func (f *managedFleet) spawn(h *lab.Host, binary string, args ...string) *lab.Process {
	f.t.Helper()
	log, err := os.CreateTemp(f.lab.Dir, h.Name+".log")
	check(f.t, err)
	defer log.Close()
	cmd := exec.Command(binary, args...)
	cmd.Stdout, cmd.Stderr = log, log
	p, err := h.Spawn(cmd, lab.Limits{})
	check(f.t, err)
	f.t.Cleanup(func() {
		if text, _ := os.ReadFile(log.Name()); f.t.Failed() {
			f.t.Logf("log of %s:\n%s", h.Name, text[max(0, len(text)-3000):])
		}
	})
	return p
}

func (f *managedFleet) serve(flags ...string) {
	f.t.Helper()
	listen := netip.AddrPortFrom(f.machine.Underlay(), authorityPort)
	f.authority = f.spawn(f.machine, f.binary, append([]string{"fleet", "serve", "--dir", f.dir, "--listen", listen.String()}, flags...)...)
}

func (f *managedFleet) try(args ...string) (string, error) {
	return f.machine.Run(f.t.Context(), f.binary, append([]string{"fleet", "--dir", f.dir}, args...)...)
}

// run runs a fleet command, which must succeed.
func (f *managedFleet) run(args ...string) string {
	f.t.Helper()
	out, err := f.try(args...)
	if err != nil {
		f.t.Fatalf("fleet %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return out
}

func (f *managedFleet) token(flags ...string) string {
	f.t.Helper()
	return strings.TrimSpace(f.run(append([]string{"token"}, flags...)...))
}

// editRules publishes the shared rules with one text replaced by another.
func (f *managedFleet) editRules(old, next string, flags ...string) {
	f.t.Helper()
	path := filepath.Join(f.lab.Dir, "rules.yml")
	check(f.t, os.WriteFile(path, []byte(strings.Replace(f.run("policy"), old, next, 1)), 0o600))
	f.run(append([]string{"policy", path}, flags...)...)
}

func (f *managedFleet) status() (s admin.Status) {
	f.t.Helper()
	check(f.t, json.Unmarshal([]byte(f.run("status", "--json")), &s))
	return s
}

// awaitRow waits until "fleet status" has a row for m of which good holds.
func (f *managedFleet) awaitRow(m *member, limit time.Duration, good func(admin.HostStatus) bool) {
	f.t.Helper()
	eventually(f.t, limit, func() error {
		s := f.status()
		if !slices.ContainsFunc(s.Hosts, func(h admin.HostStatus) bool { return h.Name == m.Name && good(h) }) {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("%s is not as expected in %+v", m.Name, s)
		}
		return nil
	})
}

func (f *managedFleet) awaitOnline(members ...*member) {
	f.t.Helper()
	for _, m := range members {
		f.awaitRow(m, patience, func(h admin.HostStatus) bool { return h.Online })
	}
}

func (m *member) file(name string) string { return filepath.Join(m.dir, name) }

func (m *member) write(name, text string) {
	m.fleet.t.Helper()
	check(m.fleet.t, os.WriteFile(m.file(name), []byte(text), 0o600))
}

func (m *member) join(token string) *member {
	m.fleet.t.Helper()
	_, err := m.Run(m.fleet.t.Context(), m.fleet.binary, "join", token, "--dir", m.dir, "--name", m.Name)
	check(m.fleet.t, err)
	return m
}

func (m *member) start() *member {
	m.fleet.t.Helper()
	return m.startProgram(m.fleet.binary)
}

func (m *member) startProgram(binary string) *member {
	m.fleet.t.Helper()
	m.daemon = m.fleet.spawn(m.Host, binary, "-config", m.dir)
	eventually(m.fleet.t, patience, func() error {
		s, err := m.api().Status(m.fleet.t.Context())
		if err == nil {
			m.addr = s.Host.Networks[0].Addr()
		}
		return err
	})
	return m
}

func (m *member) api() *api.Client { return api.NewClient(m.file("control.sock")) }

func (m *member) status() *api.Status {
	m.fleet.t.Helper()
	s, err := m.api().Status(m.fleet.t.Context())
	check(m.fleet.t, err)
	return s
}

func (m *member) v4() traffic.Endpoint { return m.At(m.addr) }

func (m *member) pings(other *member, limit time.Duration) bool {
	m.fleet.t.Helper()
	const interval = 20 * time.Millisecond
	p, err := traffic.Ping(m.fleet.t.Context(), m.v4(), other.addr,
		traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(limit / interval), Wait: interval})
	check(m.fleet.t, err)
	return p.Received > 0
}

func (m *member) reach(other *member) {
	m.fleet.t.Helper()
	if !m.pings(other, patience) {
		m.fleet.t.Fatalf("%s got no answer from %s", m.Name, other.Name)
	}
}

func (m *member) hasTunnelTo(other *member) bool {
	m.fleet.t.Helper()
	return slices.ContainsFunc(m.status().Peers, func(p api.Peer) bool { return p.Name == other.Name })
}

func (m *member) awaitProblem(code string, limit time.Duration) {
	m.fleet.t.Helper()
	eventually(m.fleet.t, limit, func() error {
		if health := m.status().Health; !slices.ContainsFunc(health, func(f api.Finding) bool { return f.Check == code }) {
			return fmt.Errorf("%s lacks the problem %s: %v", m.Name, code, health)
		}
		return nil
	})
}

func (m *member) awaitSerial(serial uint64) {
	m.fleet.t.Helper()
	eventually(m.fleet.t, patience, func() error {
		if has := m.status().Host.Fleet; has.Serial < serial {
			return fmt.Errorf("%s lacks policy %d: %+v", m.Name, serial, has)
		}
		return nil
	})
}

// route adds or deletes a route that cuts a host off from the authority.
func (m *member) route(verb string) {
	m.fleet.t.Helper()
	_, err := m.Run(m.fleet.t.Context(), "ip", "route", verb, "blackhole", m.fleet.machine.Underlay().String())
	check(m.fleet.t, err)
}
