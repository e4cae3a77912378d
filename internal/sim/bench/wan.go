package bench

import (
	"math/rand/v2"
	"slices"

	"laneway/internal/lab/farm"
	"laneway/internal/sim/tcp"
)

// drawWAN draws paths that TCP alone seldom fills: long, lossy, policed, or with very short or long queues.
// It keeps the summed rate under about 300 Mbit/s, so that many can be run.
func drawWAN(r *rand.Rand) Scenario {
	oneIn := func(n int) bool { return r.IntN(n) == 0 }
	n := int(farm.Between(r, 2.0, 13))
	roundTrip := farm.Between(r, ms, 200*ms)
	paths := equal(n, farm.Between(r, 20, 300/float64(n)), roundTrip, farm.Between(r, 3*ms, 150*ms))
	link := &paths[0].Link
	if link.Policer = oneIn(5); oneIn(2) {
		link.Loss = farm.Between(r, 0.0002, 0.02)
	}
	if oneIn(3) {
		link.Jitter = farm.Between(r, ms/10, roundTrip/6)
	}
	unequal := oneIn(3)
	for i := range paths[1:] {
		if paths[i+1] = paths[0]; unequal {
			paths[i+1].Rate *= farm.Between(r, 0.4, 1.6)
		}
	}
	s := Scenario{Paths: paths, Transfers: int(farm.Between(r, 2.0, 33)), Algorithm: tcp.CUBIC, CleanIdeal: true}
	if oneIn(3) {
		s.Algorithm = tcp.BBR
	}
	if oneIn(5) {
		s.Reverse = 1 + r.IntN(s.Transfers)
	}
	s.From = 2*second + 20*roundTrip
	s.End = s.From + 8*second
	return s
}

// withoutLoss returns the scenario on paths that lose only what overflows.
func (s *Scenario) withoutLoss() *Scenario {
	clean := *s
	clean.Paths = edited(slices.Clone(s.Paths), func(_ int, p *Path) { p.Loss = 0 })
	return &clean
}
