package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// Loss is what a tunnel's paths have lost. A move resets none of it.
type Loss struct {
	// In is the recent share of the peer's datagrams, by the gaps in its counter. Out is
	// an estimate of ours, from the share of tests that went unanswered for no such gap.
	In, Out float64
	// Tests counts those that went unanswered.
	Tests uint64
}

// gauge finds a path that loses too much, and counts what is lost.
type gauge struct {
	// last is the signs when the last train was over, at judged.
	last   plane.Signs
	judged mono.Time
	// rate is how fast the two ends send data. peak is its recent highest, and calmPeak that of the times when no queue stood.
	rate, peak, calmPeak float64
	// filling says that the last train met a queue that the tunnel itself may be filling, as it would any
	// other. congested says that this or the one before did, since one estimate may be far out.
	filling, congested bool
	// excess is Page's cumulative sum of what was lost beyond fairLoss, and cleared when a full train last brought it to 0.
	excess  float64
	cleared mono.Time
	// usual is the share of tests, or of the peer's datagrams, lost over the last memory or so, on whichever paths.
	usual float64

	// These are fading sums.
	came, missed, tests, unanswered float64
	lostTests                       uint64
}

// restart takes a move. The new path may be the old one by another name, so it starts under suspicion.
func (g *gauge) restart(why path.Fault) {
	if g.excess, g.cleared = 0, 0; why != "" {
		g.excess = trainExcess / 2.0
	}
}

// suspects reports whether a full train is needed. On a path that loses a little all the time, one lost test is no cause.
func (w *Watch) suspects(now mono.Time) bool {
	g := &w.gauge
	return g.excess > 1 || g.excess > 0 && now.Sub(g.cleared) > memory && now >= w.rests[0].At
}

// tolerance returns the share that a path may lose. While moves for loss are resting, every path
// may be as bad, so only one that is far worse than they have been is left.
func (w *Watch) tolerance(now mono.Time) float64 {
	if now < w.rests[0].At {
		return fairLoss + 2*w.gauge.usual
	}
	return fairLoss
}

// judge takes a train that is over.
func (w *Watch) judge(s plane.Signs, tests, lost int, queued bool, now mono.Time) {
	g := &w.gauge
	span, came, missed := now.Sub(g.judged), float64(s.Came-g.last.Came), float64(max(0, int32(s.Lost-g.last.Lost)))
	g.count(came, missed, tests, lost, 1-path.Gain(span, memory/2))
	g.weigh(float64(s.Datagrams-g.last.Datagrams)+missed, span, queued)
	g.last, g.judged = s, now
	w.suffer(min(float64(lost)-w.tolerance(now)*float64(tests), trainExcess), now)
	g.usual += path.Gain(min(span, lightInterval), memory) * (max(float64(lost)/float64(tests), missed/max(1, came+missed)) - g.usual)
	if g.excess == 0 && tests >= trainLength {
		g.cleared = now
	}
}

// suffer adds to the evidence that the path in use is lossy.
func (w *Watch) suffer(excess float64, now mono.Time) {
	g := &w.gauge
	if g.excess = max(0, g.excess+excess); g.excess >= lossyExcess && !g.congested {
		w.leave(path.Lossy, now)
	}
	if g.excess >= lossyExcess || g.congested {
		g.excess = 0
	}
}

// weigh decides whether the tunnel is the cause of a queue. A delay that comes with no rise in its rate is others' queue, or a longer route.
func (g *gauge) weigh(datagrams float64, span time.Duration, queued bool) {
	g.rate += path.Gain(span, lightInterval/2) * (datagrams/max(span, time.Millisecond).Seconds() - g.rate)
	rate, fade := g.rate, 1-path.Gain(span, peakMemory)
	if g.peak, g.calmPeak = max(rate, g.peak*fade), g.calmPeak*fade; !queued {
		g.calmPeak = max(rate, g.calmPeak)
	}
	filling := queued && rate >= nearPeak*g.peak && rate*nearPeak > g.calmPeak
	g.congested, g.filling = filling || g.filling, filling
}

func (g *gauge) count(came, missed float64, tests, lost int, fade float64) {
	g.came, g.missed = g.came*fade+came, g.missed*fade+missed
	g.tests, g.unanswered = g.tests*fade+float64(tests), g.unanswered*fade+float64(lost)
	g.lostTests += uint64(lost)
}

// Loss returns the figures as of the last train, faded by the time since.
func (w *Watch) Loss(now mono.Time) Loss {
	g := &w.gauge
	fade := 1 - path.Gain(now.Sub(g.judged), memory/2)
	in := fade * g.missed / max(1, fade*(g.came+g.missed))
	answered := 1 - fade*g.unanswered/max(1, fade*g.tests)
	return Loss{In: in, Out: 1 - min(1, answered/max(1-in, path.FairLoss)), Tests: g.lostTests}
}
