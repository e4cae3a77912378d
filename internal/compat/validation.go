package compat

import (
	"laneway/internal/mono"
	"laneway/internal/path"
)

// validation proves about once a second that the path in use passes datagrams as long as the data's
// (RFC 8899). A long test would crash Nebula 1.10 and older, so the probe is a knock. While that
// goes unanswered it is repeated beside a short one, whose answer shows that length is the cause.
type validation struct {
	// next is when a knock is due, or 0 until long data has left. knocked is when the last did, after covered of them.
	next    path.Backoff
	knocked mono.Time
	covered uint32
	// balance is the short knocks answered less those lost, since a long one was last answered.
	balance int
}

func (val *validation) answered(long bool) {
	if long {
		val.next, val.balance = path.Backoff{}, 0
	} else if val.next.Tries > 0 {
		val.balance += 2
	}
}

// validate returns when it is next due.
func (w *Watch) validate(v View, now mono.Time) mono.Time {
	val, fresh, enough := &w.validation, v.LongSent != w.validation.covered, narrowStrikes
	if w.gauge.congested { // a full queue drops long datagrams more readily
		enough = lastChances
	}
	switch {
	case !v.Knocks || w.current.Route.Relay != nil || w.search.fault != "" || v.Longest == 0,
		!fresh && (val.next.At == 0 || val.next.Tries > lastChances && val.balance <= 0):
		val.next, val.balance = path.Backoff{}, 0
		return mono.Never
	case val.next.At == 0:
		val.next.At = now.Add(path.Jitter(w.rand, lightInterval))
	case now < val.next.At:
	case val.balance >= enough:
		val.next, val.balance = path.Backoff{}, 0
		w.leave(path.Narrow, now)
		return mono.Never
	default:
		// The ledger is not to judge the path in use, so its knocks have a record of their own.
		own := &path.Path{Route: w.current.Route, RTT: w.current.RTT}
		answering := val.balance > 0
		if val.next.Tries > 0 {
			w.do(w.prober.knock(own, 0, now))
			val.balance = max(0, val.balance) - 1
		}
		w.do(w.prober.knock(own, v.Longest, now))
		val.knocked, val.covered = now, v.LongSent
		if answering {
			val.next.Tries = min(val.next.Tries, 1)
		}
		val.next.Fail(nil, w.timeout()/2, maxBackoff, now)
		val.next.At = max(val.next.At, now.Add(w.timeout()))
	}
	return val.next.At
}
