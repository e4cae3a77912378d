package lanes

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// stallSlack is how long, beyond the round trip, sent data may go with no progress reported.
	stallSlack = 50 * time.Millisecond
	// heavyLoss is the recent loss at which a pair is tested for being lossy.
	heavyLoss = 0.08
	// lossHistory bounds the datagrams behind the recent loss, so that a
	// collapse is not diluted by the fast traffic before it.
	lossHistory = 200
	// lossCheckGap spaces out the tests that loss alone sets off.
	lossCheckGap = 250 * time.Millisecond
	// rateMemory and lossMemory are the time constants of a lane's figures.
	rateMemory = 100 * time.Millisecond
	lossMemory = 200 * time.Millisecond
)

// suspicion is a reason to test a lane's pair, from the weakest to the strongest.
type suspicion uint8

const (
	trusted suspicion = iota
	// dropping is any loss, which may be that of every large packet.
	dropping
	// unproven is a lane with no sign of life, when some path is known to be bad.
	unproven
	lossy
	stalled
)

// health is what the peer has reported of a lane's current leg. A lane is
// judged only by what was sent and not acknowledged: silence on an idle one means nothing.
type health struct {
	reached, count uint32 // as last reported
	reportedAt     mono.Time
	// settled is how many datagrams are acknowledged or written off, and
	// waiting since when more than those have been out.
	settled uint64
	waiting mono.Time
	// The round trip is timed from markedAt until the first mark datagrams are reported.
	mark     uint64
	markedAt mono.Time
	// surged is how many datagrams had been sent by the link's last surge.
	surged uint64

	recentSent, recentLost float64
	loss                   float64

	suspicion  suspicion
	doubted    mono.Time
	lossChecks backoff
	// sizeCheck spaces out the tests for dropping, which must not put off one for being lossy.
	sizeCheck mono.Time
	// missed counts the patrols' lost probes since the last test for being lossy.
	missed int
}

func (l *lane) doubt(s suspicion, now mono.Time) {
	early := s == dropping && now < max(l.sizeCheck, l.lossChecks.at) || s == lossy && now < l.lossChecks.at
	if s > l.suspicion && !early {
		l.suspicion, l.doubted = s, now
	}
}

// acquit writes off what was outstanding when a pair has since been shown to work.
func (l *lane) acquit(now mono.Time) {
	switch l.suspicion {
	case stalled:
		_, l.settled, _ = l.Sent()
		l.waiting, l.markedAt = 0, 0
	case lossy:
		l.lossChecks.at, l.missed = max(l.lossChecks.at, now.Add(lossCheckGap)), 0
	case dropping:
		l.sizeCheck = now.Add(lossCheckGap)
	case trusted, unproven:
	}
	l.suspicion = trusted
}

// await times a lane that has sent more than is settled, and doubts it once that has gone on too long.
func (l *lane) await(sent uint64, p *peer, now mono.Time) {
	if l.markedAt == 0 {
		l.mark, l.markedAt = sent, now
	}
	if l.waiting == 0 {
		l.waiting = now
	} else if now.Sub(l.waiting) >= p.timeout(stallSlack) {
		l.doubt(stalled, now)
		p.share.NoteSilence(now)
	}
}

func (l *lane) sample(now mono.Time) {
	span, t := now.Sub(l.sampled), l.Traffic()
	if span <= 0 {
		return
	}
	l.txRate, l.rxRate = l.rates(t, span)
	l.sampled, l.traffic = now, t
}

// rates returns the smoothed rates, given the totals a span after the last sample.
func (l *lane) rates(t plane.Traffic, span time.Duration) (tx, rx float64) {
	gain := gainOf(span, rateMemory)
	blend := func(rate float64, bytes uint64) float64 { return rate + gain*(8*float64(bytes)/span.Seconds()-rate) }
	return blend(l.txRate, t.TxBytes-l.traffic.TxBytes), blend(l.rxRate, t.RxBytes-l.traffic.RxBytes)
}

// gainOf returns the weight of a sample that covers span, in an average with the given memory.
func gainOf(span, memory time.Duration) float64 { return 1 - math.Exp(-float64(span)/float64(memory)) }

func (ls laneList) heardProgress(all []wire.Progress, trip *roundTrip, now mono.Time) {
	for _, p := range all {
		if int(p.Lane) >= len(ls) || ls[p.Lane].pair == nil {
			continue
		}
		l := ls[p.Lane]
		if leg, sent, _ := l.Sent(); leg == p.Leg && p.Reached > l.reached && uint64(p.Reached) <= sent {
			l.timeTrip(p, trip, now)
			if l.progress(p, now); sent > l.settled {
				l.waiting = now
			}
		}
	}
}

// timeTrip learns the round trip from the data itself, which meets queues that
// have grown since the last probe. A report may have waited a beat to be sent.
func (l *lane) timeTrip(p wire.Progress, trip *roundTrip, now mono.Time) {
	if l.markedAt == 0 {
		return
	}
	// Reports get lost, so the trip is known to be only as long as the last one showed.
	took := now.Sub(l.markedAt)
	switch least := min(took-beat, l.reportedAt.Sub(l.markedAt)); {
	case uint64(p.Reached) < l.mark: // datagrams from before the mark are still coming out of a queue
		if least > trip.rtt {
			trip.noteRTT(least, now)
		}
		return
	case p.Count-l.count != p.Reached-l.reached:
	case least > trip.rtt:
		trip.noteRTT(least, now)
	case took < trip.rtt-beat:
		trip.noteRTT(took+beat, now) // the mark may have been sent a beat before it was set
	}
	l.markedAt = 0
}

func (l *lane) progress(p wire.Progress, now mono.Time) {
	covered := float64(p.Reached - l.reached)
	lost := max(0, covered-float64(p.Count-min(p.Count, l.count)))
	if l.reportedAt == 0 {
		l.reportedAt = now.Add(-beat)
	}
	l.loss += gainOf(now.Sub(l.reportedAt), lossMemory) * (lost/covered - l.loss)
	l.reached, l.count, l.reportedAt = p.Reached, p.Count, now
	l.settled, l.waiting = max(l.settled, uint64(p.Reached)), 0
	if l.suspicion == stalled || l.suspicion == unproven {
		l.suspicion = trusted
	}

	keep := min(1, lossHistory/max(1, l.recentSent))
	l.recentSent, l.recentLost = l.recentSent*keep+covered, l.recentLost*keep+lost
	switch {
	case lost == 0:
	case l.recentLost >= heavyLoss*l.recentSent:
		l.doubt(lossy, now)
	default:
		l.doubt(dropping, now)
	}
}
