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

// gaps reads the way back from the peer's counter. They are to a Monitor what reports are to a lane: a reason to suspect the path.
type gaps struct {
	// These are as they were at the last reading.
	last        plane.Counters
	tests, lost uint64
	read        mono.Time
	// These are fading sums of the peer's datagrams and of our tests.
	came, missed, asked, unanswered float64

	// Nothing can make the peer send a long probe, so each datagram that goes missing while only short ones come counts as one on back.
	back             path.Path
	struck, lastLong mono.Time
	// lastGap is when data last went missing. awaitFull says that only a full-size datagram counts as long.
	lastGap   mono.Time
	awaitFull bool
	// deep is when a deepQueue last stood.
	deep mono.Time
	// moved says that the next reading will see the losses of a move, which are no evidence against the new path.
	moved bool
}

// read takes the counters about once an Interval, and returns when it is next due.
func (w *Monitor) read(v View, now mono.Time) mono.Time {
	g, l, pr := &w.gaps, &w.load, &w.prober
	if span := now.Sub(g.read); span >= Interval*3/4 { // which routine tests are apart at least
		came, missed := float64(v.Came-g.last.Came), float64(max(0, int32(v.Lost-g.last.Lost)))
		lost := max(g.lost, pr.lost+uint64(max(0, w.tests.unanswered-1)))
		data := missed - float64(lost-g.lost) // a test that went unanswered may account for a gap
		unfair := !g.moved && data > 2+pr.ledger.Tolerance()*(came+data)
		offered := max(0, data)
		// The gaps may be the replies to a whole search. They show only as it ends, if it does so on the path in use.
		if g.moved || w.searching() || w.tests.silentAt > g.last.DataHeard {
			offered = 0
		}
		l.weigh(v.Counters, g.last, offered, span, now)
		if l.outward && unfair {
			l.stray += data
		}
		if unfair = unfair && !l.fills(&w.current.RTT, now); unfair {
			w.current.SuspectLoss(min(1, 4*data/(came+data)))
		}
		w.readLengths(v, int(data), unfair, now)
		fade := 1 - path.Gain(span, memory/2)
		g.came, g.missed = g.came*fade+came, g.missed*fade+missed
		g.asked, g.unanswered = g.asked*fade+float64(pr.sent-g.tests), g.unanswered*fade+float64(lost-g.lost)
		g.last, g.tests, g.lost, g.read, g.moved = v.Counters, pr.sent, lost, now, g.moved && w.failover.origin != nil
	}
	if l.inward {
		l.stray += float64(pr.lostThere)
	}
	// Where a search has to send tests, the peer's replies go astray for a while.
	pr.lostThere, w.excused = 0, l.fills(&w.current.RTT, now) || !w.probesWork(v) && pr.mayHaveStranded(now)
	if w.excused {
		w.current.Excuse(now)
	}
	if !g.back.LosingLong() && now.Sub(g.lastLong) > lightInterval {
		return mono.Never
	}
	return g.read.Add(Interval)
}

// readLengths takes some data that has gone missing on the way back.
func (w *Monitor) readLengths(v View, lost int, unfair bool, now mono.Time) {
	g, longCame := &w.gaps, w.gaps.showsWidth(v, lost, now)
	if longCame {
		g.lastLong, lost = now, min(lost, 1) // the loss may have followed it
	}
	// Only a long datagram shows that a move has helped, and TCP's retries are by then far apart.
	_, failed := g.back.Fault()
	unproved := failed > g.lastLong && g.lastLong != 0 && now.Sub(g.lastLong) < maxBackoff
	// Replies to rare polls are far apart too, so the evidence stands while none of the peer's data arrives. A relayed tunnel has no path to leave.
	unproved = unproved || w.current.Route.Relay == nil && v.DataHeard < g.struck && now.Sub(g.struck) < maxBackoff
	if longCame || now.Sub(g.struck) > 2*lightInterval && !unproved {
		g.back.Reset()
	}
	// An overloaded host drops bursts of acknowledgements, and few tests. With no long datagram of late, that would look the same.
	if rtt := &w.current.RTT; max(rtt.Smoothed, rtt.Latest)-rtt.Min >= deepQueue {
		g.deep = now
	}
	if w.overloaded(now) && now.Sub(g.lastLong) > memory {
		if g.back.Reset(); w.narrowBack(now) {
			w.current.Reset()
		}
		return
	}
	if w.load.outward && now.Sub(g.lastLong) > memory { // one burst of them, or two, is no sign
		lost = min(lost, 1)
	}
	// A transfer that has stalled loses little, so just after long datagrams any loss counts. No queue drops all of them.
	// So does that of all the peer's data, however little.
	if lost > 0 && !g.moved && (unfair || v.DataHeard <= g.read && !w.searching() || g.back.LosingLong() || now.Sub(g.lastLong) < lightInterval) {
		w.prober.ledger.LostLong(&g.back, lost, now)
		g.struck = now
	}
	if g.back.State(now) == path.Failed {
		g.back.Reset()
		w.current.Fail(path.Narrow, now)
	}
}

// showsWidth reports whether what has come clears the way back of being narrow. Loss that begins just as the full-size
// datagrams end may be theirs, whatever else arrives. Where there was loss before, it is more likely that a transfer has ended.
func (g *gaps) showsWidth(v View, lost int, now mono.Time) bool {
	fullCame := v.FullCame != g.last.FullCame
	if fullCame {
		g.awaitFull = g.lastGap == 0 || now.Sub(g.lastGap) > memory
	} else if g.lastGap < g.lastLong && now.Sub(g.lastLong) > lightInterval {
		g.awaitFull = false // they ended with no loss
	}
	if lost > 0 {
		g.lastGap = now
	}
	return fullCame || v.LongCame != g.last.LongCame && !g.awaitFull
}

// overloaded reports whether a deepQueue has stood of late, which is more likely in a host than on a path.
func (w *Monitor) overloaded(now mono.Time) bool { return now.Sub(w.gaps.deep) < 2*lightInterval }

// Loss returns the figures as of the last reading, faded by the time since.
func (w *Monitor) Loss(now mono.Time) Loss {
	g := &w.gaps
	fade := 1 - path.Gain(now.Sub(g.read), memory/2)
	in := fade * g.missed / max(1, fade*(g.came+g.missed))
	answered := 1 - fade*g.unanswered/max(1, fade*g.asked)
	return Loss{In: in, Out: 1 - min(1, max(0, answered)/max(1-in, path.FairLoss)), Tests: w.prober.lost}
}
