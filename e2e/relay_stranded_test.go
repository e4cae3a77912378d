package e2e

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// pairOnTwoRelays is two Nebulas, of which only the callee lists relays. It has answered by both, and both ends send by the first.
func pairOnTwoRelays(t *testing.T) (first, caller, callee node) {
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay0", lab.NoNAT), s.host("relay1", lab.NoNAT)}
	relays := []node{s.start(s.relays[0], ours, noCallBack), s.start(s.relays[1], ours, noCallBack)}
	caller = s.add("caller", binaries.Latest, configured(noCallBack.Settings.With(lab.Settings{"relay.relays": []string{}, "handshakes.retries": 30})))
	callee = s.add("callee", binaries.Latest, noCallBack)
	check(t, s.Partition([]*lab.Host{caller.Host}, []*lab.Host{callee.Host}))
	for _, relay := range relays {
		caller.reach(relay, patience)
		callee.reach(relay, patience)
	}
	dropCalls := func(at node, from ...node) {
		rules := "flush ruleset; table ip calls { chain in { type filter hook input priority 0;"
		for _, relay := range from {
			rules += fmt.Sprintf(" ip saddr %v meta l4proto udp @th,64,16 0x1101 @th,192,8 0x10 drop;", relay.Host.Underlay4())
		}
		check(t, at.shell("nft '"+rules+" }; }'"))
	}
	awaitAnswerBy := func(relay node) {
		answered := regexp.MustCompile(`Handshake message sent.*relay=` + regexp.QuoteMeta(relay.Host.Overlay.String()) + `\b`)
		eventually(t, patience, func() error {
			if answers(t, caller.v4(), callee.Host.Overlay, 50*time.Millisecond) || !answered.MatchString(callee.Log()) {
				return fmt.Errorf("the callee has not answered by %s", relay.Host.Name)
			}
			return nil
		})
	}
	dropCalls(caller, relays...)
	dropCalls(callee, relays[1])
	awaitAnswerBy(relays[0])
	dropCalls(callee)
	awaitAnswerBy(relays[1])
	dropCalls(caller, relays[1])
	caller.reach(callee, patience)
	dropCalls(caller)
	return relays[0], caller, callee
}

// The callee goes on by its other relay. If the tunnel were ended, it could not call.
func TestStreamToANebulaThatListsNoRelayOutlivesOneOfTwo(t *testing.T) {
	t.Parallel()
	relay, caller, callee := pairOnTwoRelays(t)
	running := startLoad(t, callee.v4(), caller.v4(), traffic.BulkOptions{}, relayedUDP)
	time.Sleep(2 * time.Second)
	check(t, relay.Stop())
	time.Sleep(failoverLimit + 500*time.Millisecond)
	running.finish().onceInOrder().stallsAtMost(failoverLimit)
}

// The caller has only the relay that its answer came by.
func TestNebulaCallsByTheOtherRelayWhenItsOwnStops(t *testing.T) {
	t.Parallel()
	relay, caller, callee := pairOnTwoRelays(t)
	check(t, relay.Stop())
	caller.reach(callee, failoverLimit)
}

// pairThatListsTwoRelays is two Nebulas that can each call the other by either relay. Both send by the first.
func pairThatListsTwoRelays(t *testing.T, version string) (first, caller, callee node) {
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay0", lab.NoNAT), s.host("relay1", lab.NoNAT)}
	relays := []node{s.start(s.relays[0], ours, noCallBack), s.start(s.relays[1], ours, noCallBack)}
	caller, callee = s.add("caller", version, noCallBack), s.add("callee", version, noCallBack)
	check(t, s.Partition([]*lab.Host{caller.Host}, []*lab.Host{callee.Host}))
	for _, relay := range relays {
		caller.reach(relay, patience)
		callee.reach(relay, patience)
	}
	check(t, relays[1].shell(`nft 'table ip frames { chain in { type filter hook input priority 0; meta l4proto udp @th,64,16 0x1101 drop; }; }'`))
	caller.reach(callee, patience)
	check(t, relays[1].shell("nft delete table ip frames"))
	return relays[0], caller, callee
}

// stopRelayUnderAnswerer returns a finished stream from the end that answered, whose relay has been stopped.
func stopRelayUnderAnswerer(t *testing.T, version string) *load {
	relay, caller, callee := pairThatListsTwoRelays(t, version)
	running := startLoad(t, callee.v4(), caller.v4(), traffic.BulkOptions{}, relayedUDP)
	time.Sleep(2 * time.Second)
	check(t, relay.Stop())
	time.Sleep(failoverLimit + 500*time.Millisecond)
	return running.finish().onceInOrder()
}

// These keep only the relay of the first copy of message 1.
func TestOldNebulaThatAnsweredCallsByTheOtherRelayWhenItsOwnStops(t *testing.T) {
	forVersions(t, []string{"1.6.1", "1.9.5"}, func(t *testing.T, version string) {
		stopRelayUnderAnswerer(t, version).stallsAtMost(failoverLimit)
	})
}

// So does this, but its handshake is that of a release which keeps them all.
func TestNebula110ThatAnsweredResumesWhenItsRelayStops(t *testing.T) {
	t.Parallel()
	var symptom error
	if gap := stopRelayUnderAnswerer(t, "1.10.3").udp.LongestGap; gap > failoverLimit {
		symptom = fmt.Errorf("the stream stalled for %v", gap)
	}
	knownbug.Sometimes(t, "relayed-nebula-is-stranded", symptom)
}

// The pair looks busy both ways, so only the caller is told. It has nothing to send until it is asked, as in a download.
func TestNebulaWhoseCallerOnlyRepliesResumesWhenItsRelayStops(t *testing.T) {
	t.Parallel()
	relay, caller, callee := pairThatListsTwoRelays(t, binaries.Latest)
	callee.reach(caller, patience)
	check(t, relay.Stop())
	knownbug.Sometimes(t, "relayed-nebula-is-stranded", lateAnswer(callee, caller))
}

// The close also ends the far host's entry, and a later Nebula refuses another until it has lost its own tunnel.
func TestRelayedNebulaResumesAfterTheOldestRelayIsClosed(t *testing.T) {
	t.Parallel()
	_, relay, ends := relayedSite(t, lab.Options{}, "1.6.1", ours, binaries.Latest)
	a, b := ends[0], ends[1]
	a.reach(b, patience)
	_, err := a.API().ClosePeer(t.Context(), relay.Host.Overlay.String())
	check(t, err)
	a.reach(relay, patience)
	knownbug.Sometimes(t, "close-of-a-1-6-relay-strands", lateAnswer(b, a))
}
