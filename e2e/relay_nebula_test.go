package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

var relayedUDP = traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{200}}

// relayedSite has a lighthouse, a relay, and hosts that have met both and can reach each other only through the relay.
func relayedSite(t *testing.T, o lab.Options, relayVersion string, versions ...string) (s *site, relay node, ends []node) {
	t.Helper()
	s = newSite(t, o)
	s.addLighthouse(ours, lab.DaemonOptions{})
	relay = s.addRelay(relayVersion)
	for i, version := range versions {
		n := s.addPunching(inTheOpen, fmt.Sprint("end", i), version, lab.Settings{})
		for _, earlier := range ends {
			check(t, s.Partition([]*lab.Host{n.Host}, []*lab.Host{earlier.Host}))
		}
		ends = append(ends, n)
	}
	return s, relay, ends
}

// Nebula 1.9 panics at its check of a replaced tunnel, if a request on the new one is unanswered.
func TestNebulaRelayOutlivesARenewalWhileAFarHostIsDown(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		s, relay, ends := relayedSite(t, lab.Options{}, version, ours, ours, ours)
		a, b, down := ends[0], ends[1], ends[2]
		a.reach(down, patience)
		a.reach(b, patience)
		check(t, s.Partition([]*lab.Host{down.Host}, []*lab.Host{relay.Host}))
		running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP)
		if version == "1.6.1" { // which makes no new tunnel for a new certificate
			renew(a, relay, a)
		} else {
			renew(a, relay, relay)
		}
		time.Sleep(6 * time.Second) // past that check
		if !relay.Running() {
			t.Fatal("the relay has exited")
		}
		running.finish().onceInOrder().stallsAtMost(failoverLimit)
	})
}

func TestFirstPacketsPassANebulaRelay(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		s, _, ends := relayedSite(t, lab.Options{Paths: 1}, version, ours, ours, ours, ours, ours)
		check(t, s.SetPaths(lab.Path{Delay: 30 * time.Millisecond}))
		var running loads
		for i, from := range ends {
			for _, to := range ends[:i] {
				running = append(running, startLoad(t, from.v4(), to.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 20, Sizes: []int{200}}))
			}
		}
		time.Sleep(3 * time.Second)
		for _, l := range running.finish() {
			l.onceInOrder().losesAtMost(0)
		}
	})
}

// These releases admit any frame whose counter is below 1,024.
func TestOldNebulaRelayRefusesAYoungHopsStragglers(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5"}, func(t *testing.T, version string) {
		s, relay, ends := relayedSite(t, lab.Options{}, version, ours, binaries.Latest)
		a, b := ends[0], ends[1]
		a.reach(b, patience)
		running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP)
		time.Sleep(time.Second)
		check(t, s.SetPath(basePaths(s.Lab, a, relay)[0], lab.Both, lab.Path{Delay: 700 * time.Millisecond}))
		time.Sleep(3 * time.Second)
		running.finish().onceInOrder()
	})
}

// Nebula moves only its busy entries to a new tunnel, so the relay moves the idle ones.
func TestIdleRelayedNebulasOutliveTheRenewalOfOne(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		_, relay, ends := relayedSite(t, lab.Options{}, ours, version, version)
		a, b := ends[0], ends[1]
		a.reach(b, patience)
		time.Sleep(11 * time.Second) // two of Nebula's checks
		a.reach(relay, patience)
		renew(relay, a, a)
		time.Sleep(7 * time.Second) // until the old tunnel has gone
		b.reach(a, failoverLimit)
		a.reach(b, failoverLimit)
	})
}

// Nebula asks for its way on the new hop at its next check. The relay's requests and responses are lost until just after that.
func TestNebulaKeepsItsRelayThroughAnOutageAtTheRelaysRenewal(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(ours, lab.DaemonOptions{})
		s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
		relay := s.start(s.relays[0], ours, configured(noCallBack.Settings.With(briskChecks)))
		a, b := s.add("a", version, noCallBack), s.add("b", version, noCallBack)
		check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
		a.reach(b, patience)
		running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP)}
		const relayControl = " meta l4proto udp @th,64,8 0x16 "
		check(t, a.shell(`nft 'table ip outage {
			set asked { type ipv4_addr; flags dynamic; }
			set lately { type ipv4_addr; flags dynamic, timeout; timeout 500ms; }
			chain out { type filter hook output priority 0; oifname eth0`+relayControl+`ip daddr != @asked add @lately { ip daddr } add @asked { ip daddr }; }
			chain in { type filter hook input priority 0; iifname eth0`+relayControl+`ip saddr != @asked drop; iifname eth0`+relayControl+`ip saddr @lately drop; }
		}'`))
		renew(relay, a, relay)
		time.Sleep(9 * time.Second)
		for _, l := range running.finish() {
			l.stallsAtMost(failoverLimit)
		}
	})
}

func TestNebulaResumesAsSoonAsItsPausedRelayDoes(t *testing.T) {
	t.Parallel()
	_, relay, ends := relayedSite(t, lab.Options{}, ours, binaries.Latest, ours)
	nebula, a := ends[0], ends[1]
	nebula.reach(a, patience)
	pinging := make(chan error)
	go func() {
		_, err := traffic.Ping(t.Context(), nebula.v4(), a.Host.Overlay, traffic.PingOptions{Interval: 100 * time.Millisecond, Count: 130})
		pinging <- err
	}()
	time.Sleep(500 * time.Millisecond)
	check(t, relay.Pause())
	time.Sleep(13 * time.Second)
	check(t, relay.Resume())
	check(t, <-pinging)
	nebula.reach(a, failoverLimit)
}

// dualStackPair is two hosts with two addresses each, which can reach each other only through a relay.
func dualStackPair(t *testing.T, relayVersion string) (s *site, nebula, a node) {
	t.Helper()
	s, dual := newSite(t, lab.Options{}), noCallBack
	dual.Cert = onlyV2
	s.addLighthouse(ours, dual)
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], relayVersion, dual)
	nebula, a = s.add("nebula", binaries.Latest, dual), s.add("a", ours, dual)
	check(t, s.Partition([]*lab.Host{nebula.Host}, []*lab.Host{a.Host}))
	nebula.reach(relay, patience)
	a.reach(relay, patience)
	return s, nebula, a
}

// The relay answers by the entry of the peer's first address, which we have forgotten.
func TestPeersSecondAddressIsReachedThroughANebulaRelayAfterAnEntryHasLapsed(t *testing.T) {
	t.Parallel()
	_, nebula, a := dualStackPair(t, binaries.Latest)
	nebula.reach(a, patience)
	_, err := a.API().ClosePeer(t.Context(), nebula.Host.Overlay.String())
	check(t, err)
	awaitTable(a, "relays", 0, 2*patience)
	if !answers(t, a.v6(), nebula.Host.Overlay6, failoverLimit) {
		t.Error("no answer")
	}
}

// Nebula takes the way to a second address for made, for as long as it has its hop.
func TestNebulaReachesASecondAddressThroughOurRelayAfterItsHostRestarts(t *testing.T) {
	t.Parallel()
	_, nebula, a := dualStackPair(t, ours)
	for _, when := range []string{"before", "after"} {
		if !answers(t, nebula.v6(), a.Host.Overlay6, 2*failoverLimit) {
			t.Fatalf("no answer %s the restart", when)
		}
		check(t, a.Stop())
		check(t, a.Start())
	}
}

// Nebula goes back to an older tunnel at its next check, unless that has been closed.
func TestNebulaStaysOnTheOtherRelayWhenOneIsStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay0", lab.NoNAT), s.host("relay1", lab.NoNAT)}
	relays := []node{s.start(s.relays[0], ours, noCallBack), s.start(s.relays[1], ours, noCallBack)}
	nebula, a := s.add("nebula", binaries.Latest, noCallBack), s.add("a", ours, noCallBack)
	check(t, s.Partition([]*lab.Host{nebula.Host}, []*lab.Host{a.Host}))
	nebula.reach(a, patience)
	running := startLoad(t, nebula.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP)
	time.Sleep(3800 * time.Millisecond) // which is how long it would stay on the old one
	check(t, relays[slices.IndexFunc(relays, func(r node) bool { return r.Host.Overlay == a.peer(nebula).Relay })].Stop())
	time.Sleep(6 * time.Second)
	running.finish().stallsAtMost(failoverLimit)
}

// The relay shuts the way to b for the 60 ms that b takes to answer, which is 30 datagrams.
func TestRenewalBehindANebulaRelayHoldsWhatTheRelayWouldDrop(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		s, relay, ends := relayedSite(t, lab.Options{}, version, ours, ours)
		a, b := ends[0], ends[1]
		check(t, s.SetPaths(lab.Path{Delay: 30 * time.Millisecond}))
		a.reach(b, patience)
		udp := traffic.UDPOptions{Flows: 1, Rate: 500, Sizes: []int{200}}
		running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)}
		renew(a, relay, a)
		time.Sleep(2 * time.Second)
		for i, l := range running.finish() {
			var loss error
			if l.onceInOrder(); l.udp.Lost > 10 {
				loss = fmt.Errorf("%s: %d datagrams were lost", l.name, l.udp.Lost)
			}
			if i == 1 && version == "1.9.5" { // whose old tunnel is closed first, so that it has no way back meanwhile
				knownbug.Sometimes(t, "renewal-behind-a-nebula-relay-loses", loss)
			} else {
				check(t, loss)
			}
		}
	})
}

// crashBehindRelay restarts a Nebula's relayed peer, and returns an error unless the Nebula then reaches it in time.
func crashBehindRelay(t *testing.T, relayVersion, version, peerVersion string, before ...func(peer node) error) error {
	t.Helper()
	_, relay, ends := relayedSite(t, lab.Options{}, relayVersion, version, peerVersion)
	nebula, a := ends[0], ends[1]
	nebula.reach(a, patience)
	for _, change := range before {
		check(t, change(a))
	}
	check(t, a.Restart())
	a.reach(relay, patience)
	return lateAnswer(nebula, a)
}

func lateAnswer(from, to node) error {
	from.t.Helper()
	if !answers(from.t, from.v4(), to.Host.Overlay, failoverLimit) {
		return fmt.Errorf("no answer in %v", failoverLimit)
	}
	return nil
}

func TestRelayedNebulaThatOnlySendsResumesAfterItsPeerCrashes(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		check(t, crashBehindRelay(t, ours, version, ours))
	})
}

func TestNebulaBehindANebulaRelayResumesAfterItsPeerCrashes(t *testing.T) {
	t.Parallel()
	check(t, crashBehindRelay(t, binaries.Latest, binaries.Latest, ours, func(peer node) error {
		peer.awaitSavedCloses(3) // its relay's, and the relayed one twice
		return nil
	}))
}

// A caller of two addresses has two entries at the relay, which both lead to the far host's one.
func TestCallerOfTwoAddressesFollowsTheFarHostsNewHop(t *testing.T) {
	t.Parallel()
	s, dual := newSite(t, lab.Options{}), noCallBack
	dual.Cert = onlyV2
	s.addLighthouse(ours, dual)
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], ours, dual)
	far := s.add("far", binaries.Latest, dual)
	far.reach(relay, patience)
	var running loads
	for i := range 3 { // since which entry a caller keeps to is chance
		caller := s.add(fmt.Sprint("caller", i), binaries.Latest, dual)
		check(t, s.Partition([]*lab.Host{caller.Host}, []*lab.Host{far.Host}))
		caller.reach(relay, patience)
		running = append(running, startLoad(t, caller.v4(), far.v4(), traffic.BulkOptions{}, relayedUDP), startLoad(t, caller.v6(), far.v6(), traffic.BulkOptions{}, relayedUDP))
	}
	time.Sleep(2 * time.Second)
	old := relay.peer(far).LocalIndex
	check(t, far.Recertify(onlyV2))
	check(t, far.Reload())
	awaitNewTunnel(relay, far, old)
	time.Sleep(failoverLimit + 2*time.Second)
	for _, l := range running.finish() {
		l.stallsAtMost(failoverLimit)
	}
}

// A request would shut the way until the peer has answered it.
func TestPauseBehindANebulaRelayLosesNothing(t *testing.T) {
	t.Parallel()
	pauseBehindRelay(t, binaries.Latest, ours, 2500*time.Millisecond).finish().onceInOrder().losesAtMost(0)
}

func TestLongPauseBehindANebulaRelayLosesNothing(t *testing.T) {
	t.Parallel()
	check(t, lossOf(pauseBehindRelay(t, binaries.Latest, ours, 7500*time.Millisecond)))
}

func TestShortPauseOfTheOldestNebulaBehindANebulaRelayLosesNothing(t *testing.T) {
	t.Parallel()
	pauseBehindRelay(t, binaries.Latest, "1.6.1", 1300*time.Millisecond).finish().losesAtMost(0)
}

func TestPauseOfTheOldestNebulaBehindARelayAsOldLosesNothing(t *testing.T) {
	t.Parallel()
	check(t, lossOf(pauseBehindRelay(t, "1.6.1", "1.6.1", 2500*time.Millisecond)))
}

func TestHoldEndsSoonAfterARelayedNebulasPause(t *testing.T) {
	t.Parallel()
	const pause = 3500 * time.Millisecond
	running := pauseBehindRelay(t, binaries.Latest, binaries.Latest, pause)
	time.Sleep(failoverLimit)
	running.finish().onceInOrder().stallsAtMost(pause + 1500*time.Millisecond)
	if gaps := running.udp.Flows[0].Long; len(gaps) > 1 && gaps[1].Length > 1500*time.Millisecond {
		t.Errorf("the flow stalled again: %v", gaps)
	}
}

// pauseBehindRelay returns a running load, through a Nebula relay, whose receiver has been paused.
func pauseBehindRelay(t *testing.T, relay, receiver string, pause time.Duration) *load {
	t.Helper()
	_, _, ends := relayedSite(t, lab.Options{}, relay, ours, receiver)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP)
	time.Sleep(1500 * time.Millisecond)
	check(t, b.Pause())
	time.Sleep(pause)
	check(t, b.Resume())
	time.Sleep(500 * time.Millisecond)
	return running
}

// The silence makes a call, which Nebula answers as it wakes, and whose keys the upgrade has lost.
func TestUpgradeBesideAPausedRelayedNebula(t *testing.T) {
	t.Parallel()
	_, _, ends := relayedSite(t, lab.Options{}, binaries.Latest, ours, binaries.Latest)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP)}
	time.Sleep(1500 * time.Millisecond)
	check(t, b.Pause())
	time.Sleep(1200 * time.Millisecond)
	_, err := a.Upgrade(t.Context())
	check(t, err)
	check(t, b.Resume())
	time.Sleep(500 * time.Millisecond)
	b.reach(a, failoverLimit)
	running.finish()
}

// Only a new request makes a way to the peer's new hop.
func TestPeerThatCrashesBehindANebulaRelayIsFoundInTime(t *testing.T) {
	t.Parallel()
	_, _, ends := relayedSite(t, lab.Options{}, binaries.Latest, ours, ours)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	_, err := traffic.Ping(t.Context(), a.v4(), b.Host.Overlay, traffic.PingOptions{Interval: 50 * time.Millisecond, Count: 30})
	check(t, err)
	check(t, b.Restart())
	a.reach(b, failoverLimit)
}

// b's request is lost beyond the relay, which leaves its way shut. a's own requests, which b then hears, do not open it.
func TestPairBehindANebulaRelayResumesAfterOneEndIsCutOff(t *testing.T) {
	t.Parallel()
	s, relay, ends := relayedSite(t, lab.Options{}, binaries.Latest, ours, ours, ours, ours)
	a := ends[0]
	var running loads
	for _, b := range ends[1:] { // since which end asks first is chance
		a.reach(b, patience)
		running = append(running, startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP))
	}
	const outage = 2500 * time.Millisecond
	time.Sleep(1500 * time.Millisecond)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{relay.Host}))
	time.Sleep(outage)
	check(t, s.Heal())
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{ends[1].Host, ends[2].Host, ends[3].Host}))
	time.Sleep(failoverLimit + 500*time.Millisecond)
	for _, l := range running.finish() {
		l.onceInOrder().stallsAtMost(outage + failoverLimit)
	}
}

// The relay answers only b's second request. Our call comes between the two, and b then takes its entry for made.
func TestCallDoesNotStrandANebulaThatAwaitsAnOldRelaysGrant(t *testing.T) {
	t.Parallel()
	_, _, ends := relayedSite(t, lab.Options{}, "1.6.1", ours, binaries.Latest)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	check(t, b.Configure(lab.Settings{"handshakes.try_interval": "300ms"}))
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP)
	time.Sleep(1500 * time.Millisecond)
	check(t, b.Restart())
	b.reach(a, 2*failoverLimit)
	running.finish()
}

// Its handshake does not show that it has restarted, and the sender's frames keep its old hop in use.
func TestNebulaBehindOurRelayResumesAfterANebulaPeerCrashes(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		check(t, crashBehindRelay(t, ours, version, version))
	})
}

func TestNebulaBehindOurRelayResumesAfterItsPeerComesBackRenewed(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		check(t, crashBehindRelay(t, ours, version, version, func(peer node) error { return peer.Recertify(lab.CertOptions{}) }))
	})
}

func TestNebulaBehindOurRelayResumesAfterAPeerThatSendsNoRecvErrorsCrashes(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		check(t, crashBehindRelay(t, ours, version, version, func(peer node) error { return peer.Configure(lab.Settings{"listen.send_recv_error": "never"}) }))
	})
}

// It drops its old hop as it answers our call, and only then shows a certificate that it has reloaded.
func TestOldestNebulaKeepsItsWaysWhenOurRelayCallsItAgain(t *testing.T) {
	t.Parallel()
	for _, renewed := range []bool{true, false} {
		t.Run(fmt.Sprint("renewed=", renewed), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{})
			s.addLighthouse(ours, lab.DaemonOptions{})
			relay := s.addRelay(ours)
			patient := configured(noCallBack.Settings.With(lab.Settings{"timers.connection_alive_interval": 60})) // so that only the relay acts
			a, b := s.add("a", binaries.Latest, patient), s.add("b", "1.6.1", patient)
			check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
			a.reach(relay, patience)
			b.reach(relay, patience)
			b.reach(a, patience)
			if renewed {
				check(t, b.Recertify(lab.CertOptions{}))
				check(t, b.Reload())
			}
			running, old := startLoad(t, relay.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP), relay.peer(b).LocalIndex
			check(t, b.shell(`nft 'table ip calls { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp @th,64,8 != 0x10 drop; }; }'`))
			awaitNewTunnel(relay, b, old)
			check(t, b.shell("nft delete table ip calls"))
			check(t, lateAnswer(b, a))
			running.finish()
		})
	}
}

// Nebula keeps the tunnel, though it has no way left to send on it.
func TestIdleNebulaResumesAfterItsRelayRestarts(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		check(t, restartRelayOfIdlePair(t, version, func(relay node) { check(t, relay.Stop()) }))
	})
}

// The index of the pair's tunnel is lost with the relay.
func TestIdleNebulaResumesAfterItsRelayCrashes(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "relayed-nebula-is-stranded", restartRelayOfIdlePair(t, binaries.Latest, func(relay node) { relay.Kill() }))
}

func restartRelayOfIdlePair(t *testing.T, version string, end func(relay node)) error {
	_, relay, ends := relayedSite(t, lab.Options{}, ours, version, version)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	end(relay)
	check(t, relay.Start())
	a.reach(relay, patience)
	b.reach(relay, patience)
	return lateAnswer(a, b)
}

// The same, when it is Nebula that gives up its hop. Its timers are short, so that the outage can be.
func TestIdleNebulaResumesAfterItGaveUpOurRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	relay := s.addRelay(ours)
	hasty := configured(noCallBack.Settings.With(lab.Settings{"timers.connection_alive_interval": 1, "timers.pending_deletion_interval": 4}))
	a, b := s.add("a", binaries.Latest, noCallBack), s.add("b", binaries.Latest, hasty)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	b.reach(a, patience)
	time.Sleep(3 * time.Second) // past its checks of the tunnel to a
	check(t, b.shell(`nft 'table ip deaf { chain in { type filter hook input priority 0; iifname eth0 drop; }; }'`))
	if answers(t, b.v4(), relay.Host.Overlay, 8*time.Second) {
		t.Fatal("b is not cut off")
	}
	check(t, b.shell("nft delete table ip deaf"))
	b.reach(relay, patience)
	check(t, lateAnswer(b, a))
}

// By then our relay is calling the peer, and takes the hop that it begins itself for a renewal.
func TestNebulaBehindOurRelayResumesAfterItsPeerComesBackRenewedAndLate(t *testing.T) {
	t.Parallel()
	_, _, ends := relayedSite(t, lab.Options{}, ours, "1.9.5", "1.9.5")
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	b.Kill()
	check(t, b.Recertify(lab.CertOptions{}))
	if answers(t, a.v4(), b.Host.Overlay, 7*time.Second) {
		t.Fatal("b is not down")
	}
	check(t, b.Start())
	check(t, lateAnswer(a, b))
}
