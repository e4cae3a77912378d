package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// tests decides when the path in use is tested. Nebula acknowledges no data, so tests stand in for that.
type tests struct {
	// last is when one last left, and next is when to look again for a reason to send one.
	last, next mono.Time
	// unanswered counts those since the last reply. The first of them left at since.
	unanswered int
	since      mono.Time
	// silent says that they have gone unanswered for so long that a search has begun. That was last so after one which left at silentAt.
	silent   bool
	silentAt mono.Time
	// resumed is when a sudden silence ended, or Never during it. What left before then may have waited out a pause of the peer.
	resumed mono.Time
	// heard is when the last reply came.
	heard mono.Time
	// gaps is View.Lost as of the last reply.
	gaps uint32
	// covered is the count of data datagrams at the last test, or when data last stood in for one.
	covered  uint64
	standIns int
	// busy is when a test last covered more than light traffic.
	busy mono.Time
	// needed asks for one with no data. lingering asks for one more after the last data, since the peer may have lost some.
	needed, lingering bool
}

// timeout returns how long a reply may take. Unlike the probe timeout, it outlasts a deep queue.
func (w *Monitor) timeout() time.Duration {
	rtt := &w.current.RTT
	trip := max(rtt.Smoothed, rtt.Latest)
	return max(rtt.PTO(), min(2*trip-rtt.Min, max(longSilence, trip*5/4), 3*path.MaxPTO))
}

func silenceLimit(pto time.Duration) time.Duration { return min(max(2*pto, minSilence), maxSilence) }

// test sends what is due, and returns when to call it again.
func (w *Monitor) test(v View, now mono.Time) mono.Time {
	t, pto := &w.tests, max(w.current.RTT.PTO(), w.current.RTT.Smoothed+path.MaxAckDelay)
	due := mono.Never
	switch {
	case t.silent: // the search has its own tests
		return mono.Never
	case now < min(w.manager.Busy, t.last.Add(path.MaxPTO)) && w.failover.origin == nil:
		return min(w.manager.Busy, t.last.Add(path.MaxPTO))
	case t.unanswered > 0 && now >= t.since.Add(pto):
		return w.retry(v, now)
	case t.unanswered >= len(w.prober.labels):
	case w.pace.fast:
		due = t.last.Add(path.Granularity)
	case w.gaps.vetting.underWay() && !v.ManySilent:
		due = t.last.Add(vettingGap)
	// With no data, a verdict on loss can wait, and the peer may be overloaded.
	case w.current.LossSuspected() && flowing(v, lightInterval, now):
		// Where every path loses some, a verdict takes long, and seldom helps.
		gap := suspectGap
		if w.light() && !w.gaps.backLoses(now) { // an overloaded peer loses what it is sent, and not what it sends
			gap = time.Second / lightRate
		}
		if w.light() && v.ManySilent { // whose searches come first
			due = w.due(v, now)
			break
		}
		due = t.last.Add(min(Interval, time.Duration(float64(gap)*w.prober.ledger.Tolerance()/path.FairLoss)))
	// While the way back is full, only tests that leave together show what the way there loses.
	case w.load.filling && w.load.inward && now.Sub(w.prober.lastLost) < lightInterval && (now == t.last || t.unanswered == 0):
		if due = now; now != t.last && w.load.stray <= 0.5 {
			gap := max(Interval/3, time.Duration(dataPerBurst/max(w.load.rate, 1)*float64(time.Second)))
			due = min(w.due(v, now), t.last.Add(gap))
		}
	case t.unanswered == 0:
		due = w.due(v, now)
	}
	if due <= now {
		w.ask(v, now)
		return w.test(v, now)
	}
	if t.unanswered > 0 {
		return min(due, t.since.Add(pto))
	}
	return due
}

// retry repeats an overdue test ever more slowly, since the peer may be overloaded, and then begins a search.
func (w *Monitor) retry(v View, now mono.Time) mono.Time {
	t, pto, silent := &w.tests, w.current.RTT.PTO(), max(w.tests.since, w.tests.heard)
	limit := silent.Add(w.timeout())
	stranded := w.prober.mayHaveStranded(now) && t.heard < w.prober.roamed // by our own test, so it cannot wait
	if !stranded {
		limit = max(limit, silent.Add(silenceLimit(pto)))
	}
	// A pause of this host is no silence of the peer, so time alone is not enough.
	if t.unanswered > 1 || stranded {
		gap := pto << min(t.unanswered-1, 2)
		if w.load.filling { // and drops many
			gap = path.Jitter(w.rand, suspectGap)
		}
		if due := min(max(limit, t.last.Add(suspectGap)), t.last.Add(gap)); now < due {
			return due
		} else if now >= limit {
			w.markSilent()
			// A search with tests draws the peer away, and then only a long wait keeps the tunnel in place.
			if rtt := &w.current.RTT; rtt.Known && max(rtt.Smoothed, rtt.Latest) < afterPause && w.probesWork(v) {
				t.resumed = mono.Never
			} else if t.resumed != mono.Never {
				t.resumed = 0
			}
			return now
		}
	}
	w.ask(v, now)
	return now
}

// markSilent makes the path in use potentially failed, which begins a search.
func (w *Monitor) markSilent() {
	w.current.MarkPotentiallyFailed()
	w.tests.silent, w.tests.silentAt, w.gaps.outage = true, w.tests.last, true
}

// discountPause keeps a sudden silence out of the round trip, until a later test or a second silence shows that it was a queue.
func (w *Monitor) discountPause() {
	if rtt := &w.current.RTT; w.proven < w.tests.resumed {
		rtt.Smoothed, rtt.Latest = min(rtt.Smoothed, afterPause), min(rtt.Latest, afterPause)
	}
}

// discountDelay cuts the wait for a silent path once another has answered far sooner than it would. The peer is then
// not slow, so a round trip that was guessed from the handshake is wrong, and no queue of the path's own is worth a longSilence.
func (w *Monitor) discountDelay(v View, now mono.Time) {
	t, rtt := &w.tests, &w.current.RTT
	if !t.silent || rtt.Known && now.Sub(max(t.since, t.heard, v.DataHeard)) < longSilence {
		return
	}
	for _, p := range w.manager.Tried() {
		if prompt := p.RTT.Latest; p != w.current && p.Answered >= w.manager.Failover().Began && prompt < rtt.Smoothed/2 {
			rtt.Smoothed, rtt.Latest, rtt.Variation = prompt, prompt, prompt/2
			w.manager.Replied(prompt, now)
		}
	}
}

// rttIsOld reports whether nothing has borne the round trip out for a long time. A queue that it had then must not slow a failover.
func (w *Monitor) rttIsOld(now mono.Time) bool {
	last := max(w.tests.last, w.proven)
	return last != 0 && now.Sub(last) > memory
}

// ask sends a test on the path in use.
func (w *Monitor) ask(v View, now mono.Time) {
	t := &w.tests
	if rtt := &w.current.RTT; w.rttIsOld(now) {
		*rtt = path.Guess(min(rtt.Min, path.InitialRTT))
	}
	if t.unanswered++; t.unanswered == 1 {
		t.since = now
	}
	if v.Datagrams-t.covered >= busyDatagrams {
		t.busy = now
	}
	t.lingering = v.Datagrams != t.covered || t.lingering && now.Sub(t.last) < lightInterval
	t.last, t.next, t.covered, t.standIns, t.needed = now, now.Add(path.Jitter(w.rand, maxInterval)), v.Datagrams, 0, false
	w.do(w.prober.test(w.current, now))
}

// due returns when to look again for a reason to test, or now if there is one.
func (w *Monitor) due(v View, now mono.Time) mono.Time {
	t := &w.tests
	untimed := !w.current.RTT.Known || w.current.RTT.Smoothed > path.InitialRTT && w.rttIsOld(now)
	if t.needed || untimed && v.Datagrams != t.covered { // before the data has built a queue
		return now
	}
	if t.next == 0 { // data has just begun, and has had no time to be answered
		t.next = now.Add(path.Jitter(w.rand, maxInterval))
	}
	if now < t.next {
		return t.next
	}
	fresh, pto, wait := v.Datagrams-t.covered, w.current.RTT.PTO(), v.DataHeard.Sub(v.DataSpoke)
	switch {
	// Data that stops may have been stopped by the path.
	case fresh >= busyDatagrams || now.Sub(t.busy) < lightInterval*3/2 || w.gaps.watchful():
		return now
	case fresh > 0 && wait > 0 && wait <= pto && w.current.RTT.Known && t.standIns < maxStandIns && (now.Sub(t.last) < standInTime || w.strained(now)):
		// Data that comes within a round trip of ours, and not otherwise, is almost surely its answer.
		t.covered, t.lingering, w.proven = v.Datagrams, false, v.DataSpoke
		t.standIns++
	case fresh > 0 && wait <= 0 && now.Sub(v.DataSpoke) < pto:
	case (fresh > 0 || t.lingering) && now.Sub(t.last) >= lightInterval:
		return now
	case fresh == 0 && !t.lingering && !flowing(v, 2*lightInterval, now):
		t.next = 0
		return mono.Never
	}
	// Tunnels with light traffic share one wake-up.
	t.next = now.Add(Interval - time.Duration(now)%Interval)
	return t.next
}

// strained reports whether the peer may be overloaded, as it has lately been slow, or lost a test.
func (w *Monitor) strained(now mono.Time) bool {
	return w.overloaded(now) || now.Sub(w.prober.lastLost) < memory
}

func flowing(v View, within time.Duration, now mono.Time) bool {
	return now.Sub(max(v.DataSpoke, v.DataHeard)) < within
}

// pathMTU checks about once a second that the path in use passes datagrams as long as the data's (RFC 8899).
// A long test would crash Nebula 1.10 and older, so only probes are long.
type pathMTU struct {
	// next is when a probe is due, or 0 until long data has left. covered is how much had when the last probe did.
	next    path.Backoff
	covered uint32
}

// checkMTU returns when it is next due.
func (w *Monitor) checkMTU(v View, now mono.Time) mono.Time {
	m, p := &w.mtu, w.current
	lost := p.LongSent > p.Validated
	switch {
	case !v.AcceptsRecvErrors || p.Route.Fixed() || w.searching() || v.Longest == 0 && w.prober.answers:
		return mono.Never
	case lost && w.prober.answers:
		// The answer to a later test is what shows that a probe was lost, and for its length.
		if due := p.LongSent.Add(w.timeout() / 4); now < due && p.LosingLong() {
			return due
		} else if due := p.LongSent.Add(w.timeout()); now < due && !p.LosingLong() {
			return due
		} else if w.tests.unanswered > 1 {
			return mono.Never
		}
		w.ask(v, now)
	case v.LongSent == m.covered && (m.next.At == 0 && w.prober.answers || !w.prober.answers && now.Sub(w.tests.busy) > lightInterval):
		return mono.Never
	case m.next.At == 0:
		m.next.At = now.Add(path.Jitter(w.rand, lightInterval))
		return m.next.At
	case now < m.next.At:
		return m.next.At
	case !w.prober.answers: // with listen.send_recv_error the peer may answer none
		w.do(w.prober.probe(&path.Path{Route: p.Route}, 0, now))
		m.covered = v.LongSent
		m.next.Fail(nil, 2*w.timeout(), maxBackoff, now)
		return m.next.At
	}
	w.do(w.prober.probe(p, v.Longest, now))
	*m = pathMTU{covered: v.LongSent}
	return now
}
