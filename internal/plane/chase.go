package plane

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

// A full queue loses a tail with no failover to follow, so each tail that calls
// for an answer is chased: sent again, at growing gaps, until the answer comes.
const (
	// firstChase, beyond the round trip, outlasts Linux's delayed acknowledgement.
	firstChase = 50 * time.Millisecond
	// Each gap is about half the time since the first sending. They are rounded up to chaseTick, which bounds the timer's work.
	chaseTick = 4 * time.Millisecond
	// Nothing need answer an acknowledgement, so it gets fewer copies, further apart.
	maxCopies    = 6
	maxAckCopies = 3
	// futileCopies of a long segment take longer than any delayed acknowledgement.
	futileCopies = 4
	// overdue is when TCP would have sent again by itself, had its timeout not been long.
	overdue = 400 * time.Millisecond
	// fullSegment is the least payload that suggests a sender with more to send.
	fullSegment = 1000

	// A copy is of use only inside the peer's replay window, with some room for what is being sealed.
	stockReach = 1024 - 16
	laneReach  = order.WindowSize - 256
)

// chase is a tail's progress in being sent again.
type chase struct {
	due    mono.Time // or mono.Never
	began  mono.Time
	nudged mono.Time
	copies int
}

// chasers is the peers that have a tail to chase.
type chasers struct {
	due     atomic.Int64 // of the earliest, or sooner
	waiting turn.Waitlist[*tails]
	plain   []byte // scratch, for Expire
}

// SetRTT tells the plane how long the peer takes to answer.
func (t *Tunnel) SetRTT(rtt time.Duration) { t.rtt.Store(int64(rtt)) }

// Missed says that the peer lacks some of the current leg's datagrams below a sequence number.
func (l *Lane) Missed(below uint64) { l.tx.Load().missed.Store(below) }

func onTick(t mono.Time) mono.Time { return t.Add(chaseTick - time.Duration(t)%chaseTick) }

// begin starts k's chase afresh. The caller holds ts.mu.
func (all *chasers) begin(ts *tails, k *tail, now mono.Time) {
	t := k.leg.lane.tunnel
	wait := firstChase
	if k.plan == tailWatched { // a new connection's timeout is short, but for its SYN
		wait = overdue
	}
	k.chase = chase{due: onTick(now.Add(wait + time.Duration(t.rtt.Load())*3/2)), began: now}
	if all.waiting.Add(ts, &ts.listed) || k.due < ts.due {
		ts.due = k.due
		all.advance(k.due)
		t.plane.cfg.Alarm(k.due)
	}
}

func (all *chasers) advance(to mono.Time) {
	for {
		if due := all.due.Load(); due <= int64(to) || all.due.CompareAndSwap(due, int64(to)) {
			return
		}
	}
}

// expire chases the tails that are due, and returns when the next is.
func (all *chasers) expire(w *writer, now mono.Time) mono.Time {
	if int64(now) >= all.due.Load() {
		all.due.Store(int64(mono.Never))
		all.advance(all.waiting.Expire(func(ts *tails) mono.Time {
			due, nudges := all.visit(w, ts, now)
			for _, n := range nudges {
				w.plane.inject(n.tunnel, [][]byte{n.packet}, false, now)
			}
			return due
		}))
	}
	return mono.Time(all.due.Load())
}

func (all *chasers) visit(w *writer, ts *tails, now mono.Time) (due mono.Time, nudges []nudge) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.due = mono.Never
	for i := range ts.kept {
		k := &ts.kept[i]
		if k.due <= now {
			if keepAlive := all.try(w, k, now); keepAlive != nil {
				nudges = append(nudges, nudge{k.leg.lane.tunnel, keepAlive})
			}
		}
		ts.due = min(ts.due, k.due)
	}
	ts.listed = ts.due != mono.Never
	return ts.due, nudges
}

// try sends k again if that may help, sets its next turn, and returns a keep-alive if one is due.
func (all *chasers) try(w *writer, k *tail, now mono.Time) (keepAlive []byte) {
	t, back := k.leg.lane.tunnel, k.flow.Reverse()
	stock := k.leg == t.stockTx
	k.due = mono.Never
	// Data on a replaced tunnel would draw a stock peer back to it.
	if t.removed.Load() || !t.Primary() && (stock || t.peer.stock.Load()) || now.Sub(k.sent) > tailLife {
		return nil
	}
	var info packet.Info
	sent, ok := all.read(w, k, &info)
	heard := w.plane.guard.Latest(&t.peer.ranking.Sender, &back)
	if !ok || sent.Flags&packet.RST != 0 || heard.Flags&packet.RST != 0 && sent.Flags&packet.SYN == 0 {
		return nil
	}
	// A Laneway peer reports its losses, and a stock peer's can only be guessed at.
	age, doubted := now.Sub(k.began), stock || k.seq < k.leg.missed.Load() || k.leg.retired.Load()
	gap := age * 3 / 8
	switch bare := sent.End() == sent.Seq; {
	case bare && (stock && heard.Length < fullSegment || k.copies == maxAckCopies || age > 2*overdue):
		return nil
	case bare:
		gap = age * 5 / 4
	case answers(heard, sent):
		return nil
	case age >= overdue:
		doubted = true
		if stock {
			keepAlive = k.keepAlive(all.plain, &info, heard, sent, now)
		}
	}
	if sent.Length >= fullSegment && k.copies >= futileCopies {
		t.futile.Add(1)
	}
	if doubted && k.copies < maxCopies && k.inReach() {
		k.copies++
		w.repeat(k.leg, k.leg.lane.livePath(), []*tail{k}, now)
	}
	k.due = onTick(now.Add(max(min(gap+k.jitter(age), nudgeGap/2), time.Duration(t.rtt.Load()))))
	return keepAlive
}

// jitter returns up to a quarter of age. Unequal gaps keep the copies out of step with whatever fills the queue.
func (k *tail) jitter(age time.Duration) time.Duration {
	const fibonacciHash = 0x9e3779b97f4a7c15
	return time.Duration((k.seq+uint64(age/chaseTick))*fibonacciHash>>60) * age / 64
}

// read unseals k into all.plain, which spares the senders from parsing what is seldom needed.
func (all *chasers) read(w *writer, k *tail, info *packet.Info) (packet.Segment, bool) {
	h, err := wire.ParseHeader(k.datagram)
	if err == nil {
		all.plain, err = k.leg.key.Open(all.plain[:0], w.nonce.of(&k.leg.key, h.Counter), k.datagram[wire.HeaderLen:], k.datagram[:wire.HeaderLen])
	}
	if err != nil || packet.Parse(all.plain, info) != nil {
		return packet.Segment{}, false
	}
	return packet.ParseSegment(all.plain[info.L4:])
}

// answers reports whether heard acknowledges all of sent.
func answers(heard, sent packet.Segment) bool {
	beyond := int32(heard.Ack - sent.End())
	// What was heard before a SYN belongs to another connection.
	return heard.Flags&packet.ACK != 0 && (beyond == 0 || beyond > 0 && sent.Flags&packet.SYN == 0)
}

func (k *tail) inReach() bool {
	behind := k.leg.next.Load() - k.seq
	return behind < stockReach || behind < laneReach && k.leg != k.leg.lane.tunnel.stockTx
}

// livePath returns the path that the lane's data takes now.
func (l *Lane) livePath() Path { return *l.tunnel.legOf(l.number).dataPath() }
