package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
)

const expeditedClass = 46

// withCallBesideAHeavyFlow runs a scenario on two flows of different classes that share the base. Probes take the heavy one's.
func withCallBesideAHeavyFlow(t *testing.T, scenario func(s scene, call, heavy *sim.Flow)) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Listen.DSCP.Inherit, a.Config.Lanes.Count, a.Config.Lanes.CountSet = true, 0, true
		s.introduce(a, b)
		heavy := s.AddFlow(a, b, ms, 1200)
		call := s.AddFlow(a, b, 20*ms, 200)
		call.DSCP = expeditedClass
		s.run(second)
		s.stallsAtMost(100*ms, []*sim.Flow{call})
		scenario(s, call, heavy)
	})
}

func TestPathThatDropsOneClassIsLeft(t *testing.T) {
	withCallBesideAHeavyFlow(t, func(s scene, call, heavy *sim.Flow) {
		faulty := call.Link
		s.Net.Tap = func(d sim.Datagram) bool { return d.DSCP != expeditedClass || s.Net.LinkOf(d.From, d.To) != faulty }
		s.run(2 * promise)
		s.check(overdue(call))
		s.nothingLost([]*sim.Flow{heavy})
	})
}

func TestClassThatEveryPathDropsCostsOtherFlowsNothing(t *testing.T) {
	withCallBesideAHeavyFlow(t, func(s scene, _, heavy *sim.Flow) {
		s.Net.Tap = func(d sim.Datagram) bool { return d.DSCP != expeditedClass }
		s.run(time.Minute)
		before := heavy.From.Stats().Lanes.Searches
		s.run(time.Minute)
		moves := heavy.From.Stats().Lanes.Searches - before
		s.want(moves <= 2, "the lane moved %d times in the second minute", moves)
		s.nothingLost([]*sim.Flow{heavy})
	})
}

func TestClassesThatAllArriveMoveNoLane(t *testing.T) {
	withCallBesideAHeavyFlow(t, func(s scene, call, _ *sim.Flow) {
		for i := range s.Net.Links {
			s.Net.Links[i].Loss = 0.01
		}
		s.run(time.Minute)
		s.want(call.From.Stats().Lanes.Searches == 0, "the lane moved %d times", call.From.Stats().Lanes.Searches)
	})
}

func TestPathThatDropsARareClassIsLeft(t *testing.T) {
	withCallBesideAHeavyFlow(t, func(s scene, call, _ *sim.Flow) {
		call.Stop()
		rare := s.AddFlow(call.From, call.To, second, 200)
		rare.DSCP = expeditedClass
		s.run(promise)
		faulty := rare.Link
		s.Net.Tap = func(d sim.Datagram) bool { return d.DSCP != expeditedClass || s.Net.LinkOf(d.From, d.To) != faulty }
		s.run(4 * promise)
		s.check(stalledOver(second+promise, rare))
	})
}

// The heavy flow's packets that arrive just after a probe would hide so few in a report's sum.
func TestPathThatDropsAClassIsLeftBeforeItsNextPacket(t *testing.T) {
	withCallBesideAHeavyFlow(t, func(s scene, call, _ *sim.Flow) {
		call.Stop()
		s.AddFlow(call.From, call.To, ms/10, 200)
		rare := s.AddFlow(call.From, call.To, 2*second, 200)
		rare.DSCP = expeditedClass
		s.run(2*second + 100*ms)
		faulty := rare.Link
		s.Net.Tap = func(d sim.Datagram) bool { return d.DSCP != expeditedClass || s.Net.LinkOf(d.From, d.To) != faulty }
		s.run(promise)
		s.nothingLost([]*sim.Flow{rare})
	})
}
