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
