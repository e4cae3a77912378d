package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestEightTransfersOutliveAnUpgradeAndARestartOfEachEnd(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{Path: lab.Path{Rate: 20 * lab.Mbit}}, ours, ours)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 8}, traffic.UDPOptions{})
	awaitFlow(b, a) // the load opens its sockets on addresses that go with their daemons
	for _, change := range []func(){a.upgrade, b.upgrade, func() { check(t, a.Restart()) }, func() { b.Kill(); check(t, b.Start()) }} {
		a.awaitLanes(b)
		time.Sleep(300 * time.Millisecond)
		change()
	}
	a.awaitLanes(b)
	running.finish()
}
