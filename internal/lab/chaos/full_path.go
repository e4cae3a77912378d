package chaos

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/lab/traffic"
)

const (
	// fullPathLosses is the fewest segments whose loss takes a timeout of up to a second past 3 s.
	fullPathLosses = 2
	// quickFailover ends before TCP's third retry, which must be lost too for a stall of 3 s.
	quickFailover = time.Second
	// toQueue bounds the time from a host's TUN device to a path's queue.
	toQueue = 20 * time.Millisecond
)

// FullPathExplains reports whether a transfer stalled only because a full queue took its retries: it lost each
// on a path that had no fault but overflowed, the retry after the last of them arrived, and the pair's UDP went on both ways.
// One dead path may have taken some, if it was left so soon that it alone could not have stalled the transfer.
func (r *Record) FullPathExplains(t *Transfer, stall Span) bool {
	back := Pair{t.To, t.From}
	lost := slices.DeleteFunc(slices.Clone(t.LostAt), func(at time.Duration) bool { return at < stall.First || at > stall.Last-traffic.Tick })
	var failover Span
	overflowed := false
	for _, at := range lost {
		then := Span{at, at + toQueue}
		if r.keptOffFaults(t.Pair, then) && r.keptOffFaults(back, then) {
			if overflowed = true; r.dropsMet(t.Pair, then)+r.dropsMet(back, then) == 0 {
				return false
			}
		} else if failover = cmp.Or(failover, r.failoverAt(t.Pair, then), r.failoverAt(back, then)); at >= failover.Last {
			return false
		}
	}
	lost = slices.CompactFunc(lost, func(a, b time.Duration) bool { return (a - b).Abs() < traffic.Tick })
	n := len(lost)
	// TCP doubles its timeout, and the kernel may add an eighth.
	return overflowed && n >= fullPathLosses && stall.Last-lost[n-1] <= (lost[n-1]-lost[n-2])*9/4+traffic.Tick &&
		r.flowed(t.Pair, stall, failover) && r.flowed(back, stall, failover)
}

// failoverAt returns the time that a quick failover has, from the death of a path or link that a pair was on. It is zero if there was none.
func (r *Record) failoverAt(p Pair, then Span) Span {
	for _, f := range r.Faults {
		dead := f.Kind == Blackhole || f.Kind == OneWay || f.Kind == OtherWay || f.Kind.in(Links)
		if dead && !r.keptOff([]Fault{f}, p, then) {
			return Span{f.At - traffic.Tick, f.At + quickFailover}
		}
	}
	return Span{}
}

// flowed reports whether a pair has UDP flows, and none had a long gap in a time, but within a failover.
func (r *Record) flowed(p Pair, during, failover Span) bool {
	flows := slices.DeleteFunc(slices.Clone(r.Datagrams), func(d Datagrams) bool { return d.Pair != p })
	return len(flows) > 0 && !slices.ContainsFunc(flows, func(d Datagrams) bool {
		return slices.ContainsFunc(d.Long, func(g traffic.Gap) bool {
			gap := Span{d.At + g.At, d.At + g.At + g.Length}
			return g.Length >= slack/2 && gap.First < during.Last && gap.Last > during.First && gap.common(failover) != gap
		})
	})
}
