package lanes_test

import (
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

var sound = sim.Link{Delay: ms}

func setCount(h *sim.Host, n int) { h.Config.Lanes.Count, h.Config.Lanes.CountSet = n, true }

func TestLanesOpenForEitherEndAndCloseWhenIdle(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		setCount(s.a, 64)
		setCount(s.b, 20)
		s.start()
		for _, ends := range [][2]*sim.Host{{s.a, s.b}, {s.b, s.a}} {
			s.w.Run(40 * second)
			s.expectLanes(0)
			flow := s.steady(ends[0], ends[1], 1, ms)[0]
			s.w.Run(300 * ms)
			s.expectLanes(20)
			flow.Stop()
			if s.w.Run(second); flow.Lost() != 0 {
				s.Errorf("%d packets were lost", flow.Lost())
			}
		}
	})
}

func TestLanesOpenThroughLossCopiesAndNarrowPaths(t *testing.T) {
	for _, link := range []sim.Link{{Delay: ms, Loss: 0.2, Duplicate: 0.5, Reorder: 0.5}, {Delay: ms, MaxSize: 600}} {
		eachSeed(t, 8, link, func(s scene) {
			setCount(s.a, 24)
			setCount(s.b, 24)
			s.startAlways()
			s.w.Run(30 * second)
			s.expectLanes(24)
		})
	}
}

func TestFewerLanesLeaveNoneBehindWhenTheHelloIsLate(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.startAlways()
		s.w.Run(second)
		s.lose(s.a, &wire.Hello{}, 20*ms)
		setCount(s.a, 3)
		s.a.Reload()
		s.w.Run(2 * second)
		s.expectLanes(3)
	})
}

func TestRequestForMoreLanesThanThePeerNowAllows(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.startAlways()
		s.w.Until(second, ms/10, func() bool { return s.a.Stats().Lanes.PendingHandshakes > 0 })
		setCount(s.b, 3)
		s.b.Reload()
		s.w.Run(2 * second)
		s.expectLanes(3)
	})
}

func TestTunnelClosedAtAnyStepOfALaneHandshakeLeavesNothing(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		for delay := time.Duration(0); delay < 6*ms; delay += ms / 10 {
			s.startAlways()
			s.w.Until(second, ms/20, func() bool { return s.b.Stats().Lanes.Links > 0 })
			s.w.Run(delay)
			ends := []*sim.Host{s.a, s.b}
			s.w.Rand.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
			ends[0].Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.ClosePeer(ends[1].Addr, now)) })
			s.w.Run(30 * second)
			if err := errors.Join(s.a.Empty(), s.b.Empty()); err != nil {
				s.Fatalf("closed by %s after %v: %v", ends[0].Name, delay, err)
			}
		}
	})
}

func TestOldTunnelsLanesDrainBeforeTheyClose(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		// Only listen.port's own pair is quick, so a Hello overtakes the lanes' last packets.
		for i := range s.w.Net.Links {
			s.w.Net.Links[i].Delay = 40 * ms
		}
		s.w.Net.Links[s.w.Net.LinkOf(s.a.Listen(), s.b.Listen())].Delay = ms
		s.w.Net.Links[s.w.Net.LinkOf(s.b.Listen(), s.a.Listen())].Delay = ms
		s.start()
		s.w.Run(second)
		flows := append(s.steady(s.a, s.b, 4, 2*ms), s.steady(s.b, s.a, 4, 2*ms)...)
		s.w.Run(400 * ms)
		old := s.a.Peer(s.b).LocalIndex
		s.a.Reissue(func(*pkitest.Host) {})
		s.a.Reload()
		if s.w.Run(8 * second); s.a.Peer(s.b).LocalIndex == old {
			s.Fatal("the tunnel was not replaced")
		}
		for _, f := range flows {
			f.Stop()
		}
		s.w.Run(second)
		for _, f := range flows {
			if f.Lost() != 0 {
				s.Errorf("%s lost %d packets", f.From.Name, f.Lost())
			}
		}
	})
}

// void is a network in which nothing arrives.
type void struct{}

func (void) Send(plane.Path, []plane.GSOBatch) int { return 0 }
func (void) Deliver([][]byte) error                { return nil }
func (void) Now() mono.Time                        { return mono.Start }

// alone returns a Manager with two tunnels into the void: one that it began, and one that it answered.
func alone(t *testing.T) (*lanes.Manager, [2]*plane.Tunnel) {
	p := plane.New(plane.Config{NewIO: func() plane.IO { return void{} }, Alarm: func(mono.Time) {}})
	m := lanes.New(p, lanes.Options{
		Settings: lanes.Settings{
			Count: 8, Limit: 8, Always: true,
			MTU: func([]netip.Addr) int { return 1300 }, Allows: func([]netip.Addr, netip.Addr) bool { return true },
		},
		Ports: []uint16{4242, 61000, 61001}, Budget: new(path.Budget), Remotes: func(*plane.Tunnel) []netip.AddrPort { return nil },
		Rand: mathrand.New(mathrand.NewPCG(1, 2)), Entropy: rand.Reader, Log: slog.New(slog.DiscardHandler),
		Submit: func(int, func() func(mono.Time)) bool { return false },
	})
	var tunnels [2]*plane.Tunnel
	for i := range tunnels {
		addr := netip.AddrFrom4([4]byte{192, 0, 2, byte(i)})
		tunnel, err := p.AddTunnel(plane.TunnelSpec{
			LocalIndex: wire.Index(1 + i), Initiator: i == 0, Addrs: []netip.Addr{addr},
			Path: plane.Path{Addr: netip.AddrPortFrom(addr, 4242)}, Offer: m.Offer(),
		}, mono.Start)
		if err != nil {
			t.Fatal(err)
		}
		p.SetPrimary(tunnel, mono.Start)
		m.Add(tunnel, nil, lanes.Peer{Name: "peer", Record: new(path.Record)}, 0, mono.Start)
		tunnels[i] = tunnel
	}
	return m, tunnels
}

func runUntil(m *lanes.Manager, end mono.Time) {
	for m.Deadline() <= end {
		m.Tick(m.Deadline())
	}
}

func TestSuspectMayRemoveItsTunnel(t *testing.T) {
	m, tunnels := alone(t)
	m.Check(tunnels[0], mono.Start)
	pings, answers := 0, 0
	for now := mono.Start; m.Stats().Links == 2; now = now.Add(5 * ms) {
		pings++
		m.Ping(tunnels[0], now, func([]lanes.PingResult) { answers++ })
		m.Tick(now)
		for _, e := range m.TakeEvents() {
			if e.Kind == lanes.EventSuspect {
				m.Remove(e.Tunnel)
			}
		}
	}
	if runUntil(m, mono.Start.Add(time.Minute)); answers != pings {
		t.Errorf("%d pings had %d answers", pings, answers)
	}
}

// FuzzManager plays a peer that holds the keys and follows no rule. Its script
// is records of a pause in milliseconds, a length and a message.
func FuzzManager(f *testing.F) {
	var script []byte
	for _, msg := range []wire.LaneMessage{
		&wire.Hello{Serial: 1, Heard: 1, Ask: true, Want: 8, Lanes: 8, Port: 1},
		&wire.Probe{ID: 1, Urgent: true},
		&wire.Report{Progress: []wire.Progress{{Reached: 1, Count: 9}}, Echoes: []wire.Echo{{ID: 1, Arrived: -1}}},
		&wire.LaneHandshake{Attempt: 1, Messages: [][]byte{make([]byte, 57)}},
		&wire.Probe{ID: 2, Report: &wire.Report{Echoes: []wire.Echo{{ID: 2}}}},
		&wire.Summary{Lost: 1, Lanes: []wire.LaneSummary{{Lost: 1}}},
		&wire.Punch{Ports: []uint16{0, 1}},
	} {
		b := msg.Append(nil)
		script = append(append(script, 100, byte(len(b))), b...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		m, tunnels := alone(t)
		now := mono.Start
		for len(script) >= 2 {
			end := min(len(script), 2+int(script[1]))
			now = now.Add(time.Duration(script[0]) * ms)
			runUntil(m, now)
			for _, tunnel := range tunnels {
				from := plane.Path{Port: int(script[0] % 3), Addr: tunnel.Path().Addr}
				m.Handle(plane.Event{Kind: plane.EventLaneControl, Tunnel: tunnel, From: from, Body: script[2:end]}, now)
			}
			script = script[end:]
		}
		runUntil(m, now.Add(second))
		m.Remove(tunnels[0])
		if m.Remove(tunnels[1]); m.Stats().Links != 0 || m.Deadline() != mono.Never {
			t.Errorf("something remains: %+v", m.Stats())
		}
	})
}

// isHello goes by the length. One names a port less if its order takes in the listen port.
func isHello(d sim.Datagram) bool {
	length := wire.Overhead + 8 + len((&wire.Hello{SearchPorts: make([]uint16, 16), Reflection: wire.Reflection{Seen: d.To}}).Append(nil))
	h, err := wire.ParseHeader(d.Data)
	return err == nil && h.Type == wire.TypeLaneControl && (len(d.Data) == length || len(d.Data) == length-2)
}

// hellos counts those that each host sends from now on.
func (s scene) hellos() map[netip.Addr]int {
	sent := map[netip.Addr]int{}
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if isHello(d) {
			sent[d.From.Addr()]++
		}
		return true
	}
	return sent
}

func TestFirstHelloAlreadyWantsLanes(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.b.JobTime = 20 * ms
		sent := 0
		s.w.Net.Tap = func(d sim.Datagram) bool {
			if !isHello(d) || d.From.Addr() != s.a.Public {
				return true
			}
			sent++
			return sent == 1
		}
		s.startAlways()
		s.w.Run(35 * ms) // before the lanes are open
		if why := s.b.Peer(s.a).Lanes.WhyNoLanes; why != "lanes are being opened" {
			s.Errorf("after the first Hello, the responder says %q", why)
		}
	})
}

func TestInitiatorSendsOneHelloAndOneAnswer(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.b.JobTime = 20 * ms
		sent := s.hellos()
		s.startAlways()
		s.w.Run(35 * ms) // before the lanes are open
		if n := sent[s.a.Public]; n != 2 {
			s.Errorf("the initiator sent %d Hellos, want its own and one answer", n)
		}
	})
}

func TestHellosThatWaitedAreAnsweredTogether(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.startAlways()
		s.w.Run(2 * second)
		sent := s.hellos()
		s.b.Pause(3 * second)
		setCount(s.a, 3)
		s.a.Reload()
		s.w.Run(3*second + ms/2)
		// Each repeat also takes a new path, and is answered there.
		if asks, answers := sent[s.a.Public], sent[s.b.Public]; asks < 5 || answers == 0 || answers > asks/2+2 {
			s.Errorf("%d Hellos brought %d", asks, answers)
		}
	})
}
