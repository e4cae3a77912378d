package path_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// Probes go on three paths and are answered in any order, twice, or never.
func TestProbesAreMatchedOnceAndLostOnlyOnEvidence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ps := path.Probes{Record: new(path.Record)}
		var paths [3]path.Path
		now, first := mono.Start, ps.NextID()
		sent, answered := map[uint32]path.Probe{}, map[uint32]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"probe": func(t *rapid.T) {
				probe := path.Probe{Path: &paths[rapid.IntRange(0, 2).Draw(t, "path")], Sent: now, Left: now}
				sent[ps.NextID()] = probe
				ps.Add(probe)
			},
			"answer": func(t *rapid.T) {
				id := rapid.Uint32Range(first-1, ps.NextID()).Draw(t, "id")
				want, known := sent[id]
				got, ok := ps.Answer(id, 0, now, now)
				if fresh := known && !answered[id]; ok && !fresh || !ok && fresh && now.Sub(want.Sent) < path.MaxQueue {
					t.Fatalf("the answer to %d was taken: %v", id, ok)
				}
				if ok && (got.Path != want.Path || got.Sent != want.Sent) {
					t.Fatalf("the answer to %d matched another", id)
				}
				answered[id] = answered[id] || ok
			},
			"wait": func(t *rapid.T) {
				now = now.Add(rapid.SampledFrom([]time.Duration{ms, 40 * ms, time.Second}).Draw(t, "time"))
			},
			"": func(t *rapid.T) {
				if due := ps.Expire(now); due <= now {
					t.Fatalf("Expire is due again %v ago", now.Sub(due))
				}
				for i := range paths {
					missed := 0
					for id, probe := range sent {
						if probe.Path == &paths[i] && !answered[id] && probe.Sent <= ps.Answered && now.Sub(probe.Sent) > path.MaxAckDelay {
							missed++
						}
					}
					if fault, at := paths[i].Fault(); fault != "" && at == now && paths[i].Answered == 0 && missed < path.OwnProbes {
						t.Fatalf("path %d has failed with %d probes overtaken and overdue", i, missed)
					}
				}
			},
		})
		// Its own deadlines must bring it to rest, with nothing kept.
		for due := ps.Expire(now); due != mono.Never; due = ps.Expire(now) {
			now = due
		}
		for id := range sent {
			if _, ok := ps.Answer(id, 0, now, now); ok {
				t.Fatalf("probe %d is kept for ever", id)
			}
		}
	})
}

func TestProbesToASilentPeerAreBounded(t *testing.T) {
	ps := path.Probes{Record: new(path.Record)}
	probe, oldest := path.Probe{Path: new(path.Path), Sent: mono.Start}, ps.NextID()
	for range 10000 {
		ps.Add(probe)
	}
	_, keptOldest := ps.Answer(oldest, 0, mono.Start, mono.Start)
	if _, keptNewest := ps.Answer(ps.NextID()-1, 0, mono.Start, mono.Start); keptOldest || !keptNewest {
		t.Errorf("the oldest is kept: %v; and the newest: %v", keptOldest, keptNewest)
	}
}
