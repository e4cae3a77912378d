package e2e

import (
	"context"
	"errors"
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
	"laneway/internal/lab/traffic"
)

func TestJoinedHostsTalkAndARevocationReachesThemAll(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	token := f.token("--uses", "4", "--ephemeral")
	lost := f.addMachine(lab.HostOptions{Name: "lost"}).join(token)
	natted := f.addMachine(lab.HostOptions{Name: "natted", NAT: lab.RandomPorts}).join(token).start()
	cutOff := f.addMachine(lab.HostOptions{Name: "cut-off"}).join(token)
	cutOff.route("add")
	off := f.addMachine(lab.HostOptions{Name: "off"})
	off.write("port.yml", fmt.Sprintf("listen: {port: %d}", lab.Port))
	off.join(token).start()
	lost.write("static.yml", fmt.Sprintf("static_host_map: {%q: [%q]}", off.addr, off.Endpoint()))
	lost.start()
	others := []*member{f.lighthouse, natted, cutOff.start()}
	for _, m := range append(others, off) {
		m.reach(lost)
	}
	f.awaitOnline(f.lighthouse, natted)
	off.daemon.Kill()
	natted.write("broken.yml", "listen: [") // which must not hold the revocation up

	wantOutput(t, f.run("revoke", "lost"), "in force on 2 of 4 hosts", "^Not connected.*: cut-off, off")
	serial := f.status().Serial
	for _, m := range others {
		if m.awaitSerial(serial); m.hasTunnelTo(lost) {
			t.Errorf("%s keeps its tunnel to the revoked host", m.Name)
		}
	}
	lost.awaitProblem("fleet_authority", patience)

	// The host that was off must learn of it from the lighthouse, before it answers one of these calls.
	f.authority.Kill()
	_, _ = lost.api().ClosePeer(t.Context(), off.addr.String()) // it may have timed out
	ctx, stop := context.WithCancel(t.Context())
	calls := make(chan *traffic.PingResult)
	go func() {
		result, _ := traffic.Ping(ctx, lost.v4(), off.addr, traffic.PingOptions{Wait: time.Millisecond})
		calls <- result
	}()
	natted.reach(off.start())
	eventually(t, patience, func() error {
		if off.status().Drops["handshake_refused"] == 0 {
			return errors.New("the revoked host has not called")
		}
		return nil
	})
	off.awaitSerial(serial)
	stop()
	if result := <-calls; result.Received > 0 || off.hasTunnelTo(lost) {
		t.Errorf("the host that was off answered the revoked one %d times", result.Received)
	}
}

func TestSharedRulesFollowGroups(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{IPv6: true})
	wary := f.addMachine(lab.HostOptions{Name: "wary"})
	wary.write("own.yml", "fleet: {shared_rules: false}")
	wary.join(f.token("--groups", "files")).start()
	files, render := f.add("files", "--groups", "files"), f.add("render", "--groups", "render")
	for _, m := range []*member{wary, files, render} {
		listener, err := m.Listen(445)
		check(t, err)
		defer listener.Close()
	}
	expect := func(from, to *member, open bool) {
		t.Helper()
		from.reach(to)
		ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: patience, false: 300 * time.Millisecond}[open])
		defer cancel()
		conn, err := from.Dial(ctx, netip.AddrPortFrom(to.addr, 445))
		if err == nil {
			conn.Close()
		}
		if (err == nil) != open {
			t.Errorf("from %s to %s: %v, want open = %t", from.Name, to.Name, err, open)
		}
	}
	expect(render, files, false)

	f.awaitOnline(wary, files, render)
	f.editRules("\ngroups:\n", "\ngroups:\n  files:\n    inbound: [{proto: tcp, port: 445, group: render}]\n")
	expect(render, files, true)
	expect(render, wary, false)
	expect(wary, files, false)
	expect(files, render, false)

	f.run("groups", "render", "idle")
	expect(render, files, false)
}

func TestPingAsksALighthouseForAName(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	a, files := f.add("a"), f.add("files")
	files.reach(f.lighthouse)
	a.reach(f.lighthouse)
	if reply, err := a.api().Ping(t.Context(), "Files"); err != nil || reply.Addr != files.addr {
		t.Fatalf("got %+v, %v", reply, err)
	}
	f.awaitOnline(a, f.lighthouse)
	f.run("revoke", "files")
	_, err := a.api().Ping(t.Context(), "files")
	wantOutput(t, fmt.Sprint(err), "no lighthouse knows that name")
}

func TestHostsFollowAnAuthorityThatHasMoved(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	a := f.add("a")
	f.awaitOnline(a)
	f.authority.Kill()
	f.machine = f.addMachine(lab.HostOptions{Name: "elsewhere"}).Host
	f.serve()
	f.lighthouse.write("moved.yml", fmt.Sprintf("fleet: {authorities: %q}", netip.AddrPortFrom(f.machine.Underlay(), authorityPort)))
	_, err := f.lighthouse.api().Reload(t.Context())
	check(t, err)
	eventually(t, 2*patience, func() error {
		if fleet := a.status().Host.Fleet; fleet.Serial == 1 || fleet.AuthorityError != "" {
			return fmt.Errorf("%+v", fleet)
		}
		return nil
	})
}

func TestTheLastReleaseKeepsItsLanesWithAJoinedHost(t *testing.T) {
	t.Parallel()
	for commit, refusal := range map[string]string{binaries.LastRelease: "no lighthouse knows that name", "da8302b": "no lighthouse answers for names"} {
		t.Run(commit, func(t *testing.T) { keepsLanesWithAJoinedHost(t, commit, refusal) })
	}
}

func keepsLanesWithAJoinedHost(t *testing.T, commit, refusal string) {
	t.Parallel()
	released, err := binaries.Released(commit)
	check(t, err)
	f := newManagedFleet(t, lab.Options{}, "--allow", "any")
	old := f.lighthouse
	a := f.addMachine(lab.HostOptions{Name: "a"}).join(f.token()) // first, as a join needs a ledger, and da8302b keeps none
	old.daemon.Kill()
	old.daemon = f.spawn(old.Host, released, "-config", old.dir)
	a.start().reach(old)
	defer startLoad(t, a.v4(), old.v4(), modestTCP, modestUDP).finish()
	_, err = a.api().Ping(t.Context(), "stranger")
	wantOutput(t, fmt.Sprint(err), refusal)
	eventually(t, patience, func() error {
		if peers := old.status().Peers; len(peers) != 1 || peers[0].LanesUp() < 8 {
			return fmt.Errorf("its peers are %+v", peers)
		}
		return nil
	})
}

func TestJoinedHostsAreRelayedByTheLighthouse(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	f.lighthouse.daemon.Kill()
	f.lighthouse.write("no-device.yml", "tun: {disabled: true}")
	f.awaitOnline(f.lighthouse.start())
	token := f.token("--uses", "2")
	a := f.addMachine(lab.HostOptions{Name: "a", NAT: lab.RandomPorts}).join(token).start()
	b := f.addMachine(lab.HostOptions{Name: "b", NAT: lab.RandomPorts}).join(token)
	b.route("add")
	a.reach(b.start())

	// A lighthouse needs no device to pass a policy on.
	f.run("revoke", "a")
	b.awaitSerial(f.status().Serial)
}

// steadyLoad runs traffic until the function that it returns is called, which requires that none was lost.
func steadyLoad(t *testing.T, a, b *member) (finish func()) {
	udp := traffic.UDPOptions{Flows: 2, Rate: 200}
	both := loads{startLoad(t, a.v4(), b.v4(), modestTCP, udp), startLoad(t, b.v4(), a.v4(), modestTCP, udp)}
	return func() {
		t.Helper()
		for _, l := range both.finish() {
			l.losesAtMost(0)
		}
	}
}

func TestRenewalAndANewCALoseNoPacket(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	f.editRules("inbound: []", "inbound: [{proto: any, port: any, host: any}]")
	off := f.addMachine(lab.HostOptions{Name: "off"}).join(f.token("--lifetime", "30s"))
	a, b := f.add("a", "--lifetime", "30s"), f.add("b")
	a.reach(b)
	first := a.status().Host
	finish := steadyLoad(t, a, b)

	for _, args := range [][]string{{"rotate-ca"}, {"rotate-ca", "--force"}} {
		out, err := f.try(args...)
		if wantOutput(t, out, "^Not connected.*: off"); err == nil {
			t.Fatal("the change of CA did not stop for the host that is off")
		}
	}
	wantOutput(t, f.run("rotate-ca", "--force"), "old CA is retired")
	time.Sleep(time.Until(first.Certificate.NotAfter.Add(time.Second)))
	finish()
	if now := a.status().Host; !now.Certificate.NotAfter.After(time.Now()) || now.AuthoritiesDigest == first.AuthoritiesDigest {
		t.Errorf("a has not followed: %+v", now)
	}
	// Its certificate has ended, and so has the only CA that it knows.
	off.start().reach(a)
	// Neither a's own files nor the authority can give it a certificate.
	f.authority.Kill()
	a.daemon.Kill()
	a.start().reach(b)
}

func TestARunningNetworkAdoptsAFleetBesideNebula(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{}, "--cert-version", "1")
	a, b, old := f.addMachine(lab.HostOptions{Name: "a"}), f.addMachine(lab.HostOptions{Name: "b"}), f.addMachine(lab.HostOptions{Name: "old"})
	for _, m := range []*member{a, b} {
		f.init(m, "--allow", "any")
	}
	a.start().reach(b.start())
	handshakes := a.status().Counters["handshakes_completed"]
	finish := steadyLoad(t, a, b)
	for _, m := range []*member{a, b} {
		_, err := m.join(f.token()).api().Reload(t.Context())
		check(t, err)
	}
	f.awaitOnline(a, b)
	if now := a.status().Counters["handshakes_completed"]; now != handshakes {
		t.Errorf("joining took %d handshakes", now-handshakes)
	}
	_, err := a.Run(t.Context(), f.binary, "upgrade", "--socket", a.file("control.sock"))
	check(t, err)
	defer syscall.Kill(a.status().Process.PID, syscall.SIGKILL) //nolint:errcheck // the lab knows only its predecessor
	finish()

	f.init(old)
	f.editRules("inbound: []", "inbound: [{proto: tcp, port: 22, group: render}]")
	old.write("fleet.yml", f.run("export", "old"))
	old.daemon, old.addr = f.spawn(old.Host, software(t, "1.6.1").Binary, "-config", old.dir), b.addr.Next()
	listener, err := old.Listen(22)
	check(t, err)
	defer listener.Close()
	render := f.add("render", "--groups", "render")
	render.reach(old)
	conn, err := render.Dial(t.Context(), netip.AddrPortFrom(old.addr, 22))
	check(t, err)
	conn.Close()

	f.awaitOnline(a)
	wantOutput(t, f.run("revoke", "render"), "in force on 3 of 4 hosts", "^Not joined.*: old")
	old.write("fleet.yml", f.run("export", "old"))
	old.daemon.Kill()
	old.daemon = f.spawn(old.Host, software(t, "1.11.1").Binary, "-config", old.dir)
	if a.reach(old); render.pings(old, time.Second) {
		t.Error("Nebula admits the revoked host")
	}
}

func TestFleetStatusShowsWhatIsWrongWithEachHost(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	frozen, misread, full := f.add("frozen"), f.add("misread"), f.addMachine(lab.HostOptions{Name: "full"})
	check(t, os.WriteFile(full.file("state"), nil, 0o600)) // in the place of its state directory
	f.awaitOnline(frozen, misread, full.join(f.token()).start())
	check(t, frozen.daemon.Signal(syscall.SIGSTOP))
	misread.write("broken.yml", "\"\\e[2J\": [")
	if _, err := misread.api().Reload(t.Context()); err == nil {
		t.Fatal("the reload was not refused")
	}

	for m, code := range map[*member]string{frozen: "offline", misread: "config", full: "fleet_state"} {
		f.awaitRow(m, 2*patience, func(h admin.HostStatus) bool {
			return slices.ContainsFunc(h.Problems, func(p protocol.Problem) bool { return p.Check == code })
		})
	}
	out := f.run("status")
	wantOutput(t, out, `^north .* online `, `^frozen .* offline `, "^misread: The last reload was refused", "^3 of 4 hosts online")
	if strings.Contains(out, "\x1b") {
		t.Errorf("a host's text has reached the terminal unescaped: %q", out)
	}
	// A host that cannot store a revocation obeys it, and does not confirm it.
	full.reach(misread)
	f.run("revoke", "misread")
	if full.hasTunnelTo(misread) {
		t.Error("the host with no disk keeps its tunnel to the revoked one")
	}
}
