package bottleneck

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"laneway/internal/lab/farm"
)

// Alone has the cases with one host on the link.
var Alone = []Case{
	{Name: "lan", Link: Link{Mbit: 100, RTT: ms, Queue: 20 * ms}},
	{Name: "slow", Link: Link{Mbit: 20, RTT: 20 * ms, Queue: 100 * ms}},
	{Name: "fast", Link: Link{Mbit: 12500, RTT: ms / 5, Queue: 5 * ms}, Length: time.Second},
	{Name: "fast-loss", Link: Link{Mbit: 2500, RTT: ms / 5, Queue: 5 * ms, Loss: 0.001}, Length: 6 * time.Second},
	{Name: "fast-policer", Link: Link{Mbit: 2500, RTT: ms / 5, Queue: 5 * ms, Policer: true}, Length: 8 * time.Second},
	{Name: "fast-wan", Link: Link{Mbit: 2500, RTT: 40 * ms, Queue: 5 * ms}, Length: 8 * time.Second},
	{Name: "loss10", Link: Link{Mbit: 100, RTT: 10 * ms, Queue: 20 * ms, Loss: 0.001}},
	{Name: "loss40", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 20 * ms, Loss: 0.001}},
	{Name: "heavy-loss80", Link: Link{Mbit: 200, RTT: 80 * ms, Queue: 12 * ms, Loss: 0.01}},
	{Name: "loss200", Link: Link{Mbit: 100, RTT: 200 * ms, Queue: 20 * ms, Loss: 0.005}},
	{Name: "most-loss", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.02}},
	{Name: "short-runs", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 20 * ms, Loss: 0.01, LossRun: 4}},
	{Name: "long-runs", Link: Link{Mbit: 200, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.005, LossRun: 20}},
	{Name: "lost-batches", Link: Link{Mbit: 500, RTT: 10 * ms, Queue: 10 * ms, Loss: 0.01, Whole: true}},
	{Name: "policed-batches", Link: Link{Mbit: 200, RTT: 2 * ms, Queue: 10 * ms, Policer: true, Whole: true}},
	{Name: "shallow", Link: Link{Mbit: 100, RTT: 10 * ms, Queue: 2 * ms}},
	{Name: "short-queue", Link: Link{Mbit: 300, RTT: 60 * ms, Queue: 4 * ms}},
	{Name: "shallow40", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 2 * ms}},
	{Name: "shallow-runs", Link: Link{Mbit: 200, RTT: 20 * ms, Queue: 3 * ms, Loss: 0.005, LossRun: 5}},
	{Name: "shallow-loss", Link: Link{Mbit: 200, RTT: 40 * ms, Queue: 2 * ms, Loss: 0.003}},
	{Name: "policer", Link: Link{Mbit: 100, RTT: 5 * ms, Queue: 20 * ms, Policer: true}},
	{Name: "policer80", Link: Link{Mbit: 100, RTT: 80 * ms, Queue: 20 * ms, Policer: true}},
	{Name: "policer-loss", Link: Link{Mbit: 200, RTT: 40 * ms, Queue: 10 * ms, Policer: true, Loss: 0.001}},
	{Name: "jitter", Link: Link{Mbit: 100, RTT: 2 * ms, Queue: 12 * ms, Jitter: 3 * ms}},
	{Name: "jitter-loss", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 20 * ms, Jitter: 8 * ms, Loss: 0.003}},
	{Name: "cross", Link: Link{Mbit: 100, RTT: 5 * ms, Queue: 12 * ms, Cross: 0.6, Spell: 50 * ms}},
	{Name: "cross40", Link: Link{Mbit: 200, RTT: 40 * ms, Queue: 12 * ms, Cross: 0.5, Spell: 500 * ms, Loss: 0.001}},
	{Name: "both-ways", Link: Link{Mbit: 100, RTT: 10 * ms, Queue: 20 * ms, Back: 20 * ms, Loss: 0.001}},
	{Name: "ecn", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 50 * ms, Mark: 2 * ms}},
	{Name: "pauses", Link: Link{Mbit: 500, RTT: ms / 5, Queue: 5 * ms, Pause: 5 * ms}},
	{Name: "longer-route", Link: Link{Mbit: 100, RTT: 10 * ms, Queue: 50 * ms, Reroute: 20 * ms, Loss: 0.001}},
	{Name: "longer-lossy-route", Link: Link{Mbit: 50, RTT: 20 * ms, Queue: 50 * ms, Reroute: 12 * ms, Loss: 0.01}, Length: 40 * time.Second},
	{Name: "far-longer-route", Link: Link{Mbit: 300, RTT: 20 * ms, Queue: 50 * ms, Reroute: 60 * ms, Loss: 0.005}, Length: 40 * time.Second},
	{Name: "shorter-route", Link: Link{Mbit: 100, RTT: 60 * ms, Queue: 50 * ms, Reroute: -20 * ms}},
	{Name: "drift", Link: Link{Mbit: 20, RTT: 20 * ms, Queue: 100 * ms, Drift: 200e-6, Loss: 0.001}, Length: 10 * time.Minute},
	{Name: "eight-lanes", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 100 * ms}, Ours: 8},
	{Name: "eight-lossy", Link: Link{Mbit: 500, RTT: 40 * ms, Queue: 20 * ms, Loss: 0.003}, Ours: 8},
	{Name: "crowd", Link: Link{Mbit: 100, RTT: 5 * ms, Queue: 20 * ms}, Ours: 64},
}

// Rough has the cases in which much of the loss or delay is the path's own.
var Rough = []Case{
	{Name: "jitter10", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 100 * ms, Jitter: 10 * ms}},
	{Name: "jitter20", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 100 * ms, Jitter: 20 * ms}},
	{Name: "jitter40", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 100 * ms, Jitter: 40 * ms}},
	{Name: "jitter20-fast", Link: Link{Mbit: 600, RTT: 30 * ms, Queue: 50 * ms, Jitter: 20 * ms}, Length: 12 * time.Second},
	{Name: "jitter20-slow", Link: Link{Mbit: 10, RTT: 30 * ms, Queue: 50 * ms, Jitter: 20 * ms}},
	{Name: "jitter20-short", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 10 * ms, Jitter: 20 * ms}},
	{Name: "jitter20-loss", Link: Link{Mbit: 100, RTT: 30 * ms, Queue: 50 * ms, Jitter: 20 * ms, Loss: 0.05}},
	{Name: "lose3", Link: Link{Mbit: 50, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.03}},
	{Name: "lose5", Link: Link{Mbit: 50, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.05}},
	{Name: "lose10", Link: Link{Mbit: 50, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.1}},
	{Name: "lose5-far", Link: Link{Mbit: 200, RTT: 80 * ms, Queue: 20 * ms, Loss: 0.05}},
	{Name: "lose10-farther", Link: Link{Mbit: 100, RTT: 200 * ms, Queue: 20 * ms, Loss: 0.1}},
	{Name: "lose10-near", Link: Link{Mbit: 500, RTT: ms, Queue: 10 * ms, Loss: 0.1}},
	{Name: "lose10-runs", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.1, LossRun: 4}},
	{Name: "lose10-batches", Link: Link{Mbit: 200, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.1, Whole: true}},
	{Name: "lose5-policer", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.05, Policer: true}},
	{Name: "lose5-shallow", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 2 * ms, Loss: 0.05}},
	{Name: "lose5-eight", Link: Link{Mbit: 200, RTT: 20 * ms, Queue: 20 * ms, Loss: 0.05}, Ours: 8},
	{Name: "varying", Link: Link{Mbit: 50, RTT: 20 * ms, Queue: 20 * ms, Vary: time.Second}},
}

// Crowds has the cases in which so many share a link that no one sender's rate changes its loss.
var Crowds = []Case{
	{Name: "crowd/queue", Link: Link{Mbit: 100, RTT: 5 * ms, Queue: 20 * ms}, Ours: 56, Others: 8, Rival: CUBIC},
	{Name: "crowd/shallow", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 2 * ms}, Ours: 24, Others: 8, Rival: CUBIC},
	{Name: "crowd/policer", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Policer: true}, Ours: 24, Others: 8, Rival: CUBIC},
	{Name: "crowd/policer-few", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Policer: true}, Ours: 2, Others: 30, Rival: CUBIC},
	{Name: "crowd/late", Link: Link{Mbit: 100, RTT: 5 * ms, Queue: 20 * ms}, Ours: 4, Others: 40, Rival: CUBIC, Late: 2 * time.Second},
	{Name: "crowd/large", Link: Link{Mbit: 500, RTT: 40 * ms, Queue: 10 * ms, Policer: true}, Ours: 180, Others: 20, Rival: CUBIC},
	{Name: "crowd/hosts", Link: Link{Mbit: 100, RTT: 20 * ms, Queue: 20 * ms, Policer: true}, Others: 40, Length: time.Minute},
	{Name: "crowd/hosts-queue", Link: Link{Mbit: 100, RTT: 10 * ms, Queue: 10 * ms}, Others: 40, Length: time.Minute},
}

// Shared has the cases with other hosts' CUBIC, or their Laneway.
var Shared = shared(
	Case{Name: "1v1", Others: 1, Rival: CUBIC},
	Case{Name: "4v4", Ours: 4, Others: 4, Rival: CUBIC},
	Case{Name: "8v1", Ours: 8, Others: 1, Rival: CUBIC},
	Case{Name: "first", Others: 1, Rival: CUBIC, Late: -4 * time.Second},
	Case{Name: "second", Others: 1, Rival: CUBIC, Late: 4 * time.Second},
	Case{Name: "late", Ours: 4, Others: 4, Late: 4 * time.Second},
	Case{Name: "late1", Others: 1, Late: 4 * time.Second},
)

// BesideBBR has the cases with a rival that shares unevenly with CUBIC too.
var BesideBBR = shared(Case{Name: "bbr", Others: 1, Rival: BBR})

func shared(mixes ...Case) (cases []Case) {
	for _, link := range []Case{
		{Name: "100ms", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 100 * ms}},
		{Name: "20ms", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 20 * ms}},
		{Name: "2ms", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 2 * ms}},
		{Name: "policer", Link: Link{Mbit: 200, RTT: 10 * ms, Queue: 20 * ms, Policer: true}},
		{Name: "wan", Link: Link{Mbit: 200, RTT: 40 * ms, Queue: 12 * ms}},
		{Name: "wan-5ms", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 5 * ms}},
		{Name: "wan-2ms", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 2 * ms}},
		{Name: "wan-policer", Link: Link{Mbit: 100, RTT: 40 * ms, Queue: 20 * ms, Policer: true}},
	} {
		for i, c := range mixes {
			if strings.HasPrefix(link.Name, "wan-") && i > 2 {
				break // who came first decides these, as CUBIC's cycle takes seconds
			}
			c.Name, c.Link, c.Length = link.Name+"/"+c.Name, link.Link, 32*time.Second
			cases = append(cases, c)
		}
	}
	return cases
}

// Draw returns a case with one host on a link that the seed picks.
func Draw(seed uint64) Case {
	r := rand.New(rand.NewPCG(seed, 1))
	l := Link{Mbit: farm.Between(r, 20.0, 1000), RTT: farm.Between(r, ms, 80*ms), Queue: farm.Between(r, 2*ms, 100*ms), Policer: r.IntN(6) == 0}
	if r.IntN(2) == 0 {
		l.Loss = farm.Between(r, 0.0001, 0.01)
	}
	if r.IntN(2) == 0 {
		l.Jitter = farm.Between(r, ms/10, 4*ms)
	}
	if r.IntN(4) == 0 {
		l.Cross, l.Spell = farm.Between(r, 0.1, 0.6), farm.Between(r, 20*ms, time.Second)
	}
	return Case{Name: fmt.Sprint("drawn/", seed), Link: l, Ours: max(1, r.IntN(6)-2), Length: 12 * time.Second}
}

// DrawRough returns a case with one sender on a link that the seed picks, with up to 10% of loss, 40 ms of jitter and a round trip of 200 ms.
func DrawRough(seed uint64) Case {
	r := rand.New(rand.NewPCG(seed, 2))
	l := Link{Mbit: farm.Between(r, 20.0, 400), RTT: farm.Between(r, 5*ms, 200*ms), Queue: farm.Between(r, 5*ms, 100*ms), Policer: r.IntN(8) == 0}
	kind := r.IntN(3)
	if kind != 0 {
		l.Loss = farm.Between(r, 0.01, 0.1)
	}
	if kind != 1 {
		l.Jitter = farm.Between(r, 4*ms, 40*ms)
	}
	return Case{Name: fmt.Sprint("rough/", seed), Link: l}
}
