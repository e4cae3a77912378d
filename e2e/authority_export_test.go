package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/pki"
)

// runNebula starts a release of Nebula on the host's own files and its exported one.
func (m *member) runNebula(version string) {
	f := m.fleet
	f.t.Helper()
	m.write("fleet.yml", f.run("export", m.Name))
	m.daemon = f.spawn(m.Host, software(f.t, version).Binary, "-config", m.dir)
}

// addSigned adds a machine with a certificate from "cert sign", and no inbound rule.
func (f *managedFleet) addSigned(name string, gateway bool) *member {
	f.t.Helper()
	m, ca := f.addMachine(lab.HostOptions{Name: name}), filepath.Join(f.dir, "ca")
	m.addr = netip.AddrFrom4([4]byte{10, 76, 1, byte(m.Index)})
	args := []string{"cert", "sign", "--ca-crt", ca + ".crt", "--ca-key", ca + ".key", "--version", "1", "--name", name, "--networks", m.addr.String() + "/16"}
	if gateway {
		args = append(args, "--unsafe-networks", m.LAN().String())
	}
	_, err := f.machine.Run(f.t.Context(), f.binary, append(args, "--out-crt", m.file("crt"), "--out-key", m.file("key"))...)
	check(f.t, err)
	m.write("config.yml", fmt.Sprintf("{pki: {ca: %s.crt, cert: %s, key: %s}, firewall: {outbound: [{proto: any, port: any, host: any}]}}", ca, m.file("crt"), m.file("key")))
	return m
}

func TestEachNebulaReadsExportedRulesAsLanewayDoes(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	f.editRules("inbound: []", `inbound:
    - {proto: icmp, port: any, host: any}
    - {proto: tcp, port: 1, group: render}
    - {proto: tcp, port: 2, group: render, local_cidr: any}
    - {proto: tcp, port: 3, group: render, local_cidr: 172.16.0.0/12}
    - {proto: tcp, port: 4, group: render, local_cidr: "::/0"}
    - {proto: tcp, port: 4, cidr: "::/0"}
    - {proto: tcp, port: 4, cidr: 0.0.0.0/5}
    - {proto: tcp, port: 4, group: admin, local_cidr: any}
    - {proto: tcp, port: 5, cidr: 0.0.0.0/4}`)
	type target struct {
		lab.Machine
		addr netip.Addr
		name string
		open map[uint16]bool
	}
	var targets []target
	routes, render := "tun:\n  unsafe_routes:\n", f.addMachine(lab.HostOptions{Name: "render"})
	for i, version := range binaries.Versions() {
		plain := f.addSigned(fmt.Sprint("plain", i), false)
		plain.runNebula(version)
		targets = append(targets, target{plain.Machine, plain.addr, version + " host", map[uint16]bool{1: true, 2: true, 5: true}})
		if slices.Contains(before19, version) {
			continue
		}
		gate := f.addSigned(fmt.Sprint("gate", i), true)
		lan, err := gate.AddLANHost()
		check(t, err)
		routes += fmt.Sprintf("    - {route: %s, via: %s}\n", gate.LAN(), gate.addr)
		gate.runNebula(version)
		targets = append(targets,
			target{gate.Machine, gate.addr, version + " gateway", map[uint16]bool{1: true, 2: true, 5: true}},
			target{lan.Machine, lan.Addr, version + " gateway", map[uint16]bool{2: true, 3: true}})
	}
	render.write("routes.yml", routes)
	render.join(f.token("--groups", "render")).start()

	for _, to := range targets {
		for _, port := range []uint16{2, 1, 3, 4, 5} { // the first makes the tunnel
			if open := render.connects(to.Machine, netip.AddrPortFrom(to.addr, port), to.open[port]); open != to.open[port] {
				t.Errorf("%s: port %d of %s is open: %v", to.name, port, to.addr, open)
			}
		}
	}
}

// before19 has a release that ignores local_cidr, and one that admits every peer by it.
var before19 = []string{"1.6.1", "1.8.2"}

// connects waits long only for a port that is expected to be open.
func (m *member) connects(server lab.Machine, to netip.AddrPort, expected bool) bool {
	t := m.fleet.t
	t.Helper()
	listener, err := server.Listen(to.Port())
	check(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: patience, false: 100 * time.Millisecond}[expected])
	defer cancel()
	conn, err := m.Dial(ctx, to)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// awaitLog waits until a process of the host has logged a match.
func (m *member) awaitLog(pattern string) {
	t := m.fleet.t
	t.Helper()
	eventually(t, patience, func() error {
		paths, _ := filepath.Glob(filepath.Join(m.fleet.lab.Dir, m.Name+".log*"))
		for _, path := range paths {
			if text, _ := os.ReadFile(path); regexp.MustCompile(pattern).Match(text) {
				return nil
			}
		}
		return fmt.Errorf("%s has not logged %s", m.Name, pattern)
	})
}

func TestANebulaThatWouldMisreadAGatewaysRulesRefusesThem(t *testing.T) {
	t.Parallel()
	for _, version := range before19 {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			nebula, f := software(t, version).Binary, newManagedFleet(t, lab.Options{}, "--cert-version", "1")
			gate, render := f.addSigned("gate", true), f.addMachine(lab.HostOptions{Name: "render"})
			lan, err := gate.AddLANHost()
			check(t, err)
			gate.write("own.yml", "firewall: {inbound: [{proto: tcp, port: 1, group: render}]}")
			gate.runNebula(version)
			render.write("routes.yml", fmt.Sprintf("tun: {unsafe_routes: [{route: %s, via: %s}]}", gate.LAN(), gate.addr))
			if !render.join(f.token("--groups", "render")).start().connects(lan.Machine, netip.AddrPortFrom(lan.Addr, 1), true) {
				t.Fatal("the gateway's own rule does not open its LAN")
			}

			f.editRules("inbound: []", "inbound: [{proto: tcp, port: 22, group: render}]")
			gate.write("fleet.yml", f.run("export", "gate"))
			if out, err := gate.Run(t.Context(), nebula, "-test", "-config", gate.dir); err == nil {
				t.Errorf("it would start with the file: %s", out)
			}
			out, err := gate.Run(t.Context(), f.binary, "-test", "-config", gate.dir)
			if err != nil || regexp.MustCompile("Warning.*local_range").MatchString(out) {
				t.Errorf("Laneway minds the file: %v\n%s", err, out)
			}

			check(t, gate.daemon.Signal(syscall.SIGHUP))
			gate.awaitLog("New firewall has been installed|Error while creating firewall")
			var symptom error
			if render.connects(lan.Machine, netip.AddrPortFrom(lan.Addr, 22), version != "1.6.1") {
				symptom = errors.New("after a reload, the rule for the gateway's own port opens its LAN")
			}
			if version == "1.6.1" {
				check(t, symptom)
			} else {
				knownbug.Always(t, "export-opens-an-old-gateway", symptom)
			}

			gate.write("own.yml", "fleet: {shared_rules: false}")
			gate.write("fleet.yml", f.run("export", "gate", "--config", gate.file("own.yml")))
			_, err = gate.Run(t.Context(), nebula, "-test", "-config", gate.dir)
			check(t, err)
		})
	}
}

func TestEachNebulaTakesTheCAsOfAnExportThatItCanRead(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	host, others := f.addSigned("host", false), []cert.Certificate{}
	for _, kind := range [][]string{{"2", "25519"}, {"1", "P256"}} {
		path := host.file("ca" + kind[0])
		_, err := host.Run(t.Context(), f.binary, "cert", "ca", "--name", "other", "--version", kind[0], "--curve", kind[1], "--out-crt", path+".crt", "--out-key", path+".key")
		check(t, err)
		cas, err := pki.ReadCerts(path + ".crt")
		check(t, err)
		others = append(others, cas...)
	}
	check(t, os.WriteFile(filepath.Join(f.dir, "other-cas.pem"), []byte(pki.EncodeCerts(others...)), 0o600))
	f.run("trust")
	host.write("log.yml", "logging: {level: debug}") // which lists the trusted CAs
	for _, args := range [][]string{{"export"}, {"export", "host"}} {
		host.write("fleet.yml", f.run(args...))
		for _, version := range append(binaries.Versions(), "1.8.2") {
			out, err := host.Run(t.Context(), software(t, version).Binary, "-test", "-config", host.dir)
			if err != nil || !slices.Contains(append(before19, "1.9.5"), version) && !strings.Contains(out, pki.Fingerprint(others[0])) {
				t.Errorf("%s with %q: %v\n%s", version, args, err, out)
			}
		}
	}
}

func TestMembersHaveOneBlocklistDigestWhateverTheirOwnLists(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	picky, plain, lost := f.add("picky"), f.add("plain"), f.add("lost")
	f.awaitOnline(picky, plain, lost)
	before := plain.status().Host
	picky.write("own.yml", "pki: {blocklist: ["+strings.Repeat("ab", 32)+"]}")
	picky.reload()
	f.run("revoke", "lost")
	picky.awaitSerial(f.status().Serial)
	plain.awaitSerial(f.status().Serial)
	if a, b := picky.status().Host, plain.status().Host; a.BlocklistDigest != b.BlocklistDigest || a.BlocklistEntries != b.BlocklistEntries || a.BlocklistDigest == before.BlocklistDigest {
		t.Errorf("one has %d entries and %s, and the other %d and %s", a.BlocklistEntries, a.BlocklistDigest, b.BlocklistEntries, b.BlocklistDigest)
	}
}

func TestAnExportFollowsAReload(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	vault := f.add("vault")
	f.awaitOnline(vault)
	f.editRules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]")
	wantOutput(t, f.run("export", "vault"), "inbound:") // by when the host's request waits for news
	vault.write("own.yml", "fleet: {shared_rules: false}")
	_, err := vault.api().Reload(t.Context())
	check(t, err)
	eventually(t, protocol.PollTime*2/3, func() error {
		if strings.Contains(f.run("export", "vault"), "inbound:") {
			return errors.New("the export has the rules that the host has declined")
		}
		return nil
	})
}

func TestALighthouseThatIsRolledBackIsStillOne(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	south := f.add("south")
	f.awaitOnline(south)
	south.daemon.Kill()
	f.awaitRow(south, patience, func(h admin.HostStatus) bool { return !h.Online })
	f.editRules("lighthouses:\n", fmt.Sprintf("lighthouses:\n  south: %q\n", south.Endpoint()))
	// These two know no other lighthouse.
	a, b := f.addSigned("a", false), f.addSigned("b", false)
	for _, m := range []*member{a, b} {
		m.write("south.yml", fmt.Sprintf("{static_host_map: {%s: [%q]}, lighthouse: {hosts: [%[1]s]}, firewall: {inbound: [{proto: icmp, port: any, host: any}]}}", south.addr, south.Endpoint()))
	}
	for _, version := range binaries.Versions() {
		south.runNebula(version)
		b.start().reach(south)
		a.start().reach(b)
		for _, m := range []*member{a, b, south} {
			m.daemon.Kill()
			check(t, os.RemoveAll(m.file("state")))
		}
	}
}
