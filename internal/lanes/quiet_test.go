package lanes_test

import (
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// control counts the lane control datagrams that both hosts send during a span.
func (s scene) control(span time.Duration) (n int) {
	tap := s.w.Net.Tap
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == wire.TypeLaneControl {
			n++
		}
		return tap == nil || tap(d)
	}
	s.w.Run(span)
	s.w.Net.Tap = tap
	return n
}

func TestPingCostsNoReport(t *testing.T) {
	for _, delay := range []time.Duration{ms / 2, 40 * ms} {
		eachSeed(t, 8, sim.Link{Delay: delay}, func(s scene) {
			s.start()
			s.w.Run(second)
			pings := s.w.AddCalls(s.a, s.b, second, sim.Route{})
			s.w.Run(3*second + second/2)
			if n := s.control(20 * second); n != 0 || len(pings.Times) != 24 {
				s.Errorf("%d answered pings cost %d control datagrams", len(pings.Times), n)
			}
		})
	}
}

func TestLinkGoesQuietAfterTransfers(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms, Loss: 0.02}, func(s scene) {
		s.start()
		flows := s.steady(s.a, s.b, 4, ms)
		s.w.Run(second)
		for _, f := range flows {
			f.Stop()
		}
		s.w.Run(45 * second)
		if n := s.control(time.Minute); n != 0 {
			s.Errorf("an idle link sent %d control datagrams", n)
		}
	})
}

// One lost packet begins a test for loss, and the peer is gone before that can end.
func TestSuspectedPathToASilentPeerGoesQuiet(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.start()
		s.w.Run(second)
		s.w.Net.SetAll(sim.Link{Dead: true})
		flow := s.w.AddFlow(s.a, s.b, time.Hour, 100)
		s.w.Run(2 * ms)
		s.w.Net.SetAll(sound)
		flow.Send()
		s.w.Run(60 * ms)
		s.b.Kill()
		s.w.Run(8 * second)
		if n := s.control(2 * second); n > 2 {
			s.Errorf("%d control datagrams went to a peer that has long been silent", n)
		}
	})
}

// A hub's budget is small, and other peers' handshakes need it.
func TestSearchThatNoFlowWaitsForBacksOff(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.w.Net.Tap = func(d sim.Datagram) bool { return d.From.Port() == sim.ListenPort && d.To.Port() == sim.ListenPort }
		s.startAlways()
		s.w.Run(3 * time.Minute)
		if n := s.control(time.Minute); n > 600 || s.status().Lanes[0].State != lanes.StateDown {
			s.Errorf("%d control datagrams a minute looked for lanes that are %s", n, s.status().Lanes[0].State)
		}
		s.w.Net.Tap = nil
		s.steady(s.a, s.b, 2, ms)
		if s.w.Run(2 * second); s.a.LanesUp(s.b) != 8 {
			s.Errorf("%d lanes are up for new transfers", s.a.LanesUp(s.b))
		}
	})
}

func TestQueueIsNotShownOnceItsTransfersHaveEnded(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms / 2, Rate: pathRate, Queue: 50 * ms}, func(s scene) {
		s.start()
		s.w.AddFlow(s.a, s.b, 100*ms, 100)
		transfer := s.transfers(1)[0]
		if _, ok := s.w.Until(10*second, 10*ms, func() bool { return s.status().Base.Full }); !ok {
			s.Error("the queue is not shown")
		}
		transfer.Sender.Close()
		s.w.Run(6 * second)
		if base := s.status().Base; base.Full || base.Queue > 0 {
			s.Errorf("an empty path is shown as full, with a queue of %v", base.Queue)
		}
	})
}

// Thousands of a hub's tunnels fail over together, and each wake-up costs it tens of microseconds.
func TestLightTunnelSleepsSoonAfterAFailover(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.start()
		calls := s.w.AddCalls(s.a, s.b, second, sim.Route{})
		s.w.Run(3*second - 100*ms)
		s.w.Net.Tap = func(d sim.Datagram) bool { return d.From != s.a.Listen() }
		s.w.Run(400 * ms)
		deadlines := map[mono.Time]bool{}
		for range 600 {
			s.a.Do(func(m *mesh.Mesh, _ mono.Time) { deadlines[m.Deadline()] = true })
			s.w.Run(ms)
		}
		if len(deadlines) > 8 || calls.Requests.Lost() > 0 {
			s.Errorf("%d wake-ups followed, and %d requests were lost", len(deadlines), calls.Requests.Lost())
		}
		if s.w.Run(3 * second); s.status().TxLost == 0 {
			s.Error("the datagram that the dead path took was not counted")
		}
	})
}
