package ranking

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/underlay"
)

// Nebula declares no order among its tunnels. It sends on a new one at once, and may go back to an older one at its next check.
// So its tunnels are ranked by when their data reached this host's kernel. They are read from different sockets, so data
// that could change the order is set aside until all that arrived before it has been read.
// See journal/nebula-tunnel-order.md.

const (
	// Skew is how far data on one tunnel may be overtaken by that on another. Nebula has gone
	// back to an older tunnel if that brings data for so long, by the top one's path, while the top one brings none.
	Skew = 100 * time.Millisecond
	// overlap is how long after a change of tunnel any other data on an older one counts as stragglers.
	overlap = time.Second
	// ReplyWait is the longest that data waits behind that of a tunnel whose handshake reply has not been read.
	ReplyWait = time.Second
	// GapCheck is how often a new tunnel's data looks whether the top one's still waits at a gap.
	GapCheck = time.Millisecond
	// proofGap spaces out one tunnel's requests for a proof.
	proofGap = 100 * time.Millisecond
)

// Way is where data came from.
type Way struct {
	underlay.Path
	// Hop is the tunnel to its relay, or nil if it has none.
	Hop *Tunnel
}

// Same reports whether two ways keep one order. A relay's entry is replaced with the tunnel to that relay, and its frames stay in order.
func (w Way) Same(other Way) bool {
	if w.Hop != nil && other.Hop != nil {
		return w.Hop.peer == other.Hop.peer
	}
	return w.Path == other.Path
}

// Arrival is a datagram of a Nebula's data. The lock of its receiver is held while it is judged.
type Arrival struct {
	From    Way
	Counter uint64
	// Stamp is when it reached the kernel, and Newest when the last did that its receiver has set aside for its Turn.
	Stamp, Newest mono.Time
	// PrimaryHeard is when data last came on the tunnel that this host sends on, or 0.
	PrimaryHeard mono.Time
	// Sorted says that the peer's other tunnels may be read from other sockets.
	Sorted bool
}

// unranked is the data of a new tunnel that has arrived and has not been delivered. The zero value is none.
type unranked struct {
	// since is when the first arrived, and until is when to stop waiting for it.
	since, until mono.Time
}

// returnProof is a test of a tunnel that Nebula may have gone back to.
type returnProof struct {
	// asked is no later than the test left, and answer is the counter of its reply, or 0.
	asked  mono.Time
	answer uint64
	// requested is when a Verdict last called for one.
	requested mono.Time
}

// lead returns how far data on a way may be ahead of the top tunnel's, as Nebula leaves a way without waiting for what is on it. The caller holds the lock.
func (p *Peer) lead(from Way) time.Duration {
	switch {
	case from.Same(p.via):
		return 0
	case p.via.Hop == nil:
		return min(time.Duration(p.transit.Load()), Skew)
	}
	return min(Skew+2*p.via.Hop.Transit(), overlap)
}

// passed reports whether the top tunnel has brought data that may have been sent after what came at stamp. The caller holds the lock.
func (p *Peer) passed(from Way, stamp mono.Time) bool {
	return stamp.Add(p.lead(from)) < p.latest.Get()
}

// Passed reports whether the top tunnel has brought data that may have been sent after a new tunnel's datagram.
func (p *Peer) Passed(from Way, stamp mono.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.passed(from, stamp)
}

// NoteUnranked has the data that arrives after stamp on the peer's other tunnels wait, for so long at most.
func (p *Peer) NoteUnranked(from Way, stamp mono.Time, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stamp = stamp.Add(p.lead(from))
	if stamp > p.unranked.until {
		p.unranked.since = stamp
	}
	p.unranked.until = max(p.unranked.until, stamp.Add(wait))
	p.contested.Set(p.unranked.until)
}

// MayWait reports whether data that came at stamp, and all after it, has to ask for its Turn. It takes no lock.
func (t *Tunnel) MayWait(stamp mono.Time) bool { return !t.Top() || stamp <= t.peer.contested.Get() }

// Turn returns the time up to which the sockets must have been read before a is ranked, or 0 if it need not wait.
func (t *Tunnel) Turn(a *Arrival, now mono.Time) mono.Time {
	p, stamp := t.peer, a.Stamp
	p.mu.Lock()
	defer p.mu.Unlock()
	switch ranked := t.Load() != 0; {
	case p.epoch != 0 || p.top.Load() == 0:
	case t.Top():
		if p.unranked.since < stamp && stamp <= p.unranked.until {
			return min(p.unranked.until, stamp.Add(ReplyWait))
		}
	case !ranked && p.atGap.Load() && now.Sub(stamp) < overlap:
		return now.Add(GapCheck)
	case !ranked && p.lead(a.From) > 0:
		return stamp.Add(p.lead(a.From))
	case !ranked || stamp.Sub(p.raised) > overlap:
		if a.Sorted {
			return stamp
		}
	case !t.mayTakeTop(a):
	case p.persists(a):
		return min(a.Newest, stamp.Add(Skew))
	default:
		return stamp.Add(overlap)
	}
	return 0
}

// persists reports whether the data on a's tunnel has gone on for too long to be stragglers. The caller holds the lock.
func (p *Peer) persists(a *Arrival) bool {
	newest := max(a.Stamp, a.Newest)
	return newest.Sub(a.Stamp) >= Skew || newest.Sub(p.raised) > overlap
}

// mayTakeTop reports whether a may have been sent after all that the top tunnel has brought. The caller holds the lock.
func (t *Tunnel) mayTakeTop(a *Arrival) bool {
	switch p := t.peer; {
	case t.barred() || t.left(a):
		return false
	case p.epoch != 0: // Nebula has taken a Laneway's place
		return true
	case a.Stamp < p.latest.Get() && (t.Load() != 0 || p.passed(a.From, a.Stamp)):
		return false
	case t.needsProof(a):
		return t.proof.asked > p.latest.Get() && t.proof.answer != 0 && a.Counter > t.proof.answer
	default:
		return a.From.Same(p.via) || a.Stamp.Sub(p.raised) >= Skew
	}
}

// left reports whether the data on a tunnel that is not the top one must be stragglers, however late they
// come. If they are its first, that takes data on the primary since the close, which may have been sent after them.
func (t *Tunnel) left(a *Arrival) bool {
	closed := t.closed.Get()
	return closed != 0 && (t.Load() != 0 || a.PrimaryHeard > closed)
}

// needsProof reports whether Nebula has left t at some time, and a came by another way than the top one's data.
// That way may have held it for any time. The caller holds the lock.
func (t *Tunnel) needsProof(a *Arrival) bool {
	p := t.peer
	if p.epoch != 0 || p.top.Load() == 0 || a.From.Same(p.via) {
		return false
	}
	return t.Load() != 0 || t.serial < p.serial || p.passed(a.From, t.takenUp.Get())
}

// askProof reports whether a test is due. The caller holds the lock.
func (t *Tunnel) askProof(now mono.Time) bool {
	p := &t.proof
	stale := p.asked <= t.peer.latest.Get()
	if !stale && p.answer != 0 || now.Sub(p.requested) < proofGap {
		return false
	}
	if stale {
		p.asked, p.answer = now, 0
	}
	p.requested = now
	return true
}

// Prove takes the counter of the reply to a test that a Verdict has called for.
func (t *Tunnel) Prove(counter uint64) {
	t.peer.mu.Lock()
	defer t.peer.mu.Unlock()
	t.proof.answer = counter
}

// Settled returns the rank of the data with a counter, or 0 if it has to ask Rank. It takes no lock but needs its receiver's.
func (t *Tunnel) Settled(counter uint64) uint64 {
	if counter < t.returned.Counter {
		return t.returned.Rank
	}
	if rank := t.Load(); rank == t.peer.top.Load() {
		return rank
	}
	return 0
}

// Verdict is a rank, and what is left for the caller to do.
type Verdict struct {
	Rank uint64
	// Releases says that other data's Turn has come, and NeedsProof that the tunnel is to be tested.
	Releases, NeedsProof bool
}

// Rank is for data that is not Settled. It may make t the top tunnel.
func (t *Tunnel) Rank(a *Arrival, now mono.Time) (v Verdict) {
	p := t.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	ranked := t.Load() != 0
	switch claims := !ranked || !t.Top() && p.persists(a); {
	case claims && t.mayTakeTop(a):
		if ranked {
			t.returned = order.Stamp{Rank: t.Load(), Counter: a.Counter}
		} else {
			v.Releases, p.unranked = p.unranked != unranked{}, unranked{}
		}
		p.via = a.From
		t.raise(0, a.Stamp)
	case t.needsProof(a) && !t.left(a):
		v.NeedsProof = t.askProof(now)
	}
	v.Rank = t.Load()
	return v
}

// NoteArrival takes the last of a batch of data that has been passed on. The caller has locked its receiver.
func (t *Tunnel) NoteArrival(from Way, stamp mono.Time) {
	if !t.Top() {
		return
	}
	p := t.peer
	p.latest.Set(stamp)
	p.transit.Store(t.transit.Load())
	if t.dataFrom == nil || from.Path != *t.dataFrom {
		p.mu.Lock()
		defer p.mu.Unlock()
		if t.dataFrom == nil {
			t.dataFrom = new(underlay.Path)
		}
		p.via, *t.dataFrom = from, from.Path
	}
}

// CameByAnother reports whether NoteArrival was last given another path. The caller has locked t's receiver.
func (t *Tunnel) CameByAnother(path *underlay.Path) bool {
	return t.dataFrom != nil && *t.dataFrom != *path
}

// NoteGap says whether any of t's data waits for an earlier datagram.
func (t *Tunnel) NoteGap(waits bool) {
	if atGap := &t.peer.atGap; atGap.Load() != waits && t.Top() {
		atGap.Store(waits)
	}
}

// TakenUp says that the peer is known to have t. Only the first call counts.
func (t *Tunnel) TakenUp(at mono.Time) { t.takenUp.CompareAndSwap(0, at) }

// Closed says that the peer has been sent a close for t, and so will not go back to it. Only the first call counts.
func (t *Tunnel) Closed(now mono.Time) { t.closed.CompareAndSwap(0, now) }

// JustRaised reports whether t took the top so lately that data on an earlier tunnel would be taken for stragglers.
func (t *Tunnel) JustRaised(now mono.Time) bool {
	p := t.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serial == t.serial && now.Sub(p.raised) <= overlap
}

// PassedByStray takes a run that is about to be written, and whether later packets of its flow may have been. It reports whether a fragment that was
// sent after it has been delivered with its flow unknown, and so may have been of the same. A Nebula's stamps, unlike a Laneway's, compare across flows.
func (p *Peer) PassedByStray(run *order.Run, mayTrail bool) bool {
	if run.Place != order.Stray && !mayTrail {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	passed := run.First.Before(p.strayed)
	if !passed && run.Place == order.Stray {
		p.strayed = run.First
	}
	return passed && mayTrail
}
