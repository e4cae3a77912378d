package pump

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

func chunk(hint wire.ChunkHeader, asks bool) []byte {
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadChunk, 0)}
	return append(binary.BigEndian.AppendUint64(h.Append(nil), uint64(hint|wire.NewChunkHeader(0, 0, asks))), make([]byte, 100)...)
}

// pacedSocket has more datagrams for each read that follows one which emptied it.
type pacedSocket struct {
	Socket
	waves [][][]byte
	taken []udp.Message
}

func (s *pacedSocket) Read(_ *udp.Reader, limit int) ([]udp.Message, error) {
	if len(s.waves) == 0 {
		return nil, nil
	}
	n := min(limit, len(s.waves[0]))
	for _, d := range s.waves[0][:n] {
		s.taken = append(s.taken, udp.Message{Data: d, Segment: len(d)})
	}
	if s.waves[0] = s.waves[0][n:]; n < limit {
		s.waves = s.waves[1:]
	}
	if n == 0 {
		return nil, nil
	}
	return s.taken, nil
}

func TestATrainIsReadWhole(t *testing.T) {
	mid, last, plain := chunk(wire.ChunkTrain, false), chunk(wire.ChunkTrain, true), chunk(0, false)
	times := func(n int, d []byte) [][]byte { return slices.Repeat([][]byte{d}, n) }
	for name, c := range map[string]struct {
		waves [][][]byte
		free  bool
		want  int
	}{
		"its rest is waited for":     {[][][]byte{{mid}, append(times(20, mid), last), {mid}}, true, 22},
		"after a read that was full": {[][][]byte{{mid, mid}, {mid, last}}, true, 4},
		"but not by a busy worker":   {[][][]byte{times(5, mid), {last}}, false, 5},
		"and not for ever":           {slices.Repeat([][][]byte{{mid}}, 9), true, 1 + trainWaits},
		"its end is lost":            {[][][]byte{{mid}}, true, 1},
		"trains fill the slots":      {[][][]byte{times(100, mid)}, true, trainSlots},
		"other chunks are not":       {[][][]byte{{plain}, {plain}}, true, 1},
		"nor is what follows a call": {[][][]byte{{mid}, {[]byte{1}}, {last}}, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			pool, err := new(pump).newPool()
			if err != nil {
				t.Fatal(err)
			}
			defer pool.end()
			w, s := &worker{pool: pool, free: c.free}, &source{socket: &pacedSocket{waves: c.waves}, limit: 2}
			if got, _ := w.read(s, new(udp.Reader)); len(got) != c.want {
				t.Errorf("one read took %d messages, want %d", len(got), c.want)
			}
		})
	}
}

func TestAJoinedMessageEndsAsItsLastDatagramDoes(t *testing.T) {
	mid, last := chunk(wire.ChunkTrain, false), chunk(wire.ChunkTrain, true)
	if got := placeOf(&udp.Message{Data: append(bytes.Repeat(mid, 3), last[:50]...), Segment: len(mid)}); got != endOfTrain {
		t.Errorf("place %d", got)
	}
}

func TestOnlyManyPeersMakeAHub(t *testing.T) {
	var a audience
	now := mono.Start
	for i := range 10_000 {
		now = now.Add(hubSpan / 1000)
		a.heard(1<<(i%(hubPeers-1)), now)
	}
	if a.many(now) {
		t.Error("a few peers, however busy, made a hub")
	}
	for i := range 2 * hubPeers {
		a.heard(1<<i, now)
	}
	if !a.many(now) || a.many(now.Add(3*hubSpan)) {
		t.Errorf("a hub now: %v, and later: %v", a.many(now), a.many(now.Add(3*hubSpan)))
	}
}
