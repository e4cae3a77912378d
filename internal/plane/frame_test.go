package plane_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"reflect"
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

// framedChunks returns n frames for an entry, each with a datagram that looks like a chunk.
func (p *pair) framedChunks(entry wire.Index, n int) (all []datagram) {
	for i := range uint64(n) {
		chunk := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadChunk, 0), Counter: i}.Append(nil)
		all = append(all, p.frame(8, 0, 1<<wire.SequenceBits|i, wire.NewFrameHeader(entry, 1, 0, 0), append(chunk, contentAt(int(i), 500-int(i%50/49))...)))
	}
	return all
}

// relayThroughFaults returns what a relay passes on and counts, if GRO joins up to longest frames.
func relayThroughFaults(t *testing.T, seed uint64, longest int) (passed [][]byte, counts []any) {
	w, p := newPair(t, true)
	_, in := p.entries(1000)
	_, out := w.connect(w.start(3), p.b, false, 7).entries(2000)
	in.ForwardTo(out)
	entry := wire.Index(1000 + seed%10/9) // or one that the relay lacks
	for read := range slices.Chunk(withFaults(p.framedChunks(entry, 200), rand.New(rand.NewPCG(seed, 0))), 60) {
		w.arriveJoined(read, longest, 0)
	}
	w.pass(2 * time.Second)
	for _, d := range w.take(7) {
		passed = append(passed, d.data[wire.HeaderLen:len(d.data)-wire.TagLen])
	}
	if entry == 1000 && len(passed) < 100 {
		t.Fatalf("with seed %d, only %d frames were passed on", seed, len(passed))
	}
	return passed, []any{p.b.Stats(), p.ba.Lanes().Base().Traffic()}
}

func TestASeriesOfFramesIsTakenAsTheyWouldBeSingly(t *testing.T) {
	for seed := range uint64(60) {
		want, wantCounts := relayThroughFaults(t, seed, 1)
		if got, counts := relayThroughFaults(t, seed, 44); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(counts, wantCounts) {
			t.Fatalf("with seed %d, GRO turns %d frames and %+v into %d and %+v", seed, len(want), wantCounts, len(got), counts)
		}
	}
}

func TestOnlyAQueuedStreamsEndMayReadItsFramesLate(t *testing.T) {
	for name, c := range map[string]struct {
		flags          wire.ChunkHeader
		forwards, want bool
	}{"the end": {wire.ChunkQueued, false, true}, "no queue": {0, false, false}, "the relay": {wire.ChunkQueued, true, false}} {
		w, p := newPair(t, true)
		if _, entry := p.entries(1000); c.forwards {
			_, out := w.connect(w.start(3), p.b, false, 7).entries(2000)
			entry.ForwardTo(out)
		}
		chunk := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadChunk, 0)}.Append(nil)
		chunk = append(binary.BigEndian.AppendUint64(chunk, uint64(c.flags)), contentAt(0, 500)...)
		w.arriveJoined([]datagram{p.frame(8, 0, 1<<wire.SequenceBits, wire.NewFrameHeader(1000, 1, 0, 0), chunk)}, 1, 0)
		if got := p.b.in.TookQueuedFrames(); got != c.want {
			t.Errorf("%s: TookQueuedFrames is %v", name, got)
		}
	}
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
