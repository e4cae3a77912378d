package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

const (
	// The intake is judged after each intakeSpan, or longer if that has had under intakeSample datagrams.
	intakeSpan   = 750 * time.Millisecond
	intakeSample = 200
	// A queue that drops under heavyOverflow seldom takes three retries in a row. A limit aims for half of that.
	heavyOverflow = 0.03
	// With over maxIntakeFlight datagrams on their way, windows are wide enough to repair loss with no timeout.
	maxIntakeFlight = 1000
	// A queue with under minIntakeQueue of the peer's datagrams is others'. A limit would only hold the peer back once they have gone.
	minIntakeQueue = 10
	// A full path delivers evenly: in no reading less than evenShare of its mean.
	evenShare = 0.7
	// A limit is intakeCut of what came. After maxIntakeCuts in a row the loss is not the peer's doing, and the limit rests.
	intakeCut     = 0.9
	maxIntakeCuts = 3
	intakeRest    = 10 * time.Second
	// It also rests if it would fall below intakeFloor of the rate that overflowed, and is lifted above intakeCeiling.
	intakeFloor, intakeCeiling = 0.6, 1.2
	// It rises by intakeRise times the number of spans in a row that have had no overflow.
	intakeRise = 0.005
)

// intake finds a rate that keeps the peer's transfers from overflowing their queue.
type intake struct {
	// rate is in bytes a second, or 0 for no limit. full is what came before that was set.
	rate, full float64
	cuts, calm int
	rest       path.Backoff
	sum        arrivals
}

// arrivals sums some readings of the way back.
type arrivals struct {
	span                         time.Duration
	bytes, came, missed, refused float64
	// least and most are the extremes of the readings' rates, and filled is the time for which the tunnel was filling a queue.
	least, most float64
	filled      time.Duration
	// queued is the time for which the round trip showed one, whatever the limit was dropping.
	queued time.Duration
}

func (a *arrivals) rate() float64 { return a.bytes / a.span.Seconds() }
func (a *arrivals) loss() float64 { return a.missed / (a.came + a.missed) }

// within returns how many datagrams come in some time.
func (a *arrivals) within(d time.Duration) float64 { return a.came * d.Seconds() / a.span.Seconds() }

// overflow reports whether the peer's own data has kept a queue full, and lost much to it.
func (a *arrivals) overflow() bool {
	return a.loss() >= heavyOverflow && 2*a.filled >= a.span && a.least >= evenShare*a.rate()
}

// reviewIntake takes a reading, in which some data was missed. One of a move or a search says nothing of any queue.
func (w *Monitor) reviewIntake(v View, missed float64, span time.Duration, disturbed bool, now mono.Time) {
	in, last := &w.intake, &w.gaps.last
	if disturbed {
		in.sum = arrivals{}
		return
	}
	a, bytes := &in.sum, float64(v.BytesIn-last.BytesIn)
	rate := bytes / span.Seconds()
	if a.most = max(a.most, rate); a.span == 0 || rate < a.least {
		a.least = rate
	}
	a.span, a.bytes, a.missed = a.span+span, a.bytes+bytes, a.missed+missed
	a.came, a.refused = a.came+float64(v.Came-last.Came), a.refused+float64(v.Refused-last.Refused)
	if w.load.filling {
		a.filled += span
	}
	if rtt := &w.current.RTT; rtt.Latest-rtt.Min >= standingQueue {
		a.queued += span
	}
	if a.span < intakeSpan || a.came < intakeSample && a.span < 4*intakeSpan {
		return
	}
	before := in.rate
	if in.judge(&w.current.RTT, now); in.rate != before {
		w.do(Action{Kind: Intake, Rate: in.rate})
	}
	in.sum = arrivals{}
}

func (in *intake) judge(rtt *path.RTT, now mono.Time) {
	switch a := &in.sum; {
	case in.rate == 0:
		narrow, ownQueue := a.within(rtt.Smoothed) < maxIntakeFlight, a.within(rtt.Smoothed-rtt.Min) >= minIntakeQueue
		if a.came >= intakeSample && a.overflow() && narrow && ownQueue && now >= in.rest.At {
			in.rate, in.full, in.cuts, in.calm = intakeCut*a.rate(), a.rate(), 1, 0
		}
	case a.refused == 0 && !a.overflow() || a.most < evenShare*in.rate || in.rate > intakeCeiling*in.full: // that path no longer holds the transfers back
		in.rate = 0
	case a.loss() < heavyOverflow/2 || 2*a.queued < a.span: // with no queue, the loss is not theirs
		in.cuts, in.calm = 0, in.calm+1
		in.rate *= 1 + intakeRise*float64(in.calm)
	case in.cuts < maxIntakeCuts && intakeCut*in.rate >= intakeFloor*in.full:
		in.rate, in.cuts, in.calm = intakeCut*in.rate, in.cuts+1, 0
	default:
		in.rate = 0
		in.rest.Forgive(holdDown, now)
		in.rest.Fail(nil, intakeRest, holdDown, now)
	}
}
