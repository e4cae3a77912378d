package repair

import (
	"encoding/binary"
	"slices"
	"testing"

	"laneway/internal/packet"
	"laneway/internal/window"
	"laneway/internal/wire"
)

func TestAStreamEndsOnlyOnceItHasStoppedAdvancing(t *testing.T) {
	l := newLink()
	s := l.stream(1, 1, 60000)
	l.send(0)
	for seq := range uint64(25) {
		l.send(200 * ms)
		l.arrive(seq, seq+1)
	}
	if s.Ended() || s.Empty() {
		t.Fatal("a stream that trickles has been given up")
	}
	for start := l.now; !s.Ended(); l.send(10 * ms) {
		if l.now.Sub(start) > Lifetime+l.Window.MaxWait()+l.probeTimeout() {
			t.Fatalf("a packet is still being repaired after %v of silence", l.now.Sub(start))
		}
	}
}

func TestBytesWhoseAcksDiedWithTheirPathAreNotSentAgain(t *testing.T) {
	dead, slow := newLink(), newLink()
	s := dead.stream(1, 1, 60000)
	dead.send(0)
	dead.send(500 * ms)
	slow.now = dead.now
	s.Move(&dead.Leg, &slow.Leg, slow.now)
	dead.send(0)
	slow.acks.Needless(1, 50000, slow.now)
	slow.arrive(0, 1)
	if bursts := slow.send(0); len(bursts) == 0 || bursts[0].Offset != 50000 {
		t.Errorf("the new leg sent %+v", bursts)
	}
}

func TestAFullQueueKeepsRetriesAndTheNewestPacket(t *testing.T) {
	l := newLink()
	for range 3 { // the path marks what it is sent, which shows that it is full
		l.now = l.now.Add(10 * ms)
		l.Window.Update(window.Feedback{Sample: window.Sample{Sent: l.now.Add(-10 * ms), Arrived: l.now, RTT: 10 * ms}, Acked: 60000, Marked: 1}, l.now)
	}
	s := l.stream(1, 0, 0)
	for seq := 0; l.counts.Dropped == 0; seq += 60000 {
		if !s.Push(record(seq, 60000), l.now) {
			t.Fatal("the queue has no bound but the budget")
		}
	}
	for _, seq := range []int{0, 60000, 120000} {
		r := record(seq, 60000)
		r.Retry = seq == 0
		s.Push(r, l.now)
	}
	var kept []uint32
	for _, r := range s.waiting.all() {
		kept = append(kept, binary.BigEndian.Uint32(r.bytes[wire.RecordHeaderLen+packet.IPv4HeaderLen+4:])/60000)
	}
	if !slices.Equal(kept[len(kept)-2:], []uint32{0, 2}) {
		t.Errorf("the queue has the packets %v", kept)
	}
}
