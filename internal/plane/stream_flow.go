package plane

import (
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/place"
	"laneway/internal/promise"
	"laneway/internal/qos"
	"laneway/internal/repair"
	"laneway/internal/stripe"
	"laneway/internal/train"
	"laneway/internal/trunk"
)

// A transfer, by TCP or by a transport inside UDP, to a peer that has agreed to it crosses as a stream (package repair). Its packets wait for their leg's window, and
// what is lost of them is sent again. To the order guard a stream is one generation, whichever legs it takes. See journal/repair.md.

// peerStreams is the streams to and from one peer. They outlive its tunnels.
type peerStreams struct {
	// agreed is the epoch of the peer's run that takes streams, or 0.
	agreed atomic.Uint64
	// crowded is as in SetCrowded.
	crowded atomic.Bool
	proven  mono.Instant // as in promise.Way
	// mu guards the streams to the peer, and the windows of all its legs.
	mu sync.Mutex
	// awaiting has the legs with chunks in flight, which an Ack may name.
	awaiting map[legName]*legWindow
	kept     repair.Share
	trains   train.Host
	trunk    trunk.Peer[*legWindow]
	from     repair.Receiver
}

// SetStreams says whether transfers to the run of the peer that t belongs to cross as streams. If not, each that is one ends with its next packet.
func (t *Tunnel) SetStreams(use bool) { t.agree(&t.peer.streams.agreed, use) }

// SetCrowded says whether this host or t's peer has so many busy peers that streams are to leave in trains.
func (t *Tunnel) SetCrowded(crowded bool) {
	t.peer.streams.crowded.Store(crowded)
	t.placer.SetCrowded(crowded)
}

func (s *sender) takesStreams() bool {
	return s.lane.tunnel.hasAgreed(&s.lane.tunnel.peer.streams.agreed)
}

// continues reports whether a stream on another leg may go on on s.
func (s *sender) continues(from *sender) bool {
	t, old := s.lane.tunnel, from.lane.tunnel
	return t.peer == old.peer && t.epoch == old.epoch && t.PeerEpoch() == old.PeerEpoch()
}

// startsStream reports whether f, which has none, should begin one with the item.
func (f *flow) startsStream(it *item, leg *sender, now mono.Time) bool {
	tcp := it.Info.Proto == packet.TCP && (len(it.Data) >= place.FullSegment || f.place.Resuming(now)) && it.SegmentLen() >= minSlice && !leg.lane.tunnel.placer.GoesWithout(&f.place)
	udp := it.Info.Proto == packet.UDP && (f.carried.Reliable() || now < leg.lane.overrun.Get()) && it.SegmentLen() >= fullDatagram
	return (tcp || udp) && f.repairable(leg, now) && leg.takesStreams() && leg.lane.tunnel.peer.streams.kept.Pressure() < repair.BeginBelow
}

// repairable reports whether f is worth a stream. If it is interactive it must never wait for a repair, unless TCP would have it wait longer.
func (f *flow) repairable(leg *sender, now mono.Time) bool {
	if qos.Agree(f.classed.Class, f.told) == qos.Interactive {
		return f.place.Heavy() && f.tcp
	}
	return leg.lane.tunnel.placer.Repairable(&f.place, now)
}

// SetOverrun has any heavy UDP flow on l begin a stream, until a time.
func (l *Lane) SetOverrun(until mono.Time) { l.overrun.Set(until) }

// fullDatagram is the least length of the packets of a transfer over UDP (RFC 9000, 14).
const fullDatagram = 1200

// carriesTransfer reports whether the item is a full datagram of a transfer inside UDP, whose start is then treated as TCP's.
// Other UDP may be real-time, and takes a stream only if it overruns its path.
func (f *flow) carriesTransfer(it *item) bool {
	headers := it.Info.L4 + packet.UDPHeaderLen
	if it.Info.Proto != packet.UDP || len(it.Data) < fullDatagram || len(it.Data) <= headers || it.Info.LaterFragment {
		return false
	}
	if f.carried.Note(it.Data[headers:], max(1, it.SegmentLen()-headers)); f.carried.Reliable() {
		f.place.Opens()
	}
	return f.carried.Reliable()
}

// beginStream follows move, whose generation the stream takes.
func (f *flow) beginStream(it *item, now mono.Time) {
	streams := &f.tunnel.peer.streams
	streams.mu.Lock()
	defer streams.mu.Unlock()
	f.stream = repair.NewStream(f.generation, f.wait, &streams.kept, &f.leg.openWindow().Leg)
	f.stream.Tunnel = f.tunnel.serial
	if f.place.Resuming(now) {
		f.stream.Retries.Begin(&it.Super)
	} else if f.carried.Reliable() {
		f.stream.Urgency = repair.Timely
	} else if it.Info.Proto == packet.UDP {
		f.stream.Urgency = repair.Live
	}
}

// streamOver reports whether f has a stream that can take no more, or that its receiver may be about to forget.
func (f *flow) streamOver(now mono.Time) bool {
	return f.stream != nil && (f.stream.Ended() || now.Sub(f.seen) > repair.Lifetime)
}

// moveStream takes f to a leg, unless its stream has to end, or can because the transfer is over. spreadStream must follow.
func (o *Outbound) moveStream(f *flow, leg *sender, now mono.Time) bool {
	streams := &f.tunnel.peer.streams
	over := !leg.continues(f.leg) || !leg.takesStreams() || leg.lane.tunnel.placer.GoesWithout(&f.place)
	light, short := !f.repairable(leg, now), streams.kept.Pressure() > repair.EndAbove
	o.lockStreams(streams)
	defer o.lockStreams(nil)
	over = over || f.streamOver(now) && !f.stream.Draining(now)
	if over || light || short || f.stream.Futile(now) {
		o.applyInput() // as it may end, with what it has queued
		o.lockStreams(streams)
		if f.stream.Futile(now) {
			f.stream.End()
		}
		if over || f.stream.Ended() || light && f.stream.Empty() || short && !f.stream.Backlogged() {
			return false
		}
	}
	f.tunnel, f.leg = leg.lane.tunnel, leg
	return true
}

// closeStream parts f from its stream, as it is to take a leg. What the stream has queued leaves at once, and is repaired like the rest.
func (w *writer) closeStream(f *flow, next *sender, now mono.Time) repair.Remainder {
	s, streams := f.stream, &f.tunnel.peer.streams
	legs := slices.DeleteFunc(f.stripe, func(lw *legWindow) bool { return lw.sender.over() })
	f.stream, f.stripe, f.floor = nil, nil, stripe.Floor{}
	streams.mu.Lock()
	if len(legs) == 0 && next.continues(f.leg) {
		legs = append(legs, next.openWindow())
	}
	for i, lw := range legs {
		w.spill(s, lw, len(legs)-i, now)
	}
	rest := s.Remainder()
	streams.mu.Unlock()
	w.sendStreams(now)
	return rest
}

// way says how f's next packet leaves.
func (f *flow) way(key *packet.Flow) promise.Way {
	ps := &f.tunnel.peer.streams
	w := promise.Way{Streams: f.leg.takesStreams() && slices.Contains(f.tunnel.addrs, key.DstAddr()), Crowded: ps.crowded.Load(), Proven: &ps.proven}
	if f.stream != nil {
		w.Queue, w.Guard = f.stream, &ps.mu
	}
	return w
}

// forward adds an item to f's stream, or else to the batch.
func (o *Outbound) forward(it *item, f *flow, now mono.Time) {
	if f.stream == nil {
		o.assign(it, f)
		return
	}
	o.plane.streams.trunks.Offer(&f.tunnel.peer.streams.trunk, len(it.Data), now)
	o.touchStripe(f)
	it.streamed = true
	if it.SliceSegment() != 0 {
		o.push(f, o.pages.Record(&it.Super), it.Segments(), now)
		return
	}
	o.cutter.Reset(&it.Super, false)
	for range it.Segments() {
		o.push(f, repair.Copy(&it.Super, o.cutter.Next(), 0), 1, now)
	}
}

func (o *Outbound) push(f *flow, r repair.Record, segments int, now mono.Time) {
	r.Retry = f.stream.Retries.Latest()
	o.input.records = append(o.input.records, readRecord{r, f.stream, &f.tunnel.peer.streams, segments, now})
}
