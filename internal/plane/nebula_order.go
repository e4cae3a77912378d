package plane

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/wire"
)

// Nebula declares no order among its tunnels. It sends on a new one at once, and may go back to an older one at its next check.
// So its tunnels are ranked by when their data reached this host's kernel. They are read from different sockets, so data
// that could change the order is set aside (astray.go) until all that arrived before it has been read.
// See journal/nebula-tunnel-order.md.

const (
	// nebulaSkew is how far data on one tunnel may be overtaken by that on another. Nebula has gone
	// back to an older tunnel if that brings data for so long, by the top one's path, while the top one brings none.
	nebulaSkew = 100 * time.Millisecond
	// nebulaOverlap is how long after a change of tunnel any other data on an older one counts as stragglers.
	nebulaOverlap = time.Second
	// replyWait is the longest that data waits behind that of a tunnel whose handshake reply has not been read.
	replyWait = time.Second
	// gapCheck is how often a new tunnel's data looks whether the top one's still waits at a gap.
	gapCheck = time.Millisecond
)

// unranked is the data of a new tunnel that has arrived and has not been delivered. The zero value is none.
type unranked struct {
	// since is when the first arrived, and until is when to stop waiting for it.
	since, until mono.Time
}

// lead returns how far data on a path may be ahead of the top tunnel's, as Nebula leaves a way without waiting for what is on it. The caller holds r.mu.
func (r *ranking) lead(from *Path) time.Duration {
	switch {
	case oneWay(*from, r.via):
		return 0
	case r.via.Relay == nil:
		return min(time.Duration(r.transit.Load()), nebulaSkew)
	}
	return min(nebulaSkew+2*time.Duration(HopOf(r.via).transit.Load()), nebulaOverlap)
}

// passed reports whether the top tunnel has brought data that may have been sent after a new tunnel's datagram.
func (r *ranking) passed(from *Path, stamp mono.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return stamp.Add(r.lead(from)) < r.latest.Get()
}

// noteUnranked has the data that arrives after stamp on the peer's other tunnels wait, for so long at most.
func (r *ranking) noteUnranked(from *Path, stamp mono.Time, wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	stamp = stamp.Add(r.lead(from))
	if stamp > r.unranked.until {
		r.unranked.since = stamp
	}
	r.unranked.until = max(r.unranked.until, stamp.Add(wait))
	r.contested.Set(r.unranked.until)
}

// isNebulaData leaves out relay frames, which stay on a replaced tunnel until their entry has moved.
func (d *datagram) isNebulaData() bool { return d.Type == wire.TypeData && d.relay == nil }

func (t *Tunnel) top() bool { return t.rank.Load() == t.peer.ranking.top.Load() }

// mayWaitForOthers reports whether a batch that begins with d has to ask turnAmongTunnels. It takes no lock.
func (d *datagram) mayWaitForOthers() bool {
	t := d.rx.lane.tunnel
	return !t.Laneway() && (!t.top() || d.stamp <= t.peer.ranking.contested.Get())
}

// turnAmongTunnels returns the time up to which the sockets must have been read before d is ranked, or 0 if it need not wait.
func (t *Tunnel) turnAmongTunnels(d *datagram, now mono.Time) mono.Time {
	r, stamp := &t.peer.ranking, d.stamp
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.epoch != 0 || r.top.Load() == 0:
		return 0
	case t.top():
		if r.unranked.since < stamp && stamp <= r.unranked.until {
			return min(r.unranked.until, stamp.Add(replyWait))
		}
	case !t.Ranked() && r.atGap.Load() && now.Sub(stamp) < nebulaOverlap:
		return now.Add(gapCheck)
	case !t.Ranked() && r.lead(&d.from) > 0:
		return stamp.Add(r.lead(&d.from))
	case !t.Ranked() || stamp.Sub(r.raised) > nebulaOverlap:
		if t.plane.cfg.Receivers > 1 && d.from.Relay == nil { // or all the peer's tunnels share a socket
			return stamp
		}
	case !r.mayTakeTop(t, d):
	case r.persists(d):
		return min(d.rx.aside.newest, stamp.Add(nebulaSkew))
	default:
		return stamp.Add(nebulaOverlap)
	}
	return 0
}

// persists reports whether the data on d's tunnel has gone on for too long to be stragglers. The caller holds r.mu, and d's receiver's.
func (r *ranking) persists(d *datagram) bool {
	newest := max(d.stamp, d.rx.aside.newest)
	return newest.Sub(d.stamp) >= nebulaSkew || newest.Sub(r.raised) > nebulaOverlap
}

// mayTakeTop reports whether d may have been sent after all that the top tunnel has brought. The caller holds r.mu.
func (r *ranking) mayTakeTop(t *Tunnel, d *datagram) bool {
	switch {
	case r.barsNebula(t) || t.left():
		return false
	case r.epoch != 0: // Nebula has taken a Laneway's place
		return true
	case d.stamp < r.latest.Get() && (t.Ranked() || d.stamp.Add(r.lead(&d.from)) < r.latest.Get()):
		return false
	case r.needsProof(t, d):
		return t.nebula.proof.covers(d, r.latest.Get())
	default:
		return oneWay(d.from, r.via) || d.stamp.Sub(r.raised) >= nebulaSkew
	}
}

// needsProof reports whether Nebula has left d's tunnel at some time, and d came by another way than the top one's data.
// That way may have held it for any time. The caller holds r.mu.
func (r *ranking) needsProof(t *Tunnel, d *datagram) bool {
	return r.epoch == 0 && r.top.Load() != 0 && !oneWay(d.from, r.via) &&
		(t.Ranked() || t.serial < r.serial || t.nebula.takenUp.Get().Add(r.lead(&d.from)) < r.latest.Get())
}

// returnProof is a test of a tunnel that Nebula may have gone back to. Its peer's ranking.mu guards it.
type returnProof struct {
	// asked is no later than the test left, and answer is the counter of its reply, or 0.
	asked  mono.Time
	answer uint64
}

// covers reports whether d is known to have been sealed after a time.
func (p returnProof) covers(d *datagram, after mono.Time) bool {
	return p.asked > after && p.answer != 0 && d.Counter > p.answer
}

// askProof raises EventReturned. The caller holds ranking.mu.
func (t *Tunnel) askProof(now mono.Time) {
	p := &t.nebula.proof
	stale := p.asked <= t.peer.ranking.latest.Get()
	if !stale && p.answer != 0 || now.Sub(t.reported.returned.Get()) < overtakenGap {
		return
	}
	if stale {
		*p = returnProof{asked: now}
	}
	t.reported.returned.Touch(now)
	t.plane.notify(Event{Kind: EventReturned, Tunnel: t})
}

// ProveReturn takes the counter of the reply to a test that has followed an EventReturned.
func (t *Tunnel) ProveReturn(counter uint64) {
	t.peer.ranking.mu.Lock()
	defer t.peer.ranking.mu.Unlock()
	t.nebula.proof.answer = counter
}

// oneWay reports whether two paths keep one order. A relay's entry is replaced with the tunnel to that relay, and its frames stay in order.
func oneWay(a, b Path) bool {
	return a == b || a.Relay != nil && b.Relay != nil && HopOf(a).peer == HopOf(b).peer
}

// nebulaRank returns the rank of data arriving on a Nebula peer's tunnel, or 0 if it has no place in the order.
func (t *Tunnel) nebulaRank(d *datagram, now mono.Time) uint64 {
	if d.Counter < d.rx.returned.Counter {
		return d.rx.returned.Rank
	}
	if t.Ranked() && t.top() {
		return t.rank.Load()
	}
	r := &t.peer.ranking
	r.mu.Lock()
	defer r.mu.Unlock()
	if (!t.Ranked() || !t.top() && r.persists(d)) && r.mayTakeTop(t, d) {
		if t.Ranked() {
			d.rx.returned = order.Stamp{Rank: t.rank.Load(), Counter: d.Counter}
		} else if r.unranked != (unranked{}) {
			r.unranked = unranked{}
			t.plane.cfg.Alarm(now) // for the data that has waited behind this
		}
		r.via = d.from
		r.raise(t, 0, d.stamp)
	} else if r.needsProof(t, d) && !t.left() {
		t.askProof(now)
	}
	return t.rank.Load()
}

// noteArrival takes the last of a batch of a Nebula's data that has been passed on. The caller has locked its receiver.
func (t *Tunnel) noteArrival(d *datagram) {
	if !t.top() {
		return
	}
	r := &t.peer.ranking
	r.latest.Set(d.stamp)
	r.transit.Store(t.transit.Load())
	if d.rx.dataFrom == nil || d.from != *d.rx.dataFrom {
		r.mu.Lock()
		defer r.mu.Unlock()
		if d.rx.dataFrom == nil {
			d.rx.dataFrom = new(Path)
		}
		r.via, *d.rx.dataFrom = d.from, d.from
	}
}

// noteGap follows any change of what waits in r's sequencer. The caller has locked r.
func (r *receiver) noteGap() {
	t, waits := r.lane.tunnel, r.sequence.Waiting() > 0
	if atGap := &t.peer.ranking.atGap; r == t.nebula.rx && atGap.Load() != waits && t.top() {
		atGap.Store(waits)
	}
}

// JustTakenUp reports whether a Nebula peer may be changing to t, or did so lately that its data on an earlier tunnel could be taken for stragglers.
func (t *Tunnel) JustTakenUp(now mono.Time) bool {
	t.nebula.rx.mu.Lock()
	waiting := len(t.nebula.rx.aside.byClass[changeClass]) > 0
	t.nebula.rx.mu.Unlock()
	r := &t.peer.ranking
	r.mu.Lock()
	defer r.mu.Unlock()
	return waiting || r.serial == t.serial && now.Sub(r.raised) <= nebulaOverlap
}

// Closed says that the peer has been sent a close for t, and so will not go back to it.
func (t *Tunnel) Closed(now mono.Time) { t.closed.CompareAndSwap(0, int64(now)) }

// left reports whether the data on a tunnel that is not the top one must be stragglers, however late they
// come. If they are its first, that takes data on the primary since the close, which may have been sent after them.
func (t *Tunnel) left() bool {
	closed := mono.Time(t.closed.Load())
	if closed == 0 || t.Ranked() {
		return closed != 0
	}
	primary := t.plane.peers.primary(t.addrs[0])
	return primary != nil && primary.last.dataHeard.Get() > closed
}
