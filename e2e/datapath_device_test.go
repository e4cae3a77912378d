package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// run runs a command, split at spaces, on n's host.
func (n node) run(command string) string {
	n.t.Helper()
	words := strings.Fields(command)
	out, err := n.Host.Run(n.t.Context(), words[0], words[1:]...)
	if err != nil {
		n.t.Fatalf("%s: %v\n%s", command, err, out)
	}
	return out
}

func TestNebulaRunsAgainOnAPersistentDevice(t *testing.T) {
	t.Parallel()
	for _, queues := range []string{"", "multi_queue"} {
		for _, end := range []string{"stop", "kill"} {
			t.Run(queues+" "+end, func(t *testing.T) {
				t.Parallel()
				l := lab.ForTest(t, lab.Options{Hosts: 2})
				o := software(t, ours)
				if queues != "" {
					o.Settings = lab.Settings{"routines": 2} // or Nebula cannot attach
				}
				_, err := l.Hosts[0].Run(t.Context(), "ip", strings.Fields("tuntap add "+lab.TUN+" mode tun "+queues)...)
				check(t, err)
				a, b := startNode(t, l.Hosts[0], o), startNode(t, l.Hosts[1], software(t, ours))
				a.reach(b, patience)
				if a.upgrade(); !strings.Contains(a.run("ethtool -k "+lab.TUN), "tx-checksumming: on") {
					t.Error("the old process took the offloads with it")
				}
				if end == "stop" {
					check(t, a.Stop())
				} else {
					a.Kill()
					eventually(t, patience, func() error {
						if !strings.Contains(a.run("ip link show "+lab.TUN), "NO-CARRIER") {
							return errors.New("the device is still held")
						}
						return nil
					})
				}
				check(t, a.Swap(software(t, "1.11.1").Binary))
				a.reach(b, patience)
				startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 1, Rate: 5e6}, traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{1200}}).finish()
			})
		}
	}
}

func TestDeviceIsRepairedAndFaultsAreShown(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	shown := func(want bool) {
		eventually(t, 2*time.Second, func() error {
			faults := a.status().Host.NotInForce
			if slices.ContainsFunc(faults, func(f string) bool { return strings.Contains(f, "was set down") }) != want {
				return fmt.Errorf("status shows %q", faults)
			}
			return nil
		})
	}
	a.run("ip link set " + lab.TUN + " down")
	shown(true)
	a.run("ip addr flush " + lab.TUN)
	a.run("ip link set " + lab.TUN + " up")
	shown(false)
	a.reach(b, 2*time.Second)
	if !strings.Contains(a.Log(), "Put back") {
		t.Errorf("the log does not tell of the repair:\n%s", a.Log())
	}
}

func TestARefusedMarkOrOffloadIsLoggedOnceAndNotFatal(t *testing.T) {
	t.Parallel()
	noMark, noSteering := software(t, ours), software(t, ours)
	noMark.Settings, noMark.Limits.DropCaps = lab.Settings{"tun.disabled": true, "listen.so_mark": 7}, lab.CapsExcept()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	_, err := l.Hosts[0].Run(t.Context(), "ip", "tuntap", "add", lab.TUN, "mode", "tun")
	check(t, err)
	a, b := startNode(t, l.Hosts[0], noSteering), startNode(t, l.Hosts[1], noMark)
	a.reach(b, patience)
	if strings.Count(a.Log(), "key=tun.steering") != 1 || strings.Count(b.Log(), "set socket mark 7") != 1 {
		t.Error("each log should have one line on what was refused")
	}
}
