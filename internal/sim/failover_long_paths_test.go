package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/sim"
)

var longTrips = []time.Duration{750 * ms, 1500 * ms}

func eachLongTrip(t *testing.T, maxSize int, scenario func(s scene, a, b *sim.Host)) {
	for _, trip := range longTrips {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Delay: trip / 2, MaxSize: maxSize})
				a, b := s.AddHost("a"), s.AddHost("b")
				a.Knows(b)
				s.introduce(a, b)
				scenario(s, a, b)
			})
		})
	}
}

func TestLongNarrowPathIsFitted(t *testing.T) {
	eachLongTrip(t, 1000, func(s scene, a, b *sim.Host) {
		flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 1200)}
		s.AddFlow(a, b, 50*ms, 100)
		s.run(30 * second)
		flows[0].Stall()
		s.run(10 * second)
		s.stallsAtMost(100*ms, flows)
	})
}

func TestLongPathIsNotTakenForDead(t *testing.T) {
	eachLongTrip(t, 0, func(s scene, a, b *sim.Host) {
		s.AddFlow(a, b, 3*second, 100)
		s.run(10 * second)
		before := a.Stats().Lanes.ProbeBytes
		s.run(30 * second)
		probes := (a.Stats().Lanes.ProbeBytes - before) / path.ProbeOverhead
		s.want(probes == 0, "a path that lost nothing drew %d probes", probes)
		var got []lanes.PingResult
		a.Do(func(m *mesh.Mesh, now mono.Time) {
			m.Ping(b.Addr, now, func(r []lanes.PingResult, _ error) { got = r })
		})
		s.run(5 * second)
		s.want(len(got) == 1 && !got[0].Lost, "a ping of the lanes gave %+v", got)
	})
}

// A suspended machine's monotonic clock stands still, so its reports seem to have met a queue of that length.
func TestPeersClockFallingBehindDoesNotSlowAFailover(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		for _, f := range flows[3:] {
			f.Stop()
		}
		b.Suspend(3 * second)
		s.run(8 * second)
		s.stallsAtMost(time.Hour, flows[:3])
		out, _ := s.links(a, b)
		_, back := s.links(b, a)
		for i := range s.Net.Links[2:] {
			s.Net.Links[i].Dead = true
		}
		out.Dead, back.Dead = true, true
		s.run(5 * second)
		s.stallsAtMost(tcpRetry, flows[:3])
	})
}
