package plane

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/single"
	"laneway/internal/wire"
)

const (
	// A TCP flow that is new, or has been silent for idleGap, which is Linux's least timeout, may have a timeout of seconds.
	// It counts as post-idle for postIdlePackets, by when the round trips that it has measured have brought that down.
	idleGap         = 200 * time.Millisecond
	postIdlePackets = 256
	// A super-packet that is sliced for speed counts as slicedWeight more, since its tail costs the receiver a write.
	slicedWeight = 15
	// Nebula may answer a needless copy with a recv_error. So nebulaIdleGap leaves the first retry, which healthy transfers have too, to failovers.
	nebulaIdleGap = 2 * idleGap
	// maxTails bounds a peer's tails. The oldest makes room, if need be one that has copies to come.
	maxTails = 32
	// tailLife outlasts the slowest failover. An older datagram would teach TCP a long round trip.
	tailLife = 2500 * time.Millisecond
	// stallDelay is how long a tail that has come by another path waits for what was sent before it.
	stallDelay = 200 * time.Millisecond
	// maxCopyGap bounds the back-off between a tail's copies to a Laneway peer.
	maxCopyGap = 500 * time.Millisecond
	// nebulaCopies is how often a tail is sent again to a Nebula peer, through a queue that may have dropped it.
	nebulaCopies = 3
	// A Nebula peer's flows cannot leave its one queue, so a retry has more. They are copySpacing counters apart, to fit its replay window.
	retryCopies = 7
	copySpacing = single.FirstWindow / (retryCopies + 1)
	// Beyond a burst of copyBurst bytes, they add at most one byte to every dataPerCopy of the peer's data.
	copyBurst   = 32 << 10
	dataPerCopy = 8
)

// tails holds the last sealed datagram of each post-idle flow to a peer, for a tail-loss probe. Such a flow
// would wait seconds to repeat what was lost, so a failover or a full queue has its tail sent
// again, and TCP's answer to that brings the rest. The bytes are the same, so the peer's
// replay window admits only one copy, and nothing of the flow has followed, so order holds.
type tails struct {
	mu   sync.Mutex
	kept []tail // oldest first
	// copyDebt is the bytes of copies of retries that data has yet to pay for.
	copyDebt int
	// unanswered has the portBit of each such tail, so that other inbound packets need no lock.
	unanswered atomic.Uint64
	// urgent says that some tail is, so that other batches need no lock.
	urgent atomic.Bool
}

type tail struct {
	flow     packet.Flow
	leg      *sender
	seq      uint64
	sent     mono.Time
	datagram []byte
	// stride, unless 0, says that the segment crossed in pieces: datagrams of that length, of which seq is the last's.
	stride int
	ecn    uint8 // or the receiver would take it that the path had cleared the field
	// unanswered says that it is data of a resumed flow, and that nothing of its connection has come since.
	unanswered bool
	// retry says that TCP sent it after a timeout.
	retry bool
	// maybeLost says that its path dropped data, or was left in trouble, while it was on its way.
	maybeLost bool
	copies    int // toward Nebula
	copied    mono.Time
}

// urgent reports whether k has copies left that cannot wait for a test.
func (k *tail) urgent() bool { return k.retry && k.unanswered && k.copies < retryCopies }

// tailPlan says what an item means for its flow's tail.
type tailPlan uint8

const (
	tailUntouched tailPlan = iota
	tailReplaced
	tailAwaited
	tailRetry
	tailDropped
)

func (p tailPlan) keeps() bool { return p != tailUntouched && p != tailDropped }

// tailNote is a flow's new tail, as a place in a batch. It is empty if the flow is to have none.
type tailNote struct {
	flow       packet.Flow
	seq        uint64
	start, end int
	stride     int
	ecn        uint8
	plan       tailPlan
}

// planTail must be called before f.seen is brought up to date.
func (f *flow) planTail(it *item, now mono.Time) {
	if it.Info.Proto != packet.TCP {
		return
	}
	silence, retry := now.Sub(f.seen), false
	if !f.tunnel.Laneway() {
		first, end := it.Sequence()
		if silence >= nebulaIdleGap {
			f.resumed = it.HasPayload()
			retry = f.resumed && f.sentTo != 0 && int32(first-f.sentTo) < 0
		}
		f.sentTo = end
	}
	if silence >= idleGap {
		f.postIdle = postIdlePackets
	}
	if f.postIdle == 0 || it.Info.LaterFragment {
		return
	}
	f.postIdle--
	if f.tunnel.Laneway() && len(it.Data) >= slicesFrom {
		f.postIdle = max(0, f.postIdle-slicedWeight)
	}
	switch {
	case f.postIdle == 0 || it.Info.FirstFragment:
		it.tail = tailDropped
	case retry:
		it.tail = tailRetry
	case f.resumed && it.HasPayload():
		it.tail = tailAwaited
	default:
		it.tail = tailReplaced
	}
}

// noteTail follows the sealing of an item into c, with the sequence numbers before next.
func (c *sendBatch) noteTail(it *item, next uint64) {
	n := tailNote{flow: it.Info.Flow, ecn: c.TOS & packet.CE, plan: it.tail}
	switch pieces := it.lastPieces(); {
	case it.tail == tailDropped:
	case pieces > 0:
		n.seq, n.start, n.end = next-1, len(c.Data)-wire.HeadLen-it.LastSegmentLen()-pieces*wire.Overhead, len(c.Data)
		n.stride = it.slice + wire.Overhead
	default:
		n.seq, n.start, n.end = next-1, len(c.Data)-it.LastSegmentLen()-wire.Overhead, len(c.Data)
	}
	if last := len(c.tails) - 1; last >= 0 && c.tails[last].flow == n.flow {
		c.tails = c.tails[:last]
	}
	c.tails = append(c.tails, n)
}

// writeTailed is write for a batch that has tails, or may push one out of Nebula's window. A resend that passed the batch would make all of it late.
func (w *writer) writeTailed(c *sendBatch, now mono.Time) {
	// A Laneway peer's order guard refuses an older tail that follows c, so its lanes need not share the lock while they send.
	guarded := c.pacer == nil
	if guarded {
		w.write(c, now)
	}
	ts := &c.leg.lane.tunnel.peer.tails
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := range c.tails {
		ts.keep(&c.tails[i], c, now)
	}
	if !guarded {
		due := ts.outrun(c, now)
		ts.publish()
		w.repeat(c.path, due, now)
		w.write(c, now)
	}
}

// outrun returns the unanswered retries that must go again ahead of c. A busy tunnel
// passes through Nebula's window in a few milliseconds, long before a test could show their loss.
// Copies wait in no queue of ours, so those that would take the room of other flows are skipped.
func (ts *tails) outrun(c *sendBatch, now mono.Time) []*tail {
	if !single.IsData(c.Data) {
		return nil
	}
	ts.copyDebt = max(0, ts.copyDebt-len(c.Data)/dataPerCopy)
	return ts.choose(now, func(k *tail) bool {
		if k.leg != c.leg || !k.urgent() || k.seq >= c.first {
			return false
		}
		before := k.copies
		k.copies = max(before, (int(c.first-k.seq)+c.count)/copySpacing)
		if k.copies == before || ts.copyDebt >= copyBurst || c.leg.lane.tunnel.FullCap(now) > 0 {
			return false
		}
		ts.copyDebt += len(k.datagram)
		return true
	})
}

func (ts *tails) keep(n *tailNote, c *sendBatch, now mono.Time) {
	i := len(ts.kept) - 1
	for i >= 0 && ts.kept[i].flow != n.flow {
		i--
	}
	if i < 0 && len(ts.kept) == maxTails && n.end > 0 {
		i = max(0, slices.IndexFunc(ts.kept, func(k tail) bool { return !k.urgent() && !k.maybeLost }))
	}
	var room []byte
	if i >= 0 {
		room = ts.kept[i].datagram[:0]
		ts.kept = slices.Delete(ts.kept, i, i+1)
	}
	if n.end == 0 {
		return
	}
	ts.kept = append(ts.kept, tail{
		flow: n.flow, leg: c.leg, seq: n.seq, sent: now, datagram: append(room, c.Data[n.start:n.end]...), stride: n.stride, ecn: n.ecn,
		unanswered: n.plan == tailAwaited || n.plan == tailRetry, retry: n.plan == tailRetry,
	})
}

func (ts *tails) sweep(now mono.Time) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.kept = slices.DeleteFunc(ts.kept, func(t tail) bool { return now.Sub(t.sent) > tailLife }); len(ts.kept) == 0 {
		ts.kept = nil
	}
	ts.publish()
}

// Resend sends on path the tails that the current leg may have lost: those from a sequence number on.
func (l *Lane) Resend(path Path, from uint64, now mono.Time) {
	if leg := l.tx.Load(); leg != nil { // or the lane has never had a path
		l.resend(path, now, func(k *tail) bool { return k.follows(leg, from) })
	}
}

// SuspectTails marks those same tails for RepeatTail, and reports whether there are any.
func (l *Lane) SuspectTails(from uint64) (found bool) {
	leg, ts := l.tx.Load(), &l.tunnel.peer.tails
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := range ts.kept {
		if k := &ts.kept[i]; k.follows(leg, from) {
			k.maybeLost, found = true, true
		}
	}
	return found
}

// follows reports whether k may have left on a leg at or after a sequence number. With classes, one number cannot tell.
func (k *tail) follows(leg *sender, seq uint64) bool {
	classes := leg.others()
	return k.leg == leg && (k.seq >= seq || len(classes) > 0) || slices.Contains(classes, k.leg)
}

// RepeatTail is called at each report interval after SuspectTails, until it reports that no more copies are to come. A report
// does not say which datagram was lost, but a flow that has been answered sends again, which replaces its tail. Nor can
// a sender tell when the fault has ended, as that may lie beyond a relay. So a marked tail of any of the lane's legs
// goes again for as long as it lives, with back-off. The most overdue goes in each call, as a full queue has little room.
func (l *Lane) RepeatTail(path Path, timeout time.Duration, now mono.Time) (more bool) {
	flow, due := l.nextCopy(timeout, now)
	if due <= now {
		l.resend(path, now, func(k *tail) bool { return k.flow == flow && k.maybeLost })
	}
	return due != mono.Never
}

// nextCopy returns whose tail is to be repeated first, and when. The gaps double from a timeout.
func (l *Lane) nextCopy(timeout time.Duration, now mono.Time) (flow packet.Flow, first mono.Time) {
	ts := &l.tunnel.peer.tails
	ts.mu.Lock()
	defer ts.mu.Unlock()
	first = mono.Never
	for i := range ts.kept {
		k := &ts.kept[i]
		if k.leg.lane != l || !k.maybeLost || k.leg.next.Load()-k.seq >= order.WindowSize { // the peer would refuse it as too old
			continue
		}
		last := max(k.sent, k.copied)
		due := last.Add(max(timeout, min(last.Sub(k.sent), maxCopyGap)))
		if due < first && max(due, now).Sub(k.sent) <= tailLife {
			flow, first = k.flow, due
		}
	}
	return flow, first
}

// resend sends the chosen tails on path. Those that do not fit the path MTU go as Repeats.
func (l *Lane) resend(path Path, now mono.Time, chosen func(*tail) bool) {
	var long []tail
	mtu := cmp.Or(int(l.tunnel.mtu.Load()), math.MaxUint16)
	l.tunnel.resend(path, now, func(k *tail) bool {
		due := chosen(k)
		if due && (k.stride != 0 || len(k.datagram) > mtu+wire.Overhead) {
			k.copied = now
			long = append(long, tail{leg: k.leg, datagram: slices.Clone(k.datagram), stride: k.stride, ecn: k.ecn})
			return false
		}
		return due
	})
	for i := range long { // not under the lock, as a send may serve other threads' batches, which have tails
		l.sendRepeat(&long[i], mtu, path, now)
	}
}

// RepeatTail is a Lane's for a Nebula peer. Nebula 1.9.6 and older answer a duplicate with a recv_error,
// so it takes only a tail that is unanswered, and that last left before a given time.
func (t *Tunnel) RepeatTail(before, now mono.Time) {
	if t.peer.tails.unanswered.Load() == 0 {
		return
	}
	taken := false
	t.resend(t.Path(), now, func(k *tail) bool {
		if taken || k.leg != t.nebula.tx || !k.unanswered || k.copies >= nebulaCopies || max(k.sent, k.copied) > before {
			return false
		}
		k.copies, taken = k.copies+1, true
		return true
	})
}

// ResendRetries sends the unanswered retries of a tunnel to a Nebula peer that has just been replaced, by the new one's path.
func (t *Tunnel) ResendRetries(path Path, now mono.Time) {
	t.resend(path, now, func(k *tail) bool { return k.leg == t.nebula.tx && k.urgent() })
}

// portBit is the same for both directions of a flow.
func portBit(f *packet.Flow) uint64 { return 1 << ((f.SrcPort ^ f.DstPort) % 64) }

// heard takes the flow of an inbound packet, which answers the tail of its reverse.
func (ts *tails) heard(f *packet.Flow) {
	if ts.unanswered.Load()&portBit(f) != 0 {
		ts.answer(f.Reverse())
	}
}

func (ts *tails) answer(f packet.Flow) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := range ts.kept {
		if k := &ts.kept[i]; k.flow == f {
			k.unanswered = false
		}
	}
	ts.publish()
}

// publish brings ts.unanswered and ts.urgent up to date. The caller holds the lock.
func (ts *tails) publish() {
	bits, urgent := uint64(0), false
	for i := range ts.kept {
		if k := &ts.kept[i]; k.unanswered {
			bits |= portBit(&k.flow)
			urgent = urgent || k.urgent()
		}
	}
	ts.unanswered.Store(bits)
	ts.urgent.Store(urgent)
}

func (t *Tunnel) resend(path Path, now mono.Time, chosen func(*tail) bool) {
	own, ts := &t.plane.own, &t.peer.tails
	own.mu.Lock()
	defer own.mu.Unlock()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	own.out.repeat(path, ts.choose(now, chosen), now)
}

// choose returns the tails that chosen accepts, in sequence. The caller holds the lock.
func (ts *tails) choose(now mono.Time, chosen func(*tail) bool) (due []*tail) {
	for i := range ts.kept {
		if k := &ts.kept[i]; now.Sub(k.sent) <= tailLife && chosen(k) {
			due = append(due, k)
		}
	}
	slices.SortFunc(due, func(a, b *tail) int { return cmp.Compare(a.seq, b.seq) })
	return due
}

// repeat sends some of a lane's tails again. The caller holds their lock.
func (w *writer) repeat(path Path, due []*tail, now mono.Time) {
	if len(due) == 0 {
		return
	}
	c := &sendBatch{count: len(due), path: path, leg: due[0].leg}
	if t := c.leg.lane.tunnel; c.leg == t.nebula.tx {
		c.pacer = &t.peer.pacer
	}
	for _, k := range due {
		c.TOS = k.ecn
		c.Add(k.datagram)
		k.copied = now
	}
	w.write(c, now)
}
