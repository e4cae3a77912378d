package schedule_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/schedule"
)

const (
	ms   = time.Millisecond
	rate = 100e6
)

// network is links of one rate, and a Scheduler's candidates, which take them in turn. A link that has a transfer has a queue.
type network struct {
	*schedule.Scheduler
	random *rand.Rand
	now    mono.Time
	delays []time.Duration // by link
	linkOf map[*path.Path]int
	lanes  []schedule.Lane
	probes path.Probes
	sent   uint64
	// late is a path whose probes wait for a core.
	late *path.Path
	// paced has the links whose flows keep to a rate of their own, and so make no queue.
	paced map[int]bool
}

func newNetwork(delays []time.Duration) *network {
	n := &network{random: rand.New(rand.NewPCG(1, 2)), now: mono.Start, delays: delays, linkOf: map[*path.Path]int{}}
	n.probes.Record = new(path.Record)
	n.Scheduler = schedule.New(new(schedule.Sites), n.random, 2*delays[0], 0, n.now)
	for i := range 4 * len(delays) {
		n.add(i % len(delays))
	}
	return n
}

func (n *network) add(link int) *path.Path {
	p := new(path.Path)
	n.linkOf[p] = link
	n.Add(p)
	return p
}

// open puts a lane on each of some links, and sends a train while the queues are empty.
func (n *network) open(links ...int) {
	for _, link := range links {
		n.lanes = append(n.lanes, schedule.Lane{Path: n.add(link)})
		n.lanes[len(n.lanes)-1].Path.InUse = true
	}
	n.train()
}

// flows returns how many transfers each link has.
func (n *network) flows() []float64 {
	flows := make([]float64, len(n.delays))
	for _, l := range n.lanes {
		flows[n.linkOf[l.Path]] += l.Flows
	}
	return flows
}

// train sends one, and gives the Scheduler its echoes in order of arrival.
func (n *network) train() {
	delays := slices.Clone(n.delays)
	for link, flows := range n.flows() {
		if flows >= 1 && !n.paced[link] {
			delays[link] += 10*ms + time.Duration(n.random.Int64N(int64(5*ms)))
		}
	}
	var echoes []uint32
	arrived := map[uint32]mono.Time{}
	for i, p := range n.Train() {
		id, left := n.probes.NextID(), n.now.Add(time.Duration(i)*time.Microsecond)
		echoes, arrived[id] = append(echoes, id), left.Add(delays[n.linkOf[p]])
		if p == n.late {
			arrived[id] = arrived[id].Add(ms)
		}
		n.probes.Add(path.Probe{Path: p, Sent: n.now, Left: left})
	}
	slices.SortFunc(echoes, func(a, b uint32) int { return cmp.Compare(arrived[a], arrived[b]) })
	for _, id := range echoes {
		probe, _ := n.probes.Answer(id, 0, arrived[id].Add(n.delays[0]), n.now)
		probe.Path.Delay.Sample(arrived[id].Sub(probe.Left), n.now)
		n.Arrived(&probe, id, arrived[id])
	}
}

// prove has a path answer a run of probes that left at some time.
func (n *network) prove(p *path.Path, sent mono.Time) {
	for i := range path.ProofRun + 1 {
		id := n.probes.NextID()
		n.probes.Add(path.Probe{Path: p, Sent: sent, Left: sent, Long: i == path.ProofRun, Proof: true})
		n.probes.Answer(id, 0, sent.Add(n.delays[n.linkOf[p]]+n.delays[0]), n.now)
	}
}

// run follows the Scheduler's plans. It tells what came of them, and not when, as that is tuned.
func (n *network) run(span time.Duration) string {
	events := map[string]bool{}
	for end := n.now.Add(span); n.now < end; n.now = n.now.Add(ms) {
		flows := n.flows()
		for i := range n.lanes {
			l := &n.lanes[i]
			if l.Full = l.Flows >= 1; l.Full {
				l.Goodput = rate * l.Flows / flows[n.linkOf[l.Path]]
				n.sent += uint64(l.Goodput / 8 * ms.Seconds())
			}
		}
		if _, due := n.TrainDue(n.sent, n.now); due {
			n.train()
		}
		plan := n.Rebalance(n.lanes, 1440, 0, n.now)
		for _, p := range plan.Validate {
			n.prove(p, n.now)
		}
		for _, move := range plan.Moves {
			n.lanes[move.Lane].Path.Leave()
			n.lanes[move.Lane].Path, move.To.InUse = move.To, true
			events[fmt.Sprintf("%s moves: %s\n", []string{"the base", "a lane"}[min(move.Lane, 1)], move.Reason)] = true
		}
		if plan.Grow {
			events["more lanes are called for\n"] = true
		}
	}
	var loads []int
	for _, flows := range n.flows() {
		loads = append(loads, int(flows))
	}
	base := "a link with no transfer"
	if loads[n.linkOf[n.lanes[0].Path]] > 0 {
		base = "a full link"
	}
	return strings.Join(slices.Sorted(maps.Keys(events)), "") + fmt.Sprintf("the links carry %v, and the base is on %s\n", slices.Sorted(slices.Values(loads)), base)
}

// TestTranscripts plays the files in testdata. Rewrite them with -rewrite, and read the difference. The commands are:
//
//	links delays=(1ms,1ms)
//	lanes links=(0,1) flows=N, of which the first is the base
//	run for=1s
//	penalties
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		var n *network
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "links":
				var delays []time.Duration
				for _, value := range d.CmdArgs[0].Vals {
					delay, err := time.ParseDuration(value)
					if err != nil {
						t.Fatal(err)
					}
					delays = append(delays, delay)
				}
				n = newNetwork(delays)
			case "lanes":
				var links []int
				var flows int
				d.ScanArgs(t, "links", &links)
				d.ScanArgs(t, "flows", &flows)
				for _, link := range links {
					n.lanes = append(n.lanes, schedule.Lane{Path: n.add(link)})
					n.lanes[len(n.lanes)-1].Path.InUse = true
				}
				n.train() // while the queues are empty
				for i := range flows {
					n.lanes[1+i%(len(links)-1)].Flows++
				}
				n.now = n.now.Add(ms)
			case "run":
				var span time.Duration
				d.ScanArgs(t, "for", &span)
				return n.run(span)
			case "penalties":
				penalties := n.Penalties(n.lanes, n.now)[1:]
				for i, l := range n.lanes[1:] {
					penalties[i] += l.Flows
				}
				return fmt.Sprintf("a new flow takes lane %d\n", 1+slices.Index(penalties, slices.Min(penalties)))
			default:
				d.Fatalf(t, "unknown command")
			}
			return ""
		})
	})
}

func TestLaneDoesNotMoveOnAnOldProof(t *testing.T) {
	for age, wantMove := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		n := newNetwork([]time.Duration{ms, ms})
		n.now = n.now.Add(time.Minute)
		for range 3 {
			n.lanes = append(n.lanes, schedule.Lane{Path: n.add(0), Goodput: rate / 2, Full: true})
			n.lanes[len(n.lanes)-1].Path.InUse = true
		}
		n.train() // while the queues are empty
		n.lanes[1].Flows, n.lanes[2].Flows = 1, 1
		for range 10 {
			n.now = n.now.Add(10 * ms)
			n.train()
		}
		for p := range n.linkOf {
			n.prove(p, n.now.Add(-age))
		}
		if plan := n.Rebalance(n.lanes, 1440, 0, n.now); len(plan.Moves) > 0 != wantMove || !wantMove && len(plan.Validate) == 0 {
			t.Errorf("%v after the paths passed a full-size probe, the plan is %+v", age, plan)
		}
	}
}

func TestOneLatePathDoesNotWidenTheSearchBehindANAT(t *testing.T) {
	for links, wantWide := range map[int]bool{1: false, 3: true} {
		n := newNetwork([]time.Duration{ms, 3 * ms, 5 * ms}[:links])
		n.late = n.add(0)
		for range 20 {
			n.now = n.now.Add(10 * ms)
			n.train()
			n.Wanted(8, n.now)
		}
		if n.Width() > schedule.MinPaths != wantWide {
			t.Errorf("with %d links the width is %d", links, n.Width())
		}
	}
}

// A lane that has just moved has yet to see the queue that made it lose packets.
func TestLossBesideAQueueDoesNotWidenTheSearch(t *testing.T) {
	for queued, wantWide := range map[bool]bool{true: false, false: true} {
		n := newNetwork([]time.Duration{ms})
		n.lanes = []schedule.Lane{
			{Path: n.add(0)},
			{Path: n.add(0), Flows: 1, Goodput: rate / 4, Full: true, Policed: true},
			{Path: n.add(0), Flows: 1, Goodput: rate, Full: true, Policed: !queued},
		}
		n.train()
		for range 50 {
			n.now = n.now.Add(10 * ms)
			n.Rebalance(n.lanes, 1440, 0, n.now)
		}
		if n.Wanted(8, n.now); n.Width() > schedule.MinPaths != wantWide {
			t.Errorf("with a lane in a queue %v, the width is %d", queued, n.Width())
		}
	}
}

// A lane counts as Full for a while after a queue, which flows that have since left may have made.
func TestRateBehindAQueueThatHasGoneIsNotACapacity(t *testing.T) {
	for eased, wantSlow := range map[time.Duration]bool{0: true, 900 * ms: false} {
		n := newNetwork([]time.Duration{ms, 3 * ms})
		n.lanes = []schedule.Lane{{Path: n.add(0)}, {Path: n.add(0), Goodput: rate, Full: true}, {Path: n.add(1), Goodput: rate / 10, Full: true}}
		n.train() // while the queues are empty
		n.lanes[1].Flows, n.lanes[2].Flows, n.lanes[2].Eased = 1, 1, eased
		n.now = n.now.Add(time.Second)
		n.Rebalance(n.lanes, 1440, 0, n.now)
		if penalty := n.Penalties(n.lanes, n.now)[2]; penalty > 0.5 != wantSlow {
			t.Errorf("%v after its last queue, a lane with a tenth of the rate has a penalty of %.2f", eased, penalty)
		}
	}
}

// Two flows of a fixed rate wait together for 10 to 15 ms, as they do on a host that is short of CPU.
func TestLanesPartOnlyIfTheirQueueHoldsThemBack(t *testing.T) {
	for goodput, parts := range map[float64]bool{0.5e6: false, 50e6: true} {
		n := newNetwork([]time.Duration{ms, ms, ms})
		n.open(0, 1, 1)
		for i := range n.lanes[1:] {
			n.lanes[1+i].Flows, n.lanes[1+i].Goodput = 1, goodput
		}
		parted := false
		for range 50 {
			n.now = n.now.Add(50 * ms)
			n.train()
			plan := n.Rebalance(n.lanes, 1440, 0, n.now)
			for _, p := range plan.Validate {
				n.prove(p, n.now)
			}
			parted = parted || len(plan.Moves) > 0
		}
		if parted != parts {
			t.Errorf("flows of %g bit/s parted: %t", goodput, parted)
		}
	}
}

// Its link may have become a backup. Answers on it no longer count, so its probation would never end.
func TestPathThatIsPrunedIsProbedNoMore(t *testing.T) {
	for _, careful := range []bool{true, false} {
		n := newNetwork([]time.Duration{ms, ms, ms})
		n.open(0, 1, 1)
		for i := range n.lanes[1:] {
			n.lanes[1+i].Flows, n.lanes[1+i].Goodput, n.lanes[1+i].Careful = 1, rate/2, careful
		}
		var failed mono.Time
		if !careful { // which puts every path on probation
			failed = n.now
		}
		for end := n.now.Add(time.Second); len(n.Probation(n.now)) == 0; n.now = n.now.Add(path.ReportInterval) {
			if n.now > end {
				t.Fatal("no path is on probation")
			}
			n.train()
			for p := range n.linkOf {
				n.prove(p, n.now)
			}
			n.Rebalance(n.lanes, 1440, failed, n.now)
		}
		n.Prune(func(*path.Path) bool { return true })
		if paths := n.Probation(n.now.Add(path.ReportInterval)); len(paths) > 0 {
			t.Errorf("for a lane that is careful %t, %d paths are still probed", careful, len(paths))
		}
	}
}

// The second link was full a moment ago, which showed that its lanes share it. Now only slow UDP is left there.
func TestTransferMovesToALinkWhoseFlowsMakeNoQueue(t *testing.T) {
	for _, paced := range []bool{true, false} {
		n := newNetwork([]time.Duration{ms, ms})
		n.open(0, 0, 0, 0, 0, 1, 1, 1, 1)
		for i := range n.lanes[1:] {
			l := &n.lanes[1+i]
			if l.Flows, l.Goodput, l.Full = 2, rate/4, true; i >= 4 {
				l.Goodput, l.Full = rate/16, !paced
			}
		}
		var moves []schedule.Move
		for i := 0; i < 100 && len(moves) == 0; i++ {
			n.now, n.paced = n.now.Add(20*ms), map[int]bool{1: paced && i >= 20}
			n.train()
			plan := n.Rebalance(n.lanes, 1440, 0, n.now)
			for _, p := range plan.Validate {
				n.prove(p, n.now)
			}
			moves = slices.DeleteFunc(plan.Moves, func(m schedule.Move) bool { return m.Lane == 0 || n.linkOf[m.To] == 0 })
		}
		if want := map[bool]int{true: 1}[paced]; len(moves) != want {
			t.Errorf("%d lanes joined flows that are paced %t, want %d", len(moves), paced, want)
		}
	}
}
