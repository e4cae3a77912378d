package plane

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/gcm"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/seal"
	"laneway/internal/wire"
)

// strayGap spaces out EventUnknownIndex, which anyone can cause. It applies to
// each index, so that after a restart a heavy sender does not hide the others.
const strayGap = 20 * time.Millisecond

// strayBuckets keeps few of a fleet's indexes from sharing that gap.
const strayBuckets = 16381

// Inbound is one thread's state for carrying datagrams from the network to the device.
type Inbound struct {
	writer
	opened        []datagram
	ops           []gcm.Op // for those at the end of opened, which wait for one call of the cipher
	decryptBuffer seal.OpenBuffer
	delivery
	streamReader
	queries queries
	// answers sends the firewall's rejects, the answers to pings that there is no device for, and what a cap releases.
	answers *Outbound
	unframing
	frameReader
	// handshakes came in frames, and wait for Commit. A new tunnel's data would make what came before them late.
	handshakes []Event
	// unlisted, if set, is the session of every datagram, and not yet in the index table.
	unlisted *Lane
	// first is the header by which the kernel sorted the GSO batch in hand, and sorted is scratch for putInTurn.
	first  wire.Header
	sorted []datagram
	// These are scratch, for series.
	singles []datagram
	forged  []int
}

// datagram is an authentic datagram, or a series of them.
type datagram struct {
	wire.Header
	chunk wire.ChunkHeader // or a frame's header
	body  []byte
	rx    *receiver
	relay *Relay // the entry that a frame named
	from  Path
	stamp mono.Time
	ecn   uint8 // of the outer header, for lane data and control; see decapsulate
	// astray says that it did not wait in one queue with the data that was sent before it.
	astray bool
	// more is how many others' bodies follow its own in body. All but the last have stride bytes.
	more, stride uint16
}

// NewInbound returns the state for one thread.
func (p *Plane) NewInbound(io IO) *Inbound { return &Inbound{writer: writer{plane: p, io: io}} }

func (in *Inbound) outbound() *Outbound {
	if in.answers == nil {
		in.answers = in.plane.NewOutbound(in.io)
	}
	return in.answers
}

// Open unseals, in place, a GSO batch that one read returned. It must stay
// untouched until Commit. The stamp is as in Event.
func (in *Inbound) Open(gso GSOBatch, from Path, stamp, now mono.Time) {
	p := in.plane
	if from.HasRemote() && slices.ContainsFunc(p.cfg.Networks, func(n netip.Prefix) bool { return n.Contains(from.Addr.Addr()) }) {
		p.drop(DropOverlaySource, 1)
		return
	}
	in.decryptBuffer.Begin(gso.Data)
	ecn := gso.TOS & packet.CE
	if p.cfg.NoECN {
		ecn = packet.NotECT
	}
	in.first, _ = wire.ParseHeader(gso.Data)
	defer in.openBatch()
	// GRO joins by size and port pair alone, so each datagram goes by its own header.
	for b := gso.Data; len(b) > 0; {
		n := min(len(b), gso.Segment)
		if n <= 0 {
			n = len(b)
		}
		if in.unseal(b[:n], ecn, &from, stamp, now) && n < len(b) {
			n += in.openSeries(b[n:])
		}
		b = b[n:]
	}
}

// unseal reports whether it has added b to opened.
func (in *Inbound) unseal(b []byte, ecn uint8, from *Path, stamp, now mono.Time) bool {
	p := in.plane
	h, err := wire.ParseHeader(b)
	switch {
	case len(b) == 1: // a punch
		return false
	case err != nil || !known(h) || len(b) > maxNebulaDatagram && !mayBeLong(h):
		p.drop(DropBadHeader, 1)
		return false
	case h.Type == wire.TypeHandshake:
		e := Event{Kind: EventHandshake, Header: h, Body: bytes.Clone(b[wire.HeaderLen:]), From: *from}
		if from.Relay != nil {
			in.handshakes = append(in.handshakes, e)
		} else {
			p.notify(e)
		}
		return false
	case h.Type == wire.TypeRecvError:
		if from.Relay == nil {
			p.notify(Event{Kind: EventRecvError, Tunnel: p.early.probes.Get(h.Index &^ ProbeIDs), Header: h, Body: bytes.Clone(wire.ParseDirectionsQuery(b)), From: *from})
		}
		return false
	case len(b) < h.ClearLen()+wire.TagLen:
		p.drop(DropBadHeader, 1)
		return false
	}

	d := datagram{Header: h, from: *from, stamp: stamp, astray: p.astray(h, in.first, from)}
	if h.Type == wire.TypeLaneData || h.Type == wire.TypeLaneControl {
		d.ecn = ecn
	}
	clearLen := h.ClearLen()
	if clearLen > wire.HeaderLen {
		d.chunk = wire.ChunkHeader(binary.BigEndian.Uint64(b[wire.HeaderLen:]))
	}
	fresh := in.find(&d)
	if d.rx == nil && h.Type == wire.TypeData && h.Subtype == 0 && len(b) <= maxNebulaDatagram {
		if p.keepEarly(h.Index, b, from, stamp) {
			p.reportStray(h, b, from, now)
			return false
		}
		in.find(&d)
	}
	if d.rx == nil {
		p.drop(DropUnknownIndex, 1)
		p.reportStray(h, b, from, now)
		return false
	}
	var plain []byte // of what is encrypted
	if d.relay != nil || h.IsLaneFrame() {
		d.body, clearLen = b[clearLen:len(b)-wire.TagLen], len(b)-wire.TagLen
		in.decryptBuffer.Keep(b)
	} else {
		plain = in.decryptBuffer.Place(h, b)[:len(b)-clearLen-wire.TagLen]
		d.body = plain
	}
	if !fresh && carriesData(h) && d.rx.key.Batcher(in.cipherBytes(in.decryptBuffer.Len())) != nil {
		if len(in.ops) > 0 && in.opened[len(in.opened)-1].rx != d.rx {
			in.openBatch()
		}
		in.ops = append(in.ops, gcm.OpenOp(b, plain))
		in.opened = append(in.opened, d)
		return true
	}
	in.openBatch()
	if _, err := d.rx.key.Open(plain[:0], in.nonce.Of(&d.rx.key, h.Counter), b[clearLen:], b[:clearLen]); err != nil {
		p.drop(DropBadTag, 1)
		return false
	}
	if fresh {
		if d.rx = d.rx.lane.adopt(d.rx, now); d.rx == nil {
			p.drop(DropTooOld, 1)
			return false
		}
	}
	in.opened = append(in.opened, d)
	return true
}

// openBatch unseals the datagrams at the end of opened that have ops, and takes out the forged.
func (in *Inbound) openBatch() {
	if len(in.ops) == 0 {
		return
	}
	first := len(in.opened) - len(in.ops)
	in.opened[first].rx.key.OpenAll(in.ops)
	for i, op := range slices.Backward(in.ops) {
		if !op.Authentic() {
			in.plane.drop(DropBadTag, 1)
			in.opened = slices.Delete(in.opened, first+i, first+i+1)
		}
	}
	in.ops = in.ops[:0]
}

// known reports whether h has a type and subtype that mean something.
func known(h wire.Header) bool {
	switch h.Type {
	case wire.TypeData, wire.TypeTest:
		return h.Subtype <= 1
	case wire.TypeLaneData:
		return true
	default:
		return h.Type <= wire.TypeLaneControl && h.Subtype == 0
	}
}

// mayBeLong is false for the messages that would wait whole in the control plane's queues.
func mayBeLong(h wire.Header) bool {
	return h.Type == wire.TypeData || h.Type == wire.TypeLaneData || h.Type == wire.TypeLaneControl
}

// find sets the receiver that d claims, if there is one, and reports whether it is a new leg's.
func (in *Inbound) find(d *datagram) (fresh bool) {
	if d.Type == wire.TypeData && d.Subtype == wire.SubtypeRelayFrame {
		if d.relay = in.plane.relays.Get(d.Index); d.relay != nil && d.from.Relay == nil {
			d.rx = d.relay.hop.nebula.rx
		}
		return false
	}
	l := in.unlisted
	if l == nil {
		l = in.plane.sessions.Get(d.Index)
	}
	switch {
	case l == nil:
	case d.Type == wire.TypeLaneData:
		if d.rx = l.receiverOf(d.Reserved); d.rx == nil && l.tunnel.offer != nil {
			d.rx = l.candidate(d.Reserved)
			return true
		}
	case l.number != 0:
	case d.Type == wire.TypeLaneControl:
		d.rx = l.tunnel.control.rx
	default:
		d.rx = l.tunnel.nebula.rx
	}
	return false
}

func (p *Plane) reportStray(h wire.Header, b []byte, from *Path, now mono.Time) {
	if from.Relay != nil || !p.mayReport(h.Index, now) {
		return
	}
	e := Event{Kind: EventUnknownIndex, Header: h, From: *from}
	if h.Type == wire.TypeData && h.Subtype == wire.SubtypeRelayFrame {
		e.readFrame(b[wire.HeaderLen : len(b)-wire.TagLen])
	}
	p.notify(e)
}

// mayReport keeps an index's EventUnknownIndex strayGap apart.
func (p *Plane) mayReport(index wire.Index, now mono.Time) bool {
	last := &p.strays[index%strayBuckets]
	if now.Sub(last.Get()) < strayGap {
		return false
	}
	last.Touch(now)
	return true
}
