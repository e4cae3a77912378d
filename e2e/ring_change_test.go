package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

// The successor's send sockets choose their transmit rings afresh, while the old ones still hold datagrams.
func TestOrderAtNebulaHoldsAcrossAnUpgradeOnTransmitRings(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, binaries.Latest))
	a, b := nodes[0], nodes[1]
	addCard(t, a, b, 30)
	a.reach(b, patience)
	// The flow is a quarter faster than a ring.
	busy := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 3600, Sizes: []int{1200}})
	for i, cpus := 0, netns.CPUs(); i < 4; i++ {
		time.Sleep(400 * time.Millisecond)
		shell(t, a.Host.Machine, fmt.Sprintf("taskset -apc %d %d", cpus[i%len(cpus)], a.Process().Pid()))
		a.upgrade()
	}
	busy.finish().onceInOrder()
}
