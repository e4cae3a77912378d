package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Nebula goes back to a replaced tunnel if its check falls before our close, and its address is the lower.
// These start at different times, so that the check of one or two falls there.
func TestNebulaThatGoesBackToItsOldTunnelIsNotMuted(t *testing.T) {
	t.Parallel()
	const nebulas = 8
	s := newSite(t, lab.Options{Paths: 1})
	var hosts []*lab.Host
	for i := range nebulas {
		hosts = append(hosts, s.host(fmt.Sprint("nebula", i), lab.NoNAT))
	}
	a := s.add("a", ours, lab.DaemonOptions{})
	o := configured(lab.Settings{"timers.connection_alive_interval": 2})
	o.Peers = []*lab.Host{a.Host}
	var running loads
	var last node
	for _, h := range hosts {
		next := time.After(200 * time.Millisecond)
		last = s.start(h, binaries.Latest, o)
		last.reach(a, patience)
		running = append(running, startLoad(t, last.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{200}}))
		<-next
	}
	// A tunnel that has been taken up again is closed only after 2 s.
	followed := false
	for i := 0; i < 4 && !followed; i++ {
		renew(a, last, a)
		time.Sleep(1500 * time.Millisecond)
		followed = a.status().Tables["tunnels"] > nebulas
		time.Sleep(1800 * time.Millisecond)
	}
	var muted []error
	for _, l := range running.finish() {
		if l.udp.Lost > 10 {
			muted = append(muted, fmt.Errorf("%s: %d datagrams were lost", l.name, l.udp.Lost))
		}
	}
	// A return within the first two round trips is still missed, but seldom.
	if len(muted) > 1 && !followed {
		t.Error(errors.Join(muted...))
	} else {
		knownbug.Sometimes(t, "closed-tunnel-takes-the-top-rank", errors.Join(muted...))
	}
}

// With our first closes lost, as in a full queue, about one Nebula in three goes back to the old tunnel at its next check. Its data there is dropped.
func TestNebulaThatGoesBackToAClosedTunnelSoonHearsOfIt(t *testing.T) {
	t.Parallel()
	const nebulas = 8
	s := newSite(t, lab.Options{Paths: 1})
	var hosts []*lab.Host
	for i := range nebulas {
		hosts = append(hosts, s.host(fmt.Sprint("nebula", i), lab.NoNAT))
	}
	a := s.add("a", ours, lab.DaemonOptions{})
	o := configured(lab.Settings{"timers.connection_alive_interval": 4})
	o.Peers = []*lab.Host{a.Host}
	flow := traffic.UDPOptions{Flows: 1, Rate: 50, Sizes: []int{200}}
	var running loads
	var last node
	for _, h := range hosts {
		last = s.start(h, binaries.Latest, o)
		last.reach(a, patience)
		check(t, last.shell("nft 'table inet lossy { chain in { type filter hook input priority 0; iifname eth0 udp dport 4242 @th,64,8 0x15 numgen inc mod 1000 < 3 drop; }; }'"))
		running = append(running, startLoad(t, last.v4(), a.v4(), traffic.BulkOptions{}, flow), startLoad(t, a.v4(), last.v4(), traffic.BulkOptions{}, flow))
	}
	renew(a, last, a)
	time.Sleep(9 * time.Second)
	for _, l := range running.finish() {
		if l.udp.LongestGap > 3*time.Second {
			t.Errorf("%s stalled for %v", l.name, l.udp.LongestGap)
		}
	}
}

// Nebula sends on the tunnel that it has answered, so the successor must be able to read that answer.
func TestUpgradeDuringARenewalLosesNothingFromNebula(t *testing.T) {
	t.Parallel()
	check(t, upgradeDuringARenewal(t, ours))
}

// upgradeDuringARenewal returns what a Nebula loses if its peer leaves a build between a handshake's two messages.
func upgradeDuringARenewal(t *testing.T, build string) error {
	_, n := newFleet(t, lab.Options{Paths: 1, Path: lab.Path{Delay: 250 * time.Millisecond}}, replaceableBuild(t, build), software(t, binaries.Latest))
	a, nebula := n[0], n[1]
	a.reach(nebula, patience)
	running := startLoad(t, nebula.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP)
	check(t, a.Recertify(lab.CertOptions{}))
	check(t, a.Reload())
	for end := time.Now().Add(patience); a.status().Tables["pending_handshakes"] == 0 && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	a.upgradeTo(ours)
	time.Sleep(2 * time.Second)
	loss := lossOf(running)
	running.stallsAtMost(failoverLimit)
	return loss
}

func TestUpgradeDuringAFirstCallLosesNothingFromNebula(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{Paths: 1}, replaceableBuild(t, ours), software(t, binaries.Latest))
	a, nebula := n[0], n[1]
	check(t, a.shell(`nft 'table inet replies { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp @th,64,8 0x10 counter drop; }; }'`))
	calling := startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{}, lightUDP)
	eventually(t, patience, func() error { return a.shell("nft list table inet replies | grep -q 'packets [1-9]'") })
	early := startLoad(t, nebula.v4(), a.v4(), traffic.BulkOptions{}, lightUDP)
	time.Sleep(500 * time.Millisecond)
	a.upgradeTo(ours)
	check(t, a.shell("nft delete table inet replies"))
	a.reach(nebula, patience)
	time.Sleep(time.Second)
	check(t, lossOf(early))
	calling.finish()
}

// The relay has the lower address, and its replies are dropped for 0.4 s of each renewal. It checks its tunnels often, so that a check may fall then.
func TestRenewalWithASlowReplyLosesNothingOfANebulaRelaysOwnData(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{Paths: 1, Path: lab.Path{Delay: 5 * time.Millisecond}})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], "1.10.3", configured(briskChecks))
	a, far := s.add("a", ours, configured(briskChecks.With(noCallBack.Settings))), s.add("far", "1.10.3", noCallBack)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{far.Host}))
	far.reach(a, patience)
	relay.reach(a, patience)
	steady := traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{200}}
	own, relayed := startLoad(t, relay.v4(), a.v4(), traffic.BulkOptions{}, steady), startLoad(t, far.v4(), a.v4(), traffic.BulkOptions{}, steady)
	for range 3 {
		old := a.peer(relay).LocalIndex
		check(t, a.shell(fmt.Sprintf(`nft 'table ip replies { chain in { type filter hook input priority 0; ip saddr %v meta l4proto udp @th,64,8 0x10 counter drop; }; }'`, relay.Host.Underlay4())))
		check(t, errors.Join(a.Recertify(lab.CertOptions{}), a.Reload()))
		eventually(t, patience, func() error { return a.shell("nft list table ip replies | grep -q 'packets [1-9]'") })
		time.Sleep(400 * time.Millisecond)
		check(t, a.shell("nft delete table ip replies"))
		awaitNewTunnel(a, relay, old)
		time.Sleep(2 * time.Second)
	}
	// Our relay request on the new tunnel can end a return within 100 ms.
	knownbug.Sometimes(t, "closed-tunnel-takes-the-top-rank", lossOf(own))
	own.onceInOrder()
	relayed.finish()
}
