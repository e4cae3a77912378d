package plane_test

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// socketRoom is how many full datagrams fit in a socket with Linux's default buffer.
const socketRoom = 92

func TestBurstForStockPeerFitsItsSocketAndHoldsUpNoOther(t *testing.T) {
	w, p := newPair(t, false)
	old, ours := w.start(3), w.start(4)
	w.connect(p.a, old, false, 3)
	w.connect(p.a, ours, true, 4)
	flood, toOld, toOurs := newStream(p.a, p.b), newStream(p.a, old), newStream(p.a, ours)
	flood.send(1000)
	toOld.send(10)
	toOurs.send(1000)
	w.arrive(w.take(3, 4)...)
	toOld.expectLost(0)
	toOurs.expectLost(0)
	for range 50 {
		if len(w.wire) > socketRoom {
			t.Fatalf("%d datagrams left within half a millisecond", len(w.wire))
		}
		w.flow()
		w.pass(ms / 2)
	}
	flood.expectLost(0)
}

func TestPacingKeepsOrderAcrossARekey(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(200)
	w.connect(p.a, p.b, false, 1)
	s.send(10)
	w.pass(100 * ms)
	w.flow()
	s.expectLost(0)
}

func TestPacingQueueIsBounded(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(10_000)
	w.pass(time.Second)
	w.flow()
	dropped := p.a.Stats().Drops[plane.DropPacing]
	if dropped == 0 {
		t.Error("the queue took everything")
	}
	s.expectLost(int(dropped))
}

// transfer is a TCP sender that keeps a window in the pacer, toward a receiver of limited speed.
type transfer struct {
	*pair
	seq           uint32
	waiting, owed int // in the pacer, and to be sent again
	socket        int
}

// run returns how many datagrams the receiver took and lost, if it reads so many every 100 µs.
func (x *transfer) run(d time.Duration, reads int) (taken, lost int) {
	const size, window = 1388, 300
	src, dst := netip.AddrPortFrom(x.a.v4, 1), netip.AddrPortFrom(x.b.v4, openPort)
	read := offloadtest.Super(packettest.TCP(src, dst, packettest.Segment{Payload: make([]byte, size)}), 0)
	seqField := read[len(read)-size-16:]
	for range d / (ms / 10) {
		for ; x.waiting < window; x.waiting++ {
			if x.owed > 0 {
				x.owed--
			} else {
				x.seq += size
			}
			binary.BigEndian.PutUint32(seqField, x.seq)
			x.a.read(append([]byte(nil), read...))
		}
		x.w.pass(ms / 10)
		arrived := len(x.w.take())
		overflow := max(0, x.socket+arrived-socketRoom)
		x.waiting, x.owed, x.socket = x.waiting-arrived, x.owed+overflow, max(0, x.socket+arrived-overflow-reads)
		taken, lost = taken+arrived-overflow, lost+overflow
	}
	return taken, lost
}

func TestPaceFindsWhatTheReceiverCanTake(t *testing.T) {
	for _, reads := range []int{5, 15} { // below and above the first rate
		_, p := newPair(t, false)
		x := &transfer{pair: p}
		x.run(300*ms, reads)
		if taken, lost := x.run(300*ms, reads); taken < 3000*reads*9/10 || lost > taken/200 {
			t.Errorf("a receiver with room for %d datagrams took %d and lost %d", 3000*reads, taken, lost)
		}
	}
}
