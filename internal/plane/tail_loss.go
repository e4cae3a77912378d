package plane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

// stallDelay is how long a tail that has come by another path waits for what was sent before it.
const stallDelay = 200 * time.Millisecond

type (
	keptTail = tail.Tail[*sender]
	tailPick = tail.Pick[*sender]
)

// planTail must be called before f.seen is brought up to date.
func (f *flow) planTail(it *item, now mono.Time) {
	if f.tunnel.Laneway() {
		it.tail = f.tails.ForLaneway(&it.Super, now.Sub(f.seen), len(it.Data) >= slicesFrom)
	} else {
		it.tail = f.tails.ForNebula(&it.Super, now.Sub(f.seen))
	}
}

// noteTail follows the sealing of an item into c, with the sequence numbers before next.
func (c *sendBatch) noteTail(it *item, next uint64) {
	n := tail.Note{Flow: it.Info.Flow, Plan: it.tail, Seq: next - 1, End: len(c.Data), ECN: c.TOS & packet.CE}
	if n.Plan.Keeps() {
		n.Start = n.End - it.LastSegmentLen() - wire.Overhead
		if pieces := it.lastPieces(); pieces > 0 {
			n.Start, n.Stride = n.Start-wire.HeadLen-(pieces-1)*wire.Overhead, it.slice+wire.Overhead
		}
	}
	if last := len(c.tails) - 1; last >= 0 && c.tails[last].Flow == n.Flow {
		c.tails = c.tails[:last]
	}
	c.tails = append(c.tails, n)
}

// writeTailed is write for a batch that has tails, or may push one out of Nebula's window. A resend that passed the batch would make all of it late.
func (w *writer) writeTailed(c *sendBatch, now mono.Time) {
	t, b := c.leg.lane.tunnel, tail.Batch[*sender]{Leg: c.leg, First: c.first, Count: c.count, Data: c.Data, Notes: c.tails}
	if c.pacer == nil {
		w.write(c, now)
		t.peer.tails.Keep(&b, now)
		return
	}
	t.peer.tails.Precede(&b, func() bool { return t.FullCap(now) > 0 }, func(due []*keptTail) {
		w.repeat(c.path, due, now)
		w.write(c, now)
	}, now)
}

// Resend sends on path the tails that the current leg may have lost: those from a sequence number on.
func (l *Lane) Resend(path Path, from uint64, now mono.Time) {
	if leg := l.tx.Load(); leg != nil { // or the lane has never had a path
		l.resend(path, tail.From(leg, leg.others(), from), now)
	}
}

// SuspectTails marks those same tails for RepeatTail, and reports whether there are any.
func (l *Lane) SuspectTails(from uint64) bool {
	leg := l.tx.Load()
	return leg != nil && l.tunnel.peer.tails.Suspect(tail.From(leg, leg.others(), from))
}

// RepeatTail is called at each report interval after SuspectTails, until it reports that no more copies are to come. A report
// does not say which datagram was lost, but a flow that has been answered sends again, which replaces its tail. Nor can
// a sender tell when the fault has ended, as that may lie beyond a relay. So a marked tail of any of the lane's legs
// goes again for as long as it lives, with back-off. The most overdue goes in each call, as a full queue has little room.
func (l *Lane) RepeatTail(path Path, timeout time.Duration, now mono.Time) (more bool) {
	inWindow := func(leg *sender, seq uint64) bool { return leg.lane == l && leg.next.Load()-seq < order.WindowSize }
	pick, due := l.tunnel.peer.tails.Due(inWindow, timeout, now)
	if due <= now {
		l.resend(path, pick, now)
	}
	return due != mono.Never
}

// resend sends the chosen tails on path. Those that do not fit the path MTU go as Repeats.
func (l *Lane) resend(path Path, pick tailPick, now mono.Time) {
	own, mtu := &l.tunnel.plane.own, cmp.Or(int(l.tunnel.mtu.Load()), math.MaxUint16)
	own.mu.Lock()
	defer own.mu.Unlock()
	var long []keptTail
	l.tunnel.peer.tails.Resend(pick, func(due []*keptTail) {
		var whole []*keptTail
		for _, k := range due {
			if k.Stride == 0 && len(k.Datagram) <= mtu+wire.Overhead {
				whole = append(whole, k)
			} else {
				long = append(long, keptTail{Leg: k.Leg, Datagram: slices.Clone(k.Datagram), Stride: k.Stride, ECN: k.ECN})
			}
		}
		own.out.repeat(path, whole, now)
	}, now)
	for i := range long { // not under the tails' lock, as a send may serve other threads' batches, which have tails
		own.out.sendRepeat(&long[i], mtu, path, now)
	}
}

// RepeatTail is a Lane's for a Nebula peer. It takes only a tail that is unanswered, and that last left before a given time.
func (t Nebula) RepeatTail(before, now mono.Time) {
	if t.peer.tails.Unanswered() {
		t.resend(t.Path(), tail.OneUnanswered(t.nebula.tx, before), now)
	}
}

// ResendRetries sends the unanswered retries of a tunnel to a Nebula peer that has just been replaced, by the new one's path.
func (t Nebula) ResendRetries(path Path, now mono.Time) {
	t.resend(path, tail.Retries(t.nebula.tx), now)
}

func (t Nebula) resend(path Path, pick tailPick, now mono.Time) {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	t.peer.tails.Resend(pick, func(due []*keptTail) { own.out.repeat(path, due, now) }, now)
}

// repeat sends some of a lane's tails again. The caller holds their lock.
func (w *writer) repeat(path Path, due []*keptTail, now mono.Time) {
	if len(due) == 0 {
		return
	}
	c := &sendBatch{count: len(due), path: path, leg: due[0].Leg}
	if t := c.leg.lane.tunnel; c.leg == t.nebula.tx {
		c.pacer = &t.peer.pacer
	}
	for _, k := range due {
		c.TOS = k.ECN
		c.Add(k.Datagram)
	}
	w.write(c, now)
}
