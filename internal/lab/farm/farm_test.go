package farm

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestASeedAlwaysDrawsOneFarmWhoseFilesCrossTheFabric(t *testing.T) {
	for _, kind := range Kinds {
		for seed := range uint64(50) {
			f := kind.Draw(rand.New(rand.NewPCG(seed, Stream)))
			if !reflect.DeepEqual(f, kind.Draw(rand.New(rand.NewPCG(seed, Stream)))) {
				t.Fatalf("%s: seed %d drew two farms", kind.Name, seed)
			}
			for _, p := range f.Pairs() {
				// The lab tells a path's two directions apart by the order of the hosts.
				if p.Server >= p.Client || f.Hosts[p.Server].Leaf == f.Hosts[p.Client].Leaf {
					t.Fatalf("%s, seed %d: host %d fetches from %d in %v", kind.Name, seed, p.Client, p.Server, f)
				}
			}
		}
	}
}

func place(p *Planner, pairs ...Pair) (flows []*Flow) {
	for _, pair := range pairs {
		flows = append(flows, &Flow{Pair: pair})
		p.Add(flows[len(flows)-1])
	}
	return flows
}

func paths(flows []*Flow) (paths []int) {
	for _, f := range flows {
		paths = append(paths, f.Path)
	}
	return paths
}

func TestPlannerFillsEveryPathAndLeavesNebulaWhereItIs(t *testing.T) {
	f := Trunk(4, 1, ms)
	f.Rates, f.Hosts[4].Nebula = []float64{50 * mbit, 10 * mbit, 50 * mbit}, true
	p := &Planner{Farm: f}
	flows := place(p, f.Pairs()...)
	if got, want := paths(flows), []int{0, 2, 1, 0}; !slices.Equal(got, want) {
		t.Fatalf("the flows took paths %v, want %v", got, want)
	}
	p.Remove(flows[1])
	if p.Rebalance(); flows[0].Path != 0 || flows[2].Path+flows[3].Path != 3 {
		t.Errorf("once a flow has ended, the paths are %v", paths(flows))
	}
}

func TestPlannerSharesASpineBetweenFlowsWithNoLeafInCommon(t *testing.T) {
	f := &Farm{Rates: []float64{50 * mbit, 10 * mbit}, Spine: true, Hosts: []Host{{Leaf: 0}, {Leaf: 1}, {Leaf: 2}, {Leaf: 3}}}
	if got, want := paths(place(&Planner{Farm: f}, Pair{0, 2}, Pair{1, 3}, Pair{0, 3})), []int{0, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("the flows took paths %v, want %v", got, want)
	}
}
