package plane_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/wire"
)

// frame is kind for a PayloadFrame, which is not encrypted.
func (p *pair) frame(leg uint16, wait wire.Wait, counter uint64, frame wire.FrameHeader, body []byte) datagram {
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadFrame, wait), Reserved: leg, Index: p.ba.LocalIndex(), Counter: counter}
	plain := append(binary.BigEndian.AppendUint64(h.Append(nil), uint64(frame)), body...)
	aead := must(cipher.NewGCM(must(aes.NewCipher(baseLegKey(p.abKey[:], leg)))))
	return datagram{from: p.a, to: p.b, data: aead.Seal(slices.Clone(plain), binary.BigEndian.AppendUint64(make([]byte, 4), counter), nil, plain)}
}

// FuzzLaneFrames plays a relay's client that follows no rule. Its script is records of a wait, a leg,
// a generation, a sequence number, an entry, a channel, a piece, the last piece and a length. One of no length is a marker.
func FuzzLaneFrames(f *testing.F) {
	f.Add([]byte{0, 8, 1, 0, 0, 1, 0, 0, 50, 0, 8, 1, 1, 0, 1, 0, 1, 40, 0, 8, 1, 2, 0, 1, 1, 1, 40})
	f.Add([]byte{5, 16, 2, 0, 0, 1, 0, 0, 50, 5, 16, 2, 1, 0, 1, 0, 0, 60, 0, 8, 1, 0, 0, 1, 2, 0, 0})
	f.Add([]byte{0, 8, 1, 0, 1, 1, 0, 0, 50, 0, 8, 1, 1, 0, 255, 0, 0, 9, 0, 8, 1, 2, 2, 1, 3, 1, 9})
	f.Fuzz(func(t *testing.T, script []byte) {
		const forwarding, terminal, recordLen = 1000, 1001, 9
		w, p := newPair(t, true)
		_, in := p.entries(forwarding)
		p.entries(terminal)
		_, out := w.connect(w.start(3), p.b, false, 7).entries(2000)
		in.ForwardTo(out)
		var batch []datagram
		sent := 0
		for r := range slices.Chunk(script[:len(script)/recordLen*recordLen], recordLen) {
			leg, wait, counter := uint16(r[1]), wire.Wait(r[0]%16), uint64(r[2])<<wire.SequenceBits|uint64(r[3])
			if sent += int(r[8]); r[8] == 0 {
				marker := wire.Marker{Flow: wire.FrameFlow(netip.Addr{}, r[5]), Next: uint64(r[6])}
				batch = append(batch, p.kind(leg, wire.LaneSubtype(wire.PayloadMarker, wait), counter, marker.Append(nil)))
				continue
			}
			h := wire.NewFrameHeader(forwarding+wire.Index(r[4]), r[5], r[6], r[7])
			batch = append(batch, p.frame(leg, wait, counter, h, bytes.Repeat(r[8:], int(r[8]))))
		}
		for range 2 {
			w.arrive(batch...)
			w.pass(2 * time.Second)
		}
		for _, d := range w.take(7) {
			sent -= len(d.data) - wire.Overhead
		}
		if s := p.b.Stats(); sent < 0 || s.HeldPackets+s.HeldBytes != 0 {
			t.Errorf("%d bytes more were passed on than were sent, or something is still held: %+v", -sent, s)
		}
	})
}
