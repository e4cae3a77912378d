package bench

import (
	"fmt"
	"math/rand/v2"
	"time"

	"laneway/internal/sim/tcp"
)

// connectionCases have lanes.stripe, and fewer transfers than paths. Their ideal is one link of the paths' total rate.
func connectionCases() (cases []Case) {
	sites := func(edit func(int, *Path)) []Path { return edited(equal(8, 100, 10*ms, 20*ms), edit) }
	for n := 1; n <= 3; n++ {
		add := func(name, about string, draw func(*rand.Rand) Scenario) {
			cases = append(cases, Case{Name: fmt.Sprintf("%d/%s", n, name), About: fmt.Sprintf("%d striped, on %s", n, about), Figure: fillFigure, draw: func(r *rand.Rand) Scenario {
				s := draw(r)
				s.Transfers, s.Reverse, s.Stripe, s.OneLink = n, min(s.Reverse, n), true, true
				return s
			}})
		}
		on := func(paths []Path) func(*rand.Rand) Scenario { return fixed(Scenario{Paths: paths}) }
		for _, roundTrip := range []time.Duration{ms, 10 * ms, 40 * ms, 80 * ms} {
			add(roundTrip.String(), "8 x 100 Mbit/s at "+roundTrip.String(), on(equal(8, 100, roundTrip, 20*ms)))
		}
		add("unequal", "8 paths of 25 to 200 Mbit/s at 10ms", on(sites(func(i int, p *Path) { p.Rate = 25 * mbit * float64(i+1) })))
		add("jitter", "8 x 100 Mbit/s at 10ms, with up to 3 ms of jitter", on(sites(func(_ int, p *Path) { p.Jitter = 3 * ms })))
		add("loss", "8 x 100 Mbit/s at 10ms that lose 0.1%", on(sites(func(_ int, p *Path) { p.Loss = 0.001 })))
		add("policers", "8 policers of 100 Mbit/s at 10ms", on(sites(func(_ int, p *Path) { p.Policer = true })))
		add("two", "2 policers of 100 Mbit/s at 10ms", on(edited(equal(2, 100, 10*ms, 20*ms), func(_ int, p *Path) { p.Policer = true })))
		add("wide", "24 x 30 Mbit/s at 10ms", on(equal(24, 30, 10*ms, 20*ms)))
		add("many", "24 policers of 30 Mbit/s at 10ms", on(edited(equal(24, 30, 10*ms, 20*ms), func(_ int, p *Path) { p.Policer = true })))
		add("three", "3 x 100 Mbit/s at 10ms", on(equal(3, 100, 10*ms, 20*ms)))
		add("spread", "8 x 100 Mbit/s that are 0 to 40 ms apart, with BBR", fixed(Scenario{Paths: skewed(equal(8, 100, 0, 20*ms), ms/2, 40*ms), Algorithm: tcp.BBR}))
		add("random", "a network drawn from the seed", drawNetwork)
		for _, queue := range []time.Duration{2 * ms, 20 * ms} {
			add("share"+queue.String(), "one path beside a TCP, with a queue of "+queue.String(), on(edited(equal(1, 200, 10*ms, queue), func(_ int, p *Path) { p.Rivals = 1 })))
		}
		add("share", "one policer beside a TCP", on(edited(equal(1, 200, 10*ms, 20*ms), func(_ int, p *Path) { p.Rivals, p.Policer = 1, true })))
	}
	for _, size := range []float64{1e5, 1e6, 8e6} {
		cases = append(cases, Case{Name: fmt.Sprintf("1/%gMB", size/1e6), About: "one striped file of that size after another, on a network drawn from the seed", draw: func(r *rand.Rand) Scenario {
			s := drawNetwork(r)
			return Scenario{Paths: s.Paths, Algorithm: s.Algorithm, Pulls: 1, FileSize: size, Stripe: true, End: 8 * second}
		}})
	}
	return cases
}

// onOneLink returns s on one path of its paths' total rate and their mean delay, which loses nothing.
func (s *Scenario) onOneLink() *Scenario {
	link := Path{Link: s.Paths[0].Link}
	link.Rate, link.Delay, link.Loss = 0, 0, 0
	for _, p := range s.Paths {
		link.Delay += p.Delay / time.Duration(len(s.Paths))
		link.Rate += p.Rate * (1 - p.Bursts/2) * float64(s.Transfers) / float64(s.Transfers+p.Rivals*len(s.Paths))
	}
	one := *s
	one.Paths, one.OneLink = []Path{link}, false
	return &one
}
