package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

const threeUnnumbered = `ip address add 10.0.0.1/32 dev lo
	for i in 0 1 2; do
		gateway=$(ip -4 neighbour show 169.254.0.1 dev eth$i | cut -d' ' -f3)
		ip -4 address flush dev eth$i; ip -6 address flush dev eth$i scope global
		ip neighbour replace 169.254.0.1 dev eth$i lladdr $gateway
		ip route add default src 10.0.0.1 metric 1$i via 169.254.0.1 dev eth$i onlink
	done`

var rankedThree = lab.HostOptions{Links: make([]lab.LinkOptions, 3)}

func TestTheBetterOfTwoBackupsIsTakenOnceItWorks(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, binaries.Latest} {
		for name, script := range map[string]string{"numbered": "", "unnumbered": threeUnnumbered} {
			t.Run(name+" to "+version, func(t *testing.T) {
				t.Parallel()
				a, b := shape{a: rankedThree, onA: script}.start(t, ours, version)
				a.reach(b, patience)
				running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes)
				a.killHop("{ eth0, eth1 }")
				a.awaitSendingBy(2)
				a.killHop("eth0")
				a.awaitSendingBy(1)
				running.finish().onceInOrder().stallsAtMost(failoverLimit)
			})
		}
	}
}

func TestALossyBackupDrawsNoLanesFromASoundOne(t *testing.T) {
	t.Parallel()
	a, b := shape{a: rankedThree, onA: threeUnnumbered}.start(t, ours, ours)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	check(t, a.shell("nft 'table ip lossy { chain out { type filter hook postrouting priority 1; oif eth1 numgen inc mod 50 0 drop; }; }'"))
	a.killHop("{ eth0, eth1 }")
	a.awaitSendingBy(2)
	a.killHop("eth0")
	for range 16 {
		if sent, _ := a.shareOf(1); sent > 0.9 {
			t.Fatalf("the lossy link has %.2f of what is sent", sent)
		}
	}
}

func TestABetterRouteByADeadLinkDrawsNoTunnel(t *testing.T) {
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		a, b := shape{a: rankedPair}.start(t, ours, version)
		a.reach(b, patience)
		a.killHop("eth1")
		running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
		a.script("ip route add default metric 1"+viaEth1, b)
		time.Sleep(routesApply)
		check(t, lossOf(running))
	})
}

func TestAReloadOfMarksKeepsATunnelOffADeadStandIn(t *testing.T) {
	t.Parallel()
	a, b := shape{a: rankedThree, onA: threeUnnumbered + "\nip route delete default metric 12"}.start(t, ours, ours)
	mark := func(backups ...string) {
		check(t, a.Configure(lab.Settings{"lanes.links.backup": backups}))
		a.command(0, "reload")
	}
	mark("eth0")
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	a.awaitSendingBy(1)
	a.killHop("eth1")
	a.awaitSendingBy(0)
	time.Sleep(time.Second)
	during := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	for _, backups := range [][]string{{"eth0", "eth1"}, {"eth0"}} {
		mark(backups...)
		time.Sleep(routesApply)
	}
	check(t, lossOf(during))
}

func TestANebulasRenewalKeepsOffOurNarrowLink(t *testing.T) {
	t.Parallel()
	a, b := linked{a: rankedPair, b: oneLink, settingsB: briskChecks, nebula: true}.start(t)
	a.reach(b, patience)
	long := traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{1250}}
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, long).finish()
	a.awaitSendingBy(0)
	check(t, a.shell("nft 'table ip narrow { chain out { type filter hook postrouting priority 1; oif eth0 meta length > 1280 drop; }; }'"))
	a.awaitSendingBy(1)
	// Nebula calls both addresses, and either call could win.
	check(t, a.shell("nft 'table ip calls { chain in { type filter hook input priority 0; iifname eth1 meta l4proto udp @th,64,8 0x10 drop; }; }'"))
	before := a.tunnelMoves()
	renew(a, b, b)
	time.Sleep(2 * time.Second)
	switch later := a.tunnelMoves()[len(before):]; {
	case len(later) == 0:
	case strings.Contains(later[0], "roamed"):
		t.Errorf("the new tunnel moved to %q", later)
	case strings.Contains(before[0], "long packets") && strings.Contains(later[0], "long packets"):
		t.Errorf("the new tunnel began on the narrow link, and moved to %q", later)
	}
}

func TestARestartedNebulasTunnelKeepsOffOurLinkThatOnlyReceives(t *testing.T) {
	t.Parallel()
	a, b := shape{a: rankedThree, onA: threeUnnumbered}.start(t, ours, binaries.Latest)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	a.killHop("eth0")
	a.awaitSendingBy(1)
	moves := len(a.tunnelMoves())
	check(t, b.Stop())
	check(t, b.Start())
	b.reach(a, patience)
	time.Sleep(failoverLimit)
	if later := a.tunnelMoves()[moves:]; len(later) > 0 {
		t.Errorf("the new tunnel had to move to %q", later)
	}
}

func TestANeverLinkCarriesNothingAsItsRouteBecomesTheBest(t *testing.T) {
	t.Parallel()
	a, b := shape{a: rankedThree, onA: threeUnnumbered}.start(t, ours, ours)
	check(t, a.Configure(neverEth1))
	a.command(0, "reload")
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP).finish()
	carried := a.countDatagrams("oifname eth1")
	a.script("ip route delete default metric 10", b)
	time.Sleep(routesApply)
	if datagrams, _ := carried(); datagrams > 0 {
		t.Errorf("it carried %d datagrams", datagrams)
	}
}

func TestTheLinkThatATunnelHasLeftIsStillTriedOften(t *testing.T) {
	t.Parallel()
	check(t, slowReturn(t, rankedPair, func(_, _ node) {}))
}

func TestTheLinkThatWasLeftBeforeARenewalIsStillTriedOften(t *testing.T) {
	t.Parallel()
	check(t, slowReturn(t, rankedPair, func(a, b node) { renew(b, a, a) }))
}

func TestTheFirstOfTwoLinksThatWereLeftIsStillTriedOften(t *testing.T) {
	t.Parallel()
	check(t, slowReturn(t, rankedThree, func(a, _ node) {
		time.Sleep(3 * time.Second) // the primary path follows the base
		a.killHop("{ eth0, eth1 }")
		a.awaitSendingBy(2)
	}))
}

// slowReturn repairs a link between the trials of one that has never answered, which come after 6 and 14 s.
func slowReturn(t *testing.T, links lab.HostOptions, onBackup func(a, b node)) error {
	a, b := linked{a: links, b: oneLink}.start(t)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes).finish()
	a.awaitSendingBy(0)
	a.killHop("eth0")
	a.awaitSendingBy(1)
	onBackup(a, b)
	time.Sleep(7 * time.Second)
	check(t, a.shell("nft delete table ip dead"))
	repaired := time.Now()
	if a.awaitSendingBy(0); time.Since(repaired) > 5*time.Second {
		return fmt.Errorf("the return took %v", time.Since(repaired))
	}
	return nil
}

// awaitSendingBy waits until one of n's links has nearly all that n sends.
func (n node) awaitSendingBy(link int) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if sent, _ := n.shareOf(link); !(sent > 0.95) {
			return fmt.Errorf("eth%d has %.2f of what is sent", link, sent)
		}
		return nil
	})
}
