package sim_test

import (
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/sim"
)

// meetUnderARelaysCap returns a relayed pair whose relay sends at most 1 Mbit/s.
func (s scene) meetUnderARelaysCap(nebulas bool) (a, b *sim.Host) {
	a, b, hub := s.addRelayedPair()
	a.Nebula, b.Nebula = nebulas, nebulas
	hub.Config.Listen.RateCaps = []config.RateCap{{Rate: 1e6, Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}}}
	s.nothingLost(s.meet(a, b, second))
	return a, b
}

func TestFullCapAtARelayIsNotANarrowPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.meetUnderARelaysCap(false)
		stream := s.AddFlow(a, b, 5*ms/2, 1000)
		s.AddFlow(b, a, 100*ms, 100)
		_, narrowed := s.Until(40*second, 100*ms, func() bool { return a.Peer(b).Lanes.PathMTU != 0 })
		s.want(!narrowed, "the path's width is given as %d", a.Peer(b).Lanes.PathMTU)
		s.run(30 * second)
		s.stallsAtMost(second, []*sim.Flow{stream})
	})
}

func TestHandshakeDoesNotWaitInARelaysFullCap(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.meetUnderARelaysCap(true)
		stream, back := s.AddFlow(a, b, ms, 1000), s.AddFlow(b, a, 100*ms, 100)
		s.run(4 * second)
		s.stallsAtMost(second, []*sim.Flow{stream, back})
		b.Kill()
		b.Start()
		s.run(15 * second)
		s.stallsAtMost(promise, []*sim.Flow{stream, back})
	})
}

func TestAFloodThroughARelaysCapGetsItsShareBesideOtherPeers(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.meetUnderARelaysCap(true)
		flood := s.AddFlow(a, b, ms, 1000)
		s.AddFlow(s.Hosts()[slices.IndexFunc(s.Hosts(), func(h *sim.Host) bool { return h != a && h != b })], a, 5*ms, 1000)
		s.run(5 * second)
		before := flood.Received
		s.run(10 * second)
		const half = 10 * 1e6 / 8 / 1100 / 2
		s.want(float64(flood.Received-before) > 0.8*half, "%d datagrams arrived, of a share of %.0f", flood.Received-before, half)
	})
}
