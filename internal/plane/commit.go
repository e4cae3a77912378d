package plane

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/fragment"
	"laneway/internal/hop"
	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/seal"
	"laneway/internal/single"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

// roamGap spaces out one tunnel's EventRoamed.
const roamGap = 20 * time.Millisecond

// receiver is one key's receiving half: a leg, Nebula's session or lane control.
type receiver struct {
	lane *Lane
	key  seal.Key
	leg  uint16

	// mu is held from the replay check until the device has the packets.
	mu        sync.Mutex
	window    order.Windows
	sequence  order.Sequencer[*held]
	aside     aside
	acks      *legAcks // nil until it has brought a chunk
	accepted  uint32
	spanning  *spanning // see span
	copying   *spanning // nil until it has brought a Copy
	fragments fragment.Table
	opened    uint64 // the generation that the last marker named
	listed    bool   // in holdTimers
	from      Path   // where the newest relay frame came from, or a leg's last datagram
	// frameTurns orders the threads that have gathered its frames.
	frameTurns turn.Tickets

	// These are copies for other threads.
	progress atomic.Uint64 // the sequence number reached, above the count accepted
	longest  atomic.Uint32 // see Lane.TakeLongest
	hold     atomic.Int64
	used     mono.Instant
}

func newReceiver(l *Lane, s func() seal.Secret) *receiver {
	return &receiver{lane: l, key: l.newKey(s)}
}

// seq returns a datagram's place in its receiver's sequence.
func (d *datagram) seq() uint64 {
	if d.Type == wire.TypeLaneData {
		return d.Counter & wire.MaxSequence
	}
	return d.Counter
}

// size returns the first datagram's length, less wire.Overhead.
func (d *datagram) size() int { return d.ClearLen() - wire.HeaderLen + d.firstLen() }

// The replay classes of Nebula's session. Its data and frames take one more for each receiving socket.
const (
	messageClass = iota
	lighthouseClass
	firstDataClass
)

// replayClass keeps apart what udp's sorting program may put in different sockets, by fields that the tag covers.
// A leg and lane control each come to one socket.
func (p *Plane) replayClass(d *datagram) int {
	switch d.Type {
	case wire.TypeData:
		return firstDataClass + int(d.Index%wire.Index(p.cfg.Receivers))
	case wire.TypeLighthouse:
		return lighthouseClass
	default:
		return messageClass
	}
}

// OnlyAcks reports whether all that Open has unsealed looks like bare acknowledgements, TCP's or a stream's.
func (in *Inbound) OnlyAcks() bool {
	for i := range in.opened {
		if d := &in.opened[i]; !packet.IsAck(d.body) && (d.Type != wire.TypeLaneData || d.Subtype.PayloadType() != wire.PayloadAck) {
			return false
		}
	}
	return len(in.opened) > 0
}

// Commit acts on what Open has unsealed. For the datagrams of one socket it
// must be called in the order they were read, or some will be dropped as late.
func (in *Inbound) Commit(now mono.Time) Delivered {
	in.delivered, in.queuedFrames = Delivered{}, false
	for rest := in.opened; len(rest) > 0; {
		n, astray := 0, false
		for ; n < len(rest) && rest[n].rx == rest[0].rx; n++ {
			astray = astray || rest[n].astray || rest[n].changesHop()
		}
		n = joinTrain(rest, n)
		in.delivered.Peers |= 1 << (rest[0].rx.lane.tunnel.serial % 64)
		in.commit(rest[0].rx, rest[:n], astray, now)
		rest = rest[n:]
	}
	clear(in.opened)
	in.opened = in.opened[:0]
	in.decryptBuffer.Reset()
	for _, e := range in.handshakes {
		in.plane.notify(e)
	}
	in.handshakes = nil
	if in.capping.Owes() {
		in.capping.Release((*capSink)(in.outbound()), now)
	}
	return in.delivered
}

func (in *Inbound) commit(r *receiver, batch []datagram, astray bool, now mono.Time) {
	if t := r.lane.tunnel; t.removed.Load() || !t.confirm(&batch[0]) {
		return
	}
	r.mu.Lock()
	defer in.unlock(r, now)
	if astray || r.aside.count > 0 || r.aside.port != batch[0].from.Port || batch[0].mayWaitForOthers() {
		batch = in.putInTurn(r, in.singly(batch), now)
		clear(in.singles)
		defer clear(batch)
	}
	in.admit(r, batch, now)
}

// admit checks a batch for replay and passes it on. The caller has locked r.
func (in *Inbound) admit(r *receiver, batch []datagram, now mono.Time) {
	p, t := in.plane, r.lane.tunnel
	var heard, long bool
	var nebulaData *datagram // the last
	var data, ownFrames Traffic
	var longest uint32
	var front datagram
	from := &r.from
	for len(batch) > 0 {
		d := &batch[0]
		if d.more == 0 || r.takesWhole(d) {
			batch = batch[1:]
		} else {
			r.from, from = *from, &r.from // as it may be front's
			front = d.cut(1)
			d = &front
		}
		seq, more := d.seq(), uint64(d.more)
		ahead := seq > r.window.Highest()+1
		switch r.window.Accept(p.replayClass(d), seq) {
		case order.Duplicate:
			p.drop(d.duplicateReason(), 1)
			continue
		case order.TooOld:
			t.dropData(DropTooOld, 1, now)
			continue
		case order.Fresh:
		}
		heard = true
		r.accepted += uint32(d.count())
		if d.Type == wire.TypeData || d.Type == wire.TypeLaneData {
			r.aside.port = d.from.Port
			longest = max(longest, uint32(d.size()))
			long = long || d.Type == wire.TypeData && len(d.body) >= single.LongPacket
			if d.isNebulaData() {
				nebulaData = d
			}
			sum := &data
			if (d.relay != nil || d.IsLaneFrame()) && d.endsHere() {
				sum = &ownFrames
			}
			sum.RxPackets += uint64(d.count())
			sum.RxBytes += uint64(d.bodyLen() + d.count()*(d.ClearLen()+wire.TagLen))
		}
		if d.Type != wire.TypeLaneData && seq == r.window.Highest() {
			t.noteSource(d, now)
			r.noteFrame(d, ahead, now)
		}
		if d.from.Relay != nil && carriesData(d.Header) {
			if ahead && from.Relay != nil && d.from.Relay != from.Relay {
				wait := hop.Skew
				if !HopOf(d.from).Laneway() && wayOf(&d.from).Same(wayOf(from)) { // a Nebula relay does not wait for its old hop, which may be on a longer path
					wait = hop.RerouteDelay
				}
				r.sequence.ExpectReordering(wait, now.Add(wait))
			}
			from = &d.from
		} else if d.Type == wire.TypeLaneData {
			// A leg keeps to one path. Only a tail that is sent again takes another, and the rest may be merely slow.
			if ahead && from.Addr.IsValid() && d.from != *from {
				r.sequence.ExpectReordering(stallDelay, now.Add(stallDelay))
			}
			from = &d.from
		} else if from.Relay != nil && d.from.Relay == nil { // Nebula leaves a relay without waiting for what is on it
			// It stays there after a request, and a gap before that is more often a request that was lost.
			if ahead && (d.Type != wire.TypeTest || d.Subtype != wire.SubtypeTestRequest) {
				wait := min(t.rank.Transit()+hop.Skew, stallDelay)
				r.sequence.ExpectReordering(wait, now.Add(wait))
			}
			if d.Type == wire.TypeData {
				r.from, from = Path{}, &r.from
			}
		}
		in.sequence(r, d, now)
		if more > 0 {
			r.window.Extend(p.replayClass(d), more)
			r.sequence.Advance(more)
		}
	}
	if from != &r.from {
		r.from = *from
	}
	in.settle(r, now)
	if heard {
		t.last.heard.Touch(now)
		r.used.Touch(now)
		// Messages pass the data that waits for its turn among tunnels or hops, which must not look lost.
		came := r.accepted + uint32(len(r.aside.byClass[changeClass])+len(r.aside.byClass[hopClass]))
		r.progress.Store((r.window.Highest()+1)<<32 | uint64(came))
	}
	if nebulaData != nil {
		t.rank.NoteArrival(wayOf(&nebulaData.from), nebulaData.stamp)
	}
	if long {
		t.nebula.long.Note(longest, now)
	}
	if longest > r.longest.Load() {
		r.longest.Store(longest)
	}
	t.countReceived(&r.lane.traffic, data, now)
	t.countReceived(&r.lane.ownFrames, ownFrames, now)
}

func (t *Tunnel) countReceived(in *traffic, came Traffic, now mono.Time) {
	if came.RxPackets > 0 {
		in.rxPackets.Add(came.RxPackets)
		in.rxBytes.Add(came.RxBytes)
		t.last.dataHeard.Touch(now)
		t.noteActive(now)
	}
}

// noteSource reports a peer that seems to have moved.
func (t *Tunnel) noteSource(d *datagram, now mono.Time) {
	if d.from.Relay != nil || t.Laneway() && d.Reserved&wire.FlagAway != 0 && !d.from.OverTCP() {
		return
	}
	current := t.path.Load()
	// A request shows only that the peer's direction works. Our reply lets it move first.
	if current.Fixed() && !d.from.OverTCP() && d.Type == wire.TypeTest && d.Subtype == wire.SubtypeTestRequest {
		return
	}
	if d.from.OverTCP() && !current.OverTCP() { // only a handshake leaves UDP, so this is a straggler
		return
	}
	if (current.Relay != nil || current.Addr != d.from.Addr || current.Carrier != d.from.Carrier) && now.Sub(t.reported.roamed.Get()) >= roamGap {
		t.reported.roamed.Touch(now)
		t.plane.notify(Event{Kind: EventRoamed, Tunnel: t, From: d.from})
	}
}

// noteFrame allows for a hop's change of path. Frames have no legs, and the host beyond a relay
// may keep no order. A Nebula's first datagram on a new path is usually a test reply.
// A Laneway's message may overtake frames too, but does not show that they will follow it.
func (r *receiver) noteFrame(d *datagram, ahead bool, now mono.Time) {
	if d.from == r.from || d.relay == nil && !r.from.Addr.IsValid() {
		return
	}
	moved := d.relay != nil || !r.lane.tunnel.Laneway()
	if r.from.Addr.IsValid() && (moved || ahead) {
		r.sequence.ExpectReordering(hop.RerouteDelay, now.Add(hop.RerouteDelay))
	}
	if moved {
		r.from = d.from
	}
}

// waitsAtFirstGap leaves out a Nebula's messages and frames, whose wait would become that for a change of path.
func (d *datagram) waitsAtFirstGap() bool {
	t := d.rx.lane.tunnel
	return d.isNebulaData() && !t.plane.cfg.AsNebula || carriesData(d.Header) && t.Laneway()
}

func (in *Inbound) sequence(r *receiver, d *datagram, now mono.Time) {
	if d.Type == wire.TypeLaneControl { // takes any path, so has no order
		in.laneControl(d, now)
		return
	}
	switch arrival := r.sequence.Arrive(d.seq(), d.waitsAtFirstGap(), now); {
	case d.Type == wire.TypeLaneData && in.streamData(r, d, now):
		if arrival == order.Early {
			r.sequence.Keep(d.seq(), holdCopy(&datagram{Header: d.Header}), now)
		}
	case d.Type == wire.TypeLaneData && d.Subtype.PayloadType() == wire.PayloadCopy:
		if arrival == order.Early {
			r.sequence.Keep(d.seq(), holdCopy(&datagram{Header: d.Header}), now)
		}
		in.copyPart(*d, now)
	case arrival == order.InTurn:
		in.dispatch(d, now)
	case arrival == order.Early:
		if d.Type == wire.TypeTest && d.Subtype == wire.SubtypeTestReply { // which is timed, and needs no order
			in.dispatch(d, now)
			d = &datagram{Header: d.Header}
		}
		r.sequence.Keep(d.seq(), holdCopy(d), now)
	case arrival == order.Late:
		in.flush(now)
		in.late = true
		in.dispatch(d, now)
		in.flush(now)
		in.late = false
	}
	if r.sequence.Waiting() > 0 {
		in.release(r, now)
	}
}

func (in *Inbound) dispatch(d *datagram, now mono.Time) {
	t := d.rx.lane.tunnel
	switch {
	case d.Type == wire.TypeLaneData:
		in.laneData(d, now)
	case d.relay != nil:
		in.relayFrame(d, now)
	case in.handleQuery(d, now):
	case d.Type != wire.TypeData:
		in.plane.notify(Event{Kind: EventMessage, Tunnel: t, Header: d.Header, Body: bytes.Clone(d.body), From: d.from, Stamp: d.stamp})
	case t.Laneway(): // which stamps all its data
		t.dropData(DropBadHeader, 1, now)
	case t.nebula.intake.Refuses(d.body, d.stamp):
		in.plane.drop(DropWindowQueue, 1)
	default:
		in.packet(d, d.body, false, now)
	}
}

func (in *Inbound) laneControl(d *datagram, now mono.Time) {
	t := d.rx.lane.tunnel
	if len(d.body) < ControlOverhead {
		in.plane.drop(DropInMalformed, 1)
		return
	}
	t.forgery.NoteControl(d.ecn)
	t.rank.LearnEpoch(binary.BigEndian.Uint64(d.body), now)
	body := d.body[ControlOverhead:min(len(d.body), maxNebulaDatagram)] // the rest can only be padding
	in.plane.notify(Event{Kind: EventLaneControl, Tunnel: t, Header: d.Header, Body: bytes.Clone(body), From: d.from, Stamp: d.stamp})
}

func (in *Inbound) relayFrame(d *datagram, now mono.Time) {
	d.relay.used.Touch(now)
	d.relay.sample(false, d.body)
	if !d.relay.forwards.Load() {
		in.unframe(d, now)
		return
	}
	onward := d.relay.nextHop()
	if onward == nil {
		in.plane.deadEnd(d, d.Index, now)
		return
	}
	frame := d.asFrame()
	if d.relay.Overtaken(&frame, now) && !onward.hop.Laneway() { // which would deliver it out of order
		in.dropLate(d.rx.lane.tunnel, 1, now)
		return
	}
	if (!onward.hop.Laneway() || !frame.Laneway) && !d.relay.Passes(d.body, &onward.Entry, now) {
		return
	}
	if onward != in.onward || d.relay != in.entry {
		in.forward(now)
	}
	d.rx.lane.tunnel.peer.dropping.end()
	in.entry, in.onward, in.frames = d.relay, onward, append(in.frames, d.body)
}

// forward passes on the frames gathered for one relay entry.
func (in *Inbound) forward(now mono.Time) {
	if len(in.frames) > 0 {
		in.forwardOn(in.onward, 0, in.frames, now)
		if !in.entry.hop.Laneway() { // which changes hop only after a drain
			in.entry.Passed(in.frames)
		}
	}
	in.entry, in.onward, in.frames = nil, nil, in.frames[:0]
}

// forwardOn sends another host's frames through onward, or leaves them with a rate cap.
func (in *Inbound) forwardOn(onward *Relay, channel uint8, frames [][]byte, now mono.Time) {
	if caps := in.plane.caps.Load(); caps == nil || !in.holdsFrames(*caps, onward, channel, frames, now) {
		in.capping.Settle()
		in.frame(onward, channel, frames, now)
		in.awaitHop(now)
	}
}
