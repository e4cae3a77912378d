package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
)

// Routing on the host: its address is on lo, and the link has none.
func TestAnUnnumberedHostCallsAndFailsOver(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{}, ours, ours)
	a.script(`gateway=$(ip -4 neighbour show 169.254.0.1 dev eth0 | cut -d' ' -f3) # which goes with the last address
		ip address add 10.0.0.1/32 dev lo; ip -4 address flush dev eth0; ip -6 address flush dev eth0 scope global
		ip neighbour replace 169.254.0.1 dev eth0 lladdr $gateway
		ip route replace default via 169.254.0.1 dev eth0 onlink src 10.0.0.1`, b)
	time.Sleep(routesApply)
	a.reach(b, failoverLimit)
	running := loadBothWays(a, b)
	a.awaitLanes(b)
	inflict(t, l, chaos.Blackhole, basePaths(l, a, b)...)
	time.Sleep(outage)
	for _, load := range running.finish() {
		load.onceInOrder().failedOver(1)
	}
}
