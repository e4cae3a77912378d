package sim_test

import (
	"testing"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
)

// calledByRelay has a host that lists two relays send to one that lists none, and has called it through one of them.
func calledByRelay(t *testing.T, scenario func(s scene, caller, sheltered *sim.Host, flow *sim.Flow, cut *bool)) {
	eachSeed(t, func(s scene) {
		caller, sheltered, lighthouse := s.AddHost("caller"), s.AddHost("sheltered"), s.AddHost("lighthouse")
		relays := []*sim.Host{s.AddHost("relay0"), s.AddHost("relay1")}
		for _, h := range append(relays, caller, sheltered) {
			h.UseLighthouse(lighthouse)
		}
		for _, r := range relays {
			sheltered.UseRelay(r)
		}
		cut := false
		s.Net.Tap = func(d sim.Datagram) bool {
			touches := func(h *sim.Host) bool { return d.From.Addr() == h.Public || d.To.Addr() == h.Public }
			return !touches(sheltered) || !cut && !touches(caller)
		}
		s.startAll()
		s.run(second)
		call := s.AddFlow(caller, sheltered, 50*ms, 100)
		s.run(2 * second)
		call.Stop()
		flow := s.AddFlow(sheltered, caller, 50*ms, 100)
		s.resume(promise, []*sim.Flow{flow})
		scenario(s, caller, sheltered, flow, &cut)
	})
}

func TestHostThatWasCalledByItsRelayCallsBackThatWay(t *testing.T) {
	t.Run("after an outage", func(t *testing.T) {
		calledByRelay(t, func(s scene, _, _ *sim.Host, flow *sim.Flow, cut *bool) {
			*cut = true
			s.run(90 * second)
			*cut = false
			s.resume(2*promise, []*sim.Flow{flow})
		})
	})
	for name, end := range map[string]func(*sim.Host){"stops": (*sim.Host).Stop, "dies": (*sim.Host).Kill} {
		t.Run("when one relay "+name, func(t *testing.T) {
			calledByRelay(t, func(s scene, caller, sheltered *sim.Host, flow *sim.Flow, _ *bool) {
				for _, h := range s.Hosts() {
					if h.Addr == sheltered.Peer(caller).Relay {
						end(h)
						break
					}
				}
				s.run(5 * second)
				s.stallsAtMost(promise, []*sim.Flow{flow})
			})
		})
	}
	t.Run("to renew", func(t *testing.T) {
		calledByRelay(t, func(s scene, caller, sheltered *sim.Host, _ *sim.Flow, _ *bool) { s.renew(sheltered, caller) })
	})
}

func TestIdlePairIsNotCalledWhenItsRelayIsClosed(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		s.apart(hub, nil)
		s.nothingLost(s.meet(a, b, 50*ms))
		s.run(5 * second)
		a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.ClosePeer(hub.Addr, now)) })
		s.run(second)
		s.want(a.Peer(b).Tunnels == 0, "the tunnel was made again")
	})
}

func TestRestartedHostCallsBackByItsRelay(t *testing.T) {
	calledByRelay(t, func(s scene, _, sheltered *sim.Host, flow *sim.Flow, _ *bool) {
		sheltered.Stop()
		s.run(second)
		sheltered.Start()
		s.run(5 * promise)
		s.check(stalledOver(second+promise, flow))
	})
}

func TestCallToAnUnknownAddressAsksNoRelay(t *testing.T) {
	calledByRelay(t, func(s scene, _, sheltered *sim.Host, flow *sim.Flow, _ *bool) {
		flow.Stop()
		before := sheltered.Stats().Counters.Tx.Relay
		s.AddFlow(sheltered, s.AddHost("absent"), 100*ms, 100)
		s.run(20 * second)
		asked := sheltered.Stats().Counters.Tx.Relay - before
		s.want(asked == 0, "the relays were sent %d requests", asked)
	})
}
