package sim_test

import (
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestRelayedPairLeavesAFaultyPathToItsRelay(t *testing.T) {
	for fault, loss := range map[string]float64{"dead": 1, "lossy": 0.3, "narrow": 1, "narrow for frames": 1} {
		for _, hop := range []string{"a to hub", "hub to a", "b to hub", "hub to b"} {
			t.Run(fault+"/"+hop, func(t *testing.T) {
				eachTrio(t, func(s scene, a, b, hub *sim.Host) {
					a.UseRelay(hub)
					b.UseRelay(hub)
					faulty := func(sim.Datagram) bool { return false }
					s.Net.Tap = func(d sim.Datagram) bool {
						return (d.From.Addr() == hub.Public || d.To.Addr() == hub.Public) && !(faulty(d) && s.Rand.Float64() < loss)
					}
					flows := s.meet(a, b, 20*ms)
					s.run(5 * second)
					ends := map[string][2]*sim.Host{"a to hub": {a, hub}, "hub to a": {hub, a}, "b to hub": {b, hub}, "hub to b": {hub, b}}[hop]
					limit, passes, size := 600*ms, 0, 1000
					switch fault {
					case "narrow": // which only a long probe finds, about once a second
						limit, passes = 2*second, 600
					case "narrow for frames": // which passes all of the hop's own packets
						limit, passes, size = 2*second, 1300+wire.Overhead, 1300-28 // less IP and UDP
					}
					if passes > 0 {
						flows = append(flows, s.AddFlow(a, b, 20*ms, size), s.AddFlow(b, a, 20*ms, size))
					}
					faulty = func(d sim.Datagram) bool {
						return d.From == ends[0].Listen() && d.To == ends[1].Listen() && len(d.Data) > passes
					}
					made := handshakes(a, b, hub)
					s.run(promise)
					s.stallsAtMost(limit, flows)
					later := []*sim.Flow{s.AddFlow(a, b, 10*ms, size), s.AddFlow(b, a, 10*ms, size)}
					s.run(second)
					s.nothingLost(later)
					// A move toward Nebula takes long enough for the pair to start testing its own tunnel.
					s.want(hub.Nebula || handshakes(a, b, hub) == made, "%d new handshakes", handshakes(a, b, hub)-made)
				})
			})
		}
	}
}

func TestHopFailsOverThoughItsFramesFitNoPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
		b.Nebula = true
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.UseRelay(hub)
		}
		dead := false
		s.Net.SetAll(sim.Link{Delay: 190 * ms})
		s.Net.Tap = func(d sim.Datagram) bool {
			onPath := d.From == a.Listen() && d.To == hub.Listen() || d.From == hub.Listen() && d.To == a.Listen()
			return (d.From.Addr() == hub.Public || d.To.Addr() == hub.Public) && len(d.Data) <= 1300+wire.Overhead && (!dead || !onPath)
		}
		s.startAll()
		s.run(2 * second)
		short := s.AddFlow(a, b, 20*ms, 100)
		s.run(20 * second)
		short.Stall()
		s.AddFlow(a, b, 20*ms, 1300-28)
		s.run(100 * ms)
		dead = true
		s.run(2 * promise)
		s.stallsAtMost(promise, []*sim.Flow{short})
	})
}

// Frames keep to the tunnel that their way was made on until it is asked for again, which after crossed handshakes may be never.
func TestReplacedTunnelThatCarriesFramesLeavesAFaultyPath(t *testing.T) {
	for name, loses := range map[string]func(scene, sim.Datagram) bool{
		"lossy":  func(s scene, _ sim.Datagram) bool { return s.Rand.Float64() < 0.3 },
		"narrow": func(_ scene, d sim.Datagram) bool { return len(d.Data) > 560 },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
				for _, h := range []*sim.Host{a, b} {
					h.UseLighthouse(hub)
					h.UseRelay(hub)
				}
				asking, faulty := true, false
				s.Net.Tap = func(d sim.Datagram) bool {
					h, _ := wire.ParseHeader(d.Data)
					lost := !asking && h.Type == wire.TypeRelayControl || faulty && d.From == a.Listen() && d.To == hub.Listen() && loses(s, d)
					return (d.From.Addr() == hub.Public || d.To.Addr() == hub.Public) && !lost
				}
				flows := s.meet(a, b, 20*ms)
				old := a.Peer(hub).RemoteIndex
				asking = false
				hub.Reissue(func(*pkitest.Host) {})
				hub.Reload()
				_, replaced := s.Until(time.Minute, 100*ms, func() bool { return a.Peer(hub).RemoteIndex != old })
				s.want(replaced, "the tunnel to the relay was not replaced")
				faulty = true
				s.run(2 * second)
				s.stallsAtMost(tcpRetry, flows)
				later := []*sim.Flow{s.AddFlow(a, b, 10*ms, 1000)}
				s.run(second)
				s.nothingLost(later)
			})
		})
	}
}

// The peer's tests for a direct path still arrive, and each draws us back to the dead way there.
func TestPairStaysOnTheRelayWhenOnlyOneDirectionIsDirect(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, a, b := s.AddHost("hub"), s.AddHost("a"), s.AddHost("b")
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.UseRelay(hub)
		}
		s.startAll()
		s.run(second)
		s.meet(a, b, 20*ms)
		s.run(3 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != a.Public || d.To.Addr() != b.Public }
		s.run(promise)
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.run(30 * second)
		s.want(flow.Lost() < 50, "%d of %d datagrams were lost, with %d handshakes", flow.Lost(), flow.Sent, handshakes(a, b))
	})
}
