package sim_test

import (
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// eachTrio runs a scenario for two hosts that find each other through a third,
// with each of the three in turn playing Nebula, and with none.
func eachTrio(t *testing.T, scenario func(s scene, a, b, hub *sim.Host)) {
	for _, nebula := range []string{"nobody", "a", "b", "hub"} {
		t.Run("nebula="+nebula, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
				for _, h := range s.Hosts() {
					h.Nebula = h.Name == nebula
				}
				a.UseLighthouse(hub)
				b.UseLighthouse(hub)
				scenario(s, a, b, hub)
			})
		})
	}
}

// meet starts every host, lets them report to the lighthouse, and sends each way.
func (s scene) meet(a, b *sim.Host, within time.Duration) []*sim.Flow {
	s.Helper()
	s.startAll()
	s.run(second)
	flows := []*sim.Flow{s.AddFlow(a, b, 30*ms, 1000)}
	s.resume(within, flows)
	flows = append(flows, s.AddFlow(b, a, 10*ms, 1000))
	s.resume(20*ms, flows[1:])
	flows[0].Stall()
	return flows
}

func TestTrafficOutlivesTheLighthouse(t *testing.T) {
	eachTrio(t, func(s scene, a, b, hub *sim.Host) {
		s.WatchNebula()
		flows := s.meet(a, b, 10*ms)
		hub.Kill()
		s.run(time.Minute)
		s.nothingLost(flows)
		hub.Start()
		s.run(11 * second)
		late := s.AddHost("late")
		late.UseLighthouse(hub)
		late.Start()
		s.resume(20*ms, []*sim.Flow{s.AddFlow(late, b, 10*ms, 100)})
	})
}

func TestHolePunch(t *testing.T) {
	eachTrio(t, func(s scene, a, b, _ *sim.Host) {
		a.SetNAT(sim.PreservingNAT)
		b.SetNAT(sim.PreservingNAT)
		flows := s.meet(a, b, 2*second)
		s.run(20 * second)
		s.nothingLost(flows)
		s.check(sim.Agree(a, b))
	})
}

func TestRelayCarriesWhatCannotGoDirectly(t *testing.T) {
	for name, upset := range map[string]struct {
		do    func(a, b, hub *sim.Host)
		stall time.Duration
	}{
		"undisturbed":     {func(_, _, _ *sim.Host) {}, 50 * ms},
		"relay restarts":  {func(_, _, hub *sim.Host) { hub.Start() }, 15 * second},
		"target restarts": {func(_, b, _ *sim.Host) { b.Start() }, promise},
		"relay is renewed": {func(_, _, hub *sim.Host) {
			hub.Reissue(func(*pkitest.Host) {})
			hub.Reload()
		}, 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			eachTrio(t, func(s scene, a, b, hub *sim.Host) {
				for _, h := range []*sim.Host{a, b} {
					h.SetNAT(sim.SymmetricNAT)
					h.UseRelay(hub)
				}
				flows := s.meet(a, b, 20*ms)
				s.run(5 * second)
				upset.do(a, b, hub)
				s.run(40 * second)
				s.stallsAtMost(upset.stall, flows)
				s.want(a.Peer(b).Relay == hub.Addr && b.Peer(a).Relay == hub.Addr, "the tunnel is not relayed")
				s.check(sim.Agree(a, b))
				s.check(sim.Agree(a, hub))
				s.want(hub.Stats().Tables.Relays == 2, "the relay holds %d entries", hub.Stats().Tables.Relays)
			})
		})
	}
}

// Nebula would take an offered way for made, and never ask for it again if its answer were lost.
func TestRelayOffersWaysUntilGrantedButNotAfterARestart(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.SetNAT(sim.SymmetricNAT)
			h.UseRelay(hub)
		}
		s.nothingLost(s.meet(a, b, 20*ms))
		offers, deaf := 0, true
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, err := wire.ParseHeader(d.Data); err != nil || h.Type != wire.TypeRelayControl {
				return true
			}
			if d.From == hub.Listen() {
				offers++
			}
			return d.From == hub.Listen() || !deaf
		}
		hub.Reissue(func(*pkitest.Host) {})
		hub.Reload()
		s.AddFlow(a, hub, 100*ms, 100)
		s.AddFlow(b, hub, 100*ms, 100)
		s.Until(10*second, 10*ms, func() bool { return offers > 0 })
		s.run(second)
		s.want(offers >= 4, "%d offers in a second of lost answers", offers)
		deaf = false
		s.run(10 * second)
		offers = 0
		s.run(time.Minute)
		s.want(offers == 0, "%d offers after both had answered", offers)
		a.Start()
		s.run(5 * second)
		s.want(offers == 0, "%d offers to a host that had restarted", offers)
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 20*ms, 100)})
	})
}

func TestRelayedPairGoesDirectAndBack(t *testing.T) {
	eachTrio(t, func(s scene, a, b, hub *sim.Host) {
		a.UseRelay(hub)
		b.UseRelay(hub)
		onlyByHub := func(d sim.Datagram) bool { return d.From.Addr() == hub.Public || d.To.Addr() == hub.Public }
		s.Net.Tap = onlyByHub
		flows := s.meet(a, b, 20*ms)
		s.run(10 * second)
		s.want(a.Peer(b).Relay == hub.Addr, "the tunnel is not relayed")
		s.Net.Tap = nil
		s.run(5 * second)
		s.want(a.Peer(b).Remote == b.Listen() && b.Peer(a).Remote == a.Listen(), "the tunnel is not direct")
		s.stallsAtMost(50*ms, flows)
		s.Net.Tap = onlyByHub
		s.run(10 * second)
		s.stallsAtMost(promise, flows)
	})
}

func TestFirstMeetingWithTheLighthousePathDead(t *testing.T) {
	eachTrio(t, func(s scene, a, b, hub *sim.Host) {
		a.Nebula = false
		s.startAll()
		s.run(2 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From != a.Listen() || d.To != hub.Listen() }
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)})
	})
}
