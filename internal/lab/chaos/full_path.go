package chaos

import (
	"slices"
	"time"

	"laneway/internal/lab/traffic"
)

const (
	// fullPathLosses is the fewest segments whose loss takes a timeout of up to a second past 3 s.
	fullPathLosses = 2
	// toQueue bounds the time from a host's TUN device to a path's queue.
	toQueue = 20 * time.Millisecond
)

// FullPathExplains reports whether a transfer stalled only because a full queue took its retries: it lost each
// on a path that had no fault but overflowed, the retry after the last of them arrived, and the pair's UDP went on both ways.
func (r *Record) FullPathExplains(t *Transfer, stall Span) bool {
	back := Pair{t.To, t.From}
	lost := slices.DeleteFunc(slices.Clone(t.LostAt), func(at time.Duration) bool { return at < stall.First || at > stall.Last-traffic.Tick })
	for _, at := range lost {
		then := Span{at, at + toQueue}
		if !r.keptOffFaults(t.Pair, then) || !r.keptOffFaults(back, then) || r.dropsMet(t.Pair, then)+r.dropsMet(back, then) == 0 {
			return false
		}
	}
	lost = slices.CompactFunc(lost, func(a, b time.Duration) bool { return (a - b).Abs() < traffic.Tick })
	n := len(lost)
	// TCP doubles its timeout, and the kernel may add an eighth.
	return n >= fullPathLosses && stall.Last-lost[n-1] <= (lost[n-1]-lost[n-2])*9/4+traffic.Tick && r.flowed(t.Pair, stall) && r.flowed(back, stall)
}

// flowed reports whether a pair has UDP flows, and none had a long gap in a time.
func (r *Record) flowed(p Pair, during Span) bool {
	flows := slices.DeleteFunc(slices.Clone(r.Datagrams), func(d Datagrams) bool { return d.Pair != p })
	return len(flows) > 0 && !slices.ContainsFunc(flows, func(d Datagrams) bool {
		return slices.ContainsFunc(d.Long, func(g traffic.Gap) bool {
			return g.Length >= slack/2 && d.At+g.At < during.Last && d.At+g.At+g.Length > during.First
		})
	})
}
