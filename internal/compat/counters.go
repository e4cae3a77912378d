package compat

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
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
	// lastMissed is when one last had a gap, of any kind of datagram.
	lastMissed mono.Time
	// These are fading sums of the peer's datagrams and of our tests.
	came, missed, asked, unanswered float64

	// Nothing can make the peer send a long probe, so each datagram that goes missing while only short ones come counts as one on back.
	back             path.Path
	struck, lastLong mono.Time
	// lastGap is when data last went missing. awaitFull says that only a full-size datagram counts as long.
	lastGap   mono.Time
	awaitFull bool
	// outgrow, unless 0, is a length that passes while others may not, so that only a greater one counts as long.
	outgrow int
	// vetting keeps plain loss from passing for that.
	vetting vetting
	// lastUnfair is when a reading last had more gaps than chance explains, and lossBegan when one last had the first in a long time.
	lastUnfair, lossBegan mono.Time
	// carried is Counters.Datagrams as of struck. dormant says that this is too long ago to be worth any tests.
	carried uint64
	dormant bool
	// deep is when a deepQueue last stood.
	deep mono.Time
	// moved says that the next reading will see the losses of a move, which are no evidence against the new path.
	moved bool
	// outage says that it will see those of a silence, which took datagrams of every length.
	outage bool
}

// vetting is a run of tests. Loss that takes none of them has spared short datagrams, and not by chance.
type vetting struct {
	// began is 0 unless one is under way. sent and lost are the prober's counts as of then.
	began      mono.Time
	sent, lost uint64
}

func (t vetting) underWay() bool { return t.began != 0 }

// read takes the counters about once an Interval, and returns when it is next due.
func (w *Monitor) read(v View, now mono.Time) mono.Time {
	g, l, pr := &w.gaps, &w.load, &w.prober
	if span := now.Sub(g.read); span >= Interval*3/4 { // which routine tests are apart at least
		came, missed := float64(v.Came-g.last.Came), float64(max(0, int32(v.Lost-g.last.Lost)))
		if missed > 0 {
			g.lastMissed = now
		}
		lost := max(g.lost, pr.lost+uint64(max(0, w.tests.unanswered-1)))
		data := missed - float64(lost-g.lost) // a test that went unanswered may account for a gap
		unfair := !g.moved && data > 2+pr.ledger.Tolerance()*(came+data)
		offered := max(0, data)
		// The gaps may be the replies to a whole search. They show only as it ends, if it does so on the path in use.
		disturbed := g.moved || w.searching() || w.tests.silentAt > g.last.DataHeard
		if disturbed {
			offered = 0
		}
		l.limited = w.intake.rate != 0 && v.Refused != g.last.Refused
		l.weigh(v.Counters, g.last, offered, span, now)
		if l.outward && unfair {
			l.stray += data
		}
		if unfair = unfair && !l.fills(&w.current.RTT, now); unfair {
			w.current.SuspectLoss(min(1, 4*data/(came+data)))
		} else if offered > 0 && w.light() && !w.strained(now) { // too little comes for one reading to show more
			w.current.SuspectLoss(1)
		}
		w.reviewIntake(v, offered, span, disturbed, now)
		w.readLengths(v, int(data), unfair, now)
		g.outage = w.tests.silent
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
	if !g.watchful() && now.Sub(g.lastLong) > lightInterval {
		return mono.Never
	}
	return g.read.Add(Interval)
}

// readLengths takes some data that has gone missing on the way back.
func (w *Monitor) readLengths(v View, lost int, unfair bool, now mono.Time) {
	g := &w.gaps
	g.age(v, w.current.Route.Relay != nil, now)
	if lost > 0 && g.lossless(now) {
		g.lossBegan = now
	}
	if unfair {
		g.suspectLength(v, &w.prober, now)
	}
	g.vet(&w.prober, now)
	longCame := g.showsWidth(v, lost, now)
	if longCame {
		g.lastLong, lost = now, min(lost, 1) // the loss may have followed it
		g.clear()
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
	// The path may have come back narrow, and TCP's retries are by then far apart. So one more gap will do, but these alone give no verdict.
	if g.outage {
		if lost > 0 && !g.moved && !longCame && now.Sub(g.lastLong) < memory && g.lastLong != 0 {
			g.back.Reset()
			w.suspectWayBack(v.Datagrams, now)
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
		g.struck, g.carried, g.dormant = now, v.Datagrams, false
	}
	if g.back.State(now) == path.Failed && !g.vetting.underWay() {
		g.back.Fail(path.Narrow, now) // age reads the time
		g.back.Reset()
		w.current.FailWayBack(now)
	}
}

// suspectWayBack leaves the way back one gap short of being narrow.
func (w *Monitor) suspectWayBack(carried uint64, now mono.Time) {
	w.prober.ledger.LostLong(&w.gaps.back, suspectLong, now)
	w.gaps.struck, w.gaps.carried, w.gaps.dormant = now, carried, false
}

// age drops old evidence that the way back is narrow. Replies to rare polls are far apart, so time alone
// does that only for a relayed tunnel, which has no path to leave. Enough data does, as the loss may then be chance.
func (g *gaps) age(v View, relayed bool, now mono.Time) {
	// Only a long datagram shows that a move has helped, and TCP's retries are by then far apart.
	_, failed := g.back.Fault()
	unproved := failed > g.lastLong && g.lastLong != 0 && now.Sub(g.lastLong) < maxBackoff
	stalled := !relayed && v.DataHeard < g.struck && now.Sub(g.struck) < maxBackoff
	g.dormant = now.Sub(g.struck) > 2*lightInterval && !unproved && !stalled
	if g.dormant && (relayed || v.Datagrams-g.carried > clearingData) {
		g.clear()
	}
}

func (g *gaps) clear() {
	g.back.Reset()
	g.outgrow, g.vetting = 0, vetting{}
}

// vet ends the vetting, once a test is lost or enough are not.
func (g *gaps) vet(pr *prober, now mono.Time) {
	switch t := g.vetting; {
	case !t.underWay():
	case pr.lost != t.lost:
		g.clear()
	case pr.sent-t.sent >= vettingTests || now.Sub(t.began) >= vettingTime:
		g.vetting = vetting{}
	}
}

// backLoses reports whether the peer's counter has just had a gap.
func (g *gaps) backLoses(now mono.Time) bool { return now.Sub(g.lastMissed) < lightInterval }

func (g *gaps) lossless(now mono.Time) bool { return g.lastGap == 0 || now.Sub(g.lastGap) > memory }

// watchful reports whether the next gap is looked for, as it may show the way back to be narrow.
func (g *gaps) watchful() bool { return g.back.LosingLong() && !g.dormant || g.vetting.underWay() }

// suspectLength takes a reading with many gaps. If they come out of the blue, or go on, and yet spare the tests, they may be
// datagrams that are longer than those which arrive.
func (g *gaps) suspectLength(v View, pr *prober, now mono.Time) {
	sudden, lasting := g.lossBegan >= g.read, g.lastUnfair == g.read
	g.lastUnfair = now
	switch {
	case pr.lastLost != 0 && now.Sub(pr.lastLost) < lightInterval:
		g.outgrow = 0
	case !sudden && !lasting:
	case v.FullCame == g.last.FullCame:
		g.awaitFull, g.outgrow = true, 0
	case !fillsMTU(v.LongestCame, v.MTU):
		if g.outgrow == 0 {
			g.vetting = vetting{began: now, sent: pr.sent, lost: pr.lost}
		}
		g.outgrow = v.LongestCame
	}
}

// fillsMTU reports whether the peer is unlikely to send a longer datagram. Its MTU is most likely ours, or its default.
func fillsMTU(size, ours int) bool {
	return size >= ours || size >= defaultMTU && size <= defaultMTU+2*wire.Overhead // a relay's frame has two headers
}

// showsWidth reports whether what has come clears the way back of being narrow. Loss that begins just as the full-size
// datagrams end may be theirs, whatever else arrives. Where there was loss before, it is more likely that a transfer has ended.
func (g *gaps) showsWidth(v View, lost int, now mono.Time) bool {
	fullCame := v.FullCame != g.last.FullCame
	if fullCame {
		g.awaitFull = g.lossless(now)
	} else if g.lastGap < g.lastLong && now.Sub(g.lastLong) > lightInterval {
		g.awaitFull = false // they ended with no loss
	}
	if lost > 0 {
		g.lastGap = now
	}
	return (fullCame || v.LongCame != g.last.LongCame && !g.awaitFull) && (g.outgrow == 0 || v.LongestCame > g.outgrow)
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
