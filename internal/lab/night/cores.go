package night

import "laneway/internal/lab/night/plan"

// cores says which processors each part of the farm has, for its daemons and for the packets that it receives.
type cores struct {
	// lab runs the fabric.
	lab []int
	// render also runs both ends of the traffic.
	render []int
	// first is for the filers and lighthouse of the first site, which is the busiest, and others for those of the rest.
	first, others []int
}

// divide shares out 32 cores as 4 for the first site's servers, 5 for the others', 9 for the lab and 14 for render
// hosts. With no tunnel the hosts need fewer and the lab more, since nothing else holds TCP back.
// With fewer than 16 cores, all share all.
func divide(cpus []int, tunnel bool) cores {
	if len(cpus) < 16 {
		return cores{cpus, cpus, cpus, cpus}
	}
	ends := []int{4, 9, 18}
	if !tunnel {
		ends = []int{3, 6, 21}
	}
	first, others, lab := ends[0]*len(cpus)/32, ends[1]*len(cpus)/32, ends[2]*len(cpus)/32
	return cores{first: cpus[:first], others: cpus[first:others], lab: cpus[others:lab], render: cpus[lab:]}
}

func (c cores) of(h plan.Host) []int {
	switch {
	case h.Role == plan.Render:
		return c.render
	case h.Site == 0:
		return c.first
	}
	return c.others
}
