package night

import "laneway/internal/lab/night/plan"

// A group is the parts of the farm that share some processors, for their daemons and for the packets that they receive.
type group int

const (
	firstServers group = iota // the filers and lighthouse of the first site, which is the busiest
	otherServers
	labFabric
	renderHosts // and both ends of the traffic
	groups
)

func groupOf(h plan.Host) group {
	switch {
	case h.Role == plan.Render:
		return renderHosts
	case h.Site == 0:
		return firstServers
	}
	return otherServers
}

// cores has each group's processors. It has none for a group that is on other machines.
type cores [groups][]int

// divide shares out 32 cores as 4, 5, 9 and 14. With no tunnel the hosts need fewer and the fabric more, since nothing
// else holds TCP back. With fewer than 16 cores, all share all. One of several machines has one group.
func (o Options) divide(cpus []int) (c cores) {
	l, machine := o.layout(), o.Span.Index
	switch {
	case l.alone() && len(cpus) < 16:
		return cores{cpus, cpus, cpus, cpus}
	case l.alone():
		ends := [...]int{0, 4, 9, 18, 32}
		if o.Subject.Binary == "" {
			ends = [...]int{0, 3, 6, 21, 32}
		}
		for g := range groups {
			c[g] = cpus[ends[g]*len(cpus)/32 : ends[g+1]*len(cpus)/32]
		}
	case machine == 0:
		c[firstServers] = cpus
	case machine < l.sites:
		c[otherServers] = cpus
	case l.isTrunk(machine):
		c[labFabric] = cpus
	default:
		c[renderHosts] = cpus
	}
	return c
}

func (c cores) of(h plan.Host) []int { return c[groupOf(h)] }
