package sim_test

import (
	"fmt"
	"testing"
	"time"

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

// stall keeps each host off its cores now and then, for up to a quarter of a second.
func (s scene) stall(span time.Duration) {
	for end := s.Now().Add(span); s.Now() < end; {
		h, d := s.Hosts()[s.Rand.IntN(2)], time.Duration(50+s.Rand.IntN(200))*ms
		s.run(time.Duration(s.Rand.IntN(300)) * ms)
		if s.Rand.IntN(2) == 0 {
			h.Pause(d)
		} else {
			h.Freeze(d)
		}
		s.run(d)
	}
}

func TestStallsTakeNoMoreNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = []sim.Link{{Rate: 30e6, Delay: 5 * ms, Queue: 20 * ms}}
		_, sessions := s.download(4, config.OpenOnDemand)
		s.stall(20 * second)
		s.want(len(sessions) <= 24, "the download took %d of the NAT's sessions", len(sessions))
	})
}

func TestStallsOfHalfASecondTakeNoMoreNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = []sim.Link{{Rate: 30e6, Delay: 5 * ms, Queue: 20 * ms}}
		_, sessions := s.download(4, config.OpenOnDemand)
		for range 4 {
			s.run(time.Duration(1000+s.Rand.IntN(900)) * ms)
			s.Hosts()[0].Pause(500 * ms)
		}
		s.run(2 * second)
		s.want(len(sessions) <= 24, "the download took %d of the NAT's sessions", len(sessions))
	})
}

// Its flows are many enough for more lanes, but no path holds them back.
func TestAModestLoadOpensNoMoreLanes(t *testing.T) {
	for name, trouble := range map[string]func(scene){
		"stalls": func(s scene) { s.stall(5 * second) },
		"a spell of loss": func(s scene) {
			s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.5})
			s.run(100 * ms)
			s.Net.SetAll(sim.Link{Delay: ms})
		},
		"dead paths": func(s scene) {
			for i := range s.Net.Links[1:] {
				s.Net.Links[1+i].Dead = true
			}
		},
		"a lossy path": func(s scene) { s.Net.Links[0].Loss = 0.3 },
	} {
		for _, jitter := range []time.Duration{0, ms} {
			t.Run(fmt.Sprint(name, "/jitter=", jitter), func(t *testing.T) {
				eachSeed(t, func(s scene) { s.check(s.modestLoad(jitter, trouble)) })
			})
		}
	}
}

// A change to path control redraws these seeds.
func TestStalledHostsNeverOpenMoreLanes(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{14, 32} {
		s := newScene(t, seed)
		s.check(s.modestLoad(ms, func(s scene) { s.stall(5 * second) }))
	}
}

// modestLoad returns an error unless the usual lanes are up after the trouble.
func (s scene) modestLoad(jitter time.Duration, trouble func(scene)) error {
	s.Net.SetAll(sim.Link{Delay: ms, Jitter: jitter})
	a, b := s.AddHost("a"), s.AddHost("b")
	a.Knows(b)
	s.startAll()
	for range 16 {
		s.AddFlow(a, b, 2*ms, 1200)
	}
	s.run(second)
	trouble(s)
	s.run(4 * second)
	if n := a.LanesUp(b); n != 8 {
		return fmt.Errorf("%d lanes are up", n)
	}
	return nil
}
