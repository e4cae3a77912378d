package compat

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// gaps judges the way back by the peer's counter. Nothing can make the peer send a long probe, so
// the sign of a narrow path is that its datagrams keep going missing while only short ones come.
type gaps struct {
	// last and lostTests are as they were when it last looked, at looked.
	last      plane.Signs
	lostTests uint64
	looked    mono.Time
	// strikes counts the data lost since the last long datagram, which was seen at lastLong. One interval alone cannot strike out.
	strikes          int
	struck, lastLong mono.Time
	// moved says that the next look will see the losses of a move, which are no evidence against the new path.
	moved bool
}

// restart takes a move. One off a narrow path may lead onto it again.
func (g *gaps) restart(why path.Fault, now mono.Time) {
	if g.strikes, g.moved, g.looked = 0, true, now; why == path.Narrow {
		g.strikes, g.struck = narrowStrikes-1, now
	}
}

// watchGaps looks once an interval, and returns when it is next due.
func (w *Watch) watchGaps(v View, now mono.Time) mono.Time {
	g, span := &w.gaps, now.Sub(w.gaps.looked)
	if span >= Interval*3/4 { // which the tests are apart at least
		// Each test that went unanswered may account for a gap.
		lostTests := w.gauge.lostTests + uint64(w.train.sent-w.train.answered)
		if w.train.sent > w.train.answered && now.Sub(w.train.last) < w.timeout() {
			lostTests--
		}
		replies := max(0, int(lostTests-g.lostTests))
		lost, came := int(int32(v.Lost-g.last.Lost))-replies, float64(v.Came-g.last.Came)
		unfair, longCame := float64(lost)-w.tolerance(now)*(came+float64(lost)), v.LongCame != g.last.LongCame
		if longCame {
			g.lastLong = now
		}
		if longCame || now.Sub(g.struck) > 2*lightInterval {
			g.strikes = 0
		}
		switch {
		case lost <= 0 || g.moved:
		case longCame: // the loss may have followed it
			g.strikes, g.struck = 1, now
		// A transfer that has stalled loses little, so just after long datagrams any loss counts. No queue drops all of them.
		case g.strikes > 0 || now.Sub(g.lastLong) < lightInterval || unfair > 1 && !w.gauge.congested:
			g.strikes, g.struck = g.strikes+min(lost, narrowStrikes-1), now
		}
		if unfair > 1 && !g.moved { // one interval counts for little, as a slow start overflows any queue
			w.suffer(min(unfair, trainExcess-1), now)
		}
		g.last, g.lostTests, g.looked = v.Signs, lostTests, now
		g.moved = g.moved && w.search.origin != nil
	}
	if g.strikes >= narrowStrikes {
		g.strikes = 0
		w.leave(path.Narrow, now)
	}
	if g.strikes == 0 && now.Sub(g.lastLong) > lightInterval {
		return mono.Never
	}
	return g.looked.Add(Interval)
}
