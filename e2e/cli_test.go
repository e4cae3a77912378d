package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// command runs the CLI against n, requires an exit status, and returns both output streams.
func (n node) command(status int, args ...string) string {
	n.t.Helper()
	cmd := exec.CommandContext(n.t.Context(), n.Binary(), append(args, "--socket", n.Socket())...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status {
		n.t.Fatalf("laneway %s: %v, want exit status %d:\n%s", strings.Join(args, " "), err, status, out)
	}
	return string(out)
}

func commandJSON[Reply any](n node, args ...string) (reply Reply) {
	n.t.Helper()
	check(n.t, json.Unmarshal([]byte(n.command(0, append(args, "--json")...)), &reply))
	return reply
}

// wantOutput requires that each pattern matches within a line of text.
func wantOutput(t testing.TB, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			t.Errorf("nothing matches %q in:\n%s", pattern, text)
		}
	}
}

func (n node) hasProblem(code string) bool {
	n.t.Helper()
	return slices.ContainsFunc(n.status().Health, func(f api.Finding) bool { return f.Check == code })
}

func TestCLIShowsAMixedFleet(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours), software(t, ours), software(t, "1.11.1"))
	a, b, old := nodes[0], nodes[1], nodes[2]
	wantOutput(t, a.command(0, "status"), "No tunnels yet", "^No problems")
	wantOutput(t, a.command(0, "status", "--json"), `"peers": \[\]`)

	busy := loads{startLoad(t, a.v4(), b.v4(), modestTCP, modestUDP), startLoad(t, a.v4(), old.v4(), modestTCP, modestUDP)}
	defer busy.finish()
	a.awaitLanes(b)
	eventually(t, patience, func() error {
		if a.peer(b).TxRate < 1e6 || a.peer(old).TxRate < 1e6 {
			return errors.New("status shows no rate")
		}
		return nil
	})

	for _, command := range [][]string{{"status"}, {"top", "-c", "2", "--interval", "10ms"}} {
		// A stall moves the base, and it can then lead to any port of the peer's.
		before := a.peer(b)
		shown := a.command(0, command...)
		after := a.peer(b)
		remotes := []string{before.Base.Remote.String(), after.Base.Remote.String()}
		for _, m := range after.Moves {
			if _, to, _ := strings.Cut(m.To, "->"); m.Lane == 0 && to != "" {
				remotes = append(remotes, to)
			}
		}
		wantOutput(t, shown, `host1 .* laneway .*(`+strings.Join(remotes, "|")+`) +8/8 +[0-9.]+ Mbit/s .* ms`, `host2 .* nebula .*:4242 +- +[0-9.]+ Mbit/s .* ms`)
		if len(after.Moves) == 0 && after.Base.Remote.Port() != 4242 {
			t.Errorf("nothing has moved, but the base leads to %s", after.Base.Remote)
		}
	}
	wantOutput(t, a.command(0, "status", "host1"), `^base +up +\d+ > \d+`, `^8 +up +\d+ > \d+ .*%`)
	wantOutput(t, a.command(0, "status", old.Host.Overlay.String()), "no lanes +the peer runs Nebula")
	wantOutput(t, a.command(1, "status", "host9"), `no tunnel to a peer named "host9"`)

	// The shape that scripts rely on, read without our own types.
	promised := commandJSON[struct {
		Peers []struct {
			Name  string
			Lanes []struct{ State string }
		}
	}](a, "status")
	if got := fmt.Sprint(promised); got != "{[{host1 [{up} {up} {up} {up} {up} {up} {up} {up}]} {host2 []}]}" {
		t.Errorf("status --json: %s", got)
	}

	for peer, sessions := range map[string]int{"host1": 9, "host2": 1} {
		round := commandJSON[api.Ping](a, "ping", peer, "-c", "1")
		if len(round.Lanes) != sessions || slices.ContainsFunc(round.Lanes, func(l api.LanePing) bool { return l.Lost || l.RTTMillis <= 0 }) {
			t.Errorf("ping %s: %+v", peer, round)
		}
	}
}

func TestCLIPingMakesATunnelAndCloseEndsIt(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	wantOutput(t, a.command(0, "ping", b.Host.Overlay.String(), "--interval", "1ms"), "^host1 .* runs laneway, direct", "^base +3/3")
	wantOutput(t, a.command(0, "close", "host1"), "Closed the tunnel to host1")
	eventually(t, patience, func() error {
		if here, there := a.status().Tables["indexes"], b.status().Tables["indexes"]; here+there > 0 {
			return fmt.Errorf("%d and %d indexes remain", here, there)
		}
		return nil
	})
	wantOutput(t, a.command(1, "close", b.Host.Overlay.String()), "no tunnel to")
	wantOutput(t, a.command(1, "ping", a.Host.Overlay.String()), "this host's own")
	a.reach(b, patience)
}

func TestCLIExplainsAnUnreachableHost(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	o := software(t, ours)
	o.Lighthouses, o.Settings = l.Hosts[1:], lab.Settings{"handshakes.try_interval": "20ms", "lighthouse.interval": 1}
	a := startNode(t, l.Hosts[0], o)
	wantOutput(t, a.command(1, "ping", l.Hosts[1].Overlay.String()), "does not answer at "+l.Hosts[1].Endpoint().String())
	wantOutput(t, a.command(1, "ping", netip.MustParseAddr("100.64.9.9").String()), "nor a lighthouse has an address")
	wantOutput(t, a.command(0, "status"), "^FAIL +No lighthouse answers", "^warn +Cannot make a tunnel to 100.64.9.9")
	wantOutput(t, a.command(1, "doctor"), "^FAIL +No lighthouse answers", "fix: .*laneway ping")
	wantOutput(t, a.command(1, "ping", l.Hosts[1].Underlay().String()), "outside the overlay")

	startNode(t, l.Hosts[1], o)
	eventually(t, patience, func() error {
		if a.hasProblem("lighthouse") {
			return errors.New("the lighthouse still counts as missing")
		}
		return nil
	})
}

func TestCLIDoctorsFixWorks(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Settings, o.Cert.NotAfter = lab.Settings{"tun.mtu": 1500, "listen.gro": false}, time.Now().Add(time.Minute)
	_, nodes := newFleet(t, lab.Options{}, o, software(t, ours))
	a := nodes[0]
	a.reach(nodes[1], patience)
	wantOutput(t, a.command(1, "doctor"), "^FAIL .* does not fit eth0", "fix: set tun.mtu: 1440",
		"^warn +listen.gro is turned off", "^warn .* certificate expires in", "clock", "Socket buffers", "eth0 .* receive")

	check(t, a.Configure(lab.Settings{"tun.mtu": 1440}))
	a.command(0, "reload")
	wantOutput(t, a.command(0, "doctor"), "^ok .* fits eth0")
}

func TestCLIDoctorFindsBadRoutes(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	for _, c := range []struct {
		fault, fix, says string
		status           int
	}{
		{"route add " + b.Host.Overlay.String() + " dev eth0", "route del " + b.Host.Overlay.String(), "^warn .* does not route " + b.Host.Overlay.String(), 0},
		{"route add " + b.Host.Underlay().String() + " dev " + lab.TUN, "route del " + b.Host.Underlay().String(), "^FAIL .* carry itself", 1},
		{"link set " + lab.TUN + " down", "link set " + lab.TUN + " up", "fix: ip link set " + lab.TUN + " up", 1},
	} {
		_, err := a.Host.Run(t.Context(), "ip", strings.Fields(c.fault)...)
		check(t, err)
		wantOutput(t, a.command(c.status, "doctor"), c.says)
		_, err = a.Host.Run(t.Context(), "ip", strings.Fields(c.fix)...)
		check(t, err)
		a.command(0, "reload")
		wantOutput(t, a.command(0, "doctor"), "^ok +No route keeps")
	}
}

func TestCLIDoctorKnowsWhatKeepsATunnelOutOfTheOverlay(t *testing.T) {
	t.Parallel()
	for _, exemption := range []string{exemptByRule, exemptByMark} {
		a, b := shape{onA: peerInOverlay + exemption}.start(t, ours, ours)
		a.reach(b, patience)
		wantOutput(t, a.command(0, "doctor"), "^ok +No route keeps")
	}
}

func TestCLIProfiles(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours))
	a := nodes[0]
	for _, kind := range api.ProfileKinds() {
		a.command(0, "profile", kind, "--duration", "50ms", "-o", a.File(kind))
		if data, err := os.ReadFile(a.File(kind)); err != nil || !strings.HasPrefix(string(data), "\x1f\x8b") {
			t.Errorf("the %s profile is not pprof's gzip: %v", kind, err)
		}
	}
}

func TestCLIOnAFrozenOrDeadDaemon(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours))
	a := nodes[0]
	a.status()
	check(t, a.Pause())
	wantOutput(t, a.command(3, "status", "--timeout", "200ms"), "did not answer .* within 200ms")
	a.Kill()
	wantOutput(t, a.command(3, "status"), "no daemon is running")
	check(t, a.Start()) // over the stale socket
	a.command(0, "status")
}

func TestCommandsKnowAPeerByItsDNSName(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	lighthouse := s.addLighthouse(ours, lab.DaemonOptions{Settings: lab.Settings{"lighthouse.dns.suffix": "farm.internal"}})
	s.add("files", ours, lab.DaemonOptions{}).reach(lighthouse, patience)
	a := s.add("a", ours, lab.DaemonOptions{})
	a.command(0, "ping", "-c", "1", "files.farm.internal")
	wantOutput(t, a.command(0, "status", "files.farm.internal"), "^files .* runs laneway")
	wantOutput(t, lighthouse.command(0, "status", "files.farm.internal"), "^files .* runs laneway")
	wantOutput(t, a.command(1, "status", "files.elsewhere"), "no tunnel to a peer named")
	wantOutput(t, a.command(0, "close", "files.farm.internal"), "files")
}

func TestPingByNameWaitsForTheLighthouse(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, version, peer string
		wakes               bool
		status              int
		want                string
	}{
		{"late", ours, "files", true, 0, "files .* runs laneway"},
		{"absent", ours, "files", false, 1, "the lighthouse .* does not answer"},
		{"a late Nebula", "1.11.1", "files", true, 1, "as Nebula's do not"},
		{"a late Nebula's own name", "1.11.1", "lighthouse0", true, 0, "lighthouse0 .* runs nebula"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{})
			lighthouse := s.addLighthouse(c.version, lab.DaemonOptions{})
			s.add("files", ours, lab.DaemonOptions{}).reach(lighthouse, patience)
			check(t, lighthouse.Pause())
			a := s.add("a", ours, lab.DaemonOptions{})
			wake := sync.OnceValue(lighthouse.Resume)
			defer func() { check(t, wake()) }()
			if c.wakes {
				time.AfterFunc(2*time.Second, func() { _ = wake() })
			}
			wantOutput(t, a.command(c.status, "ping", "-c", "1", c.peer), c.want)
		})
	}
}
