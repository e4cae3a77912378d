package window

import (
	"math"
	"time"
)

const (
	// maxBackground is the most loss that is put down to the path itself without a trial, beside runs of up to longestRuns datagrams in all.
	maxBackground, longestRuns = 0.05, 3 * superPacket / Datagram
	// maxFrequency is the most losses for each datagram that are.
	maxFrequency = 0.02
	// fewRuns may be the end of an overflow, and prove nothing of the path.
	fewRuns = 3
	// The background rate is taken over this many runs or datagrams, whichever come first.
	runMemory, datagramMemory = 64, 100_000
)

// RepairsHoldUp reports whether the path is long, and loses so often with no queue that its flows mostly wait for a repair.
func (c *Controller) RepairsHoldUp() bool {
	const long, often = 40 * time.Millisecond, 0.01
	lost := c.background.plus(c.round.calm)
	return c.delays.bare > long && (c.OwnLoss() > 0 || lost.runs >= 2 && lost.frequency() > often)
}

// tally counts datagrams whose fate is known, those of them that were lost, and the runs that they were lost in.
// All that one acknowledgement shows to be lost is one run.
type tally struct{ all, lost, runs float64 }

func (t *tally) add(f Feedback) {
	t.all += float64(f.Acked+f.Lost) / Datagram
	t.lost = max(0, t.lost+float64(f.Lost-f.Spurious)/Datagram)
	t.runs = min(t.runs+float64(min(f.Lost, 1)), math.Ceil(t.lost))
}

func (t tally) share() float64 { return t.lost / max(t.all, 1) }

func (t tally) frequency() float64 { return t.runs / max(t.all, 1) }

func (t tally) plus(u tally) tally { return tally{t.all + u.all, t.lost + u.lost, t.runs + u.runs} }

// exceeds reports whether t has lost a greater share than u, by more than chance would make it in all but one case of fifteen.
func (t tally) exceeds(u tally) bool {
	return t.runs > 0 && math.Log(t.share()/u.share()) > 1.5*math.Sqrt(1/t.runs+1/u.runs)
}

// usually returns the most events that there are, with some mean, in all but about one round in a thousand.
func usually(mean float64) float64 { return mean + 3*math.Sqrt(mean) + 1.5 }

// background is what a path loses while it has no queue. Sending less would not lessen that.
// One mishap may take a long run, or a whole GSO batch. A path that is overloaded loses again and again.
type background struct {
	tally
	// excess is how many datagrams have lately been lost beyond mostLost (Page's CUSUM).
	excess float64
	// own is what a trial has shown the path to lose, or zero. It lifts the limits on what counts as background.
	own tally
	// eased is what has since been sent just after a cut, until there is as much of it.
	eased tally
}

// accept takes some loss as the path's own.
func (b *background) accept(own tally) { *b = background{tally: own, own: own} }

// review takes a round that followed a cut. If those lose less than the trial did, some of its loss was our doing.
func (b *background) review(round tally) {
	if b.own.all == 0 {
		return
	}
	b.eased = b.eased.plus(round)
	if b.eased.all < b.own.all {
		return
	}
	if b.eased.share() < b.own.share()*0.8 {
		b.own = b.eased
	}
	b.eased = tally{}
}

// leeway returns how many times its trial's loss the path may really have.
func (b *background) leeway() float64 { return 1.2 + 1.5/math.Sqrt(max(b.own.runs, 1)) }

// mostFrequent and mostLost are maxFrequency and maxBackground, as a trial has lifted them.
func (b *background) mostFrequent() float64 { return max(maxFrequency, b.leeway()*b.own.share()) }

func (b *background) mostLost() float64 {
	return max(maxBackground, b.leeway()*b.own.share()+maxBackground/2)
}

// chance returns the most of some events that so many datagrams would meet, in all but about one round in a thousand.
func (b *background) chance(events, datagrams float64) float64 {
	return usually(datagrams * min((events+1)/(b.all+1), b.mostFrequent()))
}

// exceededBy reports whether a round's losses were too frequent or too many to be the path's own.
func (b *background) exceededBy(t tally) bool {
	return t.runs > b.chance(b.runs, t.all) || b.excess+t.lost-b.mostLost()*t.all > longestRuns
}

// learn takes a round, and the part of it that met no queue. A policer's losses come in clusters, which count for little.
func (b *background) learn(total, calm tally) {
	if b.excess = max(0, b.excess+total.lost-b.mostLost()*total.all); b.excess > longestRuns {
		b.excess = 0
	}
	b.tally = tally{b.all + calm.all, b.lost + min(calm.lost, b.chance(b.lost, calm.all)), b.runs + min(calm.runs, b.chance(b.runs, calm.all))}
	fade := max(1, b.runs/runMemory, b.all/datagramMemory)
	b.tally = tally{b.all / fade, b.lost / fade, b.runs / fade}
	if b.share() < b.own.share()/4 {
		b.own = tally{}
	}
}

// discount follows a policer's overflow. If those are frequent, what was lost between them was probably its doing too.
func (b *background) discount() {
	b.lost, b.runs, b.excess = max(b.lost*0.7, min(b.lost, b.own.share()*b.all)), max(b.runs*0.7, min(b.runs, b.own.frequency()*b.all)), 0
}

// hides reports whether such loss would hold a TCP under half this window (Mathis et al., 1997).
func (b *background) hides(window float64) bool {
	datagrams := window / Datagram
	return (b.runs-fewRuns)/max(b.all, 1)*datagrams*datagrams > 8
}
