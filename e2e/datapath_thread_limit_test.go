package e2e

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Go's runtime ends a process that is refused a thread. Only an upgrade, which needs a new process, may fail.
func TestDaemonCarriesOnWhenTheHostHasNoThreadsLeft(t *testing.T) {
	t.Parallel()
	plain := lab.DaemonOptions{Binary: software(t, ours).Binary}
	_, n := newFleet(t, lab.Options{}, plain, plain)
	a, b := n[0], n[1]
	check(t, a.ForbidNewThreads())
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 8, Rate: 50e6}, modestUDP)
	a.awaitLanes(b)
	var calls errgroup.Group
	for range 32 {
		calls.Go(func() error { _, err := a.API().Status(t.Context()); return err })
	}
	renew(a, b, a)
	check(t, calls.Wait())
	if _, err := a.Upgrade(t.Context()); err == nil {
		t.Error("the limit let a new process start")
	} else {
		t.Log(err)
	}
	time.Sleep(500 * time.Millisecond)
	running.finish().onceInOrder().stallsAtMost(failoverLimit)
	a.reach(b, patience)
}
