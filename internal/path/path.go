// Package path holds what a host knows of the paths to a peer, of whatever kind: whether each
// works, its round trip and its delay. Its machines are given events and the time, and call nothing.
//
// A caller tells a Path of data that is outstanding and acknowledged, and passes every probe through
// the peer's Probes. While any Path in use may have failed, it probes that Path and others as a Search says,
// within the host's Budget. Once one has Failed, it moves to another that has Answered.
// What outlasts a tunnel is in the peer's Record.
package path

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// State is a path's place in the state machine of RFC 7829.
type State uint8

// The states.
const (
	// Unvalidated has answered no probe since it was found, or since its hold-down ended.
	Unvalidated State = iota
	Active
	// PotentiallyFailed has left data unacknowledged for a probe timeout. The peer may be at fault.
	PotentiallyFailed
	// Failed has lost probes while the peer was answering others. It stays so for its hold-down.
	Failed
)

func (s State) String() string {
	return [...]string{"unvalidated", "active", "potentially failed", "failed"}[s]
}

// Fault is why a path has failed, in words for the operator.
type Fault string

// The faults.
const (
	Silent Fault = "the path stopped answering"
	Narrow Fault = "the path lost long packets"
	Lossy  Fault = "the path lost too many packets"
)

// evidence is whose datagrams a verdict rests on.
type evidence uint8

const (
	ourDatagrams evidence = iota
	// peersDatagrams is for a peer that sends back only by the way that it is sent to. A probe's answer is short, so none disproves it.
	peersDatagrams
)

// Path is one direction of a local address and port and a remote address and port.
type Path struct {
	Route underlay.Path
	// InUse says that the path may carry data, which is then the first evidence of whether it works.
	InUse bool
	RTT   RTT
	Delay Delay
	// Answered is when the newest probe that was answered left, and Validated the same for full-size ones.
	Answered, Validated mono.Time
	// LongSent is when the last full-size probe left.
	LongSent mono.Time
	// Caution is how many more times the usual evidence a verdict needs, where a move is costly.
	Caution int

	state State
	// waiting is since when data has been out with no acknowledgement, or 0.
	waiting mono.Time

	// probes counts those sent. The last to be answered had the number newest, and ended a run of that many answers.
	probes, newest uint32
	run            int
	// shortProbes counts those with no padding, and the first shortJudged of them have been answered or passed.
	shortProbes, shortJudged uint32
	// proofSent is when the last ProofRun left, and proof the same for one that was answered whole.
	proofSent, proof mono.Time
	// screened is when the first part of such a run was last sent.
	screened mono.Time
	// misses counts the probes lost in a row, and longMisses the full-size ones.
	misses, longMisses int
	// excess is the cumulative sum of lost probes beyond FairLoss, and missed when the last of them left.
	excess    float64
	missed    mono.Time
	suspected bool
	// mayBeLossy says that its record had losses at its last answer, and too few arrivals since to outweigh them.
	mayBeLossy bool

	fault    Fault
	evidence evidence // of the last fault
	failed   mono.Time
	holdDown Backoff
	// sameOutage says that it has been silent through one hold-down and into this one.
	sameOutage bool
}

// State brings the state up to the time, and returns it.
func (p *Path) State(now mono.Time) State {
	if now >= p.Deadline() {
		if p.state == Failed {
			p.Reset()
		} else {
			p.state = PotentiallyFailed
		}
	}
	return p.state
}

// Deadline returns when the state will change if nothing happens.
func (p *Path) Deadline() mono.Time {
	switch {
	case p.state == Failed:
		return p.holdDown.At
	case p.state != PotentiallyFailed && p.waiting != 0:
		return p.waiting.Add(p.RTT.PTO())
	}
	return mono.Never
}

// MayHaveFailed reports whether a path in use calls for a Search.
func (p *Path) MayHaveFailed(now mono.Time) bool { return p.State(now) >= PotentiallyFailed }

// Fault returns why the path last failed, and when. It is empty if that proved to be a long queue.
func (p *Path) Fault() (Fault, mono.Time) { return p.fault, p.failed }

// Sent notes that data is outstanding.
func (p *Path) Sent(now mono.Time) {
	if p.waiting == 0 {
		p.waiting = now
	}
}

// Acked notes that data has arrived, or that none is awaited any longer.
func (p *Path) Acked() {
	p.waiting, p.misses = 0, 0
	if p.state != Failed || p.fault == Silent {
		p.state = Active
	}
}

// MarkPotentiallyFailed makes the path potentially failed, on evidence from elsewhere.
func (p *Path) MarkPotentiallyFailed() {
	if p.state != Failed {
		p.state = PotentiallyFailed
	}
}

// SuspectLoss notes that a share of the data was lost, which may be only its own congestion. Small probes tell which.
func (p *Path) SuspectLoss(loss float64) {
	p.excess, p.suspected = max(p.excess, suspectExcess, loss*lossyExcess/2), true
}

// Excuse notes that our own data is filling the path's queue, as it would any other. What that has dropped is no evidence.
func (p *Path) Excuse(now mono.Time) {
	if p.excess, p.suspected = 0, false; p.State(now) == Failed && p.fault == Lossy {
		p.state = Active
	}
}

// LossSuspected reports whether more probes are needed to tell whether the path is lossy.
func (p *Path) LossSuspected() bool { return p.suspected && p.state != Failed }

// Losing reports whether the path has failed, or has lost a probe since it last answered.
func (p *Path) Losing() bool { return p.state == Failed || p.misses > 0 }

// LosingLong reports whether the last full-size probe was lost, so that another should follow.
func (p *Path) LosingLong() bool { return p.longMisses > 0 && p.state != Failed }

// MayBeNarrowToo is LosingLong for a path that has failed as lossy.
func (p *Path) MayBeNarrowToo() bool {
	return p.longMisses > 0 && p.state == Failed && p.fault == Lossy
}

// Stable reports whether the path has been answering every probe of late, and so may be moved to by choice.
func (p *Path) Stable(now mono.Time) bool {
	return p.State(now) == Active && now.Sub(p.missed) > stableAfter
}

// Wide reports whether the path has lately passed something of full size, and lost none since.
func (p *Path) Wide(now mono.Time) bool {
	return p.Validated > max(0, now.Add(-ProofLife)) && p.longMisses == 0
}

// Proved reports whether it has also lately answered a ProofRun, and lost nothing since. After losses, one run may be luck, and is not enough.
func (p *Path) Proved(now mono.Time) bool {
	return p.Wide(now) && p.proof > max(p.missed, now.Add(-ProofLife)) && !p.suspected && !p.mayBeLossy
}

// Awaited reports whether its latest probe is unanswered.
func (p *Path) Awaited() bool { return p.newest != p.probes }

// AnsweredRun reports whether its present run of answers is so long.
func (p *Path) AnsweredRun(length int) bool { return p.run >= length }

// Proving reports whether it is too soon for another ProofRun, as the last may yet be found to have lost a probe.
func (p *Path) Proving(now mono.Time) bool { return now.Sub(p.proofSent) <= p.RTT.PTO() }

// Validating reports whether it is too soon for another full-size probe. After one is lost, those that decide follow closely.
func (p *Path) Validating(now mono.Time) bool {
	gap := p.RTT.PTO()
	if p.longMisses > 0 {
		gap /= maxLongProbes
	}
	return p.LongSent > p.Validated && now.Sub(p.LongSent) < gap
}

// Validate notes that something of full size, sent no earlier than a time, has arrived.
func (p *Path) Validate(sent mono.Time) { p.Validated, p.longMisses = max(p.Validated, sent), 0 }

// Leave notes that the path carries data no longer.
func (p *Path) Leave() {
	if p.InUse, p.waiting = false, 0; p.state == PotentiallyFailed {
		p.state = Unvalidated
	}
}

// Reset drops the evidence against a path, but not the count of its hold-downs.
func (p *Path) Reset() {
	p.state, p.waiting, p.misses, p.longMisses, p.excess, p.suspected = Unvalidated, 0, 0, 0, 0, false
}

// answer takes the answer to a probe. The path may lose a share of them.
func (p *Path) answer(probe *Probe, rtt time.Duration, tolerance float64) {
	p.RTT.Sample(rtt)
	if p.run++; probe.number != p.newest+1 {
		p.run = 1
	}
	p.newest = probe.number
	p.Answered, p.misses = max(p.Answered, probe.Sent), 0
	if !p.inLossEvent(probe) {
		p.excess = max(0, p.excess-tolerance)
	}
	p.suspected = p.suspected && p.excess > 0
	if probe.Long {
		p.Validate(probe.Sent)
	}
	if probe.Long && probe.Proof && p.run > ProofRun {
		p.proof = probe.Sent
	}
	if probe.lost { // it was only late
		p.excess = max(0, p.excess-1)
	}
	if p.state == Failed && p.disprovedBy(probe) {
		p.Reset()
		p.fault, p.holdDown.Tries = "", max(0, p.holdDown.Tries-1)
	}
	if p.state == Failed && p.sameOutage { // it has served its hold-down, and the later ones only saved probes
		p.Reset()
	}
	if p.state != Failed && (p.state == Unvalidated || probe.Sent >= p.waiting) {
		p.state, p.waiting = Active, 0
	}
}

// disprovedBy reports whether the answer to a probe shows that the verdict came too soon: it was one
// that had been taken for lost, or it is of full size, and was on its way as the path was called narrow.
func (p *Path) disprovedBy(probe *Probe) bool {
	if p.fault == Narrow {
		return p.evidence == ourDatagrams && probe.Long && probe.Sent <= p.failed
	}
	return probe.lost && probe.Sent <= p.failed
}

// passedBy returns how many more short probes an answered one has left behind. Only their loss is surely not for their length.
func (p *Path) passedBy(probe *Probe) int {
	passed := int(int32(probe.short - p.shortJudged))
	if passed <= 0 {
		return 0
	}
	if p.shortJudged = probe.short; probe.Size == 0 {
		passed--
	}
	return min(passed, maxLostInARow)
}

// endsAnswers reports whether a lost probe is among the first short ones since a recent answer, and takes it for judged if so.
// Probing often stops at a loss. If only later answers showed losses, the clean spells would then add up to a clean record.
func (p *Path) endsAnswers(probe *Probe) bool {
	if probe.Size > 0 || probe.short != p.shortJudged+1 || p.misses >= maxLostInARow || probe.Sent.Sub(p.Answered) > stableAfter {
		return false
	}
	p.shortJudged++
	return true
}

// inLossEvent reports whether a probe left within a round trip of one that was lost. One overflow of a
// queue lasts about that long, so together they count as a single sample (RFC 5348, section 5.2).
func (p *Path) inLossEvent(probe *Probe) bool { return probe.Sent.Sub(p.missed) < p.RTT.Smoothed }

// tolerance returns the share of its probes that a path may lose, if those to the same peer usually lose some.
func tolerance(usual float64) float64 { return FairLoss + 2*usual }

// ownProbes returns the size of a round on one path. The more is usually lost, the more may be lost in a row by chance.
func ownProbes(usual float64) int { return OwnProbes * (1 + min(int(usual/(2*FairLoss)), 2)) }

// miss takes the loss of a probe.
func (p *Path) miss(probe *Probe, usual float64, now mono.Time) {
	if probe.Long && probe.Sent > p.Validated {
		p.longMisses++
	}
	if probe.Size == 0 && probe.Sent > p.Answered {
		p.misses++
	}
	// Unless a path in use is suspected, its probes are trains that follow its own bursts, and no fair sample.
	// Nor are a spare's that are judged only now that it answers, as they left while no path did.
	if probe.Size == 0 && !p.inLossEvent(probe) {
		outage := probe.Sent < p.Answered && now.Sub(probe.Left) > 2*p.RTT.PTO()
		if p.missed = probe.Sent; p.suspected || !p.InUse && !outage {
			p.excess += 1 - FairLoss
		}
	}
	p.judge(usual, now)
}

// lostLong takes full-size datagrams that are missing for all that is known. One such report alone fails no path.
func (p *Path) lostLong(n int, usual float64, now mono.Time) {
	p.longMisses += min(n, maxLongProbes-1)
	p.judge(usual, now)
}

// judge gives the verdicts.
func (p *Path) judge(usual float64, now mono.Time) {
	weight := 1 + p.Caution
	rounds := weight * (1 + min(int(usual/FairLoss), narrowRounds-1)) // a full queue can take a whole round
	deadRun, narrow := ownProbes(usual)*rounds, p.longMisses >= maxLongProbes*rounds
	lossy := p.excess >= float64(weight*lossyExcess)
	switch {
	case p.state == Failed:
		// A lane may stay on a degraded path for want of a better one, but not once that has died too. Its loss calls for twice the evidence.
		if p.misses >= 2*deadRun && p.waiting != 0 && now.Sub(p.waiting) >= 2*p.RTT.PTO() {
			p.fault = Silent
		} else if p.fault == Lossy && narrow { // any path that is as lossy is then better
			p.fault = Narrow
		}
	case p.misses >= deadRun && (p.state != Active || !p.InUse):
		p.Fail(Silent, now)
	case narrow:
		p.Fail(Narrow, now)
	case lossy && p.stillSilent():
		p.Fail(Silent, now)
	case lossy:
		p.Fail(Lossy, now)
	}
}

// stillSilent reports whether a spare has answered nothing since it last failed for its silence.
func (p *Path) stillSilent() bool { return p.fault == Silent && p.Answered < p.failed && !p.InUse }

// Fail starts the path's hold-down.
func (p *Path) Fail(why Fault, now mono.Time) {
	p.sameOutage = why == Silent && p.stillSilent()
	p.holdDown.Forgive(2*maxHoldDown, now)
	p.holdDown.Fail(nil, firstHoldDown, maxHoldDown, now)
	p.state, p.fault, p.evidence, p.failed, p.Validated = Failed, why, ourDatagrams, now, 0
}

// FailWayBack fails the path as Narrow for the peer's long datagrams, though it may pass ours.
func (p *Path) FailWayBack(now mono.Time) {
	p.Fail(Narrow, now)
	p.evidence = peersDatagrams
}

// NarrowBack reports whether the path is held down by FailWayBack.
func (p *Path) NarrowBack(now mono.Time) bool {
	return p.State(now) == Failed && p.fault == Narrow && p.evidence == peersDatagrams
}
