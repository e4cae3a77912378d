package e2e

import (
	"fmt"
	"math"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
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

// twoHops gives a host one address, on lo, and a next hop on each of its links.
const twoHops = `ip address add 10.0.0.1/32 dev lo
	for link in eth0 eth1; do
		gateway=$(ip -4 neighbour show 169.254.0.1 dev $link | cut -d' ' -f3)
		ip -4 address flush dev $link; ip -6 address flush dev $link scope global
		ip neighbour replace 169.254.0.1 dev $link lladdr $gateway
	done
	ip route replace default src 10.0.0.1 nexthop via 169.254.0.1 dev eth0 onlink nexthop` + viaEth1 + "\n"

const kernelsHop = "$(ip route get 10.0.0.2 from 10.0.0.1 | grep -o 'eth[01]')"

// killHop has one of n's links, and no other, lose all that it sends.
func (n node) killHop(link string) {
	check(n.t, n.shell(`nft "add table ip dead; flush table ip dead; table ip dead { chain out { type filter hook postrouting priority 0; oif `+link+` drop; }; }"`))
}

func TestAnUnnumberedHostLeavesADeadNextHop(t *testing.T) {
	t.Parallel()
	const onlyListenPorts = "nft 'table ip acl { chain in { type filter hook input priority 0; iifname eth0 udp sport != 4242 drop; iifname eth0 udp dport != 4242 drop; }; }'"
	for name, c := range map[string]struct{ version, onA, onB string }{
		"addresses":                     {version: ours},
		"ports":                         {version: ours, onA: "sysctl -q net.ipv4.fib_multipath_hash_policy=1"},
		"only the listen ports":         {version: ours, onB: onlyListenPorts},
		"Nebula":                        {version: binaries.Latest},
		"Nebula, only the listen ports": {version: binaries.Latest, onB: onlyListenPorts},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := shape{a: equalPair, onA: twoHops + c.onA, onB: c.onB}.start(t, ours, c.version)
			a.reach(b, patience)
			running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
			second, _ := a.secondShare()
			a.killHop(fmt.Sprintf("eth%.0f", second))
			time.Sleep(outage)
			if gap := running.finish().onceInOrder().udp.LongestGap; gap > failoverLimit {
				t.Errorf("UDP stalled for %v", gap)
			}
		})
	}
}

// The weights have the kernel choose the second.
func TestADeadSecondGatewayOfALinkIsLeft(t *testing.T) {
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		a, b := shape{onA: `ip neighbour replace 169.254.0.2 dev eth0 lladdr $(ip -4 neighbour show 169.254.0.1 dev eth0 | cut -d' ' -f3)
			ip route add 10.0.0.2 nexthop via 169.254.0.1 dev eth0 onlink nexthop via 169.254.0.2 dev eth0 onlink weight 255`}.start(t, ours, version)
		a.reach(b, patience)
		running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
		time.Sleep(time.Second / 2)
		check(t, a.shell("nft 'table ip dead { chain out { type filter hook postrouting priority 0; rt ip nexthop 169.254.0.2 drop; }; }'"))
		time.Sleep(outage)
		running.finish().onceInOrder().stallsAtMost(failoverLimit)
	})
}

func TestAnUnnumberedHostMakesTunnelsBesideADeadNextHop(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, binaries.Latest} {
		for role, called := range map[string]string{"calls": "", "is called by": "10.0.0.1"} {
			t.Run(role+" "+version, func(t *testing.T) {
				t.Parallel()
				a, b := shape{a: equalPair, onA: twoHops, fromB: called}.start(t, ours, version)
				if a.killHop(kernelsHop); called != "" {
					a, b = b, a
				}
				t.Logf("reached in %v", a.reach(b, patience))
			})
		}
	}
}

func TestARenewedTunnelWithNebulaKeepsOffADeadNextHop(t *testing.T) {
	t.Parallel()
	a, b := shape{a: equalPair, onA: twoHops}.start(t, ours, binaries.Latest)
	a.reach(b, patience)
	a.killHop(kernelsHop)
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	renew(a, b, a)
	time.Sleep(time.Second)
	renew(a, b, b)
	time.Sleep(time.Second)
	running.finish().onceInOrder().stallsAtMost(600 * time.Millisecond)
}

func TestAnUnnumberedBackupServesOnlyWhileTheOtherHopIsDead(t *testing.T) {
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		a, b := shape{a: equalPair, onA: twoHops}.start(t, ours, version)
		check(t, a.Configure(backup))
		a.command(0, "reload")
		failOverToSecondHopAndBack(a, b)
	})
}

// The backup is the hop that the kernel's hash takes, and the one that the peer's packets come by.
func TestATunnelThatIsMadeByAnUnnumberedBackupLeavesIt(t *testing.T) {
	t.Parallel()
	const hashToEth0 = "[ " + kernelsHop + " = eth0 ] || ip route replace default src 10.0.0.1 nexthop" + viaEth1 + " nexthop via 169.254.0.1 dev eth0 onlink"
	a, b := shape{a: equalPair, onA: twoHops + hashToEth0, fromB: "10.0.0.1"}.start(t, ours, ours)
	check(t, a.Configure(lab.Settings{"lanes.links.backup": "eth0"}))
	a.command(0, "reload")
	b.reach(a, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes)
	a.awaitLanes(b)
	a.awaitSentShare(1)
	running.finish().onceInOrder().stallsAtMost(failoverLimit)
}

func TestAnUnnumberedLinkOfAWorseMetricIsABackup(t *testing.T) {
	const ranked = "ip route replace default src 10.0.0.1 via 169.254.0.1 dev eth0 onlink; ip route add default src 10.0.0.1 metric 200" + viaEth1
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		failOverToSecondHopAndBack(shape{a: equalPair, onA: twoHops + ranked}.start(t, ours, version))
	})
}

func TestWithdrawingANextHopLosesNothingToNebulaOnceTheOtherHasRecovered(t *testing.T) {
	t.Parallel()
	check(t, lossToAWithdrawnHop(t, binaries.Latest, node.awaitSentShare))
}

func TestLanesDoNotLeaveASoundNextHopForALossyOne(t *testing.T) {
	t.Parallel()
	a, b := shape{a: equalPair, onA: twoHops}.start(t, ours, ours)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	kernels := leaveKernelsHop(a)
	time.Sleep(failoverLimit) // the share leaves out what the dead hop drops, so it shows only that one lane has left
	a.killHop(kernelsHop + " numgen inc mod 200 == 199")
	time.Sleep(8 * time.Second)
	if sent, _ := a.secondShare(); math.Abs(sent-kernels) < 0.9 {
		t.Errorf("eth%g is lossy, and eth1 has %.2f of what is sent:\n%s", kernels, sent, a.command(0, "status", "host1"))
	}
}

// leaveKernelsHop kills the next hop in use, and returns the number of its link.
func leaveKernelsHop(a node) float64 {
	share, _ := a.secondShare()
	a.killHop(kernelsHop)
	a.awaitSentShare(1 - math.Round(share))
	return math.Round(share)
}

// Held to a link that has left the route, IPv4 asks for the peer by ARP there.
func TestWithdrawingTheNextHopOfAHeldPathLosesNothing(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "withdrawn-hop-loses", lossToAWithdrawnHop(t, ours, func(node, float64) {}))
}

// lossToAWithdrawnHop has the kernel's next hop die and repair, and then withdraws the other. wait is given the number of the kernel's link.
func lossToAWithdrawnHop(t *testing.T, version string, wait func(a node, kernels float64)) error {
	a, b := shape{a: equalPair, onA: twoHops}.start(t, ours, version)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	kernels := leaveKernelsHop(a)
	check(t, a.shell("nft delete table ip dead"))
	wait(a, kernels)
	during := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	check(t, a.shell(fmt.Sprintf("ip route replace default src 10.0.0.1 via 169.254.0.1 onlink dev eth%g", kernels)))
	a.awaitSentShare(kernels)
	loss := lossOf(during)
	during.onceInOrder().stallsAtMost(failoverLimit)
	return loss
}

var outweighsProbes = traffic.UDPOptions{Flows: 8, Rate: 2000, Sizes: []int{1200}}

func failOverToSecondHopAndBack(a, b node) {
	a.reach(b, patience)
	running := startLoad(a.t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes)
	a.awaitSentShare(0)
	a.killHop("eth0")
	a.awaitSentShare(1)
	time.Sleep(failoverLimit)
	check(a.t, a.shell("nft delete table ip dead"))
	a.awaitSentShare(0)
	running.finish().onceInOrder().stallsAtMost(failoverLimit)
}

// awaitSentShare waits until n's second link has that share of what n sends.
func (n node) awaitSentShare(share float64) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if sent, _ := n.secondShare(); !(math.Abs(sent-share) < 0.01) {
			return fmt.Errorf("eth1 has %.2f of what is sent, want %g", sent, share)
		}
		return nil
	})
}
