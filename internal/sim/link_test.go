package sim_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

var pinned = sim.Route{Direct: true, Pinned: true}

func TestJitterDelaysButNeverReorders(t *testing.T) {
	s := newScene(t, 1)
	s.Net.SetAll(sim.Link{Delay: ms, Jitter: 3 * ms})
	calls := s.AddCalls(s.AddHost("a"), s.AddHost("b"), ms, pinned)
	s.run(second)
	least, most := slices.Min(calls.Times), slices.Max(calls.Times)
	s.want(least >= 2*ms && least < 3*ms && most > 7*ms && most <= 8*ms, "round trips of %v to %v", least, most)
	s.want(calls.Requests.Skipped()+calls.Answers.Skipped() == 0, "some were overtaken")
}

func TestHostsAtOneSiteShareAQueueOrAPolicer(t *testing.T) {
	for policer, wait := range map[bool]time.Duration{false: 20 * ms, true: 0} {
		s := newScene(t, 1)
		s.Net.SetAll(sim.Link{Rate: 10e6, Queue: 20 * ms, Policer: policer})
		a, neighbour, b := s.AddHost("a"), s.AddHost("neighbour"), s.AddHost("b")
		neighbour.Site = a.Site
		s.AddFlow(neighbour, b, ms/2, 1200).Route = pinned
		calls := s.AddCalls(a, b, 7*ms/3, pinned)
		s.run(second)
		carried, longest := a.Site.Usage(0).Carried, slices.Max(calls.Times)
		s.want(carried > 1.25e6 && carried < 1.28e6, "%d bytes passed", carried)
		s.want((longest-wait).Abs() < ms, "with policer %t, a call took %v", policer, longest)
	}
}
