package bench

import (
	"fmt"
	"time"

	"laneway/internal/lab"
)

// connectionGrid has fewer transfers than paths, as conns/N/NETWORK.
func connectionGrid() (grid []Case) {
	metro, capped := sites(10*ms), plain(1, 800*lab.Mbit, 10*ms, 20*ms)
	capped.FlowCap = 100 * lab.Mbit
	for n := 1; n <= 3; n++ {
		cell := func(name, about string, o lab.Options) Case {
			return steady(fmt.Sprintf("conns/%d/%s", n, name), fmt.Sprintf("%d × TCP on %s", n, about), o, bulk(n))
		}
		for _, roundTrip := range []time.Duration{ms, 10 * ms, 40 * ms, 80 * ms} {
			grid = append(grid, cell(roundTrip.String(), "8 × 100 Mbit/s at "+roundTrip.String(), sites(roundTrip)))
		}
		unequal := cell("unequal", "8 paths of 20 to 200 Mbit/s at 10ms", metro)
		unequal.path = func(i int) lab.Path {
			p := metro.Path
			p.Rate = []lab.Rate{20, 40, 60, 80, 100, 130, 170, 200}[i] * lab.Mbit
			return p
		}
		grid = append(grid, unequal,
			cell("jitter", "8 × 100 Mbit/s at 10ms, with up to 3 ms of jitter", edited(metro, func(p *lab.Path) { p.Jitter = 3 * ms })),
			cell("cross", "8 × 100 Mbit/s at 10ms, of which others take a quarter", edited(metro, func(p *lab.Path) { p.Cross = p.Rate / 4 })),
			cell("loss", "8 × 100 Mbit/s at 10ms that lose 0.1%", lossy(metro)),
			cell("policers", "8 policers of 100 Mbit/s at 10ms", policed(metro)),
			cell("flow-cap", "800 Mbit/s at 10ms, with each 5-tuple capped at 100", capped),
			farApart(cell("spread", "8 × 100 Mbit/s that are 0 to 40 ms apart", sites(ms))),
			cell("main", "main's paths", lab.Options{Paths: 8, Path: lab.Path{Rate: pathRate}}),
		)
	}
	for i, c := range grid {
		grid[i] = c.against("one link", true, oneLink)
	}
	return grid
}
