package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"laneway/internal/lab"
)

// upgradeTwice asks for an upgrade as soon as another's successor has taken over. It returns the last process, and the first upgrade's outcome.
func upgradeTwice(t *testing.T, a node) (*os.Process, error) {
	first := make(chan error, 1)
	go func() { _, err := a.Upgrade(t.Context()); first <- err }()
	eventually(t, patience, func() error {
		if !strings.Contains(a.Log(), "Took over") {
			return errors.New("no process has taken over")
		}
		return nil
	})
	second, err := a.API().Upgrade(t.Context())
	check(t, err)
	last, _ := os.FindProcess(second.PID) // it never fails on Linux
	t.Cleanup(func() { _ = last.Kill(); _, _ = last.Wait() })
	return last, <-first
}

func TestSecondUpgradeWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	old := a.Process()
	_, err := upgradeTwice(t, a)
	check(t, err)
	check(t, old.Wait())
	check(t, a.Process().Wait())
	converse(t, a.v4(), b.v4())
}

func TestRequestsOutlastAnUpgrade(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours))
	a := n[0]
	upgraded, asking := make(chan error), a.API()
	asking.Timeout = patience
	go func() { _, err := a.Upgrade(t.Context()); upgraded <- err }()
	for {
		select {
		case err := <-upgraded:
			check(t, err)
			return
		default:
			if _, err := asking.Reload(t.Context()); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestSignalToAProcessThatHasHandedOverReachesItsSuccessor(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours))
	a, old := n[0], n[0].Process()
	silent, err := net.Dial("unix", a.Socket()) // which keeps the old process for a second
	check(t, err)
	defer silent.Close()
	_, err = a.Upgrade(t.Context())
	check(t, err)
	time.Sleep(20 * time.Millisecond)
	check(t, old.Signal(syscall.SIGTERM))
	eventually(t, patience, func() error {
		if a.Running() {
			return errors.New("the successor runs on")
		}
		return nil
	})
}

func TestUpgradeKeepsTheAddressThatListenHostHadAtTheStart(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	h := s.host("a", lab.NoNAT)
	hosts, wrapper := s.withHostsFile(h)
	check(t, os.WriteFile(hosts, fmt.Appendln(nil, h.Underlay(), "a.test"), 0o600))
	a := s.start(h, ours, lab.DaemonOptions{Binary: wrapper, Settings: lab.Settings{"listen.host": "a.test"}})
	b := s.add("b", ours, lab.DaemonOptions{Peers: []*lab.Host{h}})
	b.reach(a, patience)
	a.run("ip addr add 192.0.2.7/32 dev lo")
	check(t, os.WriteFile(hosts, []byte("192.0.2.7 a.test\n"), 0o600))
	a.upgrade()
	if listen := a.status().Host.Listen; listen.Addr() != h.Underlay() {
		t.Errorf("the daemon says that it listens on %s", listen)
	}
	converse(t, a.v4(), b.v4())
}
