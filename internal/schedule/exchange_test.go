package schedule

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

func TestLanesChangePlacesOnlyOnPathsThatCarryFullSizeData(t *testing.T) {
	const ms = time.Millisecond
	now := mono.Start.Add(time.Minute)
	on := func(delay time.Duration, validated mono.Time) *candidate {
		c := &candidate{Path: &path.Path{Validated: validated}, samples: 1, delay: delay}
		c.Delay.Sample(delay, now)
		c.RTT.Sample(2 * delay)
		return c
	}
	for age, want := range map[time.Duration]int{path.ReportInterval: 0, 3 * time.Second: 1} {
		m := model{
			lanes: []Lane{{Flows: 1, Goodput: 5e6}, {Flows: 1, Goodput: 50e6, Full: true}},
			on:    []*candidate{on(10*ms, now.Add(-age)), on(ms, now)},
			prior: 50e6, rtt: 2 * ms, nearest: ms, now: now,
		}
		m.on[1].delay += 10 * ms
		if moves := m.exchange([]int{0, 1}); len(moves) != 2 || len(unproved(moves, now)) != want {
			t.Errorf("%v after the long path last passed such data, the moves are %+v, and %d paths need a probe", age, moves, len(unproved(moves, now)))
		}
	}
}
