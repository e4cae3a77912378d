package farm

import (
	"math"
	"slices"
)

// Flow is a transfer, as the Planner sees it.
type Flow struct {
	Pair
	// Path is where it is. The Planner changes that unless the pair is Fixed.
	Path int
}

// Planner knows every flow and every path's rate. It places flows for the most goodput, and among placements that
// give as much, for the fairest shares. It takes flows to share a queue evenly.
type Planner struct {
	Farm  *Farm
	flows []*Flow
}

// Add puts a new flow on its best path, and moves no other.
func (p *Planner) Add(flow *Flow) {
	p.flows = append(p.flows, flow)
	p.improve(flow)
}

// Remove forgets a flow that has ended.
func (p *Planner) Remove(flow *Flow) {
	p.flows = slices.DeleteFunc(p.flows, func(other *Flow) bool { return other == flow })
}

// Rebalance moves one flow at a time, until no move gains.
func (p *Planner) Rebalance() {
	for moved := true; moved; {
		moved = slices.ContainsFunc(p.flows, p.improve)
	}
}

// improve moves a flow to the path where it adds the most, and reports whether that is another.
func (p *Planner) improve(flow *Flow) bool {
	if p.Farm.Fixed(flow.Pair) {
		return false
	}
	from, best, most := flow.Path, flow.Path, math.Inf(-1)
	for i := range p.Farm.Rates {
		path := (from + i) % len(p.Farm.Rates)
		others := slices.DeleteFunc(slices.Clone(p.flows), func(f *Flow) bool { return f == flow || f.Path != path })
		if gain := p.value(path, append(others, flow)) - p.value(path, others); gain > most+1 {
			best, most = path, gain
		}
	}
	flow.Path = best
	return best != from
}

// value returns the summed rates of some flows on a path, with a little for their logarithms.
func (p *Planner) value(path int, flows []*Flow) (sum float64) {
	const fairness = 10e3 // bit/s
	for _, rate := range p.shares(path, flows) {
		sum += rate + fairness*math.Log(rate)
	}
	return sum
}

// shares returns max-min fair rates, by filling the queue that has least for each of its flows first.
func (p *Planner) shares(path int, flows []*Flow) (rates []float64) {
	leaves := 0
	for _, f := range flows {
		leaves = max(leaves, p.Farm.Hosts[f.Server].Leaf+1, p.Farm.Hosts[f.Client].Leaf+1)
	}
	queues := func(f *Flow) []int {
		if p.Farm.Spine {
			return []int{p.Farm.Hosts[f.Server].Leaf, leaves + p.Farm.Hosts[f.Client].Leaf}
		}
		return []int{p.Farm.Hosts[f.Server].Leaf}
	}
	left := slices.Repeat([]float64{p.Farm.Rates[path]}, 2*leaves)
	for flows = slices.Clone(flows); len(flows) > 0; {
		waiting, tightest := make([]float64, len(left)), queues(flows[0])[0]
		for _, f := range flows {
			for _, q := range queues(f) {
				waiting[q]++
			}
		}
		for q, n := range waiting {
			if n > 0 && left[q]/n < left[tightest]/waiting[tightest] {
				tightest = q
			}
		}
		rate := left[tightest] / waiting[tightest]
		flows = slices.DeleteFunc(flows, func(f *Flow) bool {
			if !slices.Contains(queues(f), tightest) {
				return false
			}
			for _, q := range queues(f) {
				left[q] -= rate
			}
			rates = append(rates, rate)
			return true
		})
	}
	return rates
}
