package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A transfer fills a link of 40 Mbit/s, and the burst that its scheduler asks for crosses an idle one.
func TestLoneTransferMovesOnlyToAMuchFasterLink(t *testing.T) {
	const size, rate, ms = 1440, 40e6, time.Millisecond
	for idleRate, wantMove := range map[float64]bool{rate / 10: false, rate: false, 10 * rate: true} {
		now, probes := mono.Start, &path.Probes{Record: new(path.Record)}
		s, base, used, idle := New(new(Sites), rand.New(rand.NewPCG(1, 2)), ms, 0, now), new(path.Path), new(path.Path), new(path.Path)
		base.InUse, used.InUse = true, true
		s.Add(idle)
		cross := func(p *path.Path, size int, delay time.Duration) {
			id := probes.NextID()
			probes.Add(path.Probe{Path: p, Sent: now, Left: now, Size: size, Long: size > 0})
			probe, _ := probes.Answer(id, 0, now.Add(delay), now.Add(delay))
			p.Delay.Sample(delay, now)
			s.Arrived(&probe, id, now.Add(delay))
		}
		queue, bursts, moved := time.Duration(0), 0, false
		for end := now.Add(2 * time.Second); now < end && !moved; now = now.Add(ms) {
			plan := s.Rebalance([]Lane{{Path: base}, {Path: used, Flows: 1, Goodput: rate, Full: true}}, size, 0, now)
			for _, p := range plan.Validate {
				for i := range path.ProofRun + 1 {
					id := probes.NextID()
					probes.Add(path.Probe{Path: p, Sent: now, Left: now, Long: i == path.ProofRun, Proof: true})
					probes.Answer(id, 0, now.Add(ms), now.Add(ms))
				}
			}
			if moved = len(plan.Moves) > 0; plan.Burst.Path != nil {
				s.Sent(plan.Burst, now)
				for i := range plan.Burst.Length {
					cross(plan.Burst.Path, size, ms+time.Duration(float64(i)*8*size/idleRate*float64(time.Second)))
				}
				bursts++
			}
			if _, due := s.TrainDue(uint64(rate/8*now.Sub(mono.Start).Seconds()), now); due {
				cross(idle, 0, ms)
				cross(used, 0, ms+queue)
				queue = 10 * ms
			}
		}
		if moved != wantMove || bursts != 1 {
			t.Errorf("beside a link of %g bit/s, moved is %t after %d bursts", idleRate, moved, bursts)
		}
	}
}
