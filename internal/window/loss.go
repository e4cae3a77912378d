package window

import "math"

const (
	// maxBackground is the most loss that is put down to the path itself, beside runs of up to longestRuns datagrams in all.
	maxBackground, longestRuns = 0.05, 3 * superPacket / Datagram
	// maxFrequency is the most losses for each datagram that are.
	maxFrequency = 0.02
	// fewRuns may be the end of an overflow, and prove nothing of the path.
	fewRuns = 3
	// The background rate is taken over this many runs or datagrams, whichever come first.
	runMemory, datagramMemory = 64, 100_000
)

// tally counts datagrams whose fate is known, those of them that were lost, and the runs that they were lost in.
// All that one acknowledgement shows to be lost is one run.
type tally struct{ all, lost, runs float64 }

func (t *tally) add(f Feedback) {
	t.all += float64(f.Acked+f.Lost) / Datagram
	t.lost = max(0, t.lost+float64(f.Lost-f.Spurious)/Datagram)
	t.runs = min(t.runs+float64(min(f.Lost, 1)), math.Ceil(t.lost))
}

func (t tally) share() float64 { return t.lost / max(t.all, 1) }

// background is what a path loses while it has no queue. Sending less would not lessen that.
// One mishap may take a long run, or a whole GSO batch. A path that is overloaded loses again and again.
type background struct {
	tally
	// excess is how many datagrams have lately been lost beyond maxBackground (Page's CUSUM).
	excess float64
}

// chance returns the most of some events that so many datagrams would meet, in all but about one round in a thousand.
func (b *background) chance(events, datagrams float64) float64 {
	mean := datagrams * min((events+1)/(b.all+1), maxFrequency)
	return mean + 3*math.Sqrt(mean) + 1.5
}

// exceededBy reports whether a round's losses were too frequent or too many to be the path's own.
func (b *background) exceededBy(t tally) bool {
	return t.runs > b.chance(b.runs, t.all) || b.excess+t.lost-maxBackground*t.all > longestRuns
}

// learn takes a round, and the part of it that met no queue. A policer's losses come in clusters, which count for little.
func (b *background) learn(total, calm tally) {
	if b.excess = max(0, b.excess+total.lost-maxBackground*total.all); b.excess > longestRuns {
		b.excess = 0
	}
	b.tally = tally{b.all + calm.all, b.lost + min(calm.lost, b.chance(b.lost, calm.all)), b.runs + min(calm.runs, b.chance(b.runs, calm.all))}
	fade := max(1, b.runs/runMemory, b.all/datagramMemory)
	b.tally = tally{b.all / fade, b.lost / fade, b.runs / fade}
}

// discount follows a policer's overflow. If those are frequent, what was lost between them was probably its doing too.
func (b *background) discount() { b.lost, b.runs, b.excess = b.lost*0.7, b.runs*0.7, 0 }

// hides reports whether such loss would hold a TCP under half this window (Mathis et al., 1997).
func (b *background) hides(window float64) bool {
	datagrams := window / Datagram
	return (b.runs-fewRuns)/max(b.all, 1)*datagrams*datagrams > 8
}
