package night

import "laneway/internal/lab/night/plan"

// cores says which processors each part of the farm has, for its daemons and for the packets that it receives.
type cores struct {
	// lab runs the fabric.
	lab []int
	// render also runs both ends of the traffic.
	render []int
	// sites are for each site's filers and lighthouse.
	sites [][]int
}

// divide shares out 32 cores as 9 for the lab, 14 for render hosts, and 4, 3 and 2 for three sites, the first of
// which is the busiest. With no tunnel the hosts need fewer and the lab more, since nothing else holds TCP
// back. With fewer than 16 cores, or too many sites, all share all.
func divide(cpus []int, sites int, tunnel bool) cores {
	c := cores{lab: cpus, render: cpus}
	apart := len(cpus) >= 16 && sites <= 4
	take := func(of32 int) (taken []int) {
		if !apart {
			return cpus
		}
		n := of32 * len(cpus) / 32
		taken, c.render = c.render[:n], c.render[n:]
		return taken
	}
	busiest, lab := 4, 9
	if !tunnel {
		busiest, lab = 2, 16
	}
	for site := range sites {
		c.sites = append(c.sites, take(max(busiest-site, 2)))
	}
	c.lab = take(lab)
	return c
}

func (c cores) of(h plan.Host) []int {
	if h.Role == plan.Render {
		return c.render
	}
	return c.sites[h.Site]
}
