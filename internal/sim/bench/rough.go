package bench

import (
	"fmt"
	"math/rand/v2"
	"time"

	"laneway/internal/lab/farm"
	"laneway/internal/sim/tcp"
)

// roughCases have paths whose own loss or jitter is far beyond what TCP can bear. The ideal's paths lose nothing.
func roughCases() (cases []Case) {
	lossy := func(name string, paths int, mbit float64, roundTrip time.Duration, percent float64) {
		s := Scenario{Paths: edited(equal(paths, mbit, roundTrip, 20*ms), func(_ int, p *Path) { p.Loss = percent / 100 }), Transfers: 8, CleanIdeal: true}
		about := fmt.Sprintf("8 transfers on %d x %g Mbit/s that lose %g%%, round trip %v", paths, mbit, percent, roundTrip)
		cases = append(cases, Case{name, about, Figure{}, fixed(s)})
	}
	lossy("rough/loss", 8, 50, 20*ms, 10)
	lossy("rough/far", 8, 200, 80*ms, 5)
	lossy("rough/one-link", 1, 200, 20*ms, 5)
	jitter := Scenario{Paths: edited(equal(1, 100, 30*ms, 100*ms), func(_ int, p *Path) { p.Jitter = 20 * ms }), Transfers: 1, From: 4 * second, End: 16 * second}
	varying := Scenario{Paths: equal(8, 50, 20*ms, 20*ms), Transfers: 8, Vary: second, From: 2 * second, End: 14 * second}
	overrun := Scenario{Paths: equal(8, 25, 10*ms, 20*ms), Transfers: 7, Streams: 1, StreamRate: 2 * 25 * mbit / streamBits, Calls: 4}
	return append(cases,
		Case{"rough/rates", "8 transfers on 8 paths of 5 to 100 Mbit/s, drawn again each second; round trip 20 ms", Figure{}, fixed(varying)},
		Case{"rough/overrun", "7 transfers and 4 flows of calls beside a UDP flow of twice one of 8 x 25 Mbit/s", callFigure, fixed(overrun)},
		Case{"rough/jitter", "1 transfer on 100 Mbit/s, round trip 30 ms, with up to 20 ms of jitter each way", Figure{}, fixed(jitter)},
		Case{"rough", "paths with up to 10% of loss, 40 ms of jitter and a round trip of 200 ms, drawn from the seed", Figure{}, drawRough})
}

// drawRough keeps the summed rate under 300 Mbit/s, so that many can be run.
func drawRough(r *rand.Rand) Scenario {
	n, roundTrip := 1+r.IntN(8), farm.Between(r, 5*ms, 200*ms)
	var loss float64
	var jitter time.Duration
	kind := r.IntN(3)
	if kind != 0 {
		loss = farm.Between(r, 0.01, 0.1)
	}
	if kind != 1 {
		jitter = farm.Between(r, 4*ms, 40*ms)
	}
	paths := equal(n, farm.Between(r, 20, 300/float64(n)), roundTrip, farm.Between(r, 5*ms, 100*ms))
	s := Scenario{Paths: edited(paths, func(_ int, p *Path) { p.Loss, p.Jitter = loss, jitter }), Transfers: 1 + r.IntN(12), Algorithm: tcp.CUBIC, CleanIdeal: true}
	if r.IntN(2) == 0 {
		s.Algorithm = tcp.BBR
	}
	s.From = 2*second + 20*(roundTrip+2*jitter)
	s.End = s.From + 8*second
	return s
}

// vary draws each path's rate, now and at every Vary from now. Its queue keeps its size in bytes.
func (t *trial) vary(r *rand.Rand) {
	for i, p := range t.Paths {
		scale := [...]float64{0.1, 0.3, 1, 2}[r.IntN(4)]
		t.Net.Links[i].Rate, t.Net.Links[i].Queue = scale*p.Rate, time.Duration(float64(p.Queue)/scale)
	}
	t.After(t.Vary, func() { t.vary(r) })
}
