package window

import "math"

const (
	// maxBackground is the most loss that is put down to the path itself. It is BBR's threshold too.
	maxBackground = 0.02
	// The background rate is taken over this many losses or datagrams, whichever come first.
	lossMemory, datagramMemory = 64, 100_000
)

// tally counts datagrams whose fate is known, and those of them that were lost.
type tally struct{ all, lost float64 }

func (t *tally) add(f Feedback) {
	t.all += float64(f.Acked+f.Lost) / Datagram
	t.lost = max(0, t.lost+float64(f.Lost-f.Spurious)/Datagram)
}

func (t tally) share() float64 { return t.lost / max(t.all, 1) }

// background is what a path loses while it has no queue. Sending less would not lessen that.
type background struct{ tally }

// limit returns the most of so many datagrams that chance would lose, in all but about one round in a thousand.
func (b *background) limit(datagrams float64) float64 {
	mean := datagrams * min((b.lost+1)/(b.all+1), maxBackground)
	return mean + 3*math.Sqrt(mean) + 1.5
}

// learn takes the part of a round that met no queue. A policer's losses come in clusters, which count for little.
func (b *background) learn(t tally) {
	b.lost += min(t.lost, b.limit(t.all))
	b.all += t.all
	excess := max(1, b.lost/lossMemory, b.all/datagramMemory)
	b.lost, b.all = b.lost/excess, b.all/excess
}

// discount follows a policer's overflow. If those are frequent, what was lost between them was probably its doing too.
func (b *background) discount() { b.lost *= 0.7 }

// hides reports whether such loss would hold a TCP under half this window (Mathis et al., 1997).
func (b *background) hides(window float64) bool {
	datagrams := window / Datagram
	return b.share()*datagrams*datagrams > 8
}
