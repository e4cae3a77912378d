package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// ECNFault is why a path is sent no ECN-capable datagrams.
type ECNFault string

// The faults.
const (
	ECNMarked   ECNFault = "marked"
	ECNBleached ECNFault = "bleached"
	ECNRemarked ECNFault = "remarked"
	// ECNUnconfirmed is a path that drops them.
	ECNUnconfirmed ECNFault = "unconfirmed"
)

// A path fails validation when none arrives intact in ecnRounds rounds of ecnRoundSize datagrams or more.
// Each begins when the last is known to be over, so one outage spoils only one. Marks take ecnMarkedRounds,
// since a lane that sends a burst now and then may find a queue each time.
const (
	ecnRounds       = 2
	ecnRoundSize    = 3
	ecnMarkedRounds = 10
)

// ecnHoldDown is how long a lane keeps a fault across moves. A middlebox is often on every path, and
// what it costs to find that again looks like a full path, which calls for the next move.
const ecnHoldDown = time.Minute

// markingQueue is the least delay that explains marks on every datagram. Queues commonly begin to mark at 5 ms.
const markingQueue = 2 * time.Millisecond

// ecnCheck validates ECN on one leg, and so on one path, for as long as it lasts (RFC 9000, section 13.4.2).
type ecnCheck struct {
	fault ECNFault
	// lapses says that it was found on another path, and ends with its hold-down.
	lapses bool
	// heard is the last report's feedback, and passed says that its count has risen on this leg.
	heard         wire.ECNFeedback
	known, passed bool
	// fresh says that it has risen since the last tick.
	fresh bool

	// failed counts the rounds since then, of which the first was sent by since.
	failed int
	since  mono.Time
	// before is how many ECN-capable datagrams the leg had sent when this round began.
	before uint64
	// Once the round is sent, end is how many datagrams of all kinds the leg had sent by the time ended.
	end   uint64
	ended mono.Time
}

func (e *ecnCheck) report(p wire.Progress) {
	// The count is the lane's, so a leg's first report may hold only what earlier paths delivered.
	if p.Intact != e.heard.Intact {
		e.fresh, e.passed = true, e.known
	}
	e.heard, e.known = p.ECNFeedback, true
}

// validateECN looks once a tick, and reports whether it has just turned ECN off.
func (l *lane) validateECN(now mono.Time) bool {
	e, sent := &l.ecn, l.Sent()
	switch {
	case e.lapses && now.Sub(e.since) >= ecnHoldDown:
		*e = ecnCheck{heard: e.heard, known: e.known, before: sent.ECT}
		l.ResumeECN()
	case e.fault != "":
	case e.fresh:
		e.fresh, e.failed, e.before, e.ended = false, 0, sent.ECT, 0
	case e.ended == 0:
		if sent.ECT-e.before >= ecnRoundSize {
			if e.end, e.ended = sent.Datagrams, now; e.failed == 0 {
				e.since = now
			}
		}
	// A report has covered the round, or a later probe has been answered, which is not ECN-capable.
	case uint64(l.acked) >= e.end || l.path.Answered.Sub(e.ended) >= path.MaxAckDelay:
		e.failed, e.before, e.ended = e.failed+1, sent.ECT, 0
		if e.hasFailed(now) && (e.heard.Latest != wire.ECNMarked || l.marksWithoutQueue()) {
			e.fault = [...]ECNFault{
				wire.ECNIntact: ECNUnconfirmed, wire.ECNMarked: ECNMarked, wire.ECNBleached: ECNBleached, wire.ECNRemarked: ECNRemarked,
			}[e.heard.Latest]
			l.StopECN()
			return true
		}
	}
	return false
}

// marksWithoutQueue reports whether a probe that crossed the path during a run of marks met no queue. Many flows
// at their smallest windows keep an honest queue marking for good. The probe also shows the peer a path that marks what it must not.
func (l *lane) marksWithoutQueue() bool {
	e, delay := &l.ecn, &l.path.Delay
	switch {
	case l.path.Answered < e.since.Add(wire.MaxMarking/2):
		l.path.SuspectLoss(0) // which has it probed
	case delay.Latest-delay.Base() < markingQueue:
		return true
	default:
		e.failed = 0
	}
	return false
}

// hasFailed gives a full queue, which marks or drops everything for a while, the time to drain.
func (e *ecnCheck) hasFailed(now mono.Time) bool {
	lasted := now.Sub(e.since)
	if e.heard.Latest == wire.ECNMarked {
		return e.failed >= ecnMarkedRounds && lasted >= wire.MaxMarking
	}
	return e.failed >= ecnRounds && (lasted >= slowInterval || !e.passed)
}
