package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
)

// fakeDaemon answers from a fixed status.
type fakeDaemon struct{ status *api.Status }

func (d fakeDaemon) Status(_ context.Context, q api.Query) (*api.Status, error) { return d.status, nil }

func (d fakeDaemon) Doctor(context.Context) ([]api.Finding, error) { return d.status.Health, nil }

func (d fakeDaemon) Ping(_ context.Context, peer string) (*api.Ping, error) {
	p := d.status.Peers[0]
	lanes := []api.LanePing{{RTTMillis: 0.5, Lost: peer == "dead"}, {Number: 1, Lost: true}}
	return &api.Ping{Name: p.Name, Addr: p.Addrs[0], Software: p.Software, Lanes: lanes}, nil
}

func (d fakeDaemon) ClosePeer(context.Context, string) (*api.Closed, error) {
	return &api.Closed{Name: d.status.Peers[0].Name}, nil
}

func (d fakeDaemon) Reload(context.Context) (*api.Reload, error) {
	return nil, errors.New("config.yml:3: " + d.status.Peers[0].Name)
}

func serve(t *testing.T, status *api.Status) (socket string) {
	l, err := api.Listen(filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: api.Handler(fakeDaemon{status})}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

func run(args ...string) (output string, status int) {
	var out strings.Builder
	status = Main("1.2.3", args, &out, &out)
	return out.String(), status
}

func TestTheHostsRateCountsRelayedDataOnce(t *testing.T) {
	s := apitest.Healthy(2)
	s.Peers[1].Relay = s.Peers[0].Addrs[0]
	if out, _ := run("status", "--socket", serve(t, s)); !strings.Contains(out, "sending 3.00 Gbit/s") {
		t.Error(out)
	}
}

func TestScreens(t *testing.T) {
	s := apitest.Healthy(2)
	s.Peers[1] = api.Peer{Name: "laptop", Addrs: s.Peers[1].Addrs, Software: api.Nebula, Relay: netip.MustParseAddr("10.42.0.1"), Silent: true, HeardAgo: 9}
	s.Peers[0].Version, s.Peers[1].Problem = "0.1.0", "peer_silent"
	s.Health = []api.Finding{{Severity: api.Warning, Message: "No answer lately.", Fix: "laneway ping laptop"}}
	one := apitest.Healthy(1)
	one.Peers[0].Lanes[0].RxLoss, one.Peers[0].Verdict = 0.08, []api.Finding{{Severity: api.Warning, Message: "One connection.", Fix: "use several"}}
	nfs := api.Connection{Peer: "render-1", Proto: "tcp", From: netip.MustParseAddrPort("10.42.0.1:700"), To: netip.MustParseAddrPort("10.42.200.1:2049")}
	one.Sample = &api.Sample{
		Flows:    []api.Flow{{Connection: nfs, Lane: 2, Rate: 2e9, PacketRate: 190e3}, {}},
		Refusals: []api.Refusal{{Connection: nfs, Reason: "no_rule", Packets: 3, AgoSeconds: 12}},
	}
	one.Peers[0].Moves = []api.Move{{Time: one.Host.Time.Add(-4 * time.Second), Lane: 2, From: "50009 > 4242", To: "50002 > 4242", Reason: "no answer"}}
	for _, c := range []struct {
		status *api.Status
		args   string
		want   string
	}{
		{s, "status", `
files  10.42.200.1/16 (nebula1, MTU 1300)  UDP 0.0.0.0:4242  laneway 1.2.3, up 10 min
2 peers, 2 lanes up, sending 3.00 Gbit/s, receiving 0 bit/s

warn  No answer lately.
      fix: laneway ping laptop

PEER      ADDRESS    RUNS           PATH             LANES      SENDING  RECEIVING      RTT  HEARD
laptop    10.42.0.2  nebula         relay 10.42.0.1      -            -          -        -    9 s  silent
render-1  10.42.0.1  laneway 0.1.0  198.18.0.1:4242    2/2  3.00 Gbit/s          -  0.25 ms    0 s  lighthouse

Dropped since the start: in_no_rule=40 replay=3
`},
		{one, "status render-1", `
render-1  10.42.0.1  runs laneway
  tunnel       direct to 198.18.0.1:4242, made 30 s ago, last heard 0 s ago
  certificate  v2, expires in 90 days
  fingerprint  0f1e2d
  sent         5.00 GB, now 3.00 Gbit/s
  received     0 B, now 0 bit/s

warn  One connection.
      fix: use several

LANE  STATE  PORTS             SENDING  RECEIVING      RTT  QUEUE  LOSS OUT    IN  FLOWS
base  up     4242 > 4242             -          -        -      -      0.0%  0.0%      0
1     up     50001 > 4242  1.00 Gbit/s          -  0.30 ms      -      0.0%  8.0%      1  ■■■■■
2     up     50002 > 4242  2.00 Gbit/s          -  0.30 ms      -      0.0%  0.0%      1  ■■■■■■■■■■

    MOVED  LANE  FROM          TO            WHY
4.0 s ago  2     50009 > 4242  50002 > 4242  no answer
`},
		{one, "flows -n 1", `
PEER      WAY  PROTO  FROM           TO                LANE         RATE  PACKETS/S
render-1  in   tcp    10.42.0.1:700  10.42.200.1:2049  2     2.00 Gbit/s     190000

REFUSED   WAY  PROTO  FROM           TO                REASON   PACKETS      LAST
render-1  in   tcp    10.42.0.1:700  10.42.200.1:2049  no_rule        3  12 s ago
`},
		{one, "ping render-1 -c 2 --interval 1ms", `
render-1  10.42.0.1  runs laneway, direct
base: 0.50 ms  1: lost
base: 0.50 ms  1: lost

LANE  ANSWERED      MIN     MEAN      MAX
base       2/2  0.50 ms  0.50 ms  0.50 ms
1          0/2        -        -        -
`},
	} {
		got, status := run(append(strings.Fields(c.args), "--socket", serve(t, c.status))...)
		if diff := cmp.Diff(c.want[1:], got); diff != "" || status != 0 {
			t.Errorf("%s: exit status %d, and (-want +got):\n%s", c.args, status, diff)
		}
	}
}

func TestStatusFilters(t *testing.T) {
	s := apitest.Healthy(12)
	s.Peers[1].Software, s.Peers[2].Problem, s.Peers[3].Version = api.Nebula, "lane_down", "0.2.0"
	s.Peers[1].Certificate.Groups, s.Peers[2].Certificate.Groups = []string{"eu", "gpu"}, []string{"eu"}
	socket := serve(t, s)
	for args, want := range map[string]string{
		"--match render-1?": "10 11 12", "--match 10.42.0.4/31,10.42.0.9": "4 5 9", "--group eu": "2 3", "--group eu,gpu": "2",
		"--runs Nebula": "2", "--runs 0.2.0": "4", "--problems": "3", "--problems --runs nebula": "",
	} {
		var got api.Status
		text, _ := run(append([]string{"status", "--json", "--socket", socket}, strings.Fields(args)...)...)
		err := json.Unmarshal([]byte(text), &got)
		var numbers []string
		for _, p := range got.Peers {
			numbers = append(numbers, strings.TrimPrefix(p.Name, "render-"))
		}
		if err != nil || got.Peers == nil || strings.Join(numbers, " ") != want {
			t.Errorf("%s: got %v, %v; want %s", args, numbers, err, want)
		}
	}
}

func TestExitStatuses(t *testing.T) {
	failing := apitest.Healthy(1)
	failing.Health = []api.Finding{{Severity: api.Failure, Message: "Expired."}}
	live, absent := " --socket "+serve(t, failing), " --socket "+filepath.Join(t.TempDir(), "none")
	for _, c := range []struct {
		args   string
		status int
		says   string
	}{
		{"-version", 0, "Version: 1.2.3\n"},
		{"-help", 0, "Exit status"},
		{"status -help", 0, "laneway status [PEER]"},
		{"status -json" + live, 0, `"peers"`},
		{"man", 0, ".SS laneway cert sign"},
		{"completion bash", 0, "__start_laneway"},
		{"__complete status" + live + " r", 0, "render-1\t10.42.0.1"},
		{"", exitFailed, "pass -config PATH"},
		{"-config -test", exitFailed, "-test"},
		{"-test -config=/nonexistent/laneway.yml", exitFailed, "/nonexistent/laneway.yml"},
		{"reload" + live, exitFailed, "config.yml:3"},
		{"doctor" + live, exitFailed, "FAIL  Expired."},
		{"ping dead -c 1" + live, exitFailed, "answered no probe"},
		{"profile cpu --duration 1h" + live, exitFailed, "up to 10m"},
		{"flows --duration 1m" + live, exitFailed, "up to 10s"},
		{"status --match [", exitUsage, "not a pattern"},
		{"cert renew", exitUsage, "file of each"},
		{"stauts", exitUsage, "status"},
		{"-confg x", exitUsage, "-confg"},
		{"ping", exitUsage, "name or overlay address"},
		{"top --interval 0s", exitUsage, "above zero"},
		{"profile disk", exitUsage, "disk"},
		{"help nope", exitUsage, "nope"},
		{"help cert sign", 0, "--networks"},
		{"completion bsh", exitUsage, "bsh"},
		{"init", exitUsage, "name of each host"},
		{"init alpha", exitUsage, "--lighthouse is required"},
		{"cert ca", exitUsage, "--name is required"},
		{"cert sign -name a", exitUsage, "--networks is required"},
		{"cert keygen -out-key k", exitUsage, "--out-pub is required"},
		{"cert verify -ca ca.crt", exitUsage, "--crt is required"},
		{"cert print host.crt", exitUsage, "laneway cert print --path PATH"},
		{"status" + absent, exitUnreachable, "no daemon is running"},
	} {
		if got, status := run(strings.Fields(c.args)...); status != c.status || !strings.Contains(got, c.says) {
			t.Errorf("laneway %s: got status %d and %q, want %d and %q", c.args, status, got, c.status, c.says)
		}
	}
}

func TestTestRefusesAnMTUThatAStartWould(t *testing.T) {
	t.Chdir(t.TempDir())
	run("init", "--lighthouse", "192.0.2.1", "--network", "fd00::/64", "alpha")
	for tun, want := range map[string]int{"mtu: 1280": 0, "mtu: 1279": exitFailed, "mtu: 1279, disabled: true": 0} {
		if err := os.WriteFile("tun.yml", []byte("tun: {"+tun+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, status := run("-test", "-config", "."); status != want || strings.Contains(got, "tun.yml:1: tun.mtu") != (want != 0) {
			t.Errorf("%s: got status %d and %q", tun, status, got)
		}
	}
}

func TestAFrozenDaemonCostsOneTimeout(t *testing.T) {
	frozen, err := api.Listen(filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	for args, says := range map[string]string{"status": "", "ping x": "", "reload": "may still", "close x": "may still"} {
		got, status := run(append(strings.Fields(args), "--timeout", "10ms", "--socket", frozen.Addr().String())...)
		if status != exitUnreachable || !strings.Contains(got, "within 10ms") || !strings.Contains(got, says) {
			t.Errorf("%s: got status %d and %q", args, status, got)
		}
	}
}

func TestTopHearsKeysThatArriveTogether(t *testing.T) {
	want := []string{"j", "j", "\x1b[B", "\x1bOA", "\x1b[1;5C", "\x1bx", "q", "\x1b"}
	if diff := cmp.Diff(want, splitKeys(strings.Join(want, ""))); diff != "" {
		t.Error(diff)
	}
}

func TestPeersTextStaysText(t *testing.T) {
	const hostile = "evil\x1b[2J\r\u009b\u202e"
	s := apitest.Healthy(1)
	p := &s.Peers[0]
	p.Name, p.Certificate.Groups, p.WhyNoLanes, p.Moves = hostile, []string{hostile}, hostile, []api.Move{{Reason: hostile}}
	s.Health = []api.Finding{{Severity: api.Warning, Message: hostile, Fix: hostile}}
	p.Version, p.Verdict, s.Sample = hostile, s.Health, &api.Sample{Refusals: []api.Refusal{{Connection: api.Connection{Peer: hostile}}}}
	socket := serve(t, s)
	for _, args := range []string{"flows", "status", "status x", "top -c 1", "ping x -c 1", "close x", "reload", "doctor", "status --json", "top -c 1 --json", "ping x -c 1 --json"} {
		got, _ := run(append(strings.Fields(args), "--socket", socket)...)
		if !strings.Contains(got, "evil") || strings.ContainsFunc(got, func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) }) {
			t.Errorf("%s printed %q", args, got)
		}
	}
	var back api.Status
	got, _ := run("status", "--json", "--socket", socket)
	if err := json.Unmarshal([]byte(got), &back); err != nil || back.Peers[0].Name != hostile {
		t.Errorf("JSON did not keep the name: %v", err)
	}
}

func TestTopKeepsTheChosenPeerAndItsLanesOnScreen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view := topView{status: apitest.Healthy(rapid.IntRange(1, 60).Draw(t, "peers"))}
		for _, by := range rapid.SliceOf(rapid.IntRange(-20, 20)).Draw(t, "moves") {
			view.move(by)
		}
		p := &page{height: rapid.IntRange(16, 80).Draw(t, "height")}
		view.draw(p)
		peers, at := view.ranked()
		if len(p.lines) > p.height || !strings.Contains(p.String(), "> "+peers[at].Name+" ") {
			t.Fatalf("%d lines:\n%s", len(p.lines), p)
		}
	})
}

func FuzzLongFlagsChangesOnlyDashes(f *testing.F) {
	for _, seed := range []string{"-config x -test", "cert sign -name=-a -out-crt -", "ping -c5 -- -é", "- --- -="} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, line string) {
		args := strings.Split(line, " ")
		for i, arg := range longFlags(newRoot(""), args) {
			if strings.TrimLeft(arg, "-") != strings.TrimLeft(args[i], "-") {
				t.Errorf("%q became %q", args[i], arg)
			}
		}
	})
}
