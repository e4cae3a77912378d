package sim_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// tcpRetry is when TCP retries for the third time. Its next try is at the promise.
const tcpRetry = 1400 * ms

func TestDeadPathIsLeftAndTheListenPortRegained(t *testing.T) {
	for name, kill := range map[string]func(out, back *sim.Link){
		"both ways": func(out, back *sim.Link) { out.Dead, back.Dead = true, true },
		"outward":   func(out, _ *sim.Link) { out.Dead = true },
		"back":      func(_, back *sim.Link) { back.Dead = true },
	} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				s.WatchNebula()
				flows := s.talk(a, b)
				kill(s.links(a, b))
				s.run(4 * second)
				s.stallsAtMost(tcpRetry, flows)
				s.run(20 * second)
				s.stallsAtMost(100*ms, flows)
				s.Net.SetAll(sim.Link{Delay: ms / 2})
				s.run(5 * second)
				s.stallsAtMost(100*ms, flows)
				s.want(a.Peer(b).LocalPort == sim.ListenPort && b.Peer(a).Remote == a.Listen(), "the tunnel is not back on the listen ports")
				s.check(sim.Agree(a, b))
				s.want(handshakes(a, b) == 1, "%d handshakes", handshakes(a, b))
			})
		})
	}
}

func TestNebulaPeerIsLedOffAPathThatDropsItsLongPackets(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.WatchNebula()
		theirs := s.talk(a, b)[3:] // only TCP shows that ours are dropped
		_, back := s.links(a, b)
		back.MaxSize = 600
		s.run(time.Minute)
		s.stallsAtMost(promise, theirs)
	})
}

// Nebula may swap back to a replaced tunnel, and roams each tunnel apart.
func TestSpareIsCalledOffADeadPathUntilItAnswers(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.talk(a, b)
		spare := a.Peer(b).RemoteIndex
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		for i := 0; a.Peer(b).RemoteIndex == spare && i < 1000; i++ {
			s.run(10 * ms)
		}
		const lost = 3
		calls, firstFrom := 0, uint16(0)
		s.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			if err != nil || h.Index != spare || h.Type != wire.TypeTest || d.From.Addr() != a.Public {
				return true
			}
			// The first call leaves just before the primary moves. Later ones from other ports are detours.
			switch port := a.Peer(b).LocalPort; {
			case d.From.Port() == port:
			case port == sim.ListenPort && firstFrom == 0:
				firstFrom = d.From.Port()
			default:
				return true
			}
			calls++
			return calls > lost
		}
		s.run(100 * ms)
		calls = 0
		out, back := s.links(a, b)
		out.Dead, back.Dead = true, true
		s.run(1800 * ms)
		s.want(calls > lost && calls <= lost+2, "%d tests of the spare, of which %d were lost", calls, lost)
		s.want(firstFrom == a.Peer(b).LocalPort, "the first came from port %d, and the primary is on %d", firstFrom, a.Peer(b).LocalPort)
	})
}

func TestPathThatDiedWhileIdle(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		for _, f := range s.talk(a, b) {
			f.Stop()
		}
		s.run(time.Minute)
		out, back := s.links(a, b)
		out.Dead, back.Dead = true, true
		s.resume(tcpRetry, []*sim.Flow{s.AddFlow(a, b, 200*ms, 100)})
	})
}

// The hub learns of the dead path from the one tunnel that is in use.
func TestIdleNebulaPeersAreLedOffADeadPath(t *testing.T) {
	for name, busy := range map[string]int{"Nebula is busy": 0, "laneway is busy": 1} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				hub, clients := s.hub(100, config.OpenOnDemand)
				s.AddFlow(clients[busy], hub, 20*ms, 200)
				s.AddFlow(hub, clients[busy], 20*ms, 200)
				s.run(second)
				_, back := s.links(hub, clients[busy])
				back.Dead = true
				s.run(s.upTo(2 * second))
				var pulls []*sim.Pull
				for _, h := range clients {
					if h.Nebula {
						pulls = append(pulls, s.AddPull(h, hub, 1, second))
					}
				}
				s.run(5 * second)
				s.allDone(pulls)
			})
		})
	}
}

// A late answer makes the hub take its silent peers for a queue.
func TestRollCallOutlastsALateAnswer(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, clients := s.hub(300, config.OpenOnDemand)
		busy, slow := clients[0], clients[2]
		s.AddFlow(hub, busy, 20*ms, 200)
		s.AddFlow(hub, slow, 20*ms, 200)
		s.run(second)
		_, dead := s.links(hub, busy)
		dead.Dead = true
		slow.Pause(500 * ms)
		s.run(15 * second)
		for _, h := range clients {
			if _, back := s.links(hub, h); h.Nebula && back == dead {
				t.Errorf("%s is still on the dead path", h.Name)
			}
		}
	})
}

func TestIdleTunnelReturnsToTheListenPortFromALossyPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		_, back := s.links(a, b)
		flows[3].Stop()
		flows[4].Stop()
		back.Loss = 0.2
		s.run(5 * second)
		back.Loss = 0
		s.run(time.Minute)
		s.want(a.Peer(b).LocalPort != sim.ListenPort, "a tunnel in use is on the path that was lossy")
		for _, f := range flows {
			f.Stop()
		}
		s.run(time.Minute + second)
		s.want(a.Peer(b).LocalPort == sim.ListenPort, "an idle tunnel is on port %d", a.Peer(b).LocalPort)
	})
}

// All that comes back is the replies to tests.
func TestLightLossMovesNoOneWayFlow(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.01})
		for _, f := range s.talk(a, b)[1:] {
			f.Stop()
		}
		s.run(5 * time.Minute)
		s.want(a.Stats().Counters.PortMoves == 0, "%d moves", a.Stats().Counters.PortMoves)
	})
}

// On a long path each test is repeated before its answer can come.
func TestRoundTripFallsAgainOnALongPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 50 * ms})
		s.talk(a, b)
		for i := range 50 {
			s.Net.SetAll(sim.Link{Delay: 50*ms + time.Duration(min(i, 49-i))*10*ms})
			s.run(300 * ms)
		}
		s.run(5 * second)
		s.want(a.Peer(b).RTT >= 100*ms && a.Peer(b).RTT < 110*ms, "the round trip reads %v", a.Peer(b).RTT)
	})
}

func TestLanesSurviveBadPaths(t *testing.T) {
	for name, spoil := range map[string]func(links []sim.Link){
		"seven of eight die": func(links []sim.Link) {
			for i := range 7 {
				links[i].Dead = true
			}
		},
		"half drop large packets": func(links []sim.Link) {
			for i := range 4 {
				links[i].MaxSize = 600
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				flows := s.talk(a, b)
				spoil(s.Net.Links)
				s.run(10 * second)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

func TestHealthyPathsCauseNoMoves(t *testing.T) {
	for name, link := range map[string]sim.Link{
		"1% loss":        {Delay: ms, Loss: 0.01},
		"150 ms":         {Delay: 75 * ms},
		"150 ms, lossy":  {Delay: 75 * ms, Loss: 0.01},
		"saturated":      {Delay: ms, Rate: 2e6, Queue: 50 * ms},
		"deep queue":     {Delay: ms, Rate: 2e6, Queue: 400 * ms},
		"swapped, twice": {Delay: ms, Reorder: 0.01, Duplicate: 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(link)
				s.talk(a, b)
				s.run(time.Minute)
				moves := a.Stats().Counters.PortMoves + b.Stats().Counters.Roams
				s.want(moves == 0 && handshakes(a, b) == 1, "%d moves and %d handshakes", moves, handshakes(a, b))
			})
		})
	}
}

// Nebula 1.9.6 and older answer each duplicate with a recv_error.
func TestRecvErrorsForDuplicatesCauseNoHandshakes(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.01})
		s.talk(a, b)
		recvError := wire.Header{Type: wire.TypeRecvError, Index: a.Peer(b).RemoteIndex}.Append(nil)
		for range 2000 {
			s.Net.Send(sim.Datagram{From: b.Listen(), To: a.Listen(), Data: recvError})
			s.run(5 * ms)
		}
		s.want(handshakes(a, b) == 1, "%d handshakes", handshakes(a, b))
		s.want(a.Stats().Counters.Tx.TestRequest < 150, "%d tests in 13 s", a.Stats().Counters.Tx.TestRequest)
	})
}
