package plane_test

import (
	"slices"
	"testing"

	"laneway/internal/wire"
)

func TestATransferCrossesPlainOnceItsStreamHasNoMemory(t *testing.T) {
	w, tr := newTransfer(t)
	others := must(tr.a.LeaveStreamMemory(2<<20, tr.burst(0)))
	for range 25 {
		w.now = w.now.Add(10 * ms)
		tr.send(30000, true)
		w.arrive(w.take()...)
		w.take() // the Acks
	}
	for _, s := range others {
		s.End()
	}
	tr.settle()
	tr.expectMissing(0)
	tr.a.expectDrops(drops{})
}

func TestASecondRetryPassesAStreamsOldPackets(t *testing.T) {
	w, tr := newTransfer(t)
	unacknowledged := tr.sent
	tr.send(30000, true)
	for _, ended := range []bool{false, true} {
		w.take()
		w.now, tr.sent = w.now.Add(450*ms), unacknowledged
		tr.send(1300, true)
		if kept := tr.a.Stats().StreamBytesOut; (kept == 0) != ended {
			t.Fatalf("%d bytes are kept", kept)
		}
	}
	w.flow()
	w.pass(leastWait)
	tr.expectMissing(0)
}

func TestAWindowOutlivesAnUpgrade(t *testing.T) {
	_, tr := newTransfer(t)
	for range 100 {
		for range 4 {
			tr.send(30000, true)
		}
		tr.step()
		tr.w.flow()
	}
	before := tr.ab.Lane(1).Window()
	tr.upgradeSender()
	if after := tr.ab.Lane(1).Window(); float64(after.Window()) < before.Rate()*(4*ms).Seconds() {
		t.Errorf("the window is %d bytes, after %.0f a second", after.Window(), before.Rate())
	}
}

func TestAStreamsLostMarkerIsSentAgain(t *testing.T) {
	w, p := newPair(t, true)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	tr.openLanes()
	tr.send(30000, true)
	w.flow()
	tr.send(30000, true)
	w.wire = slices.DeleteFunc(w.wire, func(d datagram) bool { return !must(wire.ParseHeader(d.data)).IsChunk() })
	w.flow()
	tr.expectMissing(30000)
	w.pass(10 * ms)
	tr.send(1300, true)
	w.flow()
	w.pass(10 * ms) // for the wait at the gap
	tr.expectMissing(0)
}

func TestANewPacketPassesAStreamsVeryOldOnes(t *testing.T) {
	w, tr := newTransfer(t)
	tr.send(30000, true)
	w.take()
	w.now = w.now.Add(1500 * ms)
	tr.send(1300, true)
	w.flow()
	w.pass(leastWait)
	tr.expectMissing(30000)
}
