package sim_test

import (
	"testing"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// Each of a hub's peers does this at once, while the hub has all their handshakes to answer.
func TestCallerHardlySearchesForAHubThatSaysItHasRestarted(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		s.startAll()
		s.greet(caller, hub)
		hub.JobTime = second
		hub.Start()
		probes := s.record(wire.TypeLaneControl)
		flow := s.AddFlow(caller, hub, second, 100)
		s.run(second)
		s.want(len(*probes) <= 8, "%d probes went to the hub", len(*probes))
		s.resume(2*second, []*sim.Flow{flow})
	})
}

func TestForgedRecvErrorsDoNotKeepATunnelOnADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(caller, hub, 100*ms, 100)}
		s.run(2 * second)
		forged := wire.Header{Type: wire.TypeRecvError, Index: caller.Peer(hub).RemoteIndex}.Append(nil)
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From == caller.Listen() {
				s.Net.Send(sim.Datagram{From: d.To, To: d.From, Data: forged})
			}
			return d.From != caller.Listen()
		}
		s.run(6 * second)
		s.stallsAtMost(promise, flows)
	})
}
