package sim_test

import (
	"net/netip"
	"testing"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
)

func TestScanOfAbsentHostsCostsFewKeysAndWakeUps(t *testing.T) {
	s := newScene(t, 1)
	scanner, present, hub := s.AddHost("scanner"), s.AddHost("present"), s.AddHost("hub")
	scanner.UseLighthouse(hub)
	present.UseLighthouse(hub)
	s.startAll()
	s.run(second)
	absent, before := netip.MustParseAddr("10.1.100.0"), scanner.Stats().Tables.Lookups
	for range 500 {
		absent = absent.Next()
		scanner.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(absent, now)) })
		s.run(ms)
	}
	keys := scanner.Stats().Tables.Lookups - before
	deadlines := map[mono.Time]bool{}
	for range 1000 {
		scanner.Do(func(m *mesh.Mesh, _ mono.Time) { deadlines[m.Deadline()] = true })
		s.run(ms)
	}
	s.want(keys <= 16 && len(deadlines) <= 100, "%d messages 1 were made, and a second had %d wake-ups", keys, len(deadlines))
	s.resume(20*ms, []*sim.Flow{s.AddFlow(scanner, present, 10*ms, 100)})
	s.run(10 * second)
	s.want(scanner.Stats().Counters.TimedOut == 500, "%d handshakes timed out", scanner.Stats().Counters.TimedOut)
}
