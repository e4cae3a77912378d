package e2e

import (
	"fmt"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// pingsAnswered returns an error unless five pings, with some flags, are all answered.
func (n node) pingsAnswered(other node, flags string) error {
	return n.shell(fmt.Sprintf("ping -c 5 -i 0.1 -W 1 %s %s | tee /dev/stderr | grep ' 5 received'", flags, other.Host.Overlay))
}

// Nebula reads 9,001 bytes of a datagram. Its own MTU here is the largest that fits.
func TestPacketsLongerThanNebulaReadsArrive(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{MTU: 9216})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(binaries.Latest)
	a := s.addPunching(inTheOpen, "a", ours, lab.Settings{"tun.mtu": 9000})
	for _, c := range []struct {
		name, version string
		relayed       bool
		mtu           int
	}{{"direct", binaries.Latest, false, 8969}, {"relayed", binaries.Latest, true, 8937}, {"laneway", ours, true, 0}} {
		b := s.addPunching(inTheOpen, c.name, c.version, lab.Settings{"tun.mtu": 8937})
		if c.relayed {
			check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
		}
		a.reach(b, patience)
		check(t, a.pingsAnswered(b, "-s 20000"))
		if c.mtu == 0 {
			check(t, a.pingsAnswered(b, "-M do -s 8972"))
			continue
		}
		// The first has DF, and teaches the kernel to fragment the rest.
		before := a.drops("too_long")
		check(t, a.shell(fmt.Sprintf("(ping -c 1 -W 1 -M do -s 8972 %s || true) | grep 'mtu = %d'", b.Host.Overlay, c.mtu)))
		check(t, a.pingsAnswered(b, "-s 8972"))
		check(t, a.pingsAnswered(b, fmt.Sprint("-M do -s ", c.mtu-28)))
		if dropped := a.drops("too_long") - before; dropped != 1 {
			t.Errorf("%s: %d packets were dropped for their length, want 1", c.name, dropped)
		}
	}
}

// The kernel keeps the MTU that it learnt for ten minutes.
func TestLongPacketsReachNebulaAgainWhereFragmentsAreDropped(t *testing.T) {
	t.Parallel()
	a, b := linked{a: oneLink, b: oneLink, nebula: true}.start(t)
	a.reach(b, patience)
	check(t, b.shell("nft 'table ip fragments { chain in { type filter hook prerouting priority -500; ip frag-off & 0x3fff != 0 drop; }; }'"))
	pings := func() error { return a.pingsAnswered(b, "-s 1300") }
	check(t, pings())
	check(t, b.Host.Links[0].SetRouterMTU(1300))
	if pings() == nil {
		t.Fatal("long pings pass the narrow path")
	}
	check(t, b.Host.Links[0].SetRouterMTU(0))
	eventually(t, patience, pings)
}
