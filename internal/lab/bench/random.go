package bench

import (
	"fmt"
	"math/rand/v2"

	"laneway/internal/lab"
	"laneway/internal/lab/farm"
)

// mostRate bounds a drawn network's summed rate by what 8 cores carry with room to spare.
const mostRate = 1000 * lab.Mbit

// dice draws what a network is made of.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// drawNetwork fills in a case's paths and workload, and describes them.
func drawNetwork(c *Case, seed uint64) (about string) {
	d := dice{rand.New(rand.NewPCG(seed, 0x6e6574))}
	n := farm.Between(d.Rand, 2, 33)
	rate, roundTrip := farm.Between(d.Rand, 20*lab.Mbit, min(400*lab.Mbit, mostRate/lab.Rate(n))), farm.Between(d.Rand, ms/10, 80*ms)
	like := lab.Path{Queue: farm.Between(d.Rand, 5*ms, 100*ms), Policer: d.oneIn(6)}
	about = fmt.Sprintf("%d × %.0f Mbit/s, round trip %v, %s %v", n, float64(rate/lab.Mbit), roundTrip.Round(ms/100),
		map[bool]string{false: "queue", true: "policer's bucket"}[like.Policer], like.Queue.Round(ms))
	if !d.oneIn(3) {
		like.Jitter = farm.Between(d.Rand, ms/20, 3*ms)
		about += fmt.Sprint(", jitter ", like.Jitter.Round(ms/100))
	}
	paths := make([]lab.Path, n)
	for i := range paths {
		like.Rate, like.Delay = rate, roundTrip/2
		paths[i] = like
	}
	for _, variation := range []struct {
		about string
		oneIn int
		edit  func(*lab.Path)
	}{
		{"rates down to a quarter of that", 3, func(p *lab.Path) { p.Rate = farm.Between(d.Rand, rate/4, rate) }},
		{"round trips down to half of that", 2, func(p *lab.Path) { p.Delay = farm.Between(d.Rand, roundTrip/4, roundTrip/2) }},
		{"cross traffic up to 40%", 2, func(p *lab.Path) { p.Cross = p.Rate * lab.Rate(0.4*d.Float64()) }},
	} {
		if d.oneIn(variation.oneIn) {
			about += ", " + variation.about
			for i := range paths {
				variation.edit(&paths[i])
			}
		}
	}
	flows := transfers{out: min(max(2, int(float64(n)*farm.Between(d.Rand, 0.5, 2.5))), 48)}
	if d.oneIn(6) {
		flows.in = 1 + d.IntN(flows.out)
	}
	congestion := []string{"cubic", "bbr"}[d.IntN(2)]
	if c.lab.Congestion == "" {
		c.lab.Congestion = congestion
	}
	c.lab.Plain, c.lab.Paths, c.path, c.workload = true, n, func(i int) lab.Path { return paths[i] }, flows.run
	return fmt.Sprintf("%s; %d transfers out and %d in, %s", about, flows.out, flows.in, c.lab.Congestion)
}
