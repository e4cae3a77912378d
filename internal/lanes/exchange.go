package lanes

import (
	"cmp"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// settleExchange lets one datagram each way on the base stand as each other's acknowledgement, so that a ping costs no report.
// Had either been lost, the host that missed it would be waiting, and its probes would tell the other.
// The peer may see no exchange, and report all the same, so loss is reckoned from reports alone.
// The data began at a time, and a host that looks late may find several exchanges. It reports whether there was nothing else.
func (l *lane) settleExchange(began, now mono.Time) bool {
	// Datagrams that are closer than a timeout would cross, and one host would wait for a report that the other thinks needless.
	n := uint32(l.outstanding())
	if n == 0 || n > 1+uint32(now.Sub(began)/path.MaxPTO) || l.mayHaveFailed(began) || now.Sub(l.reportedAt) < path.MaxPTO {
		return false
	}
	p, ok := l.Received()
	reached := n
	if p.Leg == l.reported.Leg {
		reached += l.reported.Reached
	}
	if !ok || p.Reached != reached || p.Count != l.reported.Count+n {
		return false
	}
	l.reported.Reached, l.reported.Count, l.reportedAt = p.Reached, p.Count, cmp.Or(l.markedAt, began)
	l.presumed, l.exchanged = l.presumed+n, now
	l.settle(l.settled + uint64(n))
	return !l.isNews(p)
}

// settleBase is settleExchange, unless the peer has asked for a report. A late host may read that before it looks at the data.
func (k *driver) settleBase(began, now mono.Time) bool {
	return !k.echoes.asked && k.lanes[0].settleExchange(began, now)
}

// heardActive takes word of data, which began at a time if the word was deferred. It returns by when a step must follow.
func (k *driver) heardActive(began, now mono.Time) mono.Time {
	if began == 0 {
		k.stir(now)
		return now
	}
	if k.idleDue != 0 && k.nextTick == mono.Never && k.due > now {
		k.tunnel.SleepDeferred(path.ReportInterval) // before looking, so that no packet falls between
		if k.settleBase(began, now) {
			k.lanes[0].sample(false, now)
			k.wake(min(k.idleDue, k.senderWatch.watchStream(now)))
			return mono.Never
		}
	}
	k.stir(now.Add(-path.ReportInterval))
	return k.nextTick
}
