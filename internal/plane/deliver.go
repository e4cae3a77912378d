package plane

import (
	"cmp"
	"math/bits"

	"laneway/internal/firewall"
	"laneway/internal/flowcount"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// maxRuns is how many flows of one leg can be joined side by side.
const maxRuns = 8

// delivery is what a thread has gathered from the receiver that it has locked.
type delivery struct {
	runs   []*run // those from open on are spare
	open   int
	latest *run
	// late says that the datagram in hand is, and regret that one was dropped for it.
	late, regret bool
	// copy says that it is a Copy. One that its flow has passed stands for a packet that the path lost, not for one that came late.
	copy bool
	// written and unwritten say that the device has taken or refused a write since the last run was offered.
	written, unwritten bool
	// refused says that the guard has turned a run away.
	refused   bool
	delivered Delivered // by this Commit

	entry, onward *Relay
	frames        [][]byte // that came through entry, to be forwarded through onward
	borrowed      []*held
}

// Delivered counts what one Commit had for the device.
type Delivered struct {
	Writes int
	// Peers has one of its bits for each tunnel that was heard, whatever it brought.
	Peers uint64
	ports uint64 // each flow's PortBit
}

// Flows returns a lower bound on the number of flows that were written to.
func (d Delivered) Flows() int { return bits.OnesCount64(d.ports) }

// run is packets of one flow on their way to one TUN write.
type run struct {
	offload.Joiner
	order.Run
	lane    *Lane
	flow    packet.Flow
	subtype wire.Subtype
	ecn     uint8
	packets int
	// mayTrail is mayTrailItsFlow for its first datagram.
	mayTrail bool
}

// continues reports whether d is stamped like the run's packets.
func (r *run) continues(d *datagram) bool {
	return r.packets > 0 && d.Subtype.Wait() == r.subtype.Wait() && (d.Counter^r.First.Counter)>>wire.SequenceBits == 0
}

func (r *run) added(d *datagram) {
	r.Last.Counter = d.lastCounter()
	r.packets += d.count()
}

// packet takes one inner packet, which came in d.
func (in *Inbound) packet(d *datagram, b []byte, bare bool, now mono.Time) {
	d.decapsulate(b, now)
	in.decapsulated(d, b, bare, now)
}

func (in *Inbound) decapsulated(d *datagram, b []byte, bare bool, now mono.Time) {
	if d.ecn != 0 {
		packet.SetECN(b, d.ecn)
	}
	// A packet that extends a run has its headers, and so its verdict.
	if r := in.latest; r != nil && r.continues(d) && r.Extend(b, bare) {
		r.added(d)
		return
	}
	var info packet.Info
	if packet.Parse(b, &info) != nil {
		d.rx.lane.tunnel.dropData(DropInMalformed, 1, now)
		return
	}
	flow, place := d.rx.fragments.Arrived(b, &info, &d.Header)
	if place == order.Stray && d.lostItsFirst() {
		d.rx.lane.tunnel.dropData(DropLostHead, 1, now)
		return
	}
	if place == order.Stray && in.mayTrailItsFlow(d) {
		in.dropLate(d.rx.lane.tunnel, 1, now)
		return
	}
	in.regret = in.regret || in.late && info.FirstFragment && in.mayTrailItsFlow(d) // as the rest may have been dropped for want of it
	r := in.runOf(&flow)
	if r != nil && r != in.latest && r.continues(d) && r.Extend(b, bare) {
		r.added(d)
		in.latest = r
		return
	}
	if !in.allow(d, b, &info, now) {
		return
	}
	if place == order.Stray { // which may be of any open run's flow
		in.flush(now)
		r = nil
	}
	if r = in.startRun(r, d, &flow, now); r == nil {
		return
	}
	d.rx.lane.tunnel.peer.tails.Heard(&flow)
	r.Start(b, &info, bare, in.plane.cfg.USO)
	// Nothing can be joined to a fragment, and other flows' must not pass it.
	if info.FirstFragment || info.LaterFragment {
		r.Place = place
		in.write(r, now)
	}
}

// TakeFlows gives t the firewall's flows with its host, whose certificate may have had another name. primary may be nil.
func (t *Tunnel) TakeFlows(primary *Tunnel, now mono.Time) {
	var current *firewall.Peer
	if primary != nil {
		current = primary.filter
	}
	t.plane.cfg.Firewall.Arrive(t.filter, current, now)
}

// allow reports whether a packet is for the device. It answers those that are not, if they are due an answer.
func (in *Inbound) allow(d *datagram, b []byte, info *packet.Info, now mono.Time) bool {
	p, t := in.plane, d.rx.lane.tunnel
	if info.TCPFlags&packet.RST != 0 && p.refusesReset(t, info, now) {
		p.drop(DropStandInReset, 1)
		return false
	}
	// Until it is primary, a tunnel may lack its peer's flows (TakeFlows), and a reset would end them.
	settled := t.Primary() || !t.replaces && !p.cfg.Firewall.AwaitsFlows(t.filter)
	var reply []byte
	switch verdict := p.cfg.Firewall.Check(firewall.Inbound, info, t.filter, now); {
	case verdict != firewall.Allow:
		t.dropData(refusals[firewall.Inbound][verdict], 1, now)
		if settled && p.cfg.Firewall.Rejects(firewall.Inbound) {
			reply = packet.AppendReject(make([]byte, offload.HeaderLen), b, info)
		}
	case p.cfg.Device:
		if in.stream != nil {
			p.cfg.Firewall.Classify(&in.stream.Classed, firewall.Inbound, info, t.filter)
		}
		return true
	default:
		t.peer.dropping.end()
		reply = packet.AppendEchoReply(make([]byte, offload.HeaderLen), b, info)
	}
	if len(reply) > offload.HeaderLen {
		in.outbound().answer(cmp.Or(p.peers.primary(t.addrs[0]), t), reply, now)
	}
	return false
}

func (in *Inbound) runOf(flow *packet.Flow) *run {
	for _, r := range in.runs[:in.open] {
		if r.flow == *flow {
			return r
		}
	}
	return nil
}

// rank returns that of d's stamp. If d has no place in the sender's order it counts it as dropped, and returns 0.
func (d *datagram) rank(now mono.Time) uint64 {
	t := d.rx.lane.tunnel
	rank := t.rank.Load()
	if d.Type == wire.TypeData {
		rank = d.nebulaRank(now)
	}
	if rank == 0 || !t.rank.Top() {
		t.reportOvertaken(now)
	}
	if rank == 0 {
		t.dropData(DropNoEpoch, d.count(), now)
	}
	return rank
}

// startRun begins a run with d, after writing r, the flow's last. The caller
// gives it its first packet. It is nil if d has no place in the sender's order.
func (in *Inbound) startRun(r *run, d *datagram, flow *packet.Flow, now mono.Time) *run {
	rank := d.rank(now)
	if rank == 0 {
		return nil
	}
	if r != nil {
		in.write(r, now)
	} else {
		if in.open == maxRuns {
			in.flush(now)
		}
		if in.open == len(in.runs) {
			in.runs = append(in.runs, new(run))
		}
		r = in.runs[in.open]
		in.open++
	}
	stamp := order.Stamp{Rank: rank, Counter: d.Counter}
	r.Run = order.Run{First: stamp, Last: stamp, Late: in.late, Wait: d.Subtype.Wait().Duration()}
	r.mayTrail = in.mayTrailItsFlow(d)
	r.lane, r.flow, r.subtype, r.packets = d.rx.lane, *flow, d.Subtype, 0
	r.added(d)
	in.latest = r
	return r
}

// write offers a run to the guard.
func (in *Inbound) write(r *run, now mono.Time) {
	if r.packets == 0 {
		return
	}
	if r.Opens == 0 {
		r.Parts = r.Finish()
		in.delivered.Writes++
		in.delivered.ports |= r.flow.PortBit()
		if counts := in.plane.flowCounts.Load(); counts != nil {
			class := in.plane.cfg.Firewall.ClassOf(firewall.Inbound, r.flow, r.lane.tunnel.filter)
			counts.Add(flowcount.Key{Flow: r.flow, Peer: r.lane.tunnel.addrs[0], Class: class}, r.lane.number, r.packets, packetLen(r.Parts))
		}
	}
	t := r.lane.tunnel
	in.written, in.unwritten = false, false
	overtaken := !t.Laneway() && t.peer.ranking.PassedByStray(&r.Run, r.mayTrail)
	switch {
	case overtaken || !in.plane.guard.Offer(&t.peer.ranking.Sender, &r.flow, &r.Run, (*device)(in), now):
		in.refused = true
		in.dropLate(t, r.packets, now)
	case in.unwritten:
		t.peer.dropping.note(DropDevice, now)
	case in.written:
		t.peer.dropping.end()
	}
	r.lane, r.packets = nil, 0
}

func (in *Inbound) dropLate(t *Tunnel, n int, now mono.Time) {
	if in.copy {
		in.plane.drop(DropRepeated, n)
		return
	}
	t.dropData(DropLate, n, now)
	in.regret = in.regret || in.late
}

func (in *Inbound) flush(now mono.Time) {
	for _, r := range in.runs[:in.open] {
		in.write(r, now)
	}
	in.open, in.latest = 0, nil
}

// device is an Inbound as the guard's sink.
type device Inbound

func (d *device) Deliver(parts [][]byte) {
	if d.io.Deliver(parts) != nil {
		d.plane.drop(DropDevice, 1)
		d.unwritten = true
	} else {
		d.written = true
	}
}

func (d *device) Straggler() { d.plane.drop(DropLate, 1) }

// packetLen is the length of a write to the device, without its virtio header.
func packetLen(parts [][]byte) int {
	n := -offload.HeaderLen
	for _, part := range parts {
		n += len(part)
	}
	return n
}
