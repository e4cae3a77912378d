package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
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

func TestAnUnnumberedHostLeavesADeadNextHop(t *testing.T) {
	t.Parallel()
	for policy, hashed := range []string{"addresses", "ports"} {
		t.Run(hashed, func(t *testing.T) {
			t.Parallel()
			a, b := shape{a: equalPair, onA: fmt.Sprintf(`sysctl -q net.ipv4.fib_multipath_hash_policy=%d
				ip address add 10.0.0.1/32 dev lo
				for link in eth0 eth1; do
					gateway=$(ip -4 neighbour show 169.254.0.1 dev $link | cut -d' ' -f3)
					ip -4 address flush dev $link; ip -6 address flush dev $link scope global
					ip neighbour replace 169.254.0.1 dev $link lladdr $gateway
				done
				ip route replace default src 10.0.0.1 nexthop via 169.254.0.1 dev eth0 onlink nexthop`, policy) + viaEth1}.start(t, ours, ours)
			a.reach(b, patience)
			running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
			second, _ := a.secondShare()
			check(t, a.shell(fmt.Sprintf("nft 'table ip dead { chain out { type filter hook postrouting priority 0; oif eth%.0f drop; }; }'", second)))
			time.Sleep(outage)
			var symptom error
			if gap := running.finish().onceInOrder().udp.LongestGap; gap > failoverLimit {
				symptom = fmt.Errorf("UDP stalled for %v", gap)
			}
			if hashed == "ports" {
				check(t, symptom)
			} else {
				knownbug.Always(t, "next-hops-are-left-to-the-kernel", symptom)
			}
		})
	}
}
