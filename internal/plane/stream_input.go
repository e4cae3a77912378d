package plane

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/repair"
	"laneway/internal/wire"
)

// All lanes to a peer share peerStreams.mu, as a stream may be on any of their legs. A Go mutex that threads sleep for passes only
// about 150,000 turns a second, which is 40 Gbit/s at one for each packet. So a thread gathers what it has read, and takes one turn for all of it.

// streamInput is what one thread has yet to tell the streams.
type streamInput struct {
	records []readRecord
	acks    []readAck
	// locked is the peer whose lock the thread holds, if any.
	locked *peerStreams
}

// readRecord is a packet for a stream.
type readRecord struct {
	repair.Record
	stream   *repair.Stream
	of       *peerStreams
	segments int
	at       mono.Time
}

// readAck is an Ack for one of a lane's legs.
type readAck struct {
	wire.Ack
	lane *Lane
	// It reached the kernel at stamp, and was read at at.
	stamp, at mono.Time
}

// nextAck returns room behind acks, with the ranges of an earlier one.
func (in *streamInput) nextAck() *readAck {
	in.acks = slices.Grow(in.acks, 1)
	return &in.acks[:len(in.acks)+1][len(in.acks)]
}

// lockStreams makes ps the peer whose lock w holds, or with nil none.
func (w *writer) lockStreams(ps *peerStreams) {
	if held := w.input.locked; held == ps {
		return
	} else if held != nil {
		held.mu.Unlock()
	}
	if w.input.locked = ps; ps != nil && !w.spinUntil(ps.mu.TryLock) {
		ps.mu.Lock()
	}
}

// applyInput gives the streams what has been gathered. It may leave a peer locked.
func (w *writer) applyInput() {
	in := &w.input
	for i := range in.acks {
		a := &in.acks[i]
		ps := &a.lane.tunnel.peer.streams
		w.lockStreams(ps)
		if lw := ps.awaiting[legName{a.lane, a.Leg}]; lw != nil {
			lw.planning = true
			lw.acknowledge(a)
			rtt, _ := lw.Window.RTT()
			ps.kept.NoteWait(a.Held+a.at.Sub(a.stamp), rtt)
			w.touch(lw)
		}
		a.lane = nil
	}
	for i := range in.records {
		r := &in.records[i]
		w.lockStreams(r.of)
		if !r.stream.Push(r.Record, r.at) {
			w.plane.drop(DropWindowQueue, r.segments)
		}
	}
	clear(in.records)
	in.acks, in.records = in.acks[:0], in.records[:0]
}
