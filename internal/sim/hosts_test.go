package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestRestartedPeerCarriesTrafficWithinASecond(t *testing.T) {
	for name, change := range map[string]func(b *sim.Host){
		"unchanged":      func(*sim.Host) {},
		"clock set back": func(b *sim.Host) { b.Skew = -time.Hour },
		"other program":  func(b *sim.Host) { b.Nebula = !b.Nebula },
	} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				flows := s.talk(a, b)
				// Only a sends, so b has no reason of its own to handshake.
				for _, f := range flows[3:] {
					f.Stop()
				}
				b.Kill()
				s.run(time.Duration(s.Rand.IntN(8000)) * ms)
				change(b)
				b.Start()
				s.resume(second, flows[:3])
				s.run(15 * second)
				s.check(sim.Agree(a, b))
			})
		})
	}
}

func TestRestartedSenderWithItsClockSetBack(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		a.Skew = -time.Hour
		a.Start()
		s.run(10 * ms)
		s.resume(100*ms, flows)
		s.run(15 * second)
		s.check(sim.Agree(a, b))
	})
}

func TestPauseAndPartitionHeal(t *testing.T) {
	for _, d := range []time.Duration{2 * second, time.Minute} {
		for name, fault := range map[string]func(s scene, a, b *sim.Host){
			"pause of a": func(_ scene, a, _ *sim.Host) { a.Pause(d) },
			"pause of b": func(_ scene, _, b *sim.Host) { b.Pause(d) },
			"partition": func(s scene, _, _ *sim.Host) {
				s.Net.Tap = func(sim.Datagram) bool { return false }
				s.After(d, func() { s.Net.Tap = nil })
			},
		} {
			t.Run(name+" for "+d.String(), func(t *testing.T) {
				eachPair(t, func(s scene, a, b *sim.Host) {
					flows := s.talk(a, b)
					fault(s, a, b)
					s.run(d + 10*ms)
					s.resume(promise, flows)
					s.run(20 * second)
					s.check(sim.Agree(a, b))
				})
			})
		}
	}
}

func TestOwnPauseEndsNoIdleTunnel(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		before := a.Peer(b).LocalIndex
		s.nothingLost(flows)
		s.run(20 * second)
		flows[0].Send()
		a.Pause(time.Minute)
		s.run(90 * second)
		s.want(a.Peer(b).LocalIndex == before || b.Stats().Counters.Initiated > 0, "the paused host ended the tunnel")
	})
}

func TestPeerRoams(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		b.Move(netip.MustParseAddr("203.0.113.7"))
		s.run(5 * second)
		s.stallsAtMost(promise, flows)
		s.want(a.Peer(b).Remote == b.Listen(), "the peer is at %v", a.Peer(b).Remote)
		s.check(sim.Agree(a, b))
	})
}

func TestNATForgetsItsMappings(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		b.SetNAT(sim.SymmetricNAT)
		flows := s.talk(b, a)
		b.SetNAT(sim.SymmetricNAT)
		s.run(10 * second)
		s.stallsAtMost(promise, flows)
	})
}

func TestIdleTunnelSendsOnlyPunches(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open, a.Config.Punchy.Punch = config.OpenOnDemand, true
		s.nothingLost(s.talk(a, b))
		s.run(time.Minute)
		punches, paths := map[uint16]int{}, 4 // three are spares
		if b.Nebula {
			paths = 1
		}
		probes, index := 0, a.Peer(b).RemoteIndex
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, err := wire.ParseHeader(d.Data); b.Nebula && err == nil && h.Index != index && (h.Type == wire.TypeLighthouse || h.Type == wire.TypeRecvError) {
				probes++
				s.want(probes <= 2*67, "more than a probe and its answer in each 1.5 s")
				return true
			}
			s.want(len(d.Data) == 1, "an idle host sent %x", d.Data)
			punches[d.From.Port()]++
			return true
		}
		s.run(100 * second)
		s.want(len(punches) == paths && punches[sim.ListenPort] > 0, "the punches by port are %v", punches)
		for port, n := range punches {
			most := 10
			if port == sim.ListenPort {
				most = 20
			}
			s.want(n >= most*9/10 && n <= most, "%d punches from port %d in 100 s", n, port)
		}
		s.check(sim.Agree(a, b))
	})
}

// Only the listen ports get through, so the lanes never find paths.
func TestIdleTunnelWhoseLanesHaveNoPathsIsDropped(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		for _, h := range []*sim.Host{a, b} {
			h.Config.Lanes.Open, h.Config.Tunnels.DropInactive = config.OpenAlways, true
		}
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Port() == sim.ListenPort && d.To.Port() == sim.ListenPort }
		for _, f := range s.talk(a, b) {
			f.Stop()
		}
		s.run(15 * time.Minute)
		s.want(a.Peer(b).Tunnels+b.Peer(a).Tunnels == 0, "the tunnel is still there")
	})
}

// A peer that was away kept the handshake waiting as a crowded one does.
func TestPeerThatWasAwayIsNotTakenForBusy(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		a.Start()
		flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)}
		s.run(2*second + s.upTo(second))
		b.Start()
		s.resume(second, flows)
		s.run(300 * ms)
		flows[0].Stall()
		out, _ := s.links(a, b)
		out.Dead = true
		s.run(3 * second)
		s.stallsAtMost(500*ms, flows)
	})
}

// The handshake waits in the paused peer's queue, as it would behind a crowd.
func TestFlowThatIsNotLightEndsTheWaitForABusyNebula(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		s.startAll()
		b.Pause(2*second + s.upTo(second))
		flows := []*sim.Flow{s.AddFlow(a, b, 2*ms, 100)}
		s.run(4 * second)
		flows[0].Stall()
		out, _ := s.links(a, b)
		out.Dead = true
		s.run(3 * second)
		s.stallsAtMost(500*ms, flows)
	})
}
