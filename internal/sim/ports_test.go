package sim_test

import (
	"testing"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// Slow start overflows the queue just as the lanes' paths are tried, and a full queue drops long datagrams first.
func TestLostFullSizeProbesTakeNoNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = []sim.Link{{Rate: 30e6, Delay: 5 * ms, Queue: 20 * ms}}
		_, sessions := s.download(4, config.OpenOnDemand)
		server, client, until := s.Hosts()[0], s.Hosts()[1], s.Now().Add(500*ms)
		count := s.Net.Tap
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			atRisk := h.Type == wire.TypeLaneControl && len(d.Data) > 1000 && d.From.Addr() == server.Public && s.Now() < until
			return count(d) && (!atRisk || s.Rand.IntN(4) == 0)
		}
		s.run(5 * second)
		s.want(server.LanesUp(client) == 8 && len(sessions) <= 24, "%d lanes took %d of the NAT's sessions", server.LanesUp(client), len(sessions))
	})
}

// Each time that reports are late, the client looks for another path.
func TestFalseAlarmsTakeNoMoreNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = []sim.Link{{Rate: 30e6, Delay: 5 * ms, Queue: 20 * ms}}
		_, sessions := s.download(4, config.OpenOnDemand)
		for range 30 {
			s.run(second / 2)
			s.Hosts()[0].Pause(60 * ms)
		}
		s.want(len(sessions) <= 24, "the download took %d of the NAT's sessions", len(sessions))
	})
}

// One path of eight takes only about 16 of a host's ports to the peer's listen port.
func TestManyLanesFindTheLastPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		const lanes = 24
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		for _, h := range s.Hosts() {
			h.Config.Lanes.Count, h.Config.Lanes.CountSet = lanes, true
		}
		s.startAll()
		for range lanes {
			s.AddFlow(a, b, 2*ms, 1200)
			s.AddFlow(b, a, 20*ms, 40)
		}
		s.run(second)
		for i := range s.Net.Links[1:] {
			s.Net.Links[1+i].Dead = true
		}
		s.run(15 * second)
		s.want(a.LanesUp(b) == lanes && b.LanesUp(a) == lanes, "%d and %d of %d lanes are up", a.LanesUp(b), b.LanesUp(a), lanes)
	})
}
