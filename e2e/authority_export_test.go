package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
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
	m.addr = netip.AddrFrom4([4]byte{10, 42, 1, byte(m.Index)})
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
    - {proto: tcp, port: 4, group: admin, local_cidr: any}`)
	type target struct {
		lab.Machine
		addr netip.Addr
		name string
		open map[uint16]bool
	}
	var targets []target
	routes, render := "tun:\n  unsafe_routes:\n", f.addMachine(lab.HostOptions{Name: "render"})
	for i, version := range binaries.Versions() {
		plain, gate := f.addSigned(fmt.Sprint("plain", i), false), f.addSigned(fmt.Sprint("gate", i), true)
		lan, err := gate.AddLANHost()
		check(t, err)
		routes += fmt.Sprintf("    - {route: %s, via: %s}\n", gate.LAN(), gate.addr)
		plain.runNebula(version)
		gate.runNebula(version)
		targets = append(targets,
			target{plain.Machine, plain.addr, version + " host", map[uint16]bool{1: true, 2: true}},
			target{gate.Machine, gate.addr, version + " gateway", map[uint16]bool{1: true, 2: true}},
			target{lan.Machine, lan.Addr, version + " gateway", map[uint16]bool{2: true, 3: true}})
	}
	render.write("routes.yml", routes)
	render.join(f.token("--groups", "render")).start()

	wrong := map[string]error{}
	for _, to := range targets {
		for _, port := range []uint16{2, 1, 3, 4} { // the first makes the tunnel
			listener, err := to.Listen(port)
			check(t, err)
			defer listener.Close()
			ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: patience, false: 100 * time.Millisecond}[to.open[port]])
			defer cancel()
			conn, err := render.Dial(ctx, netip.AddrPortFrom(to.addr, port))
			if err == nil {
				conn.Close()
			}
			if to.open[port] != (err == nil) {
				wrong[to.name] = errors.Join(wrong[to.name], fmt.Errorf("port %d of %s is open: %v", port, to.addr, err == nil))
			}
		}
	}
	knownbug.Always(t, "export-opens-an-old-gateway", wrong["1.6.1 gateway"])
	if delete(wrong, "1.6.1 gateway"); len(wrong) > 0 {
		t.Error(wrong)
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
