package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// slowFlows starts one each way between two hosts, on sound paths.
func (s scene) slowFlows(sound sim.Link) (out, back *sim.Flow) {
	a, b := s.AddHost("a"), s.AddHost("b")
	a.Knows(b)
	s.Net.SetAll(sound)
	s.introduce(a, b)
	return s.AddFlow(a, b, 20*ms, 1272), s.AddFlow(b, a, 20*ms, 1272)
}

// A verdict on loss takes luck, so about one in 50 is slower.
func TestLossThatHasPassedDoesNotKeepASlowFlowOnALossyPath(t *testing.T) {
	const runs, mostSlow = 60, 6
	slow := 0
	for seed := range uint64(runs) {
		s, sound := newScene(t, seed+1), sim.Link{Delay: 10 * ms}
		flow, _ := s.slowFlows(sound)
		s.Net.SetAll(sim.Link{Delay: sound.Delay, Loss: 0.3})
		s.run(10 * second)
		s.Net.SetAll(sound)
		s.run(8 * second)
		s.Net.Links[s.busiest(flow.From, flow.To, wire.TypeLaneData)].Loss = 0.3
		s.run(second)
		lost := flow.Skipped()
		if s.run(second); flow.Skipped() > lost {
			slow++
		}
	}
	if slow > mostSlow {
		t.Errorf("%d flows of %d still lost packets after a second", slow, runs)
	}
}

// A search samples mostly lossy paths, so their loss passes for the usual. Jitter must not hide the sound ones, as a full queue would.
func TestSlowFlowsLeaveSixLossyPathsOfEight(t *testing.T) {
	const runs, faults, mostLate = 10, 6, 8
	for _, jitter := range []time.Duration{0, 4 * ms} {
		t.Run(fmt.Sprint("jitter=", jitter), func(t *testing.T) {
			t.Parallel()
			late := 0
			for seed := range uint64(runs) {
				late += newScene(t, seed+1).lateToLeaveSixLossyPaths(sim.Link{Delay: 10 * ms, Jitter: jitter}, faults)
			}
			var symptom error
			if late > 0 {
				symptom = fmt.Errorf("%d faults of %d still lost packets after %v", late, runs*faults, promise)
			}
			if late > mostLate {
				t.Error(symptom)
			}
			knownbug.Sometimes(t, "common-loss-passes-for-usual", symptom)
		})
	}
}

func (s scene) lateToLeaveSixLossyPaths(sound sim.Link, faults int) (late int) {
	out, back := s.slowFlows(sound)
	for range faults {
		s.Net.SetAll(sound)
		for _, i := range s.Rand.Perm(len(s.Net.Links))[2:] {
			s.Net.Links[i].Loss = 0.3
		}
		s.run(promise)
		lost := out.Skipped() + back.Skipped()
		if s.run(2 * second); out.Skipped()+back.Skipped() > lost {
			late++
		}
	}
	return late
}
