package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
)

// eachSpoke runs a scenario with a hub that has no lighthouse, and each kind of spoke behind a NAT, which has called it and fallen idle.
func eachSpoke(t *testing.T, scenario func(s scene, hub, spoke *sim.Host)) {
	eachCaller(t, func(s scene, hub, spoke *sim.Host) {
		spoke.SetNAT(sim.PreservingNAT)
		spoke.SetNATTimeout(30 * second)
		spoke.Config.Punchy.Punch = true
		s.startAll()
		s.greet(spoke, hub)
		s.run(20 * second)
		scenario(s, hub, spoke)
	})
}

func TestHubReachesAnIdleSpokeAfterALongFault(t *testing.T) {
	for name, passes := range map[string]func(d sim.Datagram, hub *sim.Host) bool{
		"outage": func(sim.Datagram, *sim.Host) bool { return false },
		"mute":   func(d sim.Datagram, hub *sim.Host) bool { return d.From.Addr() == hub.Public },
		"deaf":   func(d sim.Datagram, hub *sim.Host) bool { return d.To.Addr() == hub.Public },
	} {
		for meanwhile, act := range map[string]func(s scene, hub, spoke *sim.Host){
			"idle":    func(scene, *sim.Host, *sim.Host) {},
			"sent to": func(s scene, hub, spoke *sim.Host) { s.After(5*second, s.AddFlow(hub, spoke, 100*ms, 100).Stop) },
			"upgraded": func(s scene, hub, _ *sim.Host) {
				s.After(6*time.Minute, func() { s.check(hub.Inherit(hub.Save(), ms)) })
			},
		} {
			t.Run(name+"/"+meanwhile, func(t *testing.T) {
				eachSpoke(t, func(s scene, hub, spoke *sim.Host) {
					s.Net.Tap = func(d sim.Datagram) bool { return passes(d, hub) }
					act(s, hub, spoke)
					s.run(7 * time.Minute)
					s.Net.Tap = nil
					s.run(6 * second)
					s.resume(promise, []*sim.Flow{s.AddFlow(hub, spoke, 100*ms, 100)})
				})
			})
		}
	}
}

func TestIdleSpokeKeepsItsTunnelThoughItsPathDies(t *testing.T) {
	for _, way := range []string{"out", "back"} {
		t.Run(way, func(t *testing.T) {
			eachSpoke(t, func(s scene, hub, spoke *sim.Host) {
				if spoke.Nebula { // whose NAT admits no other path
					return
				}
				out, back := s.links(hub, spoke)
				map[string]*sim.Link{"out": out, "back": back}[way].Dead = true
				s.run(20 * time.Minute)
				s.want(hub.Peer(spoke).Peer != nil, "the hub has ended the tunnel")
				s.resume(promise, []*sim.Flow{s.AddFlow(hub, spoke, 100*ms, 100)})
			})
		})
	}
}
