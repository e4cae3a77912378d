package plane_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestReplayIsDroppedForGood(t *testing.T) {
	w, p, l, s := onLane(t)
	s.send(1)
	d := w.take()[0]
	w.arrive(d, d)
	p.b.expectDrops(drops{plane.DropReplay: 1})

	// Neither leaving the window nor the end of the leg makes it new again.
	s.send(9000)
	w.flow()
	w.arrive(d)
	l.Steer(p.b.via(1), drain)
	s.send(1)
	w.flow()
	w.pass(time.Minute)
	p.b.Sweep(w.now)
	heard := p.ba.Activity().Heard
	w.arrive(d)
	s.expectLost(0)
	if p.b.expectDrops(drops{plane.DropReplay: 1, plane.DropTooOld: 2}); p.ba.Activity().Heard != heard {
		t.Error("a replay counted as a sign of life")
	}
}

func TestChangedOrMisdirectedDatagramIsDropped(t *testing.T) {
	w, p, _, s := onLane(t)
	w.connect(w.start(3), p.b, true, 0)
	p.b.events = nil
	s.send(1)
	d := w.take()[0]
	var spoilt uint64
	spoil := func(edit func([]byte)) {
		c := d
		c.data = slices.Clone(d.data)
		if edit(c.data); !slices.Equal(c.data, d.data) {
			spoilt++
			w.arrive(c)
		}
	}
	for bit := range 8 * (wire.HeaderLen + 1) {
		spoil(func(b []byte) { b[bit/8] ^= 1 << (bit % 8) })
	}
	for index := range w.serial + 1 {
		spoil(func(b []byte) { binary.BigEndian.PutUint32(b[4:], index) })
	}
	s.expectLost(1)
	dropped := p.b.Stats().Drops
	if n := dropped[plane.DropBadHeader] + dropped[plane.DropUnknownIndex] + dropped[plane.DropBadTag]; n != spoilt {
		t.Errorf("counted %d of %d: %v", n, spoilt, dropped)
	}
	if slices.ContainsFunc(p.b.events, func(e plane.Event) bool { return e.Tunnel != nil }) {
		t.Errorf("events are %+v", p.b.events)
	}
	w.arrive(d)
	s.expectLost(0)
}

func TestRemovedTunnelTakesItsLanes(t *testing.T) {
	w, p, _, s := onLane(t)
	s.send(3)
	p.b.RemoveTunnel(p.ba)
	w.flow()
	s.expectLost(3)
	p.b.expectDrops(drops{plane.DropUnknownIndex: 3})
}

// The functions below follow docs/protocol.md, and share no code with the plane.

// root is Noise's REKEY with AES-GCM.
func root(key []byte) []byte {
	nonce := slices.Concat(make([]byte, 4), slices.Repeat([]byte{0xff}, 8))
	return must(cipher.NewGCM(must(aes.NewCipher(key)))).Seal(nil, nonce, make([]byte, 32), nil)[:32]
}

func expand(secret []byte, label string) []byte {
	return must(hkdf.Expand(sha256.New, secret, label, 32))
}

func baseLegKey(key []byte, leg uint16) []byte {
	return expand(expand(root(key), "laneway v2 base lane"), string(binary.BigEndian.AppendUint16([]byte("laneway v2 leg "), leg)))
}

func seal(key []byte, h wire.Header, body []byte) []byte {
	aead, nonce := must(cipher.NewGCM(must(aes.NewCipher(key)))), binary.BigEndian.AppendUint64(make([]byte, 4), h.Counter)
	return aead.Seal(h.Append(nil), nonce, body, h.Append(nil))
}

// kind seals what a's own plane would refuse to send, on a leg of the base.
func (p *pair) kind(leg uint16, sub wire.Subtype, counter uint64, body []byte) datagram {
	h := wire.Header{Type: wire.TypeLaneData, Subtype: sub, Reserved: leg, Index: p.ba.LocalIndex(), Counter: counter}
	return datagram{from: p.a, to: p.b, data: seal(baseLegKey(p.abKey[:], leg), h, body)}
}

// These bytes are in docs/protocol.md, and released hosts depend on them.
func TestKeyVectors(t *testing.T) {
	const epoch = 0x0102030405060708
	w := newWorld(t)
	a, b := w.start(1, func(_ *config.Firewall, c *plane.Config) { c.Epoch = epoch }), w.start(2)
	spec := plane.TunnelSpec{
		LocalIndex: 1, RemoteIndex: 2, Send: [32]byte(slices.Repeat([]byte{1}, 32)), Recv: [32]byte(slices.Repeat([]byte{2}, 32)),
		Initiator: true, Addrs: b.peer.Addrs, Path: b.via(0), Offer: &wire.Offer{Epoch: 1},
	}
	tunnel := must(a.AddTunnel(spec, w.now))
	probe := (&wire.Probe{ID: 7}).Append(nil)
	tunnel.Lanes().SendControl(b.via(0), probe, w.now)
	psk, declared := tunnel.Lanes().LanePSK(), binary.BigEndian.AppendUint64(nil, epoch)
	for _, v := range []struct {
		got, derived []byte
		want         string
	}{
		{psk[:], expand(slices.Concat(root(spec.Send[:]), root(spec.Recv[:])), "laneway v2 lane psk"), "c3c48457e51a38ec0e98a5c3f93ce3e9c62906d0719b64236814ddd765e1f3b5"},
		{
			w.wire[0].data, seal(baseLegKey(spec.Send[:], 0), wire.Header{Type: 7, Subtype: 3, Index: 2}, declared),
			"170300000000000200000000000000000fdad2711295e4989ada5b94f7b66df8520227d7250d8d3d",
		},
		{
			w.wire[2].data, seal(expand(root(spec.Send[:]), "laneway v2 control"), wire.Header{Type: 8, Reserved: 1, Index: 2}, append(declared, probe...)),
			"18000001000000020000000000000000a9d47eb371658a95bbdde635f2d46b99b5760aa2ad0a3641474b44ca1a99",
		},
	} {
		if hex.EncodeToString(v.got) != v.want || !slices.Equal(v.got, v.derived) {
			t.Errorf("got %x, derived %x, want %s", v.got, v.derived, v.want)
		}
	}
}

func head(segment uint16, b []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, segment), b...)
}

// Each bad packet follows a good one, whose verdict it must not borrow.
func TestNoFramingGetsPastTheFirewall(t *testing.T) {
	for why, ends := range map[plane.Drop][2]string{
		plane.DropInRemoteAddr: {"10.0.0.3:1", "10.0.0.2:2000"},
		plane.DropInLocalAddr:  {"10.0.0.1:1", "10.0.0.3:2000"},
		plane.DropInNoRule:     {"10.0.0.1:1", "10.0.0.2:22"},
	} {
		w, p := newPair(t, true)
		good := packettest.TCP(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), packettest.Segment{Flags: packet.ACK, Payload: noise(100)})
		bad := tcp(netip.MustParseAddrPort(ends[0]), netip.MustParseAddrPort(ends[1]), 100, noise(100))
		put := func(c wire.PayloadType, body []byte) {
			w.wire = append(w.wire, p.kind(1, wire.LaneSubtype(c, 0), 1<<wire.SequenceBits|uint64(len(w.wire)), body))
		}
		for _, c := range []wire.PayloadType{wire.PayloadPacket, wire.PayloadBare} {
			put(c, good)
			put(c, bad)
		}
		for _, segment := range []uint16{0, 100} {
			for _, b := range [][]byte{good, bad} {
				put(wire.PayloadHead, head(segment, b[:80]))
				put(wire.PayloadSlice, b[80:])
			}
		}
		put(wire.PayloadPacket, packettest.Fragments(bad, 1, 64)[0])
		w.flow()
		expectPackets(t, p.b, slices.Repeat([][]byte{good}, 4))
		p.b.expectDrops(drops{why: 5})
	}
}

func TestRejectGoesBackThroughTheTunnel(t *testing.T) {
	w, p := newPair(t, true, func(f *config.Firewall, _ *plane.Config) { f.InboundAction = config.ActionReject })
	p.a.read(offloadtest.Plain(tcp(portOf(p.a.v4, 1), portOf(p.b.v4, 22), 1, nil)))
	w.flow()
	if got := p.a.packets(); len(got) != 1 || got[0][packet.IPv4HeaderLen+13]&packet.RST == 0 || len(p.b.writes) != 0 {
		t.Errorf("the sender was given %x", got)
	}
}

// A frame is handled with its hop's session locked, and this one holds a datagram of that session.
func TestFrameThatHoldsItsOwnHopsDatagram(t *testing.T) {
	w, p := newPair(t, false)
	entry := must(p.a.AddRelay(p.ab, netip.Addr{}, p.ab.LocalIndex()))
	entry.SetRemote(p.ba.LocalIndex())
	must(p.b.AddRelay(p.ba, netip.Addr{}, p.ba.LocalIndex()))
	s := newStream(p.a, p.b)
	s.send(1)
	p.a.SendRaw(entry.Path(), w.take()[0].data, w.now)
	w.flow()
	s.expectLost(0)
}

// FuzzLanePayloads plays a peer that holds the keys and follows no rule. Its script is
// records of a subtype, a leg, a generation, a sequence number, a length and a body.
func FuzzLanePayloads(f *testing.F) {
	record := func(c wire.PayloadType, w wire.Wait, generation, seq byte, body []byte) []byte {
		return append([]byte{byte(wire.LaneSubtype(c, w)), 1, generation, seq, byte(len(body))}, body...)
	}
	for _, ends := range [][2]string{{"10.0.0.1:1", "10.0.0.2:2000"}, {"[fd00::1]:1", "[fd00::2]:2000"}} {
		src, dst := netip.MustParseAddrPort(ends[0]), netip.MustParseAddrPort(ends[1])
		b, udp := tcp(src, dst, 1, noise(100)), packettest.UDP(src, dst, noise(20))
		var info packet.Info
		_ = packet.Parse(b, &info)
		marker, fragments := (&wire.Marker{Flow: info.Flow, Next: 2}).Append(nil), packettest.Fragments(udp, 1, 16)
		f.Add(slices.Concat(record(wire.PayloadBare, 0, 1, 0, udp), record(wire.PayloadBare, 0, 1, 2, udp), record(wire.PayloadPacket, 0, 1, 1, udp)))
		f.Add(slices.Concat(record(wire.PayloadHead, 0, 1, 0, head(30, b[:90])), record(wire.PayloadSlice, 0, 1, 1, b[90:])))
		first, next := slices.Clone(b), tcp(src, dst, 101, noise(100))
		first[6], next[6] = first[6]|0x40, next[6]|0x40 // with DF, IPv4's share a write
		f.Add(slices.Concat(record(wire.PayloadHead, 0, 1, 0, head(30, first)), record(wire.PayloadHead, 0, 1, 1, head(30, next[:90])), record(wire.PayloadSlice, 0, 1, 2, next[90:])))
		f.Add(slices.Concat(record(wire.PayloadHead, 0, 1, 0, head(0, b[:90])), record(wire.PayloadSlice, 0, 1, 1, b[90:])))
		f.Add(slices.Concat(record(wire.PayloadPacket, 5, 2, 0, b), record(wire.PayloadMarker, 0, 1, 1, marker)))
		f.Add(slices.Concat(record(wire.PayloadPacket, 0, 1, 0, fragments[0]), record(wire.PayloadPacket, 0, 1, 1, fragments[1])))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		w, p := newPair(t, true, func(f *config.Firewall, cfg *plane.Config) {
			plain := cfg.NewIO
			f.InboundAction, cfg.NewIO = config.ActionReject, func() plane.IO { return bigIO{plain(), true} }
		})
		var batch []datagram
		for len(script) >= 5 {
			end := min(len(script), 5+int(script[4]))
			counter := uint64(script[2])<<wire.SequenceBits | uint64(script[3])
			batch, script = append(batch, p.kind(uint16(script[1]), wire.Subtype(script[0]), counter, script[5:end])), script[end:]
		}
		w.arrive(batch...)
		w.pass(2 * time.Second)
		for _, write := range p.b.writes {
			var info packet.Info
			if err := packet.Parse(write[offload.HeaderLen:], &info); err != nil ||
				!slices.Contains(p.a.peer.Addrs, info.SrcAddr()) || !slices.Contains(p.b.peer.Addrs, info.DstAddr()) ||
				info.DstPort != openPort && !info.LaterFragment {
				t.Errorf("delivered %x", write)
			}
		}
		before := len(p.b.writes)
		w.arrive(batch...)
		if s := p.b.Stats(); s.HeldPackets+s.HeldBytes != 0 || len(p.b.writes) != before {
			t.Errorf("something is still held, or was delivered again: %+v", s)
		}
	})
}

// The control plane's queues are bounded in events, so an event's size must be bounded too.
func TestLongDatagramsAreNotQueuedForControl(t *testing.T) {
	w, p := newPair(t, true)
	p.b.events = nil
	long := make([]byte, 60000)
	p.a.SendRaw(p.b.via(0), append(wire.Header{Counter: 1}.Append(nil), long...), w.now)
	p.a.SendRaw(p.b.via(0), append(wire.Header{Type: wire.TypeTest}.Append(nil), long...), w.now) // a request, which Send would cut short
	p.ab.Send(wire.TypeTest, wire.SubtypeTestReply, long, w.now)
	p.ab.Lanes().SendControl(p.b.via(0), append((&wire.Probe{ID: 1}).Append(nil), long...), w.now)
	w.flow()
	p.b.expectDrops(drops{plane.DropBadHeader: 3})
	if len(p.b.events) != 1 || p.b.events[0].Kind != plane.EventLaneControl || len(p.b.events[0].Body) > 9001 {
		t.Errorf("%d events, want only the probe, without most of its padding", len(p.b.events))
	}
}
