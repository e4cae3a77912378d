package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// interrupt cuts the primary path of a tunnel both ways for a second, so that both bases leave it.
func (s scene) interrupt(server, client *sim.Host) {
	until, seen := s.Now().Add(second), server.Peer(client).Remote
	s.Net.Tap = func(d sim.Datagram) bool { return s.Now() >= until || d.From != seen && d.To != seen }
}

// The lighthouse hands out the port that it sees, and a sheltered peer opens its NAT to that one alone.
func TestHostThatItsLighthouseSeesAtAPoolPortMeetsShelteredPeers(t *testing.T) {
	for _, calls := range []bool{false, true} {
		t.Run(fmt.Sprint("calls=", calls), func(t *testing.T) {
			eachTrio(t, func(s scene, a, b, hub *sim.Host) {
				a.Nebula = false
				s.shelter(a, sim.PreservingNAT)
				s.shelter(b, sim.PreservingNAT)
				s.Net.Tap = func(d sim.Datagram) bool { return d.From != a.Listen() || d.To != hub.Listen() }
				s.startAll()
				s.run(time.Minute)
				s.want(hub.Peer(a).Remote != a.Listen(), "the lighthouse sees the listen port")
				from, to := b, a
				if calls {
					from, to = a, b
				}
				s.resume(2*second, []*sim.Flow{s.AddFlow(from, to, 20*ms, 100)})
			})
		})
	}
}

// All that the client sends takes the base's new path, so none of it keeps the first one open.
func TestNATKeepsThePrimaryPathOpenAfterAFailover(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		flow := s.AddFlow(client, server, 50*ms, 100)
		s.interrupt(server, client)
		s.run(40 * second)
		flow.Stop()
		s.run(40 * second)
		s.resume(20*ms, []*sim.Flow{s.AddFlow(server, client, 50*ms, 100)})
	})
}

// Updates keep a session open with punchy.punch off, but they take the base's path.
func TestLighthouseHandsOutAnOpenSessionAfterAFailover(t *testing.T) {
	eachShelter(t, func(s scene, hub, client *sim.Host) {
		client.UseLighthouse(hub)
		client.Config.Punchy.Punch = false
		s.introduce(client, hub)
		flow := s.AddFlow(client, hub, 50*ms, 100)
		s.interrupt(hub, client)
		s.run(2 * second)
		flow.Stop()
		s.run(2 * time.Minute)
		before := client.Stats().Counters.Rx.Handshake
		s.Net.Send(sim.Datagram{From: hub.Listen(), To: hub.Peer(client).Remote, Data: wire.Header{Counter: 2}.Append(make([]byte, 0, 64))[:64]})
		s.run(10 * ms)
		s.want(client.Stats().Counters.Rx.Handshake > before, "the NAT has forgotten the address that the lighthouse holds")
	})
}

func TestRenewalTakesThePathThatWorks(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		s.killAllButOne(a, b)
		s.run(5 * second)
		before := a.Peer(b).RemoteIndex
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		_, ok := s.Until(10*second, 100*ms, func() bool { return a.Peer(b).RemoteIndex != before })
		s.want(ok, "the tunnel has not been renewed")
		s.run(5 * second)
		s.stallsAtMost(promise, flows)
	})
}
