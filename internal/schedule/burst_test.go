package schedule

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A transfer fills a link of 40 Mbit/s, and a burst crosses an idle one.
func TestLoneTransferMovesOnlyToAMuchFasterLink(t *testing.T) {
	const size, rate = 1440, 40e6
	for idleRate, wantMove := range map[float64]bool{rate / 10: false, rate: false, 10 * rate: true} {
		now := mono.Start
		s, base, used, idle := New(time.Millisecond, 0, now), new(path.Path), new(path.Path), new(path.Path)
		base.InUse, used.InUse = true, true
		s.Add(idle)
		var probes path.Probes
		for i := range BurstLength {
			id := probes.NextID()
			probes.Add(path.Probe{Path: idle, Sent: now, Left: now, Size: size, Long: true})
			delay := time.Millisecond + time.Duration(float64(i)*8*size/idleRate*float64(time.Second))
			probe, _ := probes.Answer(id, 0, now.Add(delay), now.Add(delay))
			idle.Delay.Sample(delay, now)
			s.Arrived(&probe, id, now.Add(delay))
		}
		plan := s.Rebalance([]Lane{{Path: base}, {Path: used, Flows: 1, Goodput: rate, Full: true}}, 0, now.Add(time.Second))
		if moved := len(plan.Moves) > 0; moved != wantMove {
			t.Errorf("beside a link of %g bit/s, the plan is %+v", idleRate, plan)
		}
	}
}
