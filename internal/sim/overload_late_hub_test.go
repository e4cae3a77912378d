package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestCallerHardlySearchesWhileARestartedHubKeepsItWaiting(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		s.startAll()
		s.greet(caller, hub)
		hub.JobTime = 4 * second
		hub.Start()
		probes := s.record(wire.TypeLaneControl)
		flow := s.AddFlow(caller, hub, second, 100)
		s.run(hub.JobTime)
		s.want(len(*probes) <= 8, "%d probes went to the hub", len(*probes))
		s.resume(2*second, []*sim.Flow{flow})
	})
}

func TestNewTunnelAllowsForAHubThatKeptItWaiting(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		hub.JobTime = second
		s.startAll()
		searched := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeHandshake && h.Counter == 2 {
				s.After(0, func() { hub.Pause(600 * ms) })
			} else if h.Type == wire.TypeLaneControl && d.From.Addr() == caller.Public && d.From != caller.Listen() {
				searched++
			}
			return true
		}
		flow := s.AddFlow(caller, hub, second, 100)
		s.run(2*second + 100*ms)
		s.want(searched == 0 && flow.Lost() == 0, "%d probes took other paths, and %d packets were lost", searched, flow.Lost())
	})
}

// swampHub has the hub run for a moment in each 600 ms.
func (c crowd) swampHub() {
	for i := range 30 {
		c.After(time.Duration(i)*600*ms, func() { c.hub.Pause(595 * ms) })
	}
	c.run(5 * second)
}

// Its queue of control messages overflows, which is no reason to look for other paths.
func TestSwampedServerIsSearchedForSparingly(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 100
		c, _ := s.pingedServer(peers)
		c.swampHub()
		sent := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.To.Addr() != c.hub.Public {
				return true
			} else if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeLaneControl {
				sent++
			}
			return s.Rand.IntN(3) == 0
		}
		s.run(6 * second)
		s.want(sent < 95*peers, "each peer sent %d control datagrams", sent/peers)
	})
}

func TestPairAllowsForItsLateRelay(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		c := crowd{scene: s, hub: hub}
		for i := range 100 {
			h := s.AddHost(fmt.Sprint("h", i))
			h.Knows(hub)
			s.After(time.Duration(i+1)*10*ms, func() { s.AddFlow(h, hub, second, 100) })
		}
		s.startAll()
		a.Stop()
		c.swampHub()
		a.Start()
		frames := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); isFrame(h) && d.From.Addr() == a.Public {
				frames++
			}
			return true
		}
		flow := s.AddFlow(a, b, second, 100)
		s.run(10 * second)
		s.want(frames < 40 && flow.Lost() <= 2, "the caller sent %d frames, and lost %d packets", frames, flow.Lost())
	})
}

func TestRelayedHostIsSoonFoundThoughItsFirstUpdatesAreLost(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			return h.Type != wire.TypeLighthouse || d.To.Addr() != hub.Public || s.Elapsed() > second
		}
		s.startAll()
		s.run(2 * second)
		s.resume(second, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
	})
}

// Such a hub asks for reports to be delayed. One that leaves late must not call for another at the next ping.
func TestLateReportsDoNotBreedMore(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 200
		c, _ := s.pingedServer(peers)
		c.pauseHubOften(400 * ms)
		s.run(4 * second)
		rate := s.controlRate(5 * second)
		s.Logf("%d a second", rate)
		s.want(rate < 2*peers, "%d control datagrams a second", rate)
	})
}

func TestCallerSendsNoTestsOrCopiesWhileARestartedHubKeepsItWaiting(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		s.startAll()
		s.greet(caller, hub)
		hub.JobTime = 4 * second
		hub.Start()
		flow := s.AddFlow(caller, hub, 100*ms, 100)
		s.run(second)
		heard := s.heard(hub)
		s.run(2500 * ms)
		s.want(heard[wire.TypeTest] == 0 && heard[wire.TypeHandshake] <= 3, "the hub was sent %d tests and %d handshakes", heard[wire.TypeTest], heard[wire.TypeHandshake])
		s.run(500 * ms)
		s.resume(2*second, []*sim.Flow{flow})
	})
}

func TestQueriesThatWaitedForALighthouseLeaveOnce(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, a, b := s.AddHost("lighthouse"), s.AddHost("a"), s.AddHost("b")
		a.UseLighthouse(beacon)
		b.UseLighthouse(beacon)
		beacon.JobTime = 4 * second
		s.startAll()
		s.AddFlow(a, b, second, 100)
		s.run(beacon.JobTime - 100*ms)
		heard := s.heard(beacon)
		s.run(120 * ms)
		s.want(heard[wire.TypeLighthouse] == 3, "two updates and a query took %d messages", heard[wire.TypeLighthouse])
	})
}

func TestCrowdThatStartedTogetherSpreadsItsUpdates(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 400
		beacon := s.AddHost("lighthouse")
		for i := range peers {
			s.AddHost(fmt.Sprint("h", i)).UseLighthouse(beacon)
		}
		s.startAll()
		s.run(5*second + 500*ms)
		most, all := 0, 0
		for range 10 {
			heard := s.heard(beacon)
			s.run(second)
			most, all = max(most, heard[wire.TypeLighthouse]), all+heard[wire.TypeLighthouse]
		}
		s.want(all == peers && most < peers/3, "%d updates came in one interval, and %d of them in one second", all, most)
	})
}

func TestDataWaitsForTheNewTunnelOnceARestartedHubHasSaidLater(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, caller := s.AddHost("hub"), s.AddHost("caller")
		caller.Knows(hub)
		s.startAll()
		s.greet(caller, hub)
		hub.JobTime = 2500 * ms
		hub.Start()
		flow := s.AddFlow(caller, hub, second, 100)
		s.run(3900 * ms)
		s.want(flow.Sent > 2 && flow.Lost() == 1, "%d of %d packets were lost, and only the first need be", flow.Lost(), flow.Sent)
	})
}
