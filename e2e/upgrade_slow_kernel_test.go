package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"laneway/internal/handover"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// slowNetlink delays the kernel's answers to n's present process, as a long wait for the rtnl lock does. Only package netlink calls recvfrom.
func (n node) slowNetlink() {
	n.t.Helper()
	pid := n.Process().Pid()
	tracer := exec.Command("strace", "-f", "-b", "execve", "-p", fmt.Sprint(pid), "-e", "trace=recvfrom",
		"-e", fmt.Sprint("inject=recvfrom:delay_enter=", hiccup.Microseconds()))
	check(n.t, tracer.Start())
	n.t.Cleanup(func() { _, _ = tracer.Process.Kill(), tracer.Wait() })
	time.Sleep(1500 * time.Millisecond) // until the daemon has next measured its links
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	check(n.t, err)
	if !strings.Contains(string(status), fmt.Sprintf("TracerPid:\t%d\n", tracer.Process.Pid)) {
		n.t.Skip("strace cannot attach here")
	}
}

func TestUpgradePausesForNoNetlinkCall(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	for name, fails := range map[string]bool{"succeeds": false, "fails": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, n := newFleet(t, lab.Options{}, replaceable(t), software(t, ours))
			a, b := n[0], n[1]
			a.reach(b, patience)
			if fails {
				a.interruptAt("new", handover.StepRestored)
			}
			running := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{200}})
			a.slowNetlink()
			if _, err := a.Upgrade(t.Context()); (err != nil) != fails {
				t.Fatalf("the upgrade returned %v", err)
			}
			time.Sleep(300 * time.Millisecond)
			running.finish().onceInOrder().stallsAtMost(hiccup)
		})
	}
}
