package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"laneway/internal/handover"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Their handshakes cross, so each hop is replaced twice, and each request shuts the way for a round trip.
func TestNebulaRelayAndItsHostsRenewTogetherWithoutLoss(t *testing.T) {
	t.Parallel()
	s, relay, ends := relayedSite(t, lab.Options{}, binaries.Latest, ours, ours)
	a, b := ends[0], ends[1]
	check(t, s.SetPaths(lab.Path{Delay: 30 * time.Millisecond}))
	a.reach(b, patience)
	udp := traffic.UDPOptions{Flows: 1, Rate: 500, Sizes: []int{200}}
	running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)}
	for _, n := range []node{relay, a, b} {
		check(t, n.Recertify(lab.CertOptions{}))
	}
	check(t, relay.Reload())
	eventually(t, patience, func() error { // at its next check
		if !strings.Contains(relay.Log(), "Re-handshaking with remote") {
			return errors.New("the relay has begun no handshake")
		}
		return nil
	})
	check(t, errors.Join(a.Reload(), b.Reload()))
	time.Sleep(2 * time.Second)
	var symptom error
	for _, l := range running.finish() {
		if l.onceInOrder(); l.udp.Lost > 10 {
			symptom = errors.Join(symptom, fmt.Errorf("%s: %d datagrams were lost", l.name, l.udp.Lost))
		}
	}
	knownbug.Sometimes(t, "renewal-behind-a-nebula-relay-loses", symptom)
}

// The sender's hop leaves a path that has become slow, so its frames pass those that are still there.
func TestRelayKeepsOrderForANebulaWhenTheSendersHopMoves(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], ours, lab.DaemonOptions{})
	a, nebula := s.add("a", ours, noCallBack), s.add("nebula", binaries.Latest, noCallBack)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{nebula.Host}))
	a.reach(nebula, patience)
	running := startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 500, Sizes: []int{200}})
	time.Sleep(time.Second)
	slow := s.PathOf(a.Host.Endpoint(), relay.Host.Endpoint())
	check(t, s.ChangePath(slow, lab.Both, func(p *lab.Path) { p.Delay = 800 * time.Millisecond }))
	time.Sleep(3 * time.Second)
	running.finish().onceInOrder()
}

func TestNebulaRelayOutlivesACrashWhileAFarHostIsDown(t *testing.T) {
	t.Parallel()
	replaceHopWhileAFarHostIsDown(t, noCallBack, func(a, _ node) { check(t, a.Restart()) })
}

func TestNebulaRelayOutlivesAFailedUpgradeWhileAFarHostIsDown(t *testing.T) {
	t.Parallel()
	o := replaceable(t)
	o.Settings = noCallBack.Settings.With(lab.Settings{"listen.send_recv_error": "never"}) // or one may end the old hop
	replaceHopWhileAFarHostIsDown(t, o, func(a, _ node) {
		a.interruptAt("new", handover.StepCarrying)
		if _, err := a.Upgrade(t.Context()); err == nil {
			t.Fatal("the upgrade succeeded")
		}
	})
}

func TestNebulaRelayOutlivesARenewalWhoseFirstClosesAreLost(t *testing.T) {
	t.Parallel()
	replaceHopWhileAFarHostIsDown(t, noCallBack, func(a, relay node) {
		// The relay drops the first ten closes, and all that follow a request which came before a close had passed.
		check(t, relay.shell(fmt.Sprintf(`nft 'table ip closes { set closed { type ipv4_addr; flags dynamic; }; set hasty { type ipv4_addr; flags dynamic; };
			chain in { type filter hook input priority 0; ip saddr != %v accept; meta l4proto != udp accept;
			@th,64,8 0x16 ip saddr != @closed add @hasty { ip saddr }; @th,64,8 != 0x15 accept;
			ip saddr @hasty drop; numgen inc mod 1000 < 10 drop; add @closed { ip saddr }; }; }'`, a.Host.Underlay4())))
		renew(a, relay, a)
	})
}

// Nebula 1.9 panics at its check of an old hop, if a request on the new one is unanswered.
func replaceHopWhileAFarHostIsDown(t *testing.T, o lab.DaemonOptions, replace func(a, relay node)) {
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	lower := s.host("a", lab.NoNAT) // for a higher address, the relay would go back to the old hop instead
	relay := s.addRelay("1.9.5")
	a, down := s.start(lower, ours, o), s.addPunching(inTheOpen, "down", ours, lab.Settings{})
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{down.Host}))
	a.reach(down, patience)
	check(t, s.Partition([]*lab.Host{down.Host}, []*lab.Host{relay.Host}))
	replace(a, relay)
	if answers(t, a.v4(), down.Host.Overlay, 6*time.Second) {
		t.Fatal("the host that is down has answered")
	}
	if !relay.Running() {
		t.Error("the relay has exited")
	}
}

// If Nebula 1.10 has gone back to the old tunnel, our close takes the relay off the new one too.
func TestRelayedNebulaOutlivesTheRenewalsOfAHostWithTwoAddresses(t *testing.T) {
	t.Parallel()
	s, o := newSite(t, lab.Options{}), configured(noCallBack.Settings.With(lab.Settings{"timers.connection_alive_interval": 1}))
	o.Cert = onlyV2
	s.addLighthouse(ours, o)
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], ours, o)
	var nebulas []node
	for i := range 4 {
		nebulas = append(nebulas, s.add(fmt.Sprint("nebula", i), "1.10.3", o))
		time.Sleep(100 * time.Millisecond)
	}
	a := s.add("a", ours, o)
	a.reach(relay, patience)
	var running loads
	for _, n := range nebulas {
		check(t, s.Partition([]*lab.Host{n.Host}, []*lab.Host{a.Host}))
		n.reach(a, patience)
		running = append(running, startLoad(t, n.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP))
	}
	for range 4 {
		check(t, a.Recertify(onlyV2))
		check(t, a.Reload())
		time.Sleep(3 * time.Second)
	}
	for _, l := range running.finish() {
		lossAtBriefReturns(l)
	}
}

// lossOf returns an error if a load has lost datagrams.
func lossOf(l *load) error {
	if l.finish(); l.udp.Lost > 0 {
		return fmt.Errorf("%s: %d datagrams were lost", l.name, l.udp.Lost)
	}
	return nil
}

// untracedLoss is lossOf for a finished load, less the unsent datagrams, which never reached the sending daemon.
// It fails the test if that is over limit, or if there is any loss and a host of ours has dropped anything.
func untracedLoss(l *load, unsent, limit uint64, own ...node) error {
	l.t.Helper()
	udp := l.onceInOrder().udp
	loss := fmt.Errorf("%s: %d datagrams were lost, %d at the sender's device and %d at the test's sockets", l.name, udp.Lost, unsent, udp.SocketDrops)
	if udp.Lost > unsent+limit {
		l.t.Error(loss)
	}
	for _, n := range own {
		for reason, count := range n.status().Drops {
			if count > 0 && udp.Lost > 0 {
				l.t.Errorf("%s dropped %d as %s: %v", n.Host.Name, count, reason, loss)
			}
		}
	}
	if udp.Lost <= unsent {
		return nil
	}
	return loss
}

// 1.5 MB are held. The relay often goes back to the old hop meanwhile, as its check and ours fall together.
func TestBusyHostRenewsBehindANebulaRelayWithoutLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], binaries.Latest, configured(lab.Settings{"listen.read_buffer": 4 << 20}))
	a, b := s.addPunching(inTheOpen, "a", ours, lab.Settings{}), s.addPunching(inTheOpen, "b", ours, lab.Settings{})
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	check(t, s.SetPaths(lab.Path{Delay: 100 * time.Millisecond}))
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 3000, Sizes: []int{1200}, Linger: 2 * time.Second})
	renew(a, relay, a)
	time.Sleep(1500 * time.Millisecond)
	check(t, untracedLoss(running.finish(), 0, 0, a, b))
	if dropped := a.drops("no_relay"); dropped > 0 {
		t.Errorf("the hold dropped %d frames", dropped)
	}
}

// The renewal calls the peer's first address, and a request for that would shut the way that is named after the second.
func TestRenewalTowardASecondAddressBehindANebulaRelayLosesNothing(t *testing.T) {
	t.Parallel()
	s, nebula, a := dualStackPair(t, binaries.Latest)
	check(t, s.SetPaths(lab.Path{Delay: 30 * time.Millisecond}))
	if !answers(t, a.v6(), nebula.Host.Overlay6, patience) {
		t.Fatal("no answer")
	}
	running := startLoad(t, a.v6(), nebula.v6(), traffic.BulkOptions{}, relayedUDP)
	old := a.peer(nebula).LocalIndex
	check(t, a.Recertify(onlyV2))
	check(t, a.Reload())
	awaitNewTunnel(a, nebula, old)
	time.Sleep(time.Second)
	check(t, lossOf(running))
}

// The receiver must not call the silent Nebula again, which would drop a few packets of its own as it answered.
func TestPausesOfOurRelayLoseNothingFromANebula(t *testing.T) {
	t.Parallel()
	_, relay, ends := relayedSite(t, lab.Options{}, ours, binaries.Latest, ours)
	nebula, a := ends[0], ends[1]
	nebula.reach(a, patience)
	running := startLoad(t, nebula.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 3, Rate: 12000, Sizes: []int{200}, Linger: 2 * time.Second})
	back := startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{}, relayedUDP)
	for range 2 {
		time.Sleep(1500 * time.Millisecond)
		check(t, relay.Pause())
		time.Sleep(time.Second)
		check(t, relay.Resume())
	}
	time.Sleep(time.Second)
	back.finish()
	running.finish()
	unsent, _, err := kernelDrops(nebula.Daemon)
	check(t, err)
	check(t, untracedLoss(running, unsent, 100, a, relay))
}

func TestOurRelayRenewsWithoutLossToTheOldestNebula(t *testing.T) {
	t.Parallel()
	s, relay, ends := relayedSite(t, lab.Options{}, ours, "1.6.1", "1.6.1")
	a, b := ends[0], ends[1]
	check(t, s.SetPaths(lab.Path{Delay: 10 * time.Millisecond}))
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP)
	renew(relay, a, relay)
	time.Sleep(6 * time.Second)
	knownbug.Sometimes(t, "relays-renewal-loses-with-nebula-1-6", lossOf(running))
}

// The second request has the relay make its entries anew, and a later Nebula refuses another index for one.
func TestCallsThatCrossAtTheOldestNebulaRelayMakeATunnel(t *testing.T) {
	t.Parallel()
	const lead = 40 * time.Millisecond
	for name, nebulasLead := range map[string]time.Duration{"Nebula first": lead, "ours first": -lead} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _, ends := relayedSite(t, lab.Options{}, "1.6.1", ours, binaries.Latest)
			check(t, s.SetPaths(lab.Path{Delay: lead}))
			check(t, callEachOther(ends[0], ends[1], nebulasLead))
		})
	}
}

// The Nebula's request waits at the relay for longer than ours is put off.
func TestCallsThatCrossAtAPausedRelayOfTheOldestNebulaMakeATunnel(t *testing.T) {
	t.Parallel()
	_, relay, ends := relayedSite(t, lab.Options{}, "1.6.1", ours, binaries.Latest)
	check(t, ends[1].Configure(lab.Settings{"handshakes.try_interval": "1s"})) // so that it asks once meanwhile
	check(t, ends[1].Restart())
	ends[1].reach(relay, patience)
	check(t, relay.Pause())
	resumed := make(chan error, 1)
	time.AfterFunc(1700*time.Millisecond, func() { resumed <- relay.Resume() })
	knownbug.Sometimes(t, "calls-cross-at-a-1-6-relay", callEachOther(ends[0], ends[1], 1500*time.Millisecond))
	check(t, <-resumed)
}

// callEachOther has b ping a, some time before a pings b, and returns an error if a has no answer.
func callEachOther(a, b node, lead time.Duration) error {
	pinging := make(chan error)
	go func() {
		time.Sleep(-lead)
		_, err := traffic.Ping(b.t.Context(), b.v4(), a.Host.Overlay, traffic.PingOptions{Interval: 100 * time.Millisecond, Count: 10})
		pinging <- err
	}()
	time.Sleep(lead)
	symptom := lateAnswer(a, b)
	check(a.t, <-pinging)
	return symptom
}
