package lanes

import (
	"cmp"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/place"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// lane is the sending direction of a lane: its path, and what the peer has reported of its data.
// It is judged only by what was sent and not acknowledged. Silence on an idle one means nothing.
type lane struct {
	*plane.Lane
	number  int
	attempt uint32     // of the handshake that made it
	path    *path.Path // nil while it has none
	load    place.Load
	// penalty is as in place.Lane.
	penalty float64
	movedAt mono.Time
	// keptAlive is when its last keepalive left, and lapsed says that a NAT may have forgotten its path.
	keptAlive mono.Time
	lapsed    bool
	// queued is when its path last had a standing queue, by its delay or its marks, and full when it last had that or dropped data.
	queued, full mono.Time
	// queuedShare is how much of the last few seconds it had that queue for.
	queuedShare float64
	// heldShare is how much of the last second or so a queue on its path has held its window back.
	heldShare float64
	// transfers is load.Bulk at the last sample, and joined when that last rose.
	transfers int
	joined    mono.Time
	// droppedAt is when a report last showed data missing.
	droppedAt mono.Time

	classes classCheck
	// tailsDue says that it has tails to repeat.
	tailsDue bool

	legState
	// reached and count are the datagrams, over all legs, that the last report covered and found received.
	reached, count uint32
	marked         uint16 // as last reported
	// before is how many its earlier legs had sent as of the last report, and beforeRose when a report last found more. Those may still be on their way.
	before     uint64
	beforeRose mono.Time
	// presumed is how many more are taken to have arrived, though no report has covered them.
	presumed uint32
	// exchanged is when that last rose.
	exchanged mono.Time
	// lost never falls, though a datagram that was missing may yet come. missing is the last report's figure.
	lost, missing uint64
	// unreported is how many datagrams have been neither reported nor counted as lost, which has not changed since unchanged.
	unreported int32
	unchanged  mono.Time
	// cutOff says that a search has given up, and no report has come since. The data may have arrived, and only the reports been lost.
	cutOff bool
	// lostTail is how many countTail has written off that no report has covered.
	lostTail uint32
	// These fade with rateMemory.
	recentSent, recentLost, recentMarked float64
	// lossyReports counts the reports that showed data missing, and fades with slowInterval.
	lossyReports float64

	sampled        mono.Time
	traffic        plane.Traffic // at sampled
	txRate, rxRate float64       // bit/s

	// reported is what the peer was last told of its own direction, whose latest data had come at reportedAt.
	// The report may have left much later. Were that the time, a late host's pings would each need one.
	reported   wire.Progress
	reportedAt mono.Time
}

// legState starts afresh with each leg.
type legState struct {
	acked uint32 // as last reported
	// settled is how many datagrams are acknowledged or written off, and sentAtSearch how many were out at the last probe.
	settled, sentAtSearch uint64
	unacked               sendTimes
	// disputed is how many had left when the peer last said that it hears nothing.
	disputed uint64
	// The round trip is timed from markedAt until the first mark datagrams are reported.
	mark     uint64
	markedAt mono.Time
	// took is the last round trip that was timed so, and timed when it ended.
	took  time.Duration
	timed mono.Time
	// dropped says that data was lost since the last tick.
	dropped bool
	ecn     ecnCheck
	// suspicions spaces out the tests that lost data calls for.
	suspicions path.Backoff
	// proofProbes counts those of a path.ProofRun that have been sent.
	proofProbes int
	// ownLoss is the share that its window has shown the path to lose at any rate. It is 0 with no transfer.
	ownLoss float64
	// lastLeg is set while the leg before this one has tails or UDP that no report has covered.
	lastLeg *lastLeg
}

// lastLeg is a leg that was left by choice. If more datagrams are missing at due than were then, its path had failed unseen.
type lastLeg struct {
	due     mono.Time
	missing uint32
	// sent counts the lane's datagrams until then.
	sent   uint64
	copies plane.Copies
}

// copies returns the UDP packets that no report has covered. What a path with a queue or a loss has dropped is its flows' to cope with: copies would only add to the load.
func (l *lane) copies(now mono.Time) plane.Copies {
	if l.path == nil {
		return nil
	}
	fault, _ := l.path.Fault()
	silent := l.path.State(now) == path.Failed && fault == path.Silent
	if !silent && (l.loss() > fullLoss || l.isQueued(now)) {
		return nil
	}
	return l.Copies(l.Sent().Datagrams - uint64(l.acked))
}

func (l *lane) loss() float64 { return min(1, l.recentLost/max(1, l.recentSent)) }

// lostATrainOrTwo reports whether a lane that sends trains has had no more than the odd mishap. One that meets a full
// queue is most of what such a lane has lately sent, where a lossy path takes something of train after train.
func (l *lane) lostATrainOrTwo() bool { return l.load.Streams > 0 && l.lossyReports < 2 }

// isQueued and isFull outlast the lull that follows each of TCP's losses.
func (l *lane) isQueued(now mono.Time) bool { return now.Sub(l.queued) < 2*slowInterval }
func (l *lane) isFull(now mono.Time) bool   { return now.Sub(l.full) < slowInterval }

// showsFull is for status. A slow lane has too few probes to show the short queue that its window keeps, but the window measures that itself.
// A full lane's loss is not reported, so one whose window fills a path in spite of its own loss does not show as full.
func (l *lane) showsFull(now mono.Time) bool {
	return l.ownLoss == 0 && (l.isQueued(now) || l.isHeld() && now.Sub(l.sampled) < slowInterval)
}

func (l *lane) isHeld() bool { return l.heldShare > usuallyHeld }

// isNewlyLoaded reports whether a transfer or a path is so new that a queue could have overflowed before it was seen to stand.
func (l *lane) isNewlyLoaded(now mono.Time) bool {
	return now.Sub(l.joined) < queueUnknown || l.transfers > 0 && now.Sub(l.movedAt) < queueUnknown
}

// steered reports whether the lane has ever had a path.
func (l *lane) steered() bool { return l.path != nil || l.movedAt != 0 }

func (l *lane) mayHaveFailed(now mono.Time) bool { return l.path != nil && l.path.MayHaveFailed(now) }

// working reports whether the lane's path is one that the peer can be expected to answer on.
func (l *lane) working(now mono.Time) bool { return l.path != nil && !l.path.MayHaveFailed(now) }

// reportTime returns how long its data now takes to be reported.
func (l *lane) reportTime(now mono.Time) (took time.Duration) {
	if l.markedAt != 0 {
		took = now.Sub(l.markedAt)
	}
	if now.Sub(l.timed) < l.took {
		took = max(took, l.took)
	}
	return took
}

// outstanding returns how many datagrams await a report.
func (l *lane) outstanding() uint64 {
	if l.path == nil {
		return 0
	}
	return l.Sent().Datagrams - l.settled
}

// isNews reports whether the peer has yet to be told of such progress.
func (l *lane) isNews(p wire.Progress) bool {
	return p.Count != l.reported.Count || p.Intact != l.reported.Intact
}

// await starts the timers for data that is outstanding. The peer may report it later than usual by delay.
func (l *lane) await(delay time.Duration, now mono.Time) {
	if l.outstanding() == 0 {
		return
	}
	if l.path.Sent(now.Add(delay)); l.markedAt == 0 {
		l.mark, l.markedAt = l.Sent().Datagrams, now
	}
}

// settle stops waiting for the first n datagrams of the leg.
func (l *lane) settle(n uint64) {
	l.settled, l.markedAt = max(l.settled, n), 0
	l.path.Acked()
}

// suspectTails has the tails repeated that no report has covered yet.
func (l *lane) suspectTails() { l.tailsDue = l.SuspectTails(uint64(l.acked)) || l.tailsDue }

// judgeLastLeg has that leg's tails and UDP sent again if it lost data.
func (l *lane) judgeLastLeg(base *path.Path, now mono.Time) {
	if last := l.lastLeg; last != nil && now >= last.due {
		ended := l.reached + uint32(max(0, int32(uint32(l.Sent().Before)-l.reached)))
		missing, markers := int32(ended-l.count-l.presumed-last.missing), int32(l.Sent().Before-last.sent)
		if missing > max(0, markers) { // which have left since, and may be on their way
			last.copies.Send(cmp.Or(l.path, base).Route, now)
		}
		l.tailsDue, l.lastLeg = l.tailsDue || missing > 0, nil
	}
}

// giveUp ends a search for a lane's path, until its next packet raises another.
func (l *lane) giveUp() {
	l.path.Reset()
	l.cutOff = true
	l.settle(l.Sent().Datagrams)
}

// unaccounted returns how many datagrams are known neither to have arrived nor to be lost. It is negative once lost ones have come late.
func (l *lane) unaccounted() int32 {
	sent := l.Sent()
	return int32(uint32(sent.Before+sent.Datagrams-l.lost) - l.count - l.presumed)
}

// unconfirmed returns how many of those there are, beside some that are still awaited.
func (l *lane) unconfirmed(awaited uint64) uint64 {
	if !l.steered() {
		return 0
	}
	return uint64(max(0, int64(l.unaccounted())-int64(awaited)))
}

// countTail counts as lost what no later datagram will show to be missing, once it has had time to arrive. It returns when that will be.
func (l *lane) countTail(now mono.Time) mono.Time {
	unreported := l.unaccounted()
	if l.cutOff {
		l.lostTail = uint32(max(0, unreported))
		return mono.Never
	}
	if unreported != l.unreported || l.outstanding() > 0 {
		l.unreported, l.unchanged = unreported, now
	}
	if unreported > 0 && now.Sub(l.unchanged) >= path.MaxPTO {
		l.lost, l.lostTail, l.unreported = l.lost+uint64(unreported), l.lostTail+uint32(unreported), 0
	}
	if l.unreported <= 0 {
		return mono.Never
	}
	return l.unchanged.Add(path.MaxPTO)
}

// progress takes a report, and returns how many more datagrams it shows to have arrived than was known or presumed.
func (l *lane) progress(p wire.Progress, fullSize int, delay time.Duration, now mono.Time) (arrived uint32) {
	sent := l.Sent()
	l.ecn.report(p)
	l.cutOff = false
	if l.path == nil || sent.Leg != p.Leg || p.Reached <= l.acked || uint64(p.Reached) > sent.Datagrams {
		if late := int32(p.Count - l.count); late > 0 {
			l.count, l.recentLost = p.Count, max(0, l.recentLost-float64(late))
			l.presumed -= min(l.presumed, uint32(late))
		}
		return 0
	}
	reached := uint32(sent.Before) + p.Reached
	covered := reached - l.reached
	if l.acked > 0 { // markers still leave on the last leg, which says nothing of this one
		covered = p.Reached - l.acked
	}
	if sent.Before != l.before {
		l.before, l.beforeRose = sent.Before, now
	}
	arrived = min(p.Count-l.count, covered)
	if arrived < covered {
		l.suspectTails()
	}
	recent := covered - min(l.lostTail, covered-arrived) // the rest were lost before a pause
	l.lostTail = 0
	// The first report of a leg also covers the end of the last, whose losses say nothing of this path.
	if l.recentSent += float64(recent); l.acked > 0 || sent.Before == 0 {
		// What was only late makes up for having been missed.
		l.recentLost = max(0, l.recentLost+float64(recent)-float64(int32(p.Count-l.count)))
		l.recentMarked += float64(min(uint32(p.Marked-l.marked), covered))
		if arrived < covered {
			l.dropped, l.droppedAt = true, now
			l.lossyReports++
		}
	}
	missing := l.lost + uint64(max(0, int32(reached-p.Count-uint32(l.lost))))
	if quiet := uint64(p.Reached) == sent.Datagrams; now.Sub(max(l.movedAt, l.beforeRose)) > cleanDrain+l.path.RTT.Smoothed {
		if !quiet { // the next report will show which were only late
			missing, l.missing = min(missing, l.missing), missing
		}
		l.lost = max(l.lost, missing)
	}
	l.acked, l.reached, l.count, l.marked = p.Reached, reached, p.Count, p.Marked
	confirmed := l.presumed - uint32(min(uint64(l.presumed), l.settled-min(l.settled, uint64(p.Reached))))
	l.presumed -= confirmed

	if l.markedAt != 0 && uint64(p.Reached) >= l.mark {
		// The mark was set, and the report sent, up to an interval late. After a timeout, reports may have been lost (Karn).
		if !l.path.MayHaveFailed(now) {
			l.took, l.timed = now.Sub(l.markedAt), now
			// A mark that was set at the last report may be of a burst that had left long before.
			l.path.RTT.Bound(l.took-path.MaxAckDelay-delay, max(l.took, now.Sub(l.unacked.oldest(l.mark-1, now)))+path.MaxAckDelay+delay)
		}
		l.markedAt = 0
	}
	if int(p.Longest) >= fullSize {
		l.path.Validate(now)
	}
	if uint64(p.Reached) > l.settled { // an exchange that was settled long ago says nothing of the path now
		// Nor does data that left before the peer's complaint, so probes must decide, unless later data will.
		if l.settled = uint64(p.Reached); sent.Datagrams > l.disputed || !l.path.MayHaveFailed(now) {
			l.path.Acked()
		}
	}
	l.await(delay, now)
	return arrived - min(arrived, confirmed)
}

// A queue under 1/slightQueue of the round trip does not show that a path limits a transfer, unless a window or marks keep it so short.
const slightQueue = 20

// A window meets a queue in most rounds on a full path, and in about one of a hundred on another.
const usuallyHeld = 0.5

// sample brings the rates up to now, and returns how many datagrams have gone either way since the last call.
// Only the trains that go with heavy flows keep a path's delay up to date.
func (l *lane) sample(heavy bool, now mono.Time) (moved uint64) {
	span, t := max(now.Sub(l.sampled), 1), l.Traffic()
	moved = t.TxPackets + t.RxPackets - l.traffic.TxPackets - l.traffic.RxPackets
	l.txRate, l.rxRate = l.rates(t, span)
	keep := 1 - path.Gain(span, 2*l.memory())
	l.recentSent, l.recentLost, l.recentMarked = keep*l.recentSent, keep*l.recentLost, keep*l.recentMarked
	l.lossyReports *= 1 - path.Gain(span, slowInterval)
	l.sampled, l.traffic = now, t
	if l.load.Bulk > l.transfers {
		l.joined = now
	}
	l.transfers = l.load.Bulk
	gain := path.Gain(span, 2*slowInterval)
	l.queuedShare *= 1 - gain
	l.sampleWindow(span, now)
	lasting := l.isHeld()
	if marked := l.recentMarked > fullLoss*max(1, l.recentSent); marked || heavy && l.path != nil && l.path.Delay.Standing() {
		l.queued = now
		lasting = lasting || marked || l.path.Delay.Queue() >= l.path.RTT.Smoothed/slightQueue || l.Window().Open
	}
	if lasting {
		l.queuedShare += gain
	}
	// Loss that is only presumed, after a late report, or that was another path's, shows no limit of this one.
	if l.queued == now || l.loss() > fullLoss && l.droppedAt > max(l.movedAt, now.Add(-slowInterval)) {
		l.full = now
	}
	return moved
}

func (l *lane) sampleWindow(span time.Duration, now mono.Time) {
	gain := path.Gain(span, slowInterval)
	l.heldShare *= 1 - gain
	if l.load.Bulk == 0 {
		l.ownLoss = 0
		return
	}
	window := l.Window()
	l.ownLoss = window.OwnLoss()
	if window.Active(now) && window.Queued() {
		l.heldShare += gain
	}
}

// memory covers a round trip, as TCP sends in bursts that far apart.
func (l *lane) memory() time.Duration {
	if l.path == nil {
		return rateMemory
	}
	return max(rateMemory, 2*l.path.RTT.Min)
}

// rates returns the smoothed rates, given the totals a span after the last sample.
func (l *lane) rates(t plane.Traffic, span time.Duration) (tx, rx float64) {
	gain := path.Gain(span, l.memory())
	blend := func(rate float64, bytes uint64) float64 { return rate + gain*(8*float64(bytes)/span.Seconds()-rate) }
	return blend(l.txRate, t.TxBytes-l.traffic.TxBytes), blend(l.rxRate, t.RxBytes-l.traffic.RxBytes)
}
