package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// hub starts a host and some clients, every other one Nebula, and lets their tunnels come to rest.
func (s scene) hub(n int, open config.LaneOpen) (hub *sim.Host, clients []*sim.Host) {
	hub = s.AddHost("hub")
	hub.Config.Lanes.Open = open
	hub.Start()
	for i := range n {
		h := s.AddHost(fmt.Sprint("h", i))
		h.Knows(hub)
		h.Nebula = i%2 == 0
		h.Start()
		s.AddPull(h, hub, 1, second)
		clients = append(clients, h)
	}
	s.run(10 * second)
	return hub, clients
}

func (s scene) allDone(pulls []*sim.Pull) {
	s.Helper()
	var worst time.Duration
	for _, p := range pulls {
		worst = max(worst, p.Stall())
	}
	s.want(worst <= promise, "a pull stalled for %v", worst)
	s.want(!slices.ContainsFunc(pulls, func(p *sim.Pull) bool { return !p.Done }), "some pulls have not finished")
}

// Every client asks at once, which takes the hub's machine a third of a second to answer.
func TestBurstLeavesNoLastingQueue(t *testing.T) {
	for name, hubIsNebula := range map[string]bool{"laneway": false, "nebula": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				hub, clients := s.hub(60, config.OpenAlways)
				if hubIsNebula {
					hub.Nebula = true
					hub.Start()
					for _, h := range clients {
						s.AddPull(h, hub, 1, second)
					}
					s.run(15 * second)
				}
				hub.Machine = &sim.Machine{Cost: 400 * time.Microsecond, Queue: 3 * second}
				var pulls []*sim.Pull
				for _, h := range clients {
					pulls = append(pulls, s.AddPull(h, hub, 10, second))
				}
				s.run(5 * second)
				s.allDone(pulls)
				s.want(hub.Machine.Backlog(s.Now()) < 10*ms, "the queue is still %v long", hub.Machine.Backlog(s.Now()))
				s.Logf("the machine carried %d datagrams", hub.Machine.Carried)
				for _, h := range append(clients, hub) {
					s.want(h.Stats().Lanes.Failovers == 0, "%s declared a healthy lane dead", h.Name)
				}
			})
		})
	}
}

// Peers that have gone make a host frugal, which must not cost the others their failover.
func TestFailoverBesideSilentPeers(t *testing.T) {
	for _, dead := range []int{1, 7} {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				hub, clients := s.hub(12, config.OpenOnDemand)
				var flows []*sim.Flow
				for _, h := range clients {
					flows = append(flows, s.AddFlow(hub, h, 20*ms, 200))
				}
				s.run(second)
				const left = 2
				for _, h := range clients[left:] {
					h.Kill()
				}
				s.run(s.upTo(3 * second))
				s.stallsAtMost(100*ms, flows[:left])
				out, _ := s.links(hub, clients[s.Rand.IntN(left)])
				out.Dead = true
				for i := 0; dead > 1 && i < len(s.Net.Links); i++ {
					s.Net.Links[i].Dead = true
				}
				if dead > 1 {
					s.Net.Links[s.Rand.IntN(len(s.Net.Links))].Dead = false
				}
				s.run(5 * second)
				s.stallsAtMost(promise, flows[1:left])
				if dead == 1 {
					s.stallsAtMost(promise, flows[:1])
				}
			})
		})
	}
}

// killPaths kills so many of the paths, beginning with the one between two listen ports.
func (s scene) killPaths(a, b *sim.Host, n int) {
	for i := range n {
		s.Net.Links[(s.Net.LinkOf(a.Listen(), b.Listen())+i)%len(s.Net.Links)].Dead = true
	}
}

func TestReturningPeerIsFoundThoughMostPathsAreDead(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.killPaths(a, b, 7)
		a.Start()
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 200)}
		s.run(10*second + s.upTo(7*second))
		b.Start()
		// The dial under way may have spent its wide rounds, and then the next finds it.
		s.resume(10*second, flows)
	})
}

func TestFirstContactBesideAbsentHosts(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.startAll()
		for i := range 8 {
			absent := s.AddHost(fmt.Sprint("absent", i))
			a.Knows(absent)
			s.AddFlow(a, absent, 100*ms, 100)
		}
		a.Start()
		s.killPaths(a, b, 7)
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 20*ms, 200)})
	})
}

func TestQueueThatHasGoneDoesNotSlowAFailover(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open = config.OpenOnDemand
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 200)}
		s.run(3 * second)
		for i := range 40 {
			s.Net.SetAll(sim.Link{Delay: time.Duration(min(i+1, 40-i)) * 50 * ms})
			s.run(200 * ms)
		}
		s.Net.SetAll(sim.Link{Delay: ms / 2})
		s.run(second)
		flows[0].Stall()
		out, _ := s.links(a, b)
		out.Dead = true
		s.killPaths(a, b, 3)
		s.run(5 * second)
		s.stallsAtMost(promise, flows)
	})
}

func TestOutageDoesNotSlowTheNextFailover(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 200)}
		s.run(3 * second)
		s.Net.SetAll(sim.Link{Dead: true})
		s.run(4 * second)
		s.Net.SetAll(sim.Link{Delay: ms / 2})
		s.run(second)
		flows[0].Stall()
		out, _ := s.links(a, b)
		out.Dead = true
		s.run(3 * second)
		s.stallsAtMost(500*ms, flows)
	})
}

// Each outage is too short to move the tunnel.
func TestFlappingDoesNotSlowTheNextFailover(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 200)}
		s.run(3 * second)
		out, _ := s.links(a, b)
		for range 20 {
			out.Dead = true
			s.run(170 * ms)
			out.Dead = false
			s.run(130 * ms)
		}
		flows[0].Stall()
		out, _ = s.links(a, b)
		out.Dead = true
		s.run(3 * second)
		s.stallsAtMost(550*ms, flows)
	})
}

func TestSmallFilesAreNotOutweighedByProbes(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	hub, clients := s.hub(200, config.OpenAlways)
	const packets = 150
	var pulls []*sim.Pull
	before := hub.Stats().Lanes.ProbeBytes
	s.Net.SetAll(sim.Link{Delay: 5 * ms})
	for _, h := range clients {
		if !h.Nebula {
			pulls = append(pulls, s.AddPull(h, hub, packets, second))
			s.run(20 * ms)
		}
	}
	s.run(second)
	s.allDone(pulls)
	probes, data := hub.Stats().Lanes.ProbeBytes-before, uint64(len(pulls)*packets*1200)
	s.want(probes < data/20, "%d bytes of probes went with %d of data", probes, data)
	s.Logf("%d bytes of probes went with %d of data", probes, data)
}

// Nebula 1.9.6 and older leave a tunnel only at the fourth.
func TestLostTunnelGetsFourRecvErrorsLongAfterAStart(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		s.AddPull(b, a, 1, second)
		s.run(15 * second)
		a.Start()
		s.run(time.Minute)
		sent := s.record(wire.TypeRecvError)
		s.AddFlow(b, a, time.Hour, 100)
		s.run(ms * 3 / 4)
		s.want(len(*sent) == 4, "one packet was answered with %d recv_errors", len(*sent))
	})
}
