package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestRelayedTunnelIsRenewedByTheRelayThatCarriesIt(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, other, a, b := s.AddHost("hub"), s.AddHost("other"), s.AddHost("a"), s.AddHost("b")
		shelterBehind(hub, b)
		a.UseLighthouse(hub)
		a.UseRelay(other)
		a.SetNAT(sim.SymmetricNAT)
		s.bar(b, other)
		flows := s.meet(a, b, promise)
		before := a.Stats().Counters.Answered
		b.Reissue(func(*pkitest.Host) {})
		b.Reload()
		s.run(10 * second)
		s.want(a.Stats().Counters.Answered > before, "the new certificate has not reached the peer")
		s.stallsAtMost(second, flows)
	})
}

// sendFarBy has a and b meet through hub, with 150 ms in each hop, and then starts a flow from a.
func (s scene) sendFarBy(hub, a, b *sim.Host) *sim.Flow {
	s.apart(hub, nil)
	s.Net.SetAll(sim.Link{Delay: 150 * ms})
	s.startAll()
	s.AddFlow(b, a, 20*ms, 100)
	s.AddFlow(a, b, 20*ms, 100)
	s.run(8 * second)
	return s.AddFlow(a, b, 5*ms, 100)
}

// Our entry at the relay moves before the tunnel that we have answered has been timed.
func TestFarNebulaThatRenewsJustAfterUsLosesNothing(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, hub := s.relayToNebula()
		nebula.Config.Timers.ConnectionAlive = 100 * ms // so that it renews at once
		flow := s.sendFarBy(hub, ours, nebula)
		ours.Reissue(func(*pkitest.Host) {})
		ours.Reload()
		s.run(1700 * ms)
		s.renew(nebula, ours)
		s.run(5 * second)
		s.nothingLost([]*sim.Flow{flow})
	})
}

func TestUpgradeDuringARenewalFinishesItsHandshake(t *testing.T) {
	relayedToNebula(t, func(s scene, ours, nebula *sim.Host) {
		s.untilRenewalIsAnswered(ours, nebula)
		before, old := nebula.Stats().Counters.Answered, ours.Peer(nebula).LocalIndex
		s.upgrade(ours)
		s.run(second)
		s.want(ours.Peer(nebula).LocalIndex != old, "the tunnel was not replaced")
		s.want(nebula.Stats().Counters.Answered == before, "another handshake was made")
	})
}

func (s scene) untilRenewalIsAnswered(ours, nebula *sim.Host) {
	s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, ours, nebula) }
	s.meet(nebula, ours, promise)
	s.Net.SetAll(sim.Link{Delay: 5 * ms})
	before := nebula.Stats().Counters.Answered
	ours.Reissue(func(*pkitest.Host) {})
	ours.Reload()
	_, called := s.Until(10*second, ms, func() bool { return nebula.Stats().Counters.Answered > before })
	s.want(called, "no renewal began")
}

// The drain's test waits behind the frames that were held during the pause.
func TestNebulaThatWakesToADirectPathLosesNoHeldFrames(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		hub.Nebula = true
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		s.run(2 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, 1200*time.Microsecond, 100)}
		s.run(second)
		b.Pause(4500 * ms)
		s.run(4400 * ms)
		s.Net.Tap = nil
		s.run(5 * second)
		s.want(a.Peer(b).Remote == b.Listen(), "the tunnel is not direct")
		s.nothingLost(flows)
	})
}

// A real Nebula relay whose request to a was lost forwards nothing from b until b asks again.
func TestFarHostsRepeatsDoNotKeepUsFromAskingANebulaRelay(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		asked := 0
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			toA := d.To.Addr() == a.Public
			if toA && h.Type == wire.TypeRelayControl && len(d.Data) <= 60 { // a response has one more index
				asked++
			}
			return !toA || h.Type != wire.TypeRelayControl && h.Type != wire.TypeData
		})
		s.startAll()
		s.run(second)
		s.AddFlow(a, b, 40*ms, 100)
		s.AddFlow(b, a, 40*ms, 100)
		s.run(500 * ms)
		asked = 0
		s.run(2 * second)
		s.want(asked > 0, "b has not asked again")
	})
}

// The handshake gets through from another port than the last one did.
func TestRenewedHopKeepsOffPathsThatHaveLongBeenDead(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		s.apart(hub, nil)
		s.Net.SetAll(sim.Link{Delay: 10 * ms})
		s.meet(a, b, second)
		s.apart(hub, func(d sim.Datagram, _ wire.Header) bool { return d.From.Port() != sim.ListenPort })
		s.run(6 * second)
		during := []*sim.Flow{s.AddFlow(a, b, 20*ms, 100), s.AddFlow(b, a, 20*ms, 100)}
		for _, h := range []*sim.Host{a, b, hub} {
			h.Reissue(func(*pkitest.Host) {})
			h.Reload()
			s.run(15 * second)
		}
		s.nothingLost(during)
	})
}

// About half of all seeds show it.
func TestFarNebulaAndItsRelayRenewTogether(t *testing.T) {
	var symptom error
	for seed := uint64(1); seed <= 16 && symptom == nil; seed++ {
		s := newScene(t, seed)
		ours, nebula, hub := s.relayToNebula()
		flow := s.sendFarBy(hub, ours, nebula)
		for _, h := range []*sim.Host{nebula, hub} {
			h.Reissue(func(*pkitest.Host) {})
			h.Reload()
		}
		s.run(10 * second)
		flow.Stop()
		if s.run(second); flow.Lost() > 0 {
			symptom = fmt.Errorf("seed %d lost %d of %d packets", seed, flow.Lost(), flow.Sent)
		}
	}
	knownbug.Always(t, "relay-and-nebula-renew-together", symptom)
}
