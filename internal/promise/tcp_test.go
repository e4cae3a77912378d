package promise

import (
	"bytes"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

const mss = 1200

// pattern holds every stream's bytes: that at an offset is at the offset's remainder by patternLen.
var pattern = func() (b []byte) {
	for i := range patternLen + offload.MaxPacket {
		j := i % patternLen
		b = append(b, byte(j*j>>3+j))
	}
	return b
}()

const patternLen = 65521

// tcp is a kernel's end of a connection. It is as strict as Linux about what it takes: windows, timestamps, window updates and resets.
type tcp struct {
	*host
	flow               packet.Flow
	scale, peerScale   uint8
	stamps, sacks      bool
	buffer             int
	established, dead  bool
	gotReset, gotFIN   bool
	size               int // of what it sends
	first, una, next   seq
	resent             seq // where it sends next
	peerEdge, wl1      seq
	cwnd               int
	peerFirst, expects seq
	edge, recent       seq
	// ahead has what has come out of order. read counts what the program has taken.
	ahead    []span
	read     int
	lastSent mono.Time
	backoff  int
	// idlesUntil is when the program begins to write.
	idlesUntil mono.Time
}

func (t *tcp) fin() seq       { return t.first.plus(t.size) }
func (t *tcp) finAcked() bool { return t.established && t.una == t.fin().plus(1) }

func (t *tcp) received() int {
	if t.gotFIN {
		return t.expects.minus(t.peerFirst) - 1
	}
	return t.expects.minus(t.peerFirst)
}

// emit builds its packets with no help from the code under test.
func (t *tcp) emit(at, ack seq, flags uint8, length int) {
	window := min(max(t.buffer-(t.received()-t.read), t.edge.minus(t.expects), 0)>>t.scale, 0xffff)
	if t.edge = later(t.edge, t.expects.plus(window<<t.scale)); flags&packet.SYN != 0 {
		window = min(t.buffer, 0xffff)
	}
	h := be.AppendUint16(be.AppendUint16(nil, t.flow.SrcPort), t.flow.DstPort)
	h = append(be.AppendUint16(append(be.AppendUint32(be.AppendUint32(h, uint32(at)), uint32(ack)), 0, flags), uint16(window)), 0, 0, 0, 0)
	if t.stamps {
		h = be.AppendUint32(be.AppendUint32(append(h, 1, 1, optionStamp, stampLen), uint32(t.first)+uint32(t.now/1e6)), uint32(t.recent))
	}
	if flags&packet.SYN != 0 {
		h = append(h, 1, optionScale, 3, t.scale)
	}
	if blocks := t.ahead[max(0, len(t.ahead)-3):]; t.sacks && len(blocks) > 0 {
		h = append(h, 1, 1, optionSACK, byte(2+sackBlockLen*len(blocks)))
		for _, b := range blocks {
			h = be.AppendUint32(be.AppendUint32(h, uint32(b.from)), uint32(b.to))
		}
	}
	h[lengthAt] = byte(len(h) / 4 << 4)
	raw := packet.AppendIPHeader(make([]byte, offload.HeaderLen), &t.flow, len(h)+length)
	l4 := len(raw)
	raw = append(append(raw, h...), pattern[max(0, at.minus(t.first))%patternLen:][:length]...)
	be.PutUint16(raw[l4+checksumAt:], packet.PseudoSum(&t.flow, len(h)+length))
	if length > mss || t.rand.IntN(2) == 0 {
		offload.DescribeTCP(raw, l4-offload.HeaderLen, l4-offload.HeaderLen+len(h), length, mss, t.flow.V6)
	} else {
		be.PutUint16(raw[l4+checksumAt:], ^packet.Sum(raw[l4:], 0))
	}
	t.yielded = append(t.yielded, raw)
}

func (t *tcp) acknowledge() { t.emit(t.next, t.expects, packet.ACK, 0) }

func (t *tcp) open() {
	t.una, t.next, t.lastSent = t.first.plus(-1), t.first, t.now
	if t.calls {
		t.emit(t.una, 0, packet.SYN, 0)
	} else {
		t.emit(t.una, t.expects, packet.SYN|packet.ACK, 0)
	}
}

// Deliver makes it a Device.
func (t *tcp) Deliver(parts [][]byte) error {
	raw := bytes.Join(parts, nil)
	var super offload.Super
	var s segment
	if super.Parse(raw) != nil || !s.parse(raw, nil) || offload.Length(super.Data, super.Info.V6) != len(super.Data) || super.Info.Flow != t.flow.Reverse() {
		t.Fatalf("a malformed write: %x", raw[:80])
	}
	if l4 := super.Data[super.Info.L4:]; s.summed && packet.Sum(l4, packet.PseudoSum(&s.flow, len(l4))) != 0xffff {
		t.Fatal("a wrong checksum")
	}
	if t.rand.Float64() >= t.kernelLoss {
		t.receive(&s)
	}
	return nil
}

func (t *tcp) receive(s *segment) {
	switch {
	case t.dead && !s.has(packet.RST):
		t.emit(s.ack(), 0, packet.RST, 0)
	case t.dead:
	case s.has(packet.SYN) && !t.established:
		t.peerFirst, t.expects, t.wl1 = s.seq().plus(1), s.seq().plus(1), s.seq()
		t.edge, t.recent = t.expects.plus(min(t.buffer, 0xffff)), t.stampOf(s)
		if t.established = t.calls; t.calls {
			t.una, t.peerEdge = s.ack(), s.ack().plus(s.window())
			t.acknowledge()
		} else {
			t.open()
		}
	case s.has(packet.RST):
		if s.seq() == t.expects {
			t.dead, t.gotReset = true, true
		} else if !s.seq().before(t.expects) && !t.edge.before(s.seq()) {
			t.acknowledge()
		}
	case s.end().before(t.expects) || t.edge.before(s.seq()) || s.stamp != 0 && t.stampOf(s).before(t.recent):
		t.acknowledge()
	default:
		if s.stamp != 0 && !t.expects.before(s.seq()) {
			t.recent = t.stampOf(s)
		}
		t.established = true
		t.takeAck(s)
		t.takeData(s)
	}
}

func (t *tcp) stampOf(s *segment) seq {
	if s.stamp == 0 {
		return 0
	}
	return seq(be.Uint32(s.header[s.stamp:]))
}

func (t *tcp) takeAck(s *segment) {
	ack, edge := s.ack(), s.ack().plus(s.window()<<t.peerScale)
	if t.next.before(ack) {
		t.Fatalf("%d bytes are acknowledged that were never sent", ack.minus(t.next))
	}
	if ack == t.fin().plus(1) && !t.peer.tcp.gotFIN {
		t.Fatal("a FIN is acknowledged that has not arrived")
	}
	if ack.before(t.una) {
		return
	}
	if t.una != ack || t.wl1.before(s.seq()) || t.wl1 == s.seq() && (t.peerEdge.before(edge) || s.window() == 0) {
		t.peerEdge, t.wl1 = edge, s.seq()
	}
	if t.una != ack {
		t.cwnd, t.una, t.backoff, t.lastSent = min(t.cwnd+ack.minus(t.una), 4<<20), ack, 0, t.now
	}
	t.resent = later(t.resent, t.una)
}

func (t *tcp) takeData(s *segment) {
	if s.bare() {
		return
	}
	if s.length > 0 && !bytes.Equal(s.payload, pattern[s.seq().minus(t.peerFirst)%patternLen:][:s.length]) {
		t.Fatalf("wrong bytes at %d", s.seq().minus(t.peerFirst))
	}
	if got := (span{s.seq(), earlier(s.end(), t.edge)}); got.from.before(got.to) {
		r := recovery{sacked: t.ahead}
		r.sack(got)
		t.ahead = r.sacked
	}
	for len(t.ahead) > 0 && !t.expects.before(t.ahead[0].from) {
		t.expects, t.ahead = later(t.expects, t.ahead[0].to), slices.Delete(t.ahead, 0, 1)
	}
	if s.has(packet.FIN) && s.end() == t.expects && !t.gotFIN {
		t.expects, t.gotFIN = t.expects.plus(1), true
	}
	t.acknowledge()
}

// step lets the program read so much, and sends what is due. A timeout goes back to the first byte that is not acknowledged.
func (t *tcp) step(reads int) {
	if t.dead {
		return
	}
	if t.established && t.read < t.received() && reads > 0 {
		closed := t.edge.minus(t.expects) < t.buffer/2
		if t.read = min(t.read+reads, t.received()); closed {
			t.acknowledge()
		}
	}
	if t.now.Sub(t.lastSent) > 400*time.Millisecond<<min(t.backoff, 4) && !t.finAcked() {
		t.timeOut()
	}
	for t.established && t.now >= t.idlesUntil && !t.fin().before(t.resent) {
		n := min(t.fin().minus(t.resent), t.peerEdge.minus(t.resent), t.cwnd-t.resent.minus(t.una), (1+t.rand.IntN(50))*mss)
		flags := uint8(packet.ACK)
		if n == t.fin().minus(t.resent) {
			flags |= packet.FIN
		} else if n <= 0 {
			return
		}
		t.emit(t.resent, t.expects, flags, n)
		t.resent = t.resent.plus(n + int(flags&packet.FIN))
		t.next = later(t.next, t.resent)
	}
}

func (t *tcp) timeOut() {
	t.lastSent, t.backoff = t.now, t.backoff+1
	switch {
	case t.established && !t.una.before(t.peerEdge):
		t.emit(t.una.plus(-1), t.expects, packet.ACK, 0)
		t.resent = t.una
	case t.established:
		t.resent, t.cwnd = t.una, 10*mss
	case t.calls || t.next != t.una:
		t.open()
	}
}
