package sim_test

import (
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

func TestFirstContactByANebulaLighthousePassesDeadPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, a, b := s.AddHost("lighthouse"), s.AddHost("a"), s.AddHost("b")
		beacon.Nebula = true
		a.UseLighthouse(beacon)
		b.UseLighthouse(beacon)
		s.startAll()
		s.run(12 * second)
		tried := map[uint16]bool{} // the first dozen lead nowhere
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != a.Public || d.To.Addr() != b.Public {
				return true
			}
			if len(tried) < 12 {
				tried[d.From.Port()] = true
			}
			return !tried[d.From.Port()]
		}
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.run(2 * promise)
		knownbug.Always(s, "callers-and-slow-hubs", overdue(flow))
	})
}

func TestNebulaLighthousesNoticeLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon := s.AddHost("lighthouse")
		beacon.Nebula = true
		knownbug.Sometimes(s, "notice-on-a-dead-path", s.callAsTheNoticesPathDies(beacon))
	})
}
