package lanes

import (
	"cmp"
	"time"

	"laneway/internal/mono"
)

const (
	// Lanes that yield look again at random within yieldGap, so that a fleet's do not all open at once.
	yieldGap     = 8 * time.Second
	longestYield = 20 * time.Second
)

// overload grades the evidence that a silent peer is behind a queue, which more probes would only lengthen.
type overload uint8

const (
	noOverload       overload = iota
	overloadLikely            // many peers are silent
	overloadSeen              // and answers have lately come late
	overloadMeasured          // this link's own round trip shows the queue
)

func (p *peer) overload(now mono.Time) overload {
	switch {
	case p.lagging(now):
		return overloadMeasured
	case p.share.Queued(now):
		return overloadSeen
	case p.share.Frugal(now):
		return overloadLikely
	}
	return noOverload
}

// overloaded reports whether the link must probe as little as it can.
func (p *peer) overloaded(now mono.Time) bool { return p.overload(now) != noOverload }

// yield has lanes that no flow waits for leave an overloaded network to base tunnels.
type yield struct {
	*common
	// They began to wait at since, and look again at until.
	since, until mono.Time
}

// hold begins or prolongs the wait if there is cause, and returns when it ends.
func (y *yield) hold(now mono.Time) mono.Time {
	switch {
	case y.demand.heavy():
		return now
	case now < y.until:
	case y.peer.overload(now) < overloadMeasured && !y.host.Meeting(y.peer.tunnel, now):
		y.since = 0
	case y.since == 0 || now.Sub(y.since) < longestYield:
		y.since = cmp.Or(y.since, now)
		y.until = now.Add(time.Duration(y.host.Rand.Int64N(int64(yieldGap))))
	}
	return y.until
}
