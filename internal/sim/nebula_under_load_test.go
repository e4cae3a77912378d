package sim_test

import (
	"testing"
	"time"

	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// pullFromNebula fills the one path that b, a Nebula, has to a with 16 transfers, and returns their longest stall since its last call.
func (s scene) pullFromNebula(a, b *sim.Host) (stall func() time.Duration) {
	s.Net.Links = make([]sim.Link, 64)
	s.Net.SetAll(sim.Link{Delay: ms, Rate: 20e6, Queue: 30 * ms, Jitter: ms})
	s.startAll()
	var transfers []*sim.Transfer
	for range 16 {
		transfers = append(transfers, s.AddTransfer(b, a, sim.TransferOptions{}))
	}
	s.run(10 * second) // in which those that lost their first packets catch up
	stall = func() (worst time.Duration) {
		for _, t := range transfers {
			worst = max(worst, t.Stall())
		}
		return worst
	}
	stall()
	return stall
}

func TestTransfersFromNebulaLeaveEachFaultyPathInTime(t *testing.T) {
	for name, loss := range map[string]float64{"dead": 1, "lossy": 0.3} {
		for _, way := range []string{"there", "back", "both"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				withPair(t, true, func(s scene, a, b *sim.Host) {
					stall, stalls := s.pullFromNebula(a, b), 0
					for fault := range 12 {
						taken := func() []*sim.Link {
							out, back := s.links(a, b)
							return map[string][]*sim.Link{"there": {out}, "back": {back}, "both": {out, back}}[way]
						}
						degraded := taken()
						for _, l := range degraded {
							l.Loss = loss
						}
						took, ok := s.Until(promise, 10*ms, func() bool { return taken()[0].Loss == 0 })
						s.want(ok, "fault %d was not left", fault)
						s.run(4*second - took)
						for _, l := range degraded {
							l.Loss = 0
						}
						s.run(s.upTo(second))
						worst := stall()
						if worst > promise {
							stalls++
						}
						s.Logf("left in %v, with a stall of %v", took, worst)
					}
					// The transfers refill the new path's queue at once, and that can take three retries in a row.
					s.want(stalls <= 3, "%d faults stalled a transfer for over %v", stalls, promise)
				})
			})
		}
	}
}

// The transfers refill the new path's queue at once, where TCP's lone retries are easily lost.
func TestTransfersToNebulaOutliveFaultyPaths(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		stall := s.pullFromNebula(b, a)
		for fault := range 24 {
			out, _ := s.links(a, b)
			out.Loss = []float64{1, 0.3}[fault%2]
			s.run(6 * second)
			out.Loss = 0
			worst := stall()
			s.want(worst <= promise, "fault %d stalled a transfer for %v", fault, worst)
		}
	})
}

// The queue that the transfers fill is no excuse for what the other direction loses.
func TestTransfersToNebulaLeaveALossyWayBack(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		stall := s.pullFromNebula(b, a)
		_, back := s.links(a, b)
		back.Loss = 0.3
		took, ok := s.Until(promise, 10*ms, func() bool { _, taken := s.links(a, b); return taken != back })
		s.want(ok, "the tunnel is still on the lossy path")
		s.Logf("left in %v, with a stall of %v", took, stall())
	})
}

func TestTransfersThatFillAPathToNebulaMoveNothing(t *testing.T) {
	for name, toNebula := range map[string]bool{"to": true, "from": false} {
		t.Run(name, func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				if toNebula {
					s.pullFromNebula(b, a)
				} else {
					s.pullFromNebula(a, b)
				}
				s.run(30 * second)
				s.want(a.Stats().Counters.PortMoves == 0, "the moves were %+v", a.Peer(b).Moves)
				s.Logf("%d tests", a.Stats().Counters.Tx.TestRequest)
			})
		})
	}
}

func portMoves(hosts []*sim.Host) (n uint64) {
	for _, h := range hosts {
		n += h.Stats().Counters.PortMoves
	}
	return n
}

// The server's one queue overflows on every path alike, and drops most tests.
func TestOverloadedServerMovesFewNebulaTunnels(t *testing.T) {
	for name, nebulaServes := range map[string]bool{"Nebula serves": true, "Nebulas pull": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				c := s.crowd(100, func(h *sim.Host, isHub bool) { h.Nebula = isHub == nebulaServes })
				server, clients := c.hub, c.peers
				c.meet()
				s.run(3 * second)
				server.Machine = &sim.Machine{Cost: 100 * time.Microsecond, Queue: 50 * ms}
				for _, h := range clients {
					s.AddTransfer(server, h, sim.TransferOptions{})
				}
				made := handshakes(s.Hosts()...)
				s.run(15 * second)
				moves, made := portMoves(s.Hosts()), handshakes(s.Hosts()...)-made
				s.want(moves+made <= 10, "%d moves and %d handshakes", moves, made)
				s.Logf("%d moves, %d handshakes, and %d datagrams", moves, made, server.Machine.Carried)
			})
		})
	}
}

// The hub needs 4.5 s for the key exchanges alone, and its one queue holds up tests and data behind them.
func TestSlowNebulaHubIsSentFewTests(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 300
		c := s.crowd(peers, func(h *sim.Host, isHub bool) { h.Nebula = isHub })
		c.hub.Workers, c.hub.JobTime, c.hub.Machine = 1, 15*ms, &sim.Machine{Cost: 500 * time.Microsecond, Queue: 2 * second}
		c.hub.Start()
		s.run(second)
		heard := s.heard(c.hub)
		took := c.meet()
		s.run(3 * second)
		each := (heard[wire.TypeTest] + heard[wire.TypeLighthouse]) / peers
		const idleProbe = 1
		s.want(took <= 5500*ms && each <= 10+idleProbe, "all met in %v, and each peer sent %d tests and probes", took, each)
		s.Logf("all met in %v, with %d datagrams each: %v", took, each, heard)
	})
}

func TestPausedNebulaHubIsSentLittle(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 100
		c := s.crowd(peers, func(h *sim.Host, isHub bool) { h.Nebula = isHub })
		for _, h := range c.peers {
			s.AddFlow(h, c.hub, second, 100)
			s.run(10 * ms)
		}
		s.run(5 * second)
		heard := s.heard(c.hub)
		c.hub.Pause(3 * second)
		s.run(5 * second)
		each := (heard[wire.TypeHandshake] + heard[wire.TypeTest] + heard[wire.TypeLighthouse]) / peers
		s.want(each <= 40 && portMoves(c.peers) == 0, "%d moves, and %d handshake messages, tests and probes each", portMoves(c.peers), each)
		s.Logf("%d datagrams each: %v", each, heard)
	})
}

// That is what a server which is short of CPU does to its clients' acknowledgements.
func TestShortDataThatIsLostInADeepQueueIsNoNarrowPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		s.AddFlow(a, b, 20*ms, 1200)
		s.AddFlow(b, a, 20*ms, 50)
		s.run(3 * second)
		s.Net.SetAll(sim.Link{Delay: 60 * ms})
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			return h.Type != wire.TypeData || d.From.Addr() != b.Public || s.Rand.IntN(2) == 0
		}
		s.run(10 * second)
		s.want(a.Stats().Counters.PortMoves == 0, "the moves were %+v", a.Peer(b).Moves)
	})
}

// The hub's socket drops most of what comes, on every path, and its callers have lately met dead paths elsewhere.
func TestOverflowingNebulaHubIsSentLittleMoreThanItsData(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers, pings, seconds = 200, 5, 10
		c := s.crowd(peers, func(h *sim.Host, isHub bool) { h.Nebula = isHub })
		for _, h := range c.peers {
			s.AddCalls(h, c.hub, second/pings, sim.Route{})
			s.run(second / pings / peers)
		}
		for i := range s.Net.Links {
			s.Net.Links[i].Dead = true
			s.run(2 * second)
			s.Net.Links[i].Dead = false
		}
		s.run(30 * second)
		moves, heard := portMoves(c.peers), s.heard(c.hub)
		c.hub.Machine = &sim.Machine{Cost: second / (peers * pings * 3 / 2), Queue: 20 * ms}
		s.run(seconds * second)
		probes, moves := heard[wire.TypeHandshake]+heard[wire.TypeTest]+heard[wire.TypeLighthouse], portMoves(c.peers)-moves
		s.want(probes <= peers*pings*seconds*5/4 && moves <= 10, "%d probes beside %d pings, and %d moves", probes, heard[wire.TypeData], moves)
		s.Logf("%d moves; the hub heard %v", moves, heard)
	})
}

// About 100 tunnels search at once, which costs more than the host's budget holds unless their answers refill it.
func TestHubLeadsManyIdleNebulasOffADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.crowd(450, func(h *sim.Host, isHub bool) { h.Nebula = !isHub })
		for _, h := range c.peers {
			s.AddPull(h, c.hub, 5, second)
			s.run(5 * ms)
		}
		for _, h := range c.peers[:20] {
			s.AddCalls(h, c.hub, 20*ms, sim.Route{})
		}
		s.run(20 * second)
		s.Net.Links[0].Dead = true
		s.run(promise)
		left := 0
		for _, h := range c.peers {
			if out, back := s.links(c.hub, h); out.Dead || back.Dead {
				left++
			}
		}
		s.want(left == 0, "%d tunnels are still on the dead path", left)
	})
}

// TCP's timeout is then seconds long, and doubles with each retry that is lost. Others' bursts take long datagrams, and few tests.
func TestTransfersToNebulaResumeAfterAnOutageBesideBursts(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		const outage = 3500 * ms
		s.Net.SetAll(sim.Link{Delay: 2 * ms, Rate: 5e6, Queue: 10 * ms, Policer: true})
		s.startAll()
		var transfers []*sim.Transfer
		for range 4 {
			transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{}))
		}
		s.AddFlow(a, b, 20*ms, 100)
		s.run(5 * second)
		for i := range s.Net.Links {
			s.AddBursts(s.Rand.Uint64(), a.Site, i, 6e6, 50*ms, 200*ms)
			s.Net.Links[i].Dead = true
		}
		s.run(outage)
		for i := range s.Net.Links {
			s.Net.Links[i].Dead = false
		}
		s.run(15 * second)
		for _, tr := range transfers {
			stall := tr.Stall()
			s.want(stall <= outage+promise, "a transfer stalled for %v", stall)
		}
		needless := b.PlaneStats().Drops[plane.DropReplay]
		s.want(needless == 0, "Nebula was sent %d duplicates", needless)
	})
}
