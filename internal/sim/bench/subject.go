package bench

import (
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
	"laneway/internal/wire"
)

// Subject is what carries a scenario's traffic.
type Subject string

const (
	// Laneway has default settings, but for an MTU that fills the underlay's.
	Laneway Subject = "laneway"
	// Bare is no tunnel: each flow is hashed by its own ports.
	Bare Subject = "bare"
	// Ideal pins each flow to the path where it adds the most. Its packets are as long as a tunnel's.
	Ideal Subject = "ideal"
)

const (
	tunnelOverhead = wire.Overhead + sim.UDPFraming - sim.EthernetLen
	tunnelMTU      = 1500 - tunnelOverhead
)

// planner routes the flows of one direction.
type planner struct {
	subject Subject
	paths   []Path
	// flows counts the heavy ones on each path.
	flows []int
	// shift is how many paths further on the answers go. Two transfers that each
	// queue behind the other's acknowledgements take turns to leave their path idle.
	shift int
}

func newPlanner(subject Subject, paths []Path, shift int) *planner {
	return &planner{subject, paths, make([]int, len(paths)), shift}
}

// yield estimates the bits a second that n transfers get from a path together.
func (p *Path) yield(n int) float64 {
	if n == 0 {
		return 0
	}
	share := p.Rate * (1 - p.Bursts/2) * float64(n) / float64(n+p.Rivals)
	return min(share, float64(n)*8*tcp.SendBuffer/(2*p.Delay+p.Jitter).Seconds())
}

// best returns the path where one more flow adds the most. Among equals it
// prefers the largest share for that flow, and then the shortest delay.
func (p *planner) best() int {
	best, bestGain, bestShare := 0, -1.0, 0.0
	for i := range p.paths {
		path, n := &p.paths[i], p.flows[i]
		gain, share := path.yield(n+1)-path.yield(n), path.yield(n+1)/float64(n+1)
		if gain > bestGain+1 || gain > bestGain-1 && (share > bestShare || share == bestShare && path.Delay < p.paths[best].Delay) {
			best, bestGain, bestShare = i, gain, share
		}
	}
	return best
}

// light returns the route of a flow that takes no room.
func (p *planner) light() sim.Route {
	if p.subject == Ideal {
		link := p.best()
		return sim.Route{Direct: true, Pinned: true, Link: link, Back: (link + p.shift) % len(p.paths), Overhead: tunnelOverhead}
	}
	return sim.Route{Direct: p.subject == Bare}
}

// heavy returns the route of a flow that counts until it is released.
func (p *planner) heavy() sim.Route {
	route := p.light()
	p.flows[route.Link]++
	return route
}

func (p *planner) release(route sim.Route) { p.flows[route.Link]-- }
