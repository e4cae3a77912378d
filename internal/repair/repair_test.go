package repair

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/train"
	"laneway/internal/wire"
)

const ms = time.Millisecond

func record(seq, size int) Record {
	var s offload.Super
	segment := packettest.Segment{Seq: uint32(seq), Flags: packet.ACK, Payload: make([]byte, size)}
	if err := s.Parse(offloadtest.Super(packettest.TCP(netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:2"), segment), 1300)); err != nil {
		panic(err)
	}
	return Copy(&s, s.Data, s.SliceSegment())
}

// link is a leg with a clock, and what its receiver has seen.
type link struct {
	Leg
	share Share
	acks  Acks
	host  train.Host
	now   mono.Time
	seq   uint64
}

func newLink() *link {
	return &link{Leg: Leg{Wake: func(mono.Time) {}}, share: Share{Of: new(Budget)}, now: mono.Start}
}

func (l *link) stream(id uint64, records, size int) *Stream {
	s := NewStream(id, 0, &l.share, &l.Leg)
	for i := range records {
		s.Push(record(i*size, size), l.now)
	}
	return s
}

// send returns what leaves after a time.
func (l *link) send(after time.Duration) []Burst {
	var b Batch
	defer b.Reset()
	l.now = l.now.Add(after)
	l.Plan(&b, 0, l.now)
	l.Number(l.seq)
	l.seq += uint64(b.Datagrams)
	return slices.Clone(b.Bursts)
}

// arrive has some datagrams acknowledged.
func (l *link) arrive(from, to uint64) {
	var a wire.Ack
	l.acks.Chunks(from, to, false, true, l.now, l.now)
	if err := a.Parse(l.acks.Append(nil, 0, 0, l.now)); err != nil {
		panic(err)
	}
	l.Acknowledge(&a, l.now)
}

func TestStreamsShareALegByBytesWhateverTheirPackets(t *testing.T) {
	l := newLink()
	long, short := l.stream(1, 200, 60000), l.stream(2, 4000, 3000)
	sent := map[*Stream]int{}
	for sent[long]+sent[short] < 4<<20 {
		from := l.seq
		for _, b := range l.send(ms / 10) {
			sent[b.Stream] += b.Size
		}
		if l.now = l.now.Add(ms / 10); l.seq > from {
			l.arrive(from, l.seq)
		}
	}
	if apart := sent[long] - sent[short]; max(apart, -apart) > wire.MaxGSOBytes {
		t.Errorf("the streams sent %d and %d bytes", sent[long], sent[short])
	}
}

func TestOnlyBytesThatHaveWaitedSayThatAQueueStands(t *testing.T) {
	for waited, want := range map[time.Duration]bool{ms / 2: false, 2 * ms: true} {
		l := newLink()
		l.stream(1, 1, 3000)
		if got := l.send(waited)[0].Hint == wire.ChunkQueued; got != want {
			t.Errorf("after %v, Queued is %v", waited, got)
		}
	}
}

func TestAStripedStreamSaysSoHoweverLongItHasWaited(t *testing.T) {
	l, other := newLink(), newLink()
	l.stream(1, 1, 3000).Use([]Subflow{{Leg: &l.Leg}, {Leg: &other.Leg}}, l.now)
	if got := l.send(2 * ms)[0].Hint; got != wire.ChunkStriped {
		t.Errorf("its hint is %#x", got)
	}
}

func TestGapIsWaitedAtOnceADatagramHasComeLate(t *testing.T) {
	l := newLink()
	for round, want := range []int{1, 0, 0} {
		l.stream(uint64(1+round), 1, 3000)
		first := l.seq
		for l.seq < first+3 {
			l.send(ms)
		}
		l.now = l.now.Add(ms)
		l.arrive(first+1, l.seq)
		l.send(5 * ms)
		l.arrive(first, l.seq)
		if got := l.TakeCounts().Repaired; got != want {
			t.Errorf("in round %d, %d datagrams were sent again, want %d", round, got, want)
		}
	}
}

func TestPeersThatTakeAllTheyCanLeaveRoomForAnother(t *testing.T) {
	budget, b := new(Budget), maxBuffer
	greedy := make([]Share, 9)
	for took := true; took; {
		took = false
		for i := range greedy {
			greedy[i].Of = budget
			took = greedy[i].take(b) || took
		}
	}
	late := Share{Of: budget}
	for late.take(b) {
		continue
	}
	if got := late.used.Load(); got < MaxBytes/21 || budget.Used() > MaxBytes {
		t.Errorf("the last peer got %d bytes, and all have %d", got, budget.Used())
	}
}

func TestRangesAgreeWithABitmap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var set ranges
		var model [80]bool
		for range 30 {
			from, n := r.Uint64N(70), 1+r.Uint64N(6)
			if r.IntN(3) == 0 {
				set.remove(from, from+n)
				clear(model[from : from+n])
			} else {
				set.add(from, from+n)
				copy(model[from:], slices.Repeat([]bool{true}, int(n)))
			}
			for at := uint64(0); at < 80; {
				end, has := set.run(at, 80)
				if slices.Contains(model[at:end], !has) || end < 80 && model[end] == has {
					t.Fatalf("%v is wrong from %d to %d", set, at, end)
				}
				at = end
			}
		}
	}
}

// Whatever a peer acknowledges, the flight's size stays true, and all memory comes back.
func FuzzAcknowledge(f *testing.F) {
	f.Add((&wire.Ack{Newest: 9, Arrived: 1, Ranges: []wire.Range{{From: 1, To: 4}, {From: 6, To: 10}}}).Append(nil),
		(&wire.Ack{Newest: 20, Arrived: -1 << 63, Held: time.Hour, Stream: 2, Reached: wire.Refused, Ranges: []wire.Range{{From: 0, To: 1 << 31}}}).Append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		l := newLink()
		streams := []*Stream{l.stream(1, 4, 30000), l.stream(2, 20, 2000)}
		for _, b := range [][]byte{first, second, first, second} {
			l.send(20 * ms)
			var a wire.Ack
			if l.now = l.now.Add(ms); a.Parse(b) == nil {
				l.Acknowledge(&a, l.now)
			}
		}
		for range 2 * Lifetime / maxProbeGap {
			l.send(maxProbeGap)
		}
		if l.InFlight() != 0 || l.share.Of.Used() != 0 || !streams[0].Empty() || !streams[1].Empty() {
			t.Fatalf("%d bytes are left in flight, and %d kept", l.InFlight(), l.share.Of.Used())
		}
	})
}

// Each pair of the input's bytes is the offset and length of a chunk.
func FuzzReassembly(f *testing.F) {
	f.Add([]byte{9, 3, 4, 200, 12, 90, 200, 255, 1, 2, 0, 1})
	whole := make([]byte, 512*40)
	_, _ = rand.NewChaCha8([32]byte{}).Read(whole)
	f.Fuzz(func(t *testing.T, chunks []byte) {
		r := Reassembly{share: &Share{Of: new(Budget)}}
		var got []byte
		var sent ranges
		for ; len(chunks) >= 2; chunks = chunks[2:] {
			from, n := 40*uint64(chunks[0]), 1+40*uint64(chunks[1])
			b, _ := r.Arrive(from, whole[from:from+n], n%3 == 0)
			got = append(got, b...)
			for s, ok := r.Pop(); ok; s, ok = r.Pop() {
				got = append(got, s.Bytes...)
				s.Buffer.Release()
			}
			sent.add(from, from+n)
			if end, has := sent.run(0, 1<<20); has && !bytes.Equal(got, whole[:end]) || !has && len(got) > 0 {
				t.Fatalf("%v yielded %d bytes, or the wrong ones", sent, len(got))
			}
		}
		if r.End(); r.share.Of.Used() != 0 {
			t.Fatalf("%d bytes are still counted", r.share.Of.Used())
		}
	})
}

// A stream's payload is the same however it is cut.
func FuzzReader(f *testing.F) {
	finished := slices.Clone(record(0, 100).bytes)
	finished[2], finished[3] = 0, 0
	f.Add(slices.Concat(record(0, 3000).bytes, finished, record(0, 1400).bytes), uint8(6))
	f.Fuzz(func(t *testing.T, stream []byte, size uint8) {
		read := func(size int) (got []byte) {
			var r Reader
			for b := range slices.Chunk(stream, size) {
				for len(b) > 0 {
					p, rest, err := r.Next(b)
					if err != nil {
						return got
					}
					if b = rest; p.Kind == Packet {
						got = append(got, p.Bytes...)
					} else if p.Kind != Nothing && !r.Whole.Holds(p.Offset, len(p.Payload)) {
						t.Fatal("a piece lies outside its packet")
					}
					got = append(got, p.Payload...)
				}
			}
			return got
		}
		if !bytes.Equal(read(1+int(size)), read(1+len(stream))) {
			t.Fatal("the cuts changed what was read")
		}
	})
}
