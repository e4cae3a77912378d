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

// New send sockets would choose their transmit rings afresh, while the old ones still hold datagrams.
func TestOrderAtNebulaHoldsAcrossAnUpgradeOnTransmitRings(t *testing.T) {
	t.Parallel()
	busy, _ := upgradeOnBusyRing(t, binaries.Latest, 30)
	busy.onceInOrder()
}

// A ring of this rate holds 200 ms, which is longer than an upgrade could wait.
func TestOrderAtNebulaHoldsAcrossAnUpgradeOnSlowTransmitRings(t *testing.T) {
	t.Parallel()
	busy, _ := upgradeOnBusyRing(t, binaries.Latest, 1)
	busy.onceInOrder()
}

// A Laneway receiver would keep the order by dropping.
func TestLanesLoseNothingToAnUpgradeOnTransmitRings(t *testing.T) {
	t.Parallel()
	busy, receiver := upgradeOnBusyRing(t, ours, 30)
	busy.onceInOrder()
	if n := receiver.drops("late"); n > 0 {
		t.Errorf("%d datagrams were dropped as late", n)
	}
}

// upgradeOnBusyRing upgrades the sender of a flow, each time on another CPU.
func upgradeOnBusyRing(t *testing.T, version string, mbit int) (busy *load, receiver node) {
	_, nodes := newFleet(t, lab.Options{}, replaceable(t), roomyIfNebula(t, version))
	a, b := nodes[0], nodes[1]
	addCard(t, a, b, mbit)
	a.reach(b, patience)
	pin := func(i int) {
		cpus := netns.CPUs()
		shell(t, a.Host.Machine, fmt.Sprintf("taskset -apc %d %d", cpus[i%len(cpus)], a.Process().Pid()))
	}
	// The flow is a quarter faster than a ring.
	busy = startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 120 * float64(mbit), Sizes: []int{1200}})
	for i := range 4 {
		time.Sleep(400 * time.Millisecond)
		pin(i)
		a.upgradeTo(ours)
	}
	return busy.finish(), b
}
