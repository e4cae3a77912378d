package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
)

// Nebula's queries and updates are no data, and it would dial again by the same path.
func TestOurLighthouseLeadsANebulaOffADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		nebula, other, hub := s.behindNATs(sim.NoNAT, sim.NoNAT)
		nebula.Nebula = true
		s.startAll()
		s.run(time.Minute + s.upTo(10*second))
		s.Net.Tap = func(d sim.Datagram) bool { return d.From != nebula.Listen() || d.To != hub.Listen() }
		s.run(promise)
		s.resume(second, []*sim.Flow{s.AddFlow(nebula, other, 200*ms, 100)})
	})
}

func TestIdleNebulaKeepsItsTunnelThroughAnOutage(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.introduce(ours, nebula)
		s.run(30 * second)
		before := s.Net.Sent
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(time.Minute)
		s.want(s.Net.Sent-before <= 30, "%d datagrams in a minute", s.Net.Sent-before)
		s.check(sim.Agree(ours, nebula))
	})
}

// It may be a phone, whose radio each probe would wake.
func TestIdleNebulaInANATIsNotProbed(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		nebula.SetNAT(sim.PreservingNAT)
		s.introduce(nebula, ours)
		s.run(30 * second)
		before := s.Net.Sent
		s.run(time.Minute)
		s.want(s.Net.Sent == before, "%d datagrams in a minute", s.Net.Sent-before)
	})
}

// overdueWhereFewPortsWork has light traffic meet a fault that spares one port in so many.
func (s scene) overdueWhereFewPortsWork(ours, nebula *sim.Host, ports int) error {
	s.introduce(ours, nebula)
	flow := s.AddFlow(ours, nebula, 200*ms, 100)
	s.run(3 * second)
	order := map[uint16]int{}
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() != ours.Public || d.To.Addr() != nebula.Public {
			return true
		} else if order[d.From.Port()] == 0 {
			order[d.From.Port()] = len(order) + 1
		}
		return order[d.From.Port()]%ports == 0
	}
	s.run(2 * promise)
	return overdue(flow)
}

func TestLightTrafficToANebulaThatHasVanishedIsSearchedFor(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) { s.check(s.overdueWhereFewPortsWork(ours, nebula, 32)) })
}

// With no word from a lighthouse, the search tries 35 ports in time.
func TestLightTrafficToANebulaThatNobodyElseMissesIsSearchedForWidely(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, _ := s.behindNATs(sim.NoNAT, sim.NoNAT)
		nebula.Nebula = true
		s.check(s.overdueWhereFewPortsWork(ours, nebula, 48))
	})
}
