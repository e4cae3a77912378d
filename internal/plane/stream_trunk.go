package plane

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/trunk"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// hostTrunks is the trunks of all peers, and the timer of their turns. A peer's peerStreams.mu is its lock in the Table.
type hostTrunks struct {
	trunk.Table[*legWindow]
	timerMu sync.Mutex
	timer   streamTimer
}

// Locate says where t's peer is, which tells the trunk that leads to it.
func (t Lanes) Locate(at trunk.Place) {
	ps := &t.peer.streams
	ps.mu.Lock()
	defer ps.mu.Unlock()
	t.plane.streams.trunks.Locate(&ps.trunk, at)
}

// Rationed reports whether a trunk's budget limits transfers to t's peer.
func (t Lanes) Rationed(now mono.Time) bool { return t.peer.streams.trunk.Rationed(now) }

// Shares is as in trunk.Table.
func (t Lanes) Shares(now mono.Time) (out, in float64) {
	ps := &t.peer.streams
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return t.plane.streams.trunks.Shares(&ps.trunk, now)
}

// Trunks describes those that have a crowd. It may be called from any goroutine.
func (p *Plane) Trunks(now mono.Time) []trunk.Status { return p.streams.trunks.Crowded(now) }

// SetWall is as in trunk.Table.
func (p *Plane) SetWall(wall time.Time, now mono.Time) { p.streams.trunks.SetWall(wall, now) }

func (lw *legWindow) trunks() *hostTrunks { return &lw.sender.lane.tunnel.plane.streams.trunks }

// acknowledge takes an Ack for the leg.
func (lw *legWindow) acknowledge(a *readAck) {
	f := trunk.Feedback{Grant: a.Grant, Unread: a.at.Sub(a.stamp)}
	f.Feedback, f.Truncated = lw.Acknowledge(&a.Ack, a.at)
	lw.Trains.PutOff(lw.trunks().Heard(&lw.claim, f, a.at))
}

// planRationed fills b with what the leg may send. It has a turn of some size, or with 0 has none.
func (lw *legWindow) planRationed(b *plannedBatch, size int, now mono.Time) (next mono.Time) {
	ration, t := lw.claim.Ration(now), lw.sender.lane.tunnel
	lw.claim.Class, lw.ToHub = lw.Classify(ration.InTurns), t.placer.ToHub()
	lw.SetRank(t.plane.streams.out.Rank(lw.claim.Class, now))
	lw.Trains.Follow(ration.Rate, ration.Train, ration.InTurns, size, now)
	lw.SetCrowded(lw.streams().crowded.Load(), now)
	next = lw.Plan(&b.Batch, lw.sender.mtu(), now)
	sent := b.Size()
	lw.trunks().Settle(trunk.Turn[*legWindow]{Claim: &lw.claim, Size: size}, sent, lw.AwaitingTurn(), now)
	b.expected = lw.claim.Expects(sent-window.Datagram, now)
	return next
}

// planTurns plans a few of the legs whose turns have come, and sets the timer for the rest. It may leave a peer locked.
func (w *writer) planTurns() {
	trunks := &w.plane.streams.trunks
	for range timersAtOnce {
		if trunks.Due() == mono.Never {
			return
		}
		now := w.io.Now()
		turn, ok := trunks.Next(now)
		if !ok {
			break
		}
		w.lockStreams(turn.Leg.streams())
		w.plan(turn.Leg, turn.Size, now)
	}
	trunks.timerMu.Lock()
	defer trunks.timerMu.Unlock()
	w.plane.setTimer(&trunks.timer, trunks, onPaceGrid(trunks.Due()), false)
}

func (*hostTrunks) expire(in *Inbound, now mono.Time) {
	in.planTurns()
	in.lockStreams(nil)
	in.sendStreams(now)
}

// grant tells the trunk of the chunks in hand, which follow a sequence number, and keeps its answer for their Ack.
func (in *Inbound) grant(seq uint64, asks, marked bool, now mono.Time) {
	d := &in.chunks
	acks, ps := d.rx.acks, &d.rx.lane.tunnel.peer.streams
	lost, truncated := acks.Missed(seq, asks)
	if marked {
		truncated++
	}
	a := trunk.Arrival{Bytes: len(d.body), Lost: lost * window.Datagram, Truncated: truncated * window.Datagram}
	if a.Late, a.Timed = in.lastChunk.Late(int64(d.stamp)); d.chunk&(wire.ChunkQueued|wire.ChunkStriped) != 0 {
		a.Waiting = ps.from.Len()
	}
	if c := &in.stream.Classed; c.Judged() {
		a.Class, acks.Rank = c.Class.Served(), wire.StreamRank{Stream: uint32(in.generation), Rank: in.plane.streams.in.Rank(c.Class, now)}
		in.plane.streams.in.Count(c.Class, a.Bytes)
	}
	acks.Grant = in.plane.streams.trunks.Arrived(&ps.trunk, a, now)
}
