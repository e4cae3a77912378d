package sim_test

import (
	"fmt"
	"testing"

	"laneway/internal/sim"
)

func TestScanFindsANATThatHasCountedOn(t *testing.T) {
	for _, relay := range []bool{false, true} {
		t.Run(fmt.Sprint("relay=", relay), func(t *testing.T) {
			eachMixedPair(t, sim.SymmetricNAT, func(s scene, a, b, hub *sim.Host) {
				if relay {
					a.UseRelay(hub)
					b.UseRelay(hub)
				}
				s.startAll()
				s.run(10 * second)
				a.OpenOtherNATSessions(3000)
				b.OpenOtherNATSessions(3000)
				s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
				s.run(10 * second)
				s.want(a.Peer(b).Remote.Addr() == b.Public, "the tunnel is not direct")
			})
		})
	}
}

func TestStaleTunnelDoesNotStopAScan(t *testing.T) {
	for name, fault := range map[string]func(caller, callee *sim.Host){
		"crash": func(caller, _ *sim.Host) { caller.Start() },
		"none":  func(_, _ *sim.Host) {}, // so that both keep the tunnel
	} {
		t.Run(name, func(t *testing.T) {
			eachMixedPair(t, sim.SymmetricNAT, func(s scene, a, b, _ *sim.Host) {
				s.startAll()
				s.run(10 * second)
				flow := s.AddFlow(a, b, 100*ms, 100)
				s.resume(promise, []*sim.Flow{flow})
				flow.Stop()
				s.run(5 * second)
				for _, h := range []*sim.Host{a, b} { // so that the NATs forget the pair's sessions
					h.Config.Punchy.Punch = false
					h.Reload()
				}
				s.run(50 * second)
				fault(a, b)
				s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
			})
		})
	}
}

func TestNATSessionsOutlastAnUpgradeOrARestart(t *testing.T) {
	for name, event := range map[string]func(s scene, server, client *sim.Host){
		"client's upgrade": func(s scene, _, client *sim.Host) { s.check(client.Inherit(client.Save(), ms)) },
		"server's upgrade": func(s scene, server, _ *sim.Host) { s.check(server.Inherit(server.Save(), ms)) },
		"server's restart": func(_ scene, server, _ *sim.Host) { server.Stop(); server.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Rate: 3e6, Delay: 5 * ms, Queue: 20 * ms})
				server, client, _ := s.behindNATs(sim.NoNAT, sim.RandomNAT)
				client.UseLighthouse(s.AddHost("second hub"))
				s.introduce(client, server)
				for range 2 {
					for range 8 {
						s.AddTransfer(server, client, sim.TransferOptions{Size: 1 << 20})
					}
					s.run(6 * second)
					s.want(client.NATSessions() <= 53, "the client holds %d sessions", client.NATSessions())
					event(s, server, client)
					s.run(second)
				}
			})
		})
	}
}
