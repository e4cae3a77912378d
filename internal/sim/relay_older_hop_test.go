package sim_test

import (
	"testing"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestHopWithoutLaneFramesLeavesAFaultyPath(t *testing.T) {
	faults := map[string]struct {
		loss   float64
		passes int
	}{"dead": {1, 0}, "lossy": {0.3, 0}, "narrow": {1, 600}}
	for name, fault := range faults {
		for _, older := range []string{"relay", "receiver"} {
			t.Run(name+"/to an older "+older, func(t *testing.T) {
				eachSeed(t, func(s scene) {
					a, b, hub := s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
					a.UseLighthouse(hub)
					b.UseLighthouse(hub)
					from, to := a, hub
					if older == "receiver" {
						from, to = hub, b
					}
					to.NoLaneFrames = true
					a.UseRelay(hub)
					b.UseRelay(hub)
					loss := 0.0
					s.Net.Tap = func(d sim.Datagram) bool {
						faulty := d.From == from.Listen() && d.To == to.Listen() && len(d.Data) > fault.passes
						return (d.From.Addr() == hub.Public || d.To.Addr() == hub.Public) && !(faulty && s.Rand.Float64() < loss)
					}
					s.meet(a, b, 20*ms)
					s.AddFlow(a, b, 20*ms, 1000)
					s.run(5 * second)
					loss = fault.loss
					s.run(promise)
					later := []*sim.Flow{s.AddFlow(a, b, 10*ms, 1000)}
					s.run(second)
					s.nothingLost(later)
				})
			})
		}
	}
}

// A packet that is cut in two has two chances of being dropped by a full queue.
func TestPairBehindAnOlderRelaySendsWholeWhatItsHopCarries(t *testing.T) {
	eachSeed(t, func(s scene) {
		const fullFrame = 1300 + 2*wire.Overhead
		a, b, hub := s.addRelayedPair()
		hub.NoLaneFrames = true
		whole := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); isFrame(h) && d.From.Addr() == a.Public && len(d.Data) == fullFrame {
				whole++
			}
			return len(d.Data) <= fullFrame
		}
		s.nothingLost(s.meet(a, b, second))
		flow := s.AddFlow(a, b, 20*ms, fullPayload)
		s.run(second)
		before := flow.Sent
		whole = 0
		s.run(second)
		s.want(whole >= flow.Sent-before, "%d of %d packets left whole", whole, flow.Sent-before)
		s.nothingLost([]*sim.Flow{flow})
	})
}
