package plane

import (
	"cmp"
	"net/netip"

	"laneway/internal/firewall"
	"laneway/internal/flowcount"
	"laneway/internal/fragment"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/place"
	"laneway/internal/qos"
	"laneway/internal/repair"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

const (
	// A batch ends at either size: four super-packets, which still stay in cache.
	batchPackets   = 256
	batchBytes     = 230 << 10
	longBatchBytes = 480 << 10
	// firstBatchBytes does for a host that only acknowledges. A full buffer would set off a collection just as its transfers begin.
	firstBatchBytes = 16 << 10
	maxRead         = offload.HeaderLen + offload.MaxPacket
	// markerCopies guards against the very congestion that a flow is leaving.
	markerCopies = 2
)

// Queue is a source of packets.
type Queue = offload.Queue

// Outbound is one thread's state for carrying packets from the device to the network.
type Outbound struct {
	writer
	// Long doubles a batch's bytes. That saves CPU, but keeps a second thread waiting longer for its share of a flow.
	Long bool

	buf []byte
	// The batch has so many packets and bytes, and those that no stream has taken lie in buf[:used].
	packets, bytes, used int
	pages                repair.Pages
	locked               []*Ingress
	items                []item
	groups               []group
	merges               []merge
	turns                []offload.Turn // scratch
	cutter               offload.Cutter
	body                 []byte   // scratch, for a marker or a head
	releasing            *backlog // set if the packets come out of a rate cap
	gated                bool     // set if they come out of a gate
	datagram             cappedDatagram
}

// item is a packet of the batch, or a marker.
type item struct {
	offload.Super
	marker     uint64 // if not zero, the generation that Info.Flow moves to
	streamEnd  uint64 // of a marker
	generation uint64
	wait       wire.Wait
	framing    framing
	passesCap  bool
	streamed   bool // a stream has its bytes
	tail       tail.Plan
	slice      int // the longest body, for the framings that slice
	group      int // in Outbound.groups; -1 if the item is dropped
	index      int // in Outbound.items
	merge      int // in Outbound.merges, from 1; 0 for none
}

// streamedFrom reports whether it is the packet of a read, and a stream has taken it.
func (it *item) streamedFrom(read []byte) bool {
	return it.streamed && len(read) > offload.HeaderLen && &it.Data[0] == &read[offload.HeaderLen]
}

// group is the batch's share for one sender.
type group struct {
	sender    *sender
	datagrams int
	batch     *sendBatch
}

// NewOutbound returns the state for one thread.
func (p *Plane) NewOutbound(io IO) *Outbound { return &Outbound{writer: writer{plane: p, io: io}} }

// Take reads a batch and gives it its place in the order. Flush must follow if
// n is not 0. It reports more if it stopped with the queue not yet empty.
func (o *Outbound) Take(q *Ingress, from Queue, now mono.Time) (n int, more bool, err error) {
	read, err := o.Gather(q, from, now)
	more = o.Full()
	o.Stamp()
	return read.Packets, more, err
}

// Gathered counts what came from one queue. Acks are the bare TCP acknowledgements among the packets.
type Gathered struct{ Packets, Acks, Bytes int }

// Gather adds a queue's packets to the batch until that is Full. The queue stays
// locked until Stamp, so threads that gather from several must not share any.
func (o *Outbound) Gather(q *Ingress, from Queue, now mono.Time) (read Gathered, err error) {
	if o.buf == nil {
		o.buf = make([]byte, firstBatchBytes+maxRead)
	}
	o.plane.peers.noticePause(now)
	o.lock(q)
	defer o.keepUnfinished(q)
	for !o.Full() {
		if o.used+maxRead > len(o.buf) { // the packets in hand stay where they are
			o.buf = make([]byte, longBatchBytes+maxRead)
		}
		b, err := o.pages.Read(from, &q.adopting, o.buf[o.used:o.used+maxRead], o.allocate)
		size := len(b)
		if size == 0 || err != nil {
			return read, err
		}
		read.Packets, read.Bytes = read.Packets+1, read.Bytes+size
		if size > offload.HeaderLen && packet.IsAck(b[offload.HeaderLen:]) {
			read.Acks++
		}
		o.offer(q, b, now)
		o.packets, o.bytes = o.packets+1, o.bytes+size
		if last := len(o.items) - 1; last >= 0 && o.items[last].streamedFrom(b) {
			o.items = o.items[:last] // and the next read takes its room, which is in the cache
		} else {
			o.used += size
		}
	}
	return read, nil
}

// lock takes a queue until Stamp.
func (o *Outbound) lock(q *Ingress) {
	q.mu.Lock()
	o.locked = append(o.locked, q)
}

// Full reports whether the batch must be stamped and flushed before more is gathered.
func (o *Outbound) Full() bool { return o.fullWith(o.packets, o.bytes) }

// Outlasts is offload.Batch's.
func (o *Outbound) Outlasts(bytes int) bool { return !o.fullWith(o.packets+1, o.bytes+bytes) }

func (o *Outbound) fullWith(packets, bytes int) bool {
	return packets >= batchPackets || bytes > batchBytes && !o.Long || bytes > longBatchBytes
}

// Stamp gives what was gathered its place in the order. Flush must follow.
func (o *Outbound) Stamp() {
	o.pushDatagram()
	o.capping.Settle()
	o.reserve()
	o.planStreams()
	for _, q := range o.locked {
		q.mu.Unlock()
	}
	o.locked, o.packets, o.bytes, o.used = o.locked[:0], 0, 0, 0
}

// Flush seals and sends what Take read. If some of that waits at a cap, it also sends a share of what is due there.
func (o *Outbound) Flush(now mono.Time) {
	o.flush(now)
	if o.capping.Owes() {
		o.capping.Release((*capSink)(o), now)
	}
}

func (o *Outbound) flush(now mono.Time) {
	groups := o.groups
	o.send(now)
	o.pages.Release()
	for i := range groups {
		o.awaitRoom(groups[i].sender, now)
	}
	o.awaitHop(now)
	clear(groups)
}

func (o *Outbound) newItem() *item {
	o.items = append(o.items, item{group: -1, index: len(o.items)})
	return &o.items[len(o.items)-1]
}

func (o *Outbound) parse(b []byte) *item {
	it := o.newItem()
	if it.Parse(b) != nil {
		o.plane.drop(DropOutMalformed, 1)
		return nil
	}
	return it
}

func (o *Outbound) admit(q *Ingress, b []byte, now mono.Time) {
	it := o.parse(b)
	if it == nil || packet.IsTrial(it.Data, &it.Info) {
		return
	}
	key := q.fragments.FlowOf(&it.Info)
	f := q.flowOf(&key)
	f.dropStaleRoute()
	t, routed, version := f.tunnel, f.version, o.plane.peers.version.Load()
	if f.passed != version && !o.pastGate() {
		if t = o.route(q, f, it, &key, b, now); t == nil {
			return
		}
		f.passed, routed = version, version
	}
	caps := o.plane.caps.Load()
	if caps != nil && o.holds(*caps, q, f, &key, it, b, now) {
		return
	}
	// A datagram's fragments keep to one leg, where the receiver can relate them.
	pinned := it.Info.LaterFragment && key != it.Info.Flow && f.tunnel != nil && now.Sub(f.seen) < drained && !f.tunnel.removed.Load()
	if pinned {
		t = f.tunnel
	} else if t == nil || routed != version {
		if t = o.route(q, f, it, &key, b, now); t == nil {
			return
		}
	}
	if !o.allow(it, f, t, now) || o.tooLong(it, t) {
		return
	}
	if q.fragments.OutlivesFirst(&it.Info) {
		o.dropOutliving()
		return
	}
	if t.suspect.Load() {
		o.noteStranded(q, it, now)
	}
	if !pinned {
		if t != f.tunnel && f.awaitsLanes(t, now) {
			t, version = f.tunnel, f.version
		}
		f.version = version
		if f.stream != nil {
			f.stream.Retries.Note(&it.Super)
		} else if f.carriesTransfer(it) || len(it.Data) >= place.FullSegment {
			t.placer.Foresee(&f.place, now)
		}
		if f.due(t, now) || f.stream != nil && f.stream.Retries.Repeated() {
			it = o.review(it, f, &key, t, now)
		}
	}
	if o.releasing != nil && !o.releasing.Leave(capOn(*caps, f.tunnel, f.leg.dataPath()), len(it.Data), now) {
		o.plane.dropCapped(it.Segments())
		return
	}
	if o.plane.cfg.Promises.Active() && !o.plane.cfg.Promises.Leave(b, f.way(&key), now) {
		return
	}
	if it.passesCap {
		o.capping.Use(len(it.Data))
	}
	if f.stream == nil && f.classed.Class == qos.Interactive && !o.plane.streams.trunks.Admits(&t.peer.streams.trunk, len(it.Data), now) {
		o.plane.drop(DropOverShare, it.Segments())
		return
	}
	if f.stream == nil {
		f.planTail(it, now)
	}
	f.seen = now
	f.place.Count(len(it.Data), it.Segments())
	if it.Info.TCPFlags&packet.PSH != 0 && len(it.Data) < place.FullSegment {
		f.place.CountCall(len(it.Data))
	}
	if counts := o.plane.flowCounts.Load(); counts != nil {
		counts.Add(flowcount.Key{Flow: key, Peer: t.addrs[0], Outbound: true, Class: qos.Agree(f.classed.Class, f.told)}, f.laneInTurn(), it.Segments(), len(it.Data))
	}
	if f.place.Heavy() && it.IsFin() {
		t.placer.End(&f.place, now)
	}
	o.forward(it, f, now)
	q.fragments.NoteSent(&it.Info)
	if fragment.IsOrphan(&it.Info, &key) {
		it.generation = 0
	}
}

// dropOutliving counts a fragment that outlives its first.
func (o *Outbound) dropOutliving() {
	if o.releasing != nil {
		o.plane.dropCapped(1)
	} else {
		o.plane.drop(DropLostHead, 1)
	}
}

// route returns the tunnel for a packet, or nil if it has kept, dropped or sent the packet itself.
func (o *Outbound) route(q *Ingress, f *flow, it *item, key *packet.Flow, raw []byte, now mono.Time) *Tunnel {
	tcp := it.Info.Proto == packet.TCP
	t := o.findTunnel(q, f, it, key, raw, now)
	if t == nil && tcp {
		f.tails.Waits()
		o.noteStranded(q, it, now)
	}
	return t
}

func (o *Outbound) findTunnel(q *Ingress, f *flow, it *item, key *packet.Flow, raw []byte, now mono.Time) *Tunnel {
	p := o.plane
	routes := p.routes.Load()
	via, others, ok := routes.Lookup(key)
	if !ok {
		p.drop(DropNoRoute, 1)
		if !routes.Ignores(key) {
			o.reject(it)
		}
		return nil
	}
	addr, established := p.gatewayOf(&it.Info, via, others, now)
	reached := p.peers.inReach(addr, via, others)
	addr, f.visiting = reached, established && reached != addr
	b := gated{Raw: raw, Segments: it.Segments()}
	switch t, passes := p.peers.lookup(addr, q, now); {
	case t == nil:
	case passes || o.pastGate():
		return t
	default:
		return p.await(addr, q, b, now)
	}
	if addr != via {
		via, others = addr, append([]netip.Addr{via}, others...)
	}
	standIn := p.peers.anyPrimary(others)
	if standIn == nil {
		p.callStandIns(via, others, q, now)
	} else if o.awaitsGateway(via, established, now) {
		standIn = nil
	}
	if standIn == nil && !o.pastGate() {
		return p.await(via, q, b, now)
	}
	t := cmp.Or(p.await(via, q, gated{}, now), standIn)
	if t == nil {
		p.drop(DropNoTunnel, it.Segments())
	}
	if o.pastGate() {
		return t
	}
	earlier := p.peers.takeFlows(via, q, func(f packet.Flow) bool { return f == *key })
	if earlier != nil { // they go first, by the stand-in too
		for _, b := range append(earlier, b) {
			o.admitGated(q, b, now)
		}
		return nil
	}
	return t
}

func (o *Outbound) allow(it *item, f *flow, t *Tunnel, now mono.Time) bool {
	verdict := o.plane.cfg.Firewall.Check(firewall.Outbound, &it.Info, t.filter, now)
	if verdict != firewall.Allow {
		o.plane.drop(refusals[firewall.Outbound][verdict], it.Segments())
		o.reject(it)
	} else if f.visiting { // or its entry there would pass for where it was made
		o.plane.cfg.Firewall.Withdraw(t.filter, &it.Info)
	}
	return verdict == firewall.Allow
}

func (o *Outbound) reject(it *item) {
	if !o.plane.cfg.Firewall.Rejects(firewall.Outbound) {
		return
	}
	o.tellSender(packet.AppendReject(nil, it.Data, &it.Info))
}

// tellSender gives the device a packet of our own making, unless that is empty.
func (o *Outbound) tellSender(reply []byte) {
	if len(reply) > 0 && o.io.Deliver(offload.Plain(reply)) != nil {
		o.plane.drop(DropDevice, 1)
	}
}

// due reports whether f needs a review before it sends on t.
func (f *flow) due(t *Tunnel, now mono.Time) bool {
	return t != f.tunnel || f.leg.retired.Load() || f.streamOver(now) || f.stripeBroken() || t.placer.Due(&f.place, now)
}

// chooseLane returns the number of the lane of t that f is to take.
func (f *flow) chooseLane(t *Tunnel, now mono.Time) int {
	if t != f.tunnel && f.leg != nil && f.leg.lane.number != 0 {
		f.place.Carry(f.leg.lane.number, now)
	} else if t != f.tunnel {
		f.place.Forget()
	}
	f.place.SetStream(f.stream != nil)
	lane, turned := t.placer.Place(&f.place, now)
	if turned && t.Laneway() {
		t.Sleep()
	}
	return lane
}

// review lets f change leg before its packet it, which it returns at its new address.
func (o *Outbound) review(it *item, f *flow, key *packet.Flow, t *Tunnel, now mono.Time) *item {
	f.tcp = key.Proto == packet.TCP
	o.plane.cfg.Firewall.Classify(&f.classed, firewall.Outbound, &it.Info, t.filter)
	if f.classed.Judged() {
		o.plane.streams.out.Count(f.classed.Class, f.place.Unreviewed())
		f.place.SetPrecious(f.classed.Class == qos.Urgent)
	}
	if it.Info.TCPFlags&packet.SYN != 0 {
		f.place.Opens()
	}
	if key.Proto != packet.TCP && f.stream == nil {
		f.place.CountUnrepaired(false)
	}
	f.place.SetRelayedAcks(key.Proto == packet.TCP && t.Path().Relay != nil)
	leg := t.legOf(f.chooseLane(t, now)).classOf(it, f.place.Heavy(), now)
	ends := f.stream != nil && !o.moveStream(f, leg, now)
	begins := (f.stream == nil || ends && f.place.Resuming(now)) && f.startsStream(it, leg, now)
	if leg == f.leg && !ends && !begins {
		o.repeatMarker(f, key, now)
		if f.stream == nil {
			f.stay(now)
		}
	} else if m, due := o.move(f, t, leg, now); due {
		o.mark(&m, f.generation, key)
		if begins { // a copy that followed the stream would be late, and pass for reordering
			o.items[len(o.items)-1].tail = tail.Dropped
		}
		if ends || begins {
			f.ending = new(m)
		}
	}
	if begins {
		f.beginStream(it, now)
	}
	if f.stream != nil {
		f.reviewBBR(key, now)
		f.spreadStream(now)
	}
	return &o.items[it.index]
}

// assign stamps an item for f's leg, and counts the datagrams that it will take.
func (o *Outbound) assign(it *item, f *flow) {
	if f.generation > wire.MaxGeneration {
		o.plane.drop(DropKeyExhausted, 1)
		return
	}
	it.generation, it.wait = f.generation, f.wait
	it.group = len(o.groups) - 1
	for it.group >= 0 && o.groups[it.group].sender != f.leg {
		it.group--
	}
	if it.group < 0 {
		it.group, o.groups = len(o.groups), append(o.groups, group{sender: f.leg})
	}
	o.groups[it.group].datagrams += o.merge(it, f, it.plan(f.leg))
}

func (o *Outbound) reserve() {
	for i := range o.groups {
		g := &o.groups[i]
		g.batch = o.begin(g.sender, g.datagrams, g.sender.dataPath())
	}
}

func (o *Outbound) send(now mono.Time) {
	o.now, o.turns = now, offload.ByLength(o.turns[:0], len(o.items), func(i int) *offload.Super { return &o.items[i].Super })
	for i, g := range o.groups {
		if g.batch == nil {
			continue
		}
		seq := g.batch.first
		for _, turn := range o.turns {
			if it := &o.items[turn.Packet]; it.group == i {
				if seq = o.sealItem(it, g.sender, g.batch, seq); it.tail != tail.Untouched {
					g.batch.noteTail(it, seq)
				}
			}
		}
		g.sender.lane.noteSent(g.batch, now)
		o.submit(g.sender, g.batch, now)
	}
	o.items, o.groups, o.merges = o.items[:0], o.groups[:0], o.merges[:0]
	o.sendStreams(now)
}
