package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// awaitVerdict waits until `status PEER` gives the cause with a fix, and no other. It may add
// that a daemon is short of CPU, which is true whenever the test machine is busy.
func (n node) awaitVerdict(other node, cause, says string) (found api.Finding) {
	n.t.Helper()
	eventually(n.t, 2*patience, func() error {
		verdict := commandJSON[api.Status](n, "status", other.Host.Name).Peers[0].Verdict
		verdict = slices.DeleteFunc(verdict, func(f api.Finding) bool { return f.Check == "cpu" && !regexp.MustCompile(says).MatchString(f.Message) })
		if len(verdict) != 1 || verdict[0].Check != cause || verdict[0].Fix == "" || !regexp.MustCompile(says).MatchString(verdict[0].Message) {
			return fmt.Errorf("%s says %+v, want %s and %q", n.Host.Name, verdict, cause, says)
		}
		found = verdict[0]
		return nil
	})
	n.t.Logf("%s: %s", n.Host.Name, found.Message)
	return found
}

func TestVerdictNamesEachPlantedCauseAtBothEnds(t *testing.T) {
	t.Parallel()
	for cause, c := range map[string]struct {
		options            lab.Options
		plant              func(l *lab.Lab, server node) error
		streams            int
		atServer, atClient string
	}{
		"host_link": {
			plant: func(_ *lab.Lab, server node) error {
				return server.shell("tc qdisc replace dev eth0 root tbf rate 80mbit burst 64kb latency 10ms")
			},
			streams: 8, atServer: `^Sending .* the link of this host is full \(eth0 sends`, atClient: "^Receiving .* the link of host0 is full",
		},
		"shared_link": {
			options: lab.Options{Paths: 1, Plain: true, Path: lab.Path{Rate: 80 * lab.Mbit, Queue: 20 * time.Millisecond}},
			streams: 8, atServer: "^Sending .* one shared link", atClient: "^Receiving .* one shared link",
		},
		"path_loss": {
			options: lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}},
			plant: func(l *lab.Lab, _ node) (err error) {
				for path := range l.Options.Paths { // on one path alone, the lanes would leave it
					err = errors.Join(err, l.ChangePath(path, lab.Forward, func(p *lab.Path) { p.Loss = 0.08 }))
				}
				return err
			},
			streams: 8, atServer: `^Sending .* loses ([5-9]|1[0-2])%`, atClient: `^Receiving .* loses ([5-9]|1[0-2])%`,
		},
		"one_connection": {
			options: lab.Options{Path: lab.Path{Rate: 40 * lab.Mbit, Queue: 20 * time.Millisecond}},
			streams: 1, atServer: "^Sending .* one connection is all", atClient: "^Receiving .* one connection is all",
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			l, server, client := newPair(t, c.options, ours, ours)
			server.reach(client, patience)
			wantOutput(t, server.command(0, "status", "host1"), "^host1 .* runs laneway \\S+$", "^ok +No transfer is running")
			if c.plant != nil {
				check(t, c.plant(l, server))
			}
			bulk := traffic.BulkOptions{Streams: c.streams, Congestion: "cubic", Grace: time.Minute}
			defer startLoad(t, server.v4(), client.v4(), bulk, traffic.UDPOptions{}).finish()
			server.awaitVerdict(client, cause, c.atServer)
			client.awaitVerdict(server, cause, c.atClient)
			for _, n := range []node{server, client} {
				eventually(t, patience, func() error {
					if n.hasProblem("lane_loss") != (cause == "path_loss") {
						return fmt.Errorf("%s reports %+v", n.Host.Name, n.status().Health)
					}
					return nil
				})
			}
		})
	}
}

func TestTransfersThatOverfillTheirQueuesAsTheyBeginAreNoLaneLoss(t *testing.T) {
	t.Parallel()
	_, server, client := newPair(t, lab.Options{Path: lab.Path{Rate: 20 * lab.Mbit, Queue: 10 * time.Millisecond}}, ours, ours)
	server.reach(client, patience)
	defer startLoad(t, server.v4(), client.v4(), traffic.BulkOptions{Streams: 8, Congestion: "bbr", Grace: time.Minute}, traffic.UDPOptions{}).finish()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(250 * time.Millisecond) {
		if server.hasProblem("lane_loss") {
			t.Fatalf("lane_loss is reported after %v", time.Since(began))
		}
	}
}

func TestVerdictOnLightLossOverALongPath(t *testing.T) {
	t.Parallel()
	unrepaired := software(t, ours)
	unrepaired.Settings = lab.Settings{"lanes.windows": false}
	_, nodes := newFleet(t, lab.Options{Plain: true, Path: lab.Path{Delay: 20 * time.Millisecond, Loss: 0.002}}, software(t, ours), unrepaired)
	server, client := nodes[0], nodes[1]
	server.reach(client, patience)
	defer startLoad(t, server.v4(), client.v4(), traffic.BulkOptions{Streams: 8, Congestion: "cubic"}, traffic.UDPOptions{}).finish()
	server.awaitVerdict(client, "path_loss", `^Sending .* loses 0\.[0-4]\d*%`)
	client.awaitVerdict(server, "path_loss", `^Receiving .* loses 0\.[0-4]\d*%`)
}

func TestRepairedLossIsShownButNotBlamed(t *testing.T) {
	t.Parallel()
	path := lab.Path{Rate: 60 * lab.Mbit, Delay: 20 * time.Millisecond, Queue: 40 * time.Millisecond, Loss: 0.005}
	_, server, client := newPair(t, lab.Options{Plain: true, Path: path}, ours, ours)
	server.reach(client, patience)
	defer startLoad(t, server.v4(), client.v4(), traffic.BulkOptions{Streams: 1, Congestion: "cubic"}, traffic.UDPOptions{}).finish()
	server.awaitVerdict(client, "one_connection", "^Sending .* which is full")
	eventually(t, patience, func() error {
		peer := commandJSON[api.Status](server, "status", client.Host.Name).Peers[0]
		if peer.TxLoss < 0.002 || !slices.ContainsFunc(peer.Lanes, func(l api.Lane) bool { return l.TxRepaired > 0 && l.WindowBytes > 0 && l.WindowRate > 0 }) {
			return fmt.Errorf("the status is %+v", peer)
		}
		return nil
	})
}

// The writer keeps to a rate, as one that reads a slow disk does.
func TestVerdictNamesNoCauseForASlowProgram(t *testing.T) {
	t.Parallel()
	_, server, client := newPair(t, lab.Options{}, ours, ours)
	server.reach(client, patience)
	defer startLoad(t, server.v4(), client.v4(), traffic.BulkOptions{Streams: 1, Rate: 20e6}, traffic.UDPOptions{}).finish()
	for _, pair := range [][2]node{{server, client}, {client, server}} {
		eventually(t, 2*patience, func() error {
			verdict := commandJSON[api.Status](pair[0], "status", pair[1].Host.Name).Peers[0].Verdict
			if len(verdict) != 1 || !strings.Contains(verdict[0].Message, "the limit is not known") {
				return fmt.Errorf("%s says %+v", pair[0].Host.Name, verdict)
			}
			return nil
		})
	}
}

// This one runs alone, since it takes a core. The paths have no limit: a share of one core carries
// gigabits, and a path that it filled would rightly be named in its place.
func TestVerdictOnADaemonShortOfCPU(t *testing.T) {
	var allowed unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	starved := software(t, ours)
	for cpu := 0; len(starved.Limits.CPUs) == 0; cpu++ {
		if allowed.IsSet(cpu) {
			starved.Limits.CPUs = []int{cpu}
		}
	}
	_, nodes := newFleet(t, lab.Options{}, software(t, ours), starved)
	server, client := nodes[0], nodes[1]
	for range 3 { // render jobs on the daemon's one core
		_, err := client.Host.Spawn(exec.Command("sha256sum", "/dev/zero"), starved.Limits)
		check(t, err)
	}
	defer startLoad(t, server.v4(), client.v4(), traffic.BulkOptions{Streams: 8, Congestion: "cubic", Grace: time.Minute}, traffic.UDPOptions{}).finish()
	server.reach(client, patience)
	server.awaitVerdict(client, "cpu", "on host1 is short of CPU")
	client.awaitVerdict(server, "cpu", "on this host is short of CPU")
}

// The buffers are made smaller than the kernel's, so that the transfer is light.
func TestVerdictOnTCPBuffersAndTheRecipeForThem(t *testing.T) {
	t.Parallel()
	_, server, client := newPair(t, lab.Options{Path: lab.Path{Delay: 40 * time.Millisecond}}, ours, ours)
	check(t, server.Host.Sysctl("net.ipv4.tcp_wmem=4096 16384 262144"))
	const ceiling = 8 * 262144 / 0.08
	bulk := traffic.BulkOptions{Streams: 1, Congestion: "cubic", Rate: 4 * ceiling}
	slow := startLoad(t, server.v4(), client.v4(), bulk, traffic.UDPOptions{})
	server.reach(client, patience)
	server.awaitVerdict(client, "tcp_buffers", "^Sending .* too small for the round trip of 8")
	fix := client.awaitVerdict(server, "tcp_buffers", "^Receiving .* too small for the round trip of 8").Fix
	slow.finish()

	script := recipe(t, "tuning.md", "TCP buffers between sites")[0]
	if !strings.HasSuffix(fix+"\n", script) {
		t.Errorf("the fix is %q, but the manual has %q", fix, script)
	}
	check(t, errors.Join(server.shell(script), client.shell(script)))
	defer startLoad(t, server.v4(), client.v4(), bulk, traffic.UDPOptions{}).finish()
	eventually(t, 2*patience, func() error {
		if flows := commandJSON[api.Sample](client, "flows").Flows; len(flows) == 0 || flows[0].Rate < 1.5*ceiling {
			return fmt.Errorf("after the recipe: %+v", flows)
		}
		return nil
	})
}

func TestARefusedPortIsExplainedAtBothEndsAndLogged(t *testing.T) {
	t.Parallel()
	strict := software(t, ours)
	strict.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"proto": "icmp", "host": "any"}}}
	_, nodes := newFleet(t, lab.Options{}, strict, software(t, ours))
	server, client := nodes[0], nodes[1]
	client.reach(server, patience)
	listener, err := server.Host.Listen(2049)
	check(t, err)
	defer listener.Close()
	connected := make(chan error, 1)
	go func() {
		conn, err := client.Host.Dial(t.Context(), netip.AddrPortFrom(server.Host.Overlay, 2049))
		if err == nil {
			err = conn.Close()
		}
		connected <- err
	}()

	fix := server.awaitVerdict(client, "firewall", "refuses tcp port 2049 from host1: no rule allows it").Fix
	client.awaitVerdict(server, "unanswered", "host0 answers the tunnel but not connections to tcp port 2049")
	wantOutput(t, server.command(0, "flows"), `^host1 +in +tcp +100.64.0.2:\d+ +100.64.0.1:2049 +no_rule`)
	wantOutput(t, client.command(0, "flows"), "^UNANSWERED", `^host0 +out +tcp .*:2049$`)
	if strings.Contains(server.Log(), "refused") {
		t.Error("a refusal was logged at the level info")
	}
	check(t, server.Configure(lab.Settings{"logging.level": "debug"}))
	server.command(0, "reload")
	eventually(t, patience, func() error {
		if !regexp.MustCompile(`refused a packet" peer=host1 .* direction=inbound proto=tcp .* to=100.64.0.1:2049 reason=no_rule`).MatchString(server.Log()) {
			return errors.New("the log has no refusal")
		}
		return nil
	})

	check(t, server.Configure(settingsOf(t, "firewall: {inbound: ["+regexp.MustCompile(`\{.*\}`).FindString(fix)+"]}")))
	server.command(0, "reload")
	check(t, <-connected)
}

func TestVerdictOnAHopNamesTheRelayedTransfer(t *testing.T) {
	t.Parallel()
	for _, peer := range []string{ours, "1.11.1"} {
		t.Run("to "+peer, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{})
			s.addLighthouse(ours, lab.DaemonOptions{})
			relay := s.addRelay(ours)
			a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", peer)
			check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
			a.reach(b, patience)
			defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 1, Rate: 8e6, Reverse: true}, traffic.UDPOptions{}).finish()
			for _, hop := range []struct{ at, on, target node }{{a, relay, b}, {relay, a, b}, {relay, b, a}} {
				eventually(t, patience, func() error {
					verdict := commandJSON[api.Status](hop.at, "status", hop.on.Host.Overlay.String()).Peers[0].Verdict
					if len(verdict) != 1 || verdict[0].Check != "relaying" || !strings.HasSuffix(verdict[0].Message, "status "+hop.target.Host.Overlay.String()) {
						return fmt.Errorf("%s says of %s: %+v", hop.at.Host.Name, hop.on.Host.Name, verdict)
					}
					return nil
				})
			}
		})
	}
}
