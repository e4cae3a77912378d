package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// train is the test requests on the path in use whose replies are counted together, since
// they cannot be told apart. It is one test, unless that is overdue or the train is full.
type train struct {
	sent, answered        int
	first, last           mono.Time
	firstReply, lastReply mono.Time
	// watched says that the Watch repeats its tests, and next is when. A train that only the caller has added to is not.
	watched, full, dense bool
	next                 mono.Time
	// searched says that it was silent for so long that a search began.
	searched bool
}

func (t *train) add(now mono.Time) {
	if t.sent++; t.sent == 1 {
		t.first = now
	}
	t.last = now
}

func (t *train) answer(now mono.Time) {
	if t.answered == t.sent {
		return
	}
	if t.answered++; t.answered == 1 {
		t.firstReply = now
	}
	t.lastReply = now
}

func (t *train) silent() bool { return t.sent > 0 && t.answered == 0 }

func (t *train) stale(p *path.Path, now mono.Time) bool {
	return !t.watched && now.Sub(t.last) > p.RTT.PTO()
}

// over returns when no more replies can be expected. If they are only late, they come as far apart as the tests left.
func (t *train) over(pto time.Duration) mono.Time {
	if t.answered == t.sent {
		return 0
	}
	late := min(t.firstReply.Sub(t.first), t.last.Sub(t.first), path.MaxPTO)
	return max(t.last.Add(pto), t.lastReply.Add(late+path.MaxAckDelay))
}

// timeout returns how long a reply may take. Unlike the probe timeout, it outlasts a deep queue.
func (w *Watch) timeout() time.Duration {
	rtt := &w.current.RTT
	return max(rtt.PTO(), min(2*max(rtt.Smoothed, rtt.Latest)-rtt.Min, 3*path.MaxPTO))
}

func patience(pto time.Duration) time.Duration { return min(max(2*pto, minPatience), maxPatience) }

// test runs the trains, and returns when it is next due.
func (w *Watch) test(v View, now mono.Time) mono.Time {
	t, pto := &w.train, w.current.RTT.PTO()
	if t.answered > 0 && (!t.full || t.sent >= trainLength) {
		if over := t.over(w.timeout()); now < over {
			return over
		}
		w.settle(v, now)
	}
	if !t.watched {
		w.pace.observe(v.Pacing, now)
		if next := w.due(v, now); next > now {
			return next
		}
		w.depart(v, now)
	}
	if now < t.next {
		return t.next
	}
	gap, silence := path.Jitter(w.rand, patience(pto)/trainLength), now.Sub(t.first)
	switch {
	case t.dense && t.sent < trainLength:
		gap = path.Granularity
	case t.answered > 0:
	case w.search.fault == path.Silent: // which has its own tests
		return mono.Never
	// A pause of this host is no silence of the peer, so time alone is not enough. But a peer that our own test has stranded cannot wait.
	case t.sent > 0 && silence >= w.timeout() && (t.sent > 1 && silence >= patience(pto) || w.prober.mayHaveStranded(now)):
		w.search.begin(path.Silent, now)
		t.searched = true
	case t.full:
	case t.sent == 0:
		gap = pto
	case !w.gauge.congested: // the timeout doubles, since the peer may be overloaded
		gap = max(gap, min(pto<<t.sent, t.first.Add(patience(pto)).Sub(now)))
	}
	w.ask(now)
	t.next = now.Add(gap)
	return t.next
}

func (w *Watch) ask(now mono.Time) {
	w.train.add(now)
	w.current.Sent(now)
	w.do(Action{Kind: Test, Route: w.current.Route})
}

// depart begins a train.
func (w *Watch) depart(v View, now mono.Time) {
	t, u := &w.train, &w.usage
	if t.stale(w.current, now) {
		*t = train{}
	}
	if rtt := &w.current.RTT; now.Sub(u.tested) > memory && u.tested != 0 && u.standIns == 0 || rtt.Latest > path.MaxPTO/2 && u.tested == 0 {
		// A queue that was seen long ago, or by a handshake in a storm, must not slow a failover.
		var calm path.RTT
		calm.Sample(min(rtt.Min, path.InitialRTT))
		*rtt = calm.Guess()
	}
	t.watched, t.dense = true, w.pace.fast
	t.full = t.dense || w.suspects(now)
	if t.sent > 0 && !t.full {
		t.next = t.last.Add(w.current.RTT.PTO())
	}
	if v.Datagrams-u.covered >= busyDatagrams {
		u.busy = now
	}
	*u = usage{covered: v.Datagrams, tested: now, busy: u.busy, lingering: v.Datagrams != u.covered}
}

// settle draws the conclusions from a train that is over.
func (w *Watch) settle(v View, now mono.Time) {
	t, rtt := w.train, &w.current.RTT
	w.train, w.usage.next = train{}, t.last.Add(path.Jitter(w.rand, Interval))
	least, most := t.lastReply.Sub(t.last), t.firstReply.Sub(t.first)
	if w.proven = t.first; t.answered == t.sent {
		w.proven, most = t.last, least
	}
	if most < rtt.Smoothed/8 && rtt.Smoothed > path.InitialRTT { // a long queue has gone
		rtt.Smoothed, rtt.Variation = most, most/2
	}
	if least == most || least > rtt.Smoothed {
		rtt.Sample(least)
	} else {
		rtt.Bound(least, most)
	}
	if t.dense {
		w.do(Action{Kind: Pace, Rate: w.pace.review(v.Pacing, t.sent-t.answered, now)})
	}
	w.do(Action{Kind: Proved})
	queued := rtt.Known && min(max(rtt.Smoothed, least), most)-rtt.Min >= standingQueue
	w.judge(v.Signs, t.sent, t.sent-t.answered, queued, now)
}
