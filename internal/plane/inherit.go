package plane

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/firewall"
	"laneway/internal/fragment"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/seal"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Flush empties the queues that wait for a timer in up to maxFlushes rounds. Each visits every queue, so they are flushStep apart at least.
const (
	maxFlushes = 1000
	flushStep  = 20 * time.Millisecond
)

// Saver copies out the sessions of a Plane that has stopped for good.
type Saver struct {
	Epoch handover.Epoch
	// Fragmented is as in handover.State.
	Fragmented []handover.Fragmented

	order, frameOrder map[*order.Sender]*handover.Order
	sent              map[*sender][]handover.SentFlow
	peers             *directory
	now               mono.Time
}

// Flush sends or delivers whatever is waiting for a timer, but not for a marker. No other thread may use the Plane again.
func (p *Plane) Flush(now mono.Time) {
	defer p.guard.Flush((*device)(p.timers.in))
	for p.timers.out.releaseWithheld(true, now) != mono.Never {
		continue
	}
	p.emptyCaps(now)
	for i, due := 0, now; i < maxFlushes && due != mono.Never; i++ {
		due = max(p.expireQueues(due), due.Add(flushStep))
	}
	p.timers.in.flushAcks(now)
	for _, q := range p.allIngresses() {
		p.timers.out.endStreams(q, now)
	}
}

// Save begins with a Flush.
func (p *Plane) Save(now mono.Time) *Saver {
	p.Flush(now)
	sv := &Saver{order: p.guard.Save(), frameOrder: p.frameGuard.Save(), sent: map[*sender][]handover.SentFlow{}, peers: &p.peers, now: now}
	for queue, q := range p.allIngresses() {
		sv.Fragmented = q.fragments.SaveSent(sv.Fragmented, uint8(queue))
		sv.saveFlows(p.timers.out, q, uint8(queue), now)
	}
	for _, q := range p.allChannels() { // last, as the others' markers may take them
		sv.saveFlows(p.timers.out, q, 0, now)
	}
	sv.Epoch = p.epochs.current.save()
	return sv
}

func (sv *Saver) saveFlows(o *Outbound, q *Ingress, queue uint8, now mono.Time) {
	recent := func(f *flow) bool { return f.leg != nil && now.Sub(f.seen) < arrived }
	for _, id := range q.oldestFirst(func(f *flow) bool { return recent(f) && f.isBehind() }) {
		o.catchUp(q.flows[id], &id, now)
	}
	for id, f := range q.flows {
		if recent(f) {
			if sent := sv.sent[f.leg]; len(sent) == cap(sent) { // append's own steps would copy a long list five times
				sv.sent[f.leg] = slices.Grow(sent, 3*len(sent))
			}
			sv.sent[f.leg] = append(sv.sent[f.leg], handover.SentFlow{
				ID: id, Queue: queue, Heavy: f.place.Heavy(), Share: f.place.Share(),
				Generation: f.generation, Wait: uint8(f.wait), Moved: now.Sub(f.moved),
			})
		}
	}
}

// oldestFirst returns some of q's flows in an order by which a simulation can be repeated.
func (q *Ingress) oldestFirst(wanted func(*flow) bool) (ids []packet.Flow) {
	for id, f := range q.flows {
		if wanted(f) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b packet.Flow) int { return cmp.Compare(q.flows[a].generation, q.flows[b].generation) })
	return ids
}

func (o *Outbound) endStreams(q *Ingress, now mono.Time) {
	for _, id := range q.oldestFirst(func(f *flow) bool { return f.stream != nil }) {
		f := q.flows[id]
		if t := f.tunnel.orSuccessor(); t != nil {
			o.moveNow(f, &id, t, now)
		}
	}
}

// isBehind reports whether f is on a lane that has left its leg, or must.
func (f *flow) isBehind() bool {
	t, l := f.tunnel, f.leg.lane
	return f.leg != t.nebula.tx && !t.removed.Load() && (l.hasClasses() || f.leg != t.legOf(l.number))
}

// catchUp makes now the move that a flow's next packet would. Only a lane's last leg is handed over, so a successor could send no marker on another.
func (o *Outbound) catchUp(f *flow, id *packet.Flow, now mono.Time) {
	t, l := f.tunnel, f.leg.lane
	if l.endClasses(); f.leg != t.legOf(l.number) {
		o.moveNow(f, id, t, now)
	}
}

// moveNow moves f to the present leg of its lane on t, and sends the marker.
func (o *Outbound) moveNow(f *flow, id *packet.Flow, t *Tunnel, now mono.Time) {
	if m, due := o.move(f, t, t.legOf(f.leg.lane.number), now); due {
		o.mark(&m, f.generation, id)
		o.Stamp()
		o.Flush(now)
	}
}

// endClasses starts a new leg if there are others beside the present one. Their counters are not saved, so the successor must not go on with their keys.
func (l *Lane) endClasses() {
	if l.hasClasses() && !l.Steer(l.Path(), usualDrain) {
		l.Retire(usualDrain)
	}
}

func (l *Lane) hasClasses() bool {
	leg := l.tx.Load()
	return leg != nil && len(leg.others()) > 0 && !leg.retired.Load()
}

func (e *epoch) save() handover.Epoch {
	return handover.Epoch{ID: e.id, Generation: e.generation.Load()}
}

// Waiting returns the packets at the gates.
func (sv *Saver) Waiting() []handover.Waiting { return sv.peers.gates.Save() }

// InheritWaiting has their tunnels made or validated. It follows InheritTunnel, and comes before the device is read.
func (p *Plane) InheritWaiting(saved []handover.Waiting, now mono.Time) {
	for _, w := range saved {
		if t := p.peers.primary(w.Addr); t != nil {
			t.Invalidate()
		}
		var pieces fragment.Table
		for _, b := range w.Packets {
			var s offload.Super
			if s.Parse(b) == nil {
				key := p.inheritedFlowOf(&s.Info, &pieces)
				p.await(w.Addr, p.ingressOf(&key), gated{Raw: b, Segments: s.Segments()}, now)
			}
		}
	}
}

// inheritedFlowOf is waiting.FlowOf, but also knows the datagrams whose first fragments the other process sent.
func (p *Plane) inheritedFlowOf(info *packet.Info, waiting *fragment.Table) packet.Flow {
	key := waiting.FlowOf(info)
	for _, q := range p.allIngresses() {
		if fragment.IsOrphan(info, &key) {
			key = q.fragments.FlowOf(info)
		}
	}
	return key
}

// Order returns what has been delivered from t's peer.
func (sv *Saver) Order(t *Tunnel) handover.Order {
	r := &t.peer.ranking
	o := *cmp.Or(sv.order[&r.Sender], &handover.Order{})
	r.Save(&o, sv.now)
	o.Streams = t.peer.streams.from.Save()
	if frames := sv.frameOrder[&r.Sender]; frames != nil {
		o.Channels, o.HeldFrames = frames.Flows, frames.Held
	}
	return o
}

// Session returns t's keys and counters. It uses the counters up, so that this process can seal nothing more with them.
func (sv *Saver) Session(t *Tunnel) handover.Session {
	s := handover.Session{
		LocalIndex: uint32(t.base.local), RemoteIndex: uint32(t.base.remote),
		Initiator: t.initiator, Confirmed: t.Confirmed(), Laneway: t.Laneway(), Send: t.nebula.send, Recv: t.nebula.recv,
		Home: t.Path().Save(), Nebula: saveCounters(t.nebula.tx, t.nebula.rx),
		Idle: handover.Idle{Heard: t.last.heard.Age(sv.now), Spoke: t.last.spoke.Age(sv.now), DataHeard: t.last.dataHeard.Age(sv.now), DataSpoke: t.last.dataSpoke.Age(sv.now)},
	}
	t.rank.Save(&s, sv.now)
	if t.offer == nil {
		return s
	}
	s.Offer, s.Control = t.offer.Append(nil), saveCounters(t.control.tx, t.control.rx)
	s.Epoch = t.epoch.save()
	s.Lanes = []handover.Lane{sv.lane(t.base)}
	t.eachLane(func(l *Lane) { s.Lanes = append(s.Lanes, sv.lane(l)) })
	return s
}

func saveCounters(tx *sender, rx *receiver) handover.Counters {
	return handover.Counters{Send: tx.next.Swap(tx.limit), Bytes: tx.bytes.Load(), Recv: rx.save()}
}

func (r *receiver) save() handover.Window {
	saved := r.window.Save()
	saved.Accepted, saved.Partial = r.accepted, r.spanning.save()
	saved.Arriving = r.fragments.SaveArriving()
	return saved
}

func (s *spanning) save() *handover.Partial {
	if s == nil {
		return nil
	}
	saved := &handover.Partial{State: uint8(s.state), Head: s.head, Last: s.last}
	switch s.state {
	case spanNone, spanRefused:
	case spanSlices:
		saved.Headers, saved.Segment, saved.Opening, saved.Stride = s.whole.Header(), s.whole.Segment(), s.opening, s.stride
	case spanPieces, spanRepeat, spanFrame:
		saved.Pieces, saved.ECN = s.pieces, s.ecn
	}
	if s.joined != nil {
		saved.Joined.Next, saved.Joined.Missing = s.joined.Save()
	}
	return saved
}

func (s *spanning) inherit(saved *handover.Partial) {
	*s = spanning{
		state: spanState(saved.State), head: saved.Head, last: saved.Last,
		stride: saved.Stride, opening: saved.Opening, pieces: saved.Pieces, ecn: saved.ECN,
	}
	if s.state == spanSlices {
		if _, err := s.whole.Reset(saved.Headers, saved.Segment); err != nil || saved.Segment <= 0 {
			s.state = spanNone
		}
	}
	if saved.Joined.Next > 0 {
		s.joined = new(order.Window)
		s.joined.Inherit(saved.Joined.Next, saved.Joined.Missing)
	}
}

func (sv *Saver) lane(l *Lane) handover.Lane {
	l.endClasses()
	saved := handover.Lane{
		LocalIndex: uint32(l.local), RemoteIndex: uint32(l.remote), Send: l.send, Recv: l.recv, FirstLeg: l.rxFloor, Ended: l.rxEnded,
	}
	if leg := l.tx.Load(); leg != nil {
		saved.NextLeg, saved.Before, saved.Bytes = int(leg.leg)+1, l.Sent().Before, leg.bytes.Load()
		saved.Datagrams, saved.Steered, saved.Path, saved.Flows = leg.next.Swap(leg.limit), !leg.retired.Load(), leg.path.Save(), sv.sent[leg]
		if lw := leg.window.Load(); lw != nil {
			saved.Pace = lw.Window.Save()
		}
	}
	for _, r := range l.legs() {
		saved.Legs = append(saved.Legs, handover.Leg{Number: r.leg, Window: r.save()})
	}
	return saved
}

// InheritHold goes on with what Held returned in another process.
func (r *Relay) InheritHold(datagrams [][]byte, now mono.Time) {
	r.Hold(now)
	r.InheritHeld(datagrams)
}

// Inherit continues another process's generations, and the datagrams that it had begun to read. It comes before any tunnel is added.
func (p *Plane) Inherit(saved *handover.State) {
	if saved.Epoch.ID != 0 {
		p.epochs.current = inheritEpoch(saved.Epoch)
	}
	for _, d := range saved.Fragmented {
		p.Ingress(int(d.Queue)).fragments.InheritSent(d)
	}
}

// SaveStranded lists the stranded segments of a Plane that has stopped.
func (p *Plane) SaveStranded(now mono.Time) (saved []handover.Stranded) {
	for queue, q := range p.allIngresses() {
		saved = q.withheld.Save(saved, uint8(queue), now)
	}
	return saved
}

// InheritStranded comes before the device is read.
func (p *Plane) InheritStranded(saved []handover.Stranded, now mono.Time) {
	for _, s := range saved {
		q := p.Ingress(int(s.Queue))
		if q.withheld.Inherit(s, now) {
			p.watchWithheld(q, now)
		}
	}
}

func inheritEpoch(saved handover.Epoch) *epoch {
	e := &epoch{id: saved.ID}
	e.generation.Store(saved.Generation)
	return e
}

// ErrNoWay reports an inherited tunnel whose port or relay was not inherited.
var ErrNoWay = errors.New("its port or relay is gone")

// InheritTunnel installs a tunnel that another process saved, and sends nothing. Paths may name any of the given number of port slots.
func (p *Plane) InheritTunnel(s *handover.Session, addrs []netip.Addr, filter *firewall.Peer, ports int, now mono.Time) (*Tunnel, error) {
	current, ok := p.inheritPath(s.Home, ports)
	if !ok {
		return nil, ErrNoWay
	}
	offer, err := wire.ParseOffer(s.Offer)
	if s.Nebula.Send < wire.FirstCounter || s.Laneway && s.Offer == nil ||
		s.Offer != nil && (err != nil || len(s.Lanes) == 0 || len(s.Lanes) > 1+wire.MaxLanes || !s.Lanes[0].Steered) {
		return nil, errors.New("its session is incomplete")
	}
	// With the offer, AddTunnel would declare our epoch on a leg that has been used.
	spec := TunnelSpec{
		LocalIndex: wire.Index(s.LocalIndex), RemoteIndex: wire.Index(s.RemoteIndex), Send: s.Send, Recv: s.Recv,
		Initiator: s.Initiator, Addrs: addrs, Peer: filter, Path: current,
	}
	t, err := p.AddTunnel(spec, now)
	if err != nil {
		return nil, err
	}
	t.serial, p.added = s.Serial, max(p.added, s.Serial)
	t.rank.Inherit(s, now)
	t.nebula.tx.inherit(s.Nebula)
	t.nebula.rx.inherit(s.Nebula.Recv, now)
	t.nebula.cameBefore, t.nebula.lostBefore = t.Gaps()
	if s.Offer != nil {
		t.offer, t.base.send, t.base.recv = offer, s.Lanes[0].Send, s.Lanes[0].Recv
		t.prepareLanes(seal.ControlKey(p.cfg.Cipher, s.Send, &p.keys), now)
		if err := t.inheritLanes(s, ports, now); err != nil {
			p.RemoveTunnel(t)
			return nil, err
		}
	}
	t.confirmed.Store(s.Confirmed)
	t.laneway.Store(s.Laneway)
	t.last.heard.SetAge(s.Idle.Heard, now)
	t.last.spoke.SetAge(s.Idle.Spoke, now)
	t.last.dataHeard.SetAge(s.Idle.DataHeard, now)
	t.last.dataSpoke.SetAge(s.Idle.DataSpoke, now)
	return t, nil
}

func (t *Tunnel) inheritLanes(s *handover.Session, ports int, now mono.Time) error {
	t.control.tx.inherit(s.Control)
	t.control.rx.inherit(s.Control.Recv, now)
	if e := &t.plane.epochs; s.Epoch.ID != e.current.id && (e.previous == nil || e.previous.id != s.Epoch.ID) {
		e.previous = inheritEpoch(s.Epoch)
	}
	t.epoch = t.plane.epochs.get(s.Epoch.ID)
	for number, saved := range s.Lanes {
		l, err := t.base, error(nil)
		if number > 0 {
			l, err = t.Lanes().OpenLane(LaneSpec{
				Number: number, LocalIndex: wire.Index(saved.LocalIndex), RemoteIndex: wire.Index(saved.RemoteIndex), Send: saved.Send, Recv: saved.Recv,
			})
		}
		if err == nil {
			err = l.inherit(&saved, ports, now)
		}
		if err != nil {
			return fmt.Errorf("lane %d: %w", number, err)
		}
	}
	return nil
}

func (l *Lane) inherit(saved *handover.Lane, ports int, now mono.Time) error {
	if saved.NextLeg < 0 || saved.NextLeg > math.MaxUint16+1 || saved.NextLeg == 0 && saved.Steered {
		return errors.New("its leg is out of range")
	}
	if saved.NextLeg > 0 {
		l.inheritLeg(saved, ports, now)
	}
	for _, leg := range saved.Legs {
		if r := l.adopt(l.candidate(leg.Number), now); r != nil {
			r.inherit(leg.Window, now)
		}
	}
	l.txEnded, l.rxFloor, l.rxEnded = saved.Before, saved.FirstLeg, saved.Ended
	return nil
}

// inheritLeg goes on with the last leg and its flows. On a new leg they could overtake what is still on its way.
func (l *Lane) inheritLeg(saved *handover.Lane, ports int, now mono.Time) {
	t := l.tunnel
	path, ok := t.plane.inheritPath(saved.Path, ports)
	if !ok {
		path = t.Path()
	}
	leg := l.newLeg(uint16(saved.NextLeg-1), path)
	leg.inherit(handover.Counters{Send: saved.Datagrams, Bytes: saved.Bytes})
	if ok && saved.Pace.Rate > 0 {
		leg.openWindow().Window.Resume(saved.Pace)
	}
	if l.tx.Store(leg); !saved.Steered {
		leg.retire(0)
	}
	var last uint8
	for i := range saved.Flows {
		last = max(last, saved.Flows[i].Queue)
	}
	t.plane.Ingress(int(last))
	queues := t.plane.allIngresses()
	handover.InParts(saved.Flows, func(part []handover.SentFlow) { // which is sorted by queue
		for _, sent := range part {
			q := queues[sent.Queue]
			if wire.IsFrameFlow(&sent.ID) {
				q = t.channels()
			}
			q.mu.Lock()
			f := q.flowOf(&sent.ID)
			*f = flow{tunnel: t, leg: leg, generation: sent.Generation, wait: wire.Wait(sent.Wait), moved: now.Add(-sent.Moved), seen: now}
			if sent.Heavy {
				f.place.Inherit(l.number, now)
			} else {
				f.place.InheritLight(sent.Share, now)
			}
			q.mu.Unlock()
		}
	})
}

// Ingress returns the state for a queue of the device, with any flows that it has inherited.
func (p *Plane) Ingress(queue int) *Ingress {
	for len(p.allIngresses()) <= queue {
		p.NewIngress()
	}
	return p.allIngresses()[queue]
}

// Lane returns the lane with a number, or nil.
func (t *Tunnel) Lane(number int) *Lane {
	if number == 0 {
		return t.base
	} else if lanes := t.lanes.Load(); lanes != nil {
		return lanes[number-1].Load()
	}
	return nil
}

func (p *Plane) inheritPath(saved handover.Path, ports int) (Path, bool) {
	if saved.Relay != 0 {
		if relay := p.relays.Get(wire.Index(saved.Relay)); relay != nil {
			return Path{Relay: &relay.name, Channel: saved.Channel}, true
		}
		return Path{}, false
	}
	return underlay.InheritDirect(saved, ports)
}

func (s *sender) inherit(saved handover.Counters) {
	next := min(saved.Send, s.limit)
	s.bytes.Store(saved.Bytes)
	s.line.Start(next)
	s.next.Store(next)
}

func (r *receiver) inherit(saved handover.Window, now mono.Time) {
	r.window.Inherit(saved)
	r.sequence.Start(saved.Next, 0, now)
	r.accepted = saved.Accepted
	r.progress.Store(saved.Next<<32 | uint64(saved.Accepted))
	if saved.Partial != nil {
		r.span().inherit(saved.Partial)
	}
	r.fragments.InheritArriving(saved.Arriving)
}

// InheritOrder follows InheritTunnel, once for each peer.
func (t *Tunnel) InheritOrder(saved *handover.Order, now mono.Time) {
	r := &t.peer.ranking
	r.Inherit(saved, now)
	t.plane.added = max(t.plane.added, saved.Serial) // that tunnel may have ended
	t.peer.streams.from.Inherit(&saved.Streams, now)
	t.plane.guard.Inherit(&r.Sender, saved, (*device)(t.plane.timers.in), now)
	if len(saved.Channels) > 0 {
		t.plane.frameGuard.Inherit(&r.Sender, &handover.Order{Floor: saved.Floor, Flows: saved.Channels, Held: saved.HeldFrames}, (*frameSink)(t.plane.timers.in), now)
	}
}

// Early returns the data that has come for an index that is expected.
func (p *Plane) Early(index wire.Index, now mono.Time) []handover.Early {
	return p.early.kept.Save(index, now)
}

// InheritEarly is Expect, with what Early returned in another process.
func (p *Plane) InheritEarly(index wire.Index, addr netip.Addr, saved []handover.Early, ports int, now mono.Time) {
	p.Expect(index, addr)
	for _, d := range saved {
		if from, ok := p.inheritPath(d.From, ports); ok {
			p.keepEarly(index, d.Data, &from, now.Add(-d.Age))
		}
	}
}
