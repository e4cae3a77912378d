package compat

import (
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

// gauge finds a path that answers tests but does not carry data well.
type gauge struct {
	// last is the signs when the last train was over, at judged.
	last   plane.Signs
	judged mono.Time
	// peak is the highest recent rate at which the two ends have sent data.
	peak float64
	// filling says that the last train met a queue that the tunnel itself may be filling, as it would any
	// other. congested says that this or the one before did, since one estimate may be far out.
	filling, congested bool
	// excess is Page's cumulative sum of the tests lost beyond fairLoss, and cleared when a full train last brought it to 0.
	excess  float64
	cleared mono.Time
	// moved says that no train has ended since a move, whose own losses are no evidence against the new path.
	moved bool
	// strikes counts the intervals that lost the peer's datagrams since its last long one, which was seen at lastLong.
	strikes          int
	struck, lastLong mono.Time
	long             uint32

	// These are fading sums.
	came, missed, tests, unanswered float64
	lostTests                       uint64
}

// restart takes a move. The new path may be the old one by another name, so it starts under the same suspicion.
func (g *gauge) restart(why path.Fault, now mono.Time) {
	g.excess, g.cleared, g.strikes, g.moved = 0, 0, 0, true
	switch why {
	case path.Narrow:
		g.strikes, g.struck = narrowStrikes-1, now
	case path.Lossy:
		g.excess = trainExcess / 2.0
	case path.Silent:
	}
}

// suspects reports whether a full train is needed. On a path that loses a little all the time, one lost test is no cause.
func (g *gauge) suspects(now mono.Time) bool {
	return g.excess > 1 || g.excess > 0 && now.Sub(g.cleared) > memory
}

func (g *gauge) observe(s plane.Signs, now mono.Time) {
	if s.LongCame != g.long {
		g.long, g.lastLong, g.strikes = s.LongCame, now, 0
	}
	if now.Sub(g.struck) > lightInterval*3/2 {
		g.strikes = 0
	}
}

// judge takes a train that is over, and returns the fault for which to leave the path, if any.
func (g *gauge) judge(s plane.Signs, tests, lost int, queued bool, now mono.Time) path.Fault {
	span, came, missed := now.Sub(g.judged), float64(s.Came-g.last.Came), float64(max(0, int32(s.Lost-g.last.Lost)))
	rate := (float64(s.Datagrams-g.last.Datagrams) + missed) / max(span, Interval).Seconds()
	longCame := s.LongCame != g.last.LongCame
	g.count(came, missed, tests, lost, 1-path.Gain(span, memory/2))
	g.peak = max(rate, g.peak*(1-path.Gain(span, peakMemory)))
	filling := queued && rate >= nearPeak*g.peak
	g.last, g.judged, g.congested, g.filling = s, now, filling || g.filling, filling
	if g.moved {
		g.moved, missed = false, 0
	}
	if g.congested {
		g.excess, g.strikes = 0, 0
		return ""
	}
	g.excess = max(0, g.excess+min(float64(lost)-fairLoss*float64(tests), trainExcess))
	if g.excess == 0 && tests >= trainLength {
		g.cleared = now
	}
	unfair := missed - fairLoss*(came+missed-float64(tests))
	if unfair >= trainExcess { // a full train tells whether the path is at fault
		g.excess = max(g.excess, fairLoss*trainLength)
	}
	switch {
	case lost > 0 || missed == 0:
	case longCame: // the loss may have followed it
		g.strikes, g.struck = 1, now
	// A transfer that has stalled loses little, so after long datagrams any loss counts.
	case unfair > 0 || now.Sub(g.lastLong) < memory:
		g.strikes, g.struck = g.strikes+int(min(missed, float64(max(1, span/Interval)), narrowStrikes-1)), now
	}
	switch {
	case g.strikes >= narrowStrikes:
		return path.Narrow
	case g.excess >= lossyExcess:
		return path.Lossy
	}
	return ""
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
