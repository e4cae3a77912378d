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
		s.check(overdue(flow))
	})
}

// One port in 64 then works both ways, and the caller tries about as many.
func TestFirstContactByANebulaLighthouseFindsTheLastPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, a, b := s.AddHost("lighthouse"), s.AddHost("a"), s.AddHost("b")
		beacon.Nebula, b.Nebula = true, true
		a.UseLighthouse(beacon)
		b.UseLighthouse(beacon)
		s.startAll()
		s.run(12 * second)
		last := (s.Net.LinkOf(a.Listen(), b.Listen()) + 1) % len(s.Net.Links)
		s.Net.Tap = func(d sim.Datagram) bool {
			return d.From.Addr() == beacon.Public || d.To.Addr() == beacon.Public || s.Net.LinkOf(d.From, d.To) == last
		}
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.run(2 * promise)
		knownbug.Sometimes(s, "callers-and-slow-hubs", overdue(flow))
	})
}

func TestNebulaLighthousesNoticeLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon := s.AddHost("lighthouse")
		beacon.Nebula = true
		s.check(s.callAsTheNoticesPathDies(beacon))
	})
}

// A real Nebula asks at its first and fifth attempts, and then not until the call has timed out.
func TestNoticeOfANebulaCallerLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, beacon := s.behindNATs(sim.PreservingNAT, sim.PreservingNAT)
		a.Nebula, beacon.Nebula = true, true
		s.startAll()
		s.run(12 * second)
		dead, began := beacon.Peer(b).Remote, s.Elapsed()
		s.Net.Tap = func(d sim.Datagram) bool {
			waited := s.Elapsed() - began
			unasked := d.From.Addr() == a.Public && d.To == beacon.Listen() && waited > 1200*ms && waited < 5*second
			return !unasked && (d.From != beacon.Listen() || d.To != dead)
		}
		flow := s.AddFlow(a, b, 100*ms, 100)
		s.run(5 * promise)
		knownbug.Sometimes(s, "notice-on-a-dead-path", overdue(flow))
	})
}
