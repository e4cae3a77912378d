package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/lab/farm"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

var (
	fastFigure = Figure{"ms on a slow path", func(o, ideal *Outcome) float64 {
		return millis(o.reaches(ideal.Goodput/2, 0, 250*ms))
	}}
	hopsFigure = Figure{"moves a transfer in 30 s", func(o, _ *Outcome) float64 {
		return float64(o.Hops-o.earlyHops) / float64(len(o.each)) * float64(30*second) / float64(o.scenario.End-o.scenario.From)
	}}
	nightFigure = Figure{"% of the ideal's time for the slowest 1% of files", func(o, ideal *Outcome) float64 {
		return 100 * float64(Quantile(o.Files, 0.99)) / float64(Quantile(ideal.Files, 0.99))
	}}
)

func farmCases() (cases []Case) {
	figures := map[string]Figure{"slow-paths": fastFigure, "night60": nightFigure, "night": nightFigure, "night-half": nightFigure}
	for _, k := range farm.Kinds {
		cases = append(cases, Case{k.Name, k.About, figures[k.Name], func(r *rand.Rand) Scenario { return farmScenario(k.Draw(r), k.From, k.End) }})
	}
	return append(cases, Case{"settled", "6 pairs on the trunk at 5 ms, in the minute after the first 10 s", hopsFigure, func(*rand.Rand) Scenario {
		return farmScenario(farm.Trunk(6, 1, 5*ms), 10*second, 70*second)
	}})
}

func farmScenario(f *farm.Farm, from, end time.Duration) Scenario {
	s := Scenario{Farm: f, Algorithm: tcp.Algorithm(f.Algorithm), From: from, End: end}
	for _, rate := range f.Rates {
		s.Paths = append(s.Paths, Path{Link: sim.Link{Rate: rate, Delay: f.RoundTrip / 2, Jitter: f.Jitter, Queue: f.Queue}})
	}
	return s
}

// farmWork is the state of a farm's transfers.
type farmWork struct {
	hosts   []*sim.Host
	planner farm.Planner
	placed  []placed
	// busy counts the connections that have files left, and endless those that always will.
	busy, endless int
	took          []time.Duration
	ended         time.Duration
}

// placed is a transfer of the ideal's.
type placed struct {
	*farm.Flow
	*sim.Transfer
}

func (t *trial) buildFarm(clocks *rand.Rand) {
	leaves := []*sim.Site{t.near, t.far}
	for len(leaves) < t.Farm.Leaves() {
		leaves = append(leaves, &sim.Site{})
	}
	for i, host := range t.Farm.Hosts {
		h := t.addHost(fmt.Sprint("h", i), leaves[host.Leaf], clocks)
		if h.Nebula = host.Nebula; t.Farm.Spine && h.Site.Spine == nil {
			h.Site.Spine = &sim.Site{}
		}
		t.work.hosts = append(t.work.hosts, h)
	}
	t.eachPair(func(a, b *sim.Host) {
		a.Knows(b)
		b.Knows(a)
	})
}

func (t *trial) loadFarm() {
	r := t.random(forStarts, 0)
	t.work.planner.Farm, t.work.busy = t.Farm, len(t.Farm.Connections)
	for _, c := range t.Farm.Connections {
		if c.Files[0].Size == 0 {
			t.work.endless++
		}
		t.After(time.Duration(r.Int64N(int64(ms))), func() { t.fetch(c.Client, c.Files) })
	}
}

// fetch takes a connection's files in turn.
func (t *trial) fetch(client int, files []farm.File) {
	w := &t.work
	if len(files) == 0 {
		if w.busy--; w.busy == 0 {
			w.ended = t.Elapsed() - t.began
		}
		return
	}
	t.After(files[0].Pause, func() {
		flow, began := &farm.Flow{Pair: farm.Pair{Server: files[0].Server, Client: client}}, t.Elapsed()
		transfer := t.AddTransfer(w.hosts[flow.Server], w.hosts[client], sim.TransferOptions{
			Size: files[0].Size, Algorithm: t.Algorithm, Route: t.farmRoute(flow),
			Done: func() {
				w.took = append(w.took, t.Elapsed()-began)
				w.release(flow)
				t.fetch(client, files[1:])
			},
		})
		if t.subject == Ideal {
			w.placed = append(w.placed, placed{flow, transfer})
			w.rebalance()
		}
		if files[0].Size == 0 {
			t.transfers = append(t.transfers, transfer)
		} else {
			t.pulls = append(t.pulls, transfer)
		}
	})
}

// farmRoute leaves a pair with a Nebula host on the path of its one tunnel, for every subject.
func (t *trial) farmRoute(flow *farm.Flow) sim.Route {
	if t.subject == Laneway || t.subject == Bare && !t.Farm.Fixed(flow.Pair) {
		return sim.Route{Direct: t.subject == Bare}
	}
	server, client := t.work.hosts[flow.Server].Listen(), t.work.hosts[flow.Client].Listen()
	if flow.Path = t.Net.LinkOf(server, client); t.subject == Ideal {
		t.work.planner.Add(flow)
	}
	return sim.Route{Direct: true, Pinned: true, Link: flow.Path, Back: t.Net.LinkOf(client, server), Overhead: tunnelOverhead}
}

func (w *farmWork) release(flow *farm.Flow) {
	w.planner.Remove(flow)
	w.placed = slices.DeleteFunc(w.placed, func(p placed) bool { return p.Flow == flow })
	w.rebalance()
}

func (w *farmWork) rebalance() {
	w.planner.Rebalance()
	for _, p := range w.placed {
		p.Pin(p.Path)
	}
}
