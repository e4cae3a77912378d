package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

func TestLanesChangePlacesOnlyOnPathsThatCarryFullSizeData(t *testing.T) {
	const ms = time.Millisecond
	now := mono.Start.Add(time.Minute)
	for age, fresh := range map[time.Duration]bool{path.ReportInterval: true, 3 * time.Second: false} {
		s := New(new(Sites), rand.New(rand.NewPCG(1, 2)), 2*ms, 0, mono.Start)
		on := func(delay, queue time.Duration, validated mono.Time) *path.Path {
			p := &path.Path{Validated: validated}
			p.Delay.Sample(delay, now)
			p.RTT.Sample(2 * delay)
			s.Add(p)
			s.byPath[p].samples, s.byPath[p].delay = 1, delay+queue
			return p
		}
		long := on(10*ms, 0, now.Add(-age))
		lanes := []Lane{{Path: on(ms, 0, now)}, {Path: long, Flows: 1, Goodput: 5e6}, {Path: on(ms, 10*ms, now), Flows: 1, Goodput: 50e6, Full: true}}
		wantMoves, wantProbes := 0, []*path.Path{long}
		if fresh {
			wantMoves, wantProbes = 2, nil
		}
		if moves, probes := s.moves(s.model(lanes, now), nil, true); len(moves) != wantMoves || !slices.Equal(probes, wantProbes) {
			t.Errorf("%v after the long path last passed such data, the moves are %+v, and %d paths need a probe", age, moves, len(probes))
		}
	}
}
