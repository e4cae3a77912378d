package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/handover"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
	"laneway/internal/wire"
	"laneway/internal/wire/wiretest"
)

// hiccup bounds the silence around an upgrade, on a machine that other tests share. A new handshake after a restart may take as long, so tests also count those.
const hiccup = time.Second

// replaceable returns the options of a daemon whose program is a link, which install changes.
func replaceable(t testing.TB) lab.DaemonOptions {
	t.Helper()
	return replaceableBuild(t, ours)
}

// replaceableBuild is replaceable for this tree or a release.
func replaceableBuild(t testing.TB, build string) lab.DaemonOptions {
	t.Helper()
	link := filepath.Join(t.TempDir(), "laneway")
	check(t, os.Symlink(built(t, build), link))
	return lab.DaemonOptions{Binary: link}
}

// install puts a shell script where n's program was.
func (n node) install(script string) {
	n.t.Helper()
	check(n.t, os.Remove(n.Binary()))
	// A file that this process had written could still be open in a child of another test, and so be busy.
	check(n.t, exec.Command("sh", "-c", `printf '#!/bin/bash\n%s\n' "$1" >"$0" && chmod +x "$0"`, n.Binary(), script).Run())
}

// reinstall undoes install.
func (n node) reinstall() {
	n.t.Helper()
	check(n.t, os.Remove(n.Binary()))
	check(n.t, os.Symlink(software(n.t, ours).Binary, n.Binary()))
}

// interruptAt installs a go-between that acts on its victim at a step of the next upgrade.
func (n node) interruptAt(victim string, step handover.Step) {
	n.t.Helper()
	self, err := os.Executable()
	check(n.t, err)
	n.install(fmt.Sprintf(`%s="%s %d %s" exec %s "$@"`, interruptEnv, victim, step, software(n.t, ours).Binary, self))
}

func (n node) upgrade() {
	n.t.Helper()
	old := n.Process()
	_, err := n.Upgrade(n.t.Context())
	check(n.t, err)
	check(n.t, old.Wait())
}

// watchNonces returns a check that n has sealed no two different datagrams under one key and counter.
func (n node) watchNonces() func() {
	capture, err := n.Host.Capture()
	check(n.t, err)
	return func() {
		n.t.Helper()
		seen := map[wire.Header][]byte{}
		for _, d := range capture.Stop() {
			h, err := wire.ParseHeader(d.Payload)
			if err != nil || !d.Outgoing || h.Type == wire.TypeHandshake || h.Type == wire.TypeRecvError {
				continue
			}
			use := wiretest.Nonce(h)
			if before, ok := seen[use]; ok && !bytes.Equal(before, d.Payload) {
				n.t.Fatalf("%s used a nonce twice: %+v", n.Host.Name, h)
			}
			seen[use] = d.Payload
		}
		if len(seen) < 100 {
			n.t.Errorf("only %d sealed datagrams were captured", len(seen))
		}
	}
}

// unequalPaths makes stragglers likely whenever a flow changes path.
func unequalPaths(t testing.TB, l *lab.Lab) {
	for i := range 8 {
		check(t, l.SetPath(i, lab.Both, lab.Path{Delay: time.Duration(i) * time.Millisecond, Duplicate: 0.01}))
	}
}

func TestUpgradeUnderLoad(t *testing.T) {
	forVersions(t, []string{ours, "1.6.1", binaries.Latest}, func(t *testing.T, version string) {
		l, n := newFleet(t, lab.Options{}, replaceable(t), roomyIfNebula(t, version))
		a, b := n[0], n[1]
		a.reach(b, patience)
		if version == ours {
			unequalPaths(t, l)
		}
		a.run("tc qdisc replace dev " + lab.TUN + " root handle 7: pfifo limit 5000")
		a.run("ip route add 172.16.0.0/24 dev " + lab.TUN)
		a.run("ip route change 100.64.0.0/16 dev " + lab.TUN + " mtu 1440 initcwnd 20")
		device := func() string {
			return a.run("ip route") + a.run("ip -o link show "+lab.TUN) + a.run("tc qdisc show dev "+lab.TUN)
		}
		before, nonces, running := device(), a.watchNonces(), loadBothWays(a, b)
		for range 3 {
			if time.Sleep(300 * time.Millisecond); version == ours {
				a.awaitLanes(b)
			}
			a.upgrade()
		}
		if version == ours {
			a.awaitLanes(b)
		}
		if handshakes := a.counter("handshakes_completed") + a.counter("handshakes_answered"); handshakes > 0 {
			t.Errorf("the tunnel did not last: %d handshakes", handshakes)
		}
		for _, load := range running.finish() {
			load.onceInOrder().losesAtMost(0.01).stallsAtMost(hiccup)
		}
		nonces()
		if after := device(); after != before {
			t.Errorf("the device was\n%s\nand is\n%s", before, after)
		}
		check(t, a.Stop())
		if _, err := os.Stat(a.Socket()); err == nil || strings.Contains(a.run("ip link"), lab.TUN) {
			t.Error("the socket or the device outlived the last process")
		}
	})
}

// With most paths dead, each search takes several rounds. They once left seconds apart, as the peer took the new process's clock for a queue.
func TestUpgradeAsPathsDie(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	running := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 100})
	time.Sleep(2 * time.Second)
	a.upgrade()
	spared := (basePaths(l, a, b)[1] + 1) % l.Options.Paths
	inflict(t, l, chaos.Blackhole, slices.Delete([]int{0, 1, 2, 3, 4, 5, 6, 7}, spared, spared+1)...)
	time.Sleep(rand.N(300 * time.Millisecond))
	a.upgrade()
	time.Sleep(failoverLimit + time.Second)
	running.finish().onceInOrder().stallsAtMost(failoverLimit)
}

func TestUpgradeRemembersThePeersOtherAddress(t *testing.T) {
	t.Parallel()
	a, b := linked{a: oneLink, b: twoLinks}.start(t)
	other := func() error {
		a.reach(b, patience)
		if !slices.ContainsFunc(a.peer(b).Pairs, func(p api.Pair) bool { return p.Remote == b.Host.Links[1].Addr() }) {
			return fmt.Errorf("the pairs are %+v", a.peer(b).Pairs)
		}
		return nil
	}
	eventually(t, patience, other)
	a.upgrade()
	eventually(t, failoverLimit, other)
}

func TestUpgradeRemembersWhatWasDeliveredAndAllowed(t *testing.T) {
	t.Parallel()
	closed := replaceable(t)
	closed.Settings = lab.Settings{"firewall.inbound": []any{}}
	_, n := newFleet(t, lab.Options{}, closed, software(t, ours))
	a, b := n[0], n[1]
	a.reach(b, patience)
	capture, err := a.Host.Capture()
	check(t, err)
	serverSpeaks := a.connectTo(b)
	delivered := captured(capture.Stop(), b, wire.TypeLaneData)

	a.upgrade()
	a.dropsCounted("replayed after the upgrade", "replay|repeated|too_old", func() int { resend(t, b.Host, delivered); return len(delivered) })
	serverSpeaks()
}

// connectTo opens a connection, and returns a check that its server can send first. Behind a closed firewall, only the memory of the flow allows that.
func (n node) connectTo(other node) (serverSpeaks func()) {
	t := n.t
	listener, err := other.Host.Listen(9000)
	check(t, err)
	client, err := n.Host.Dial(t.Context(), netip.AddrPortFrom(other.Host.Overlay, 9000))
	check(t, err)
	server, err := listener.Accept()
	check(t, err)
	return func() {
		t.Helper()
		_, err := server.Write([]byte{1})
		check(t, err)
		check(t, client.SetReadDeadline(time.Now().Add(patience)))
		_, err = client.Read(make([]byte, 1))
		check(t, err)
	}
}

func TestUpgradeOfARelayALighthouseAndARelayedHost(t *testing.T) {
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		lighthouse, relay := s.addLighthouse(ours, lab.DaemonOptions{Settings: lab.Settings{"tun.disabled": true}}), s.addRelay(ours)
		a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", version)
		late := s.addBehind(inTheOpen, "late", ours)
		check(t, s.Partition([]*lab.Host{a.Host, late.Host}, []*lab.Host{b.Host}))
		a.reach(b, patience)
		udp, tcp := modestUDP, modestTCP
		udp.Rate, udp.Sizes, tcp.Streams, tcp.Rate = 1000, []int{200}, 1, 8e6
		running := loads{startLoad(t, a.v4(), b.v4(), tcp, udp), startLoad(t, b.v4(), a.v4(), tcp, udp)}
		for _, n := range []node{relay, a, relay, lighthouse} {
			time.Sleep(200 * time.Millisecond)
			n.upgrade()
		}
		late.reach(b, failoverLimit) // needs the lighthouse to know b's relay before b's next update
		for _, load := range running.finish() {
			load.onceInOrder().losesAtMost(0.01).stallsAtMost(hiccup)
		}
	})
}

func TestFailedUpgradeLeavesTheOldDaemon(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, replaceable(t), software(t, ours))
	a, b := n[0], n[1]
	a.reach(b, patience)
	running, old := loadBothWays(a, b), a.Process()
	refused := func(status int, want string) {
		t.Helper()
		cmd := exec.Command(software(t, ours).Binary, "upgrade", "--socket", a.Socket())
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), want) || !old.Running() {
			t.Fatalf("want status %d and %q, got %v: %s", status, want, cmd.ProcessState, out)
		}
	}
	a.install("exit 7")
	refused(1, "exit status 7")
	check(t, os.Remove(a.Binary()))
	refused(1, "no such file")
	check(t, os.WriteFile(a.Binary(), nil, 0o600))
	a.reinstall()
	check(t, a.Configure(lab.Settings{"pki.cert": "/nowhere"}))
	refused(1, "/nowhere")
	check(t, a.Configure(lab.Settings{"pki.cert": a.File("host.crt"), "listen.port": 4300}))
	refused(4, "listen.port needs a restart")
	for _, load := range running.finish() {
		load.onceInOrder().losesAtMost(0.001)
	}
}

func TestUpgradeAppliesANewBlocklist(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{a.peer(b).Certificate.Fingerprint}}))
	a.upgrade()
	if peers := a.status().Peers; len(peers) > 0 {
		t.Errorf("still connected: %+v", peers)
	}
}

func TestUpgradeIsInterruptedAtEachStep(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"old", "new"} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			o := software(t, ours)
			_, n := newFleet(t, lab.Options{}, replaceable(t), o, roomyIfNebula(t, binaries.Latest))
			a := n[0]
			nonces := a.watchNonces()
			var running loads
			for _, peer := range n[1:] {
				a.reach(peer, patience)
				running = append(running, startLoad(t, peer.v4(), a.v4(), modestTCP, modestUDP))
			}
			running = append(running, startLoad(t, a.v4(), n[1].v4(), modestTCP, modestUDP))
			awaitFlow(n[1], a) // the loads open their sockets on a's address, which goes with its daemon
			for step := 1; step <= 6; step++ {
				a.interruptAt(victim, handover.Step(step))
				old, tunnel := a.Process(), a.peer(n[2]).LocalIndex
				if _, err := a.Upgrade(t.Context()); err == nil || old.Running() != (victim == "new") {
					t.Fatalf("step %d: %v, and the old process runs: %v", step, err, old.Running())
				}
				if a.reinstall(); victim == "old" {
					check(t, a.Start())
				} else if kept := a.peer(n[2]).LocalIndex == tunnel; kept != (step < 5) {
					t.Errorf("step %d: the old process kept its session: %v", step, kept)
				}
				for _, peer := range n[1:] {
					a.reach(peer, patience)
					converse(t, a.v4(), peer.v4())
				}
			}
			a.upgrade()
			running.finish()
			running[0].onceInOrder()
			running[2].onceInOrder()
			if r := running[1].udp; r.Duplicates > 0 { // Nebula reorders what it queues during its own handshakes
				t.Errorf("from Nebula, %d datagrams came twice", r.Duplicates)
			}
			nonces()
		})
	}
}

func TestUpgradeKeepsGatewaysFromTheSystemsRoutes(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	gateway, behind := s.addGateway("gateway", ours, lab.DaemonOptions{})
	o := replaceable(t)
	o.Settings = lab.Settings{"tun.use_system_route_table": true}
	a := s.add("a", ours, o)
	a.run(fmt.Sprint("ip route add ", gateway.Host.LAN(), " via ", gateway.Host.Overlay))
	if !answers(t, a.v4(), behind.Addr, patience) {
		t.Fatal("no answer from behind the gateway")
	}
	running := startLoad(t, a.v4(), behind.At(behind.Addr), traffic.BulkOptions{}, traffic.UDPOptions{Rate: 5000, Flows: 1})
	time.Sleep(100 * time.Millisecond)
	a.upgrade()
	gateway.upgrade()
	a.interruptAt("new", handover.StepRestored)
	if _, err := a.Upgrade(t.Context()); err == nil {
		t.Error("an upgrade whose successor was killed has succeeded")
	}
	running.finish().onceInOrder().losesAtMost(0)
}

func TestUpgradeGivesUpOnASuccessorThatHangs(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, replaceable(t), software(t, ours))
	a, b := n[0], n[1]
	a.reach(b, patience)
	running := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 200})
	a.interruptAt("hang", handover.StepRestored)
	if _, err := a.Upgrade(t.Context()); err == nil || !strings.Contains(err.Error(), "did not answer") {
		t.Errorf("got %v", err)
	}
	running.finish().onceInOrder().losesAtMost(0.01)
}
