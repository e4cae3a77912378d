package plane_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// What leaves the cap while there is no tunnel must not come back behind the rest of its flow.
func TestOrderHoldsUnderACapWhenATunnelIsMadeAgain(t *testing.T) {
	w, p := newPair(t, true)
	other := w.start(3)
	w.connect(p.a, other, true, 0)
	p.a.SetCaps(capOn(p.b, other))
	s := newStream(p.a, p.b)
	s.send(100)
	newStream(p.a, other).send(100)
	w.pass(10 * ms)
	w.flow()
	p.a.RemoveTunnel(p.ab)
	w.pass(2 * ms)
	w.connect(p.a, p.b, true, 0)
	s.send(1)
	w.pass(time.Second)
	if w.flow(); s.received() == 0 || s.got[len(s.got)-1] != s.sent-1 {
		t.Errorf("the flow did not resume: %v", s.got)
	}
}

func TestACapDoesNotMixFragmentsForNebula(t *testing.T) {
	w, p := newPair(t, false)
	caps := capOn(p.b)
	caps[0].Rate = 10e9
	p.a.SetCaps(caps)
	var reads [][]byte
	for id := range uint32(80) {
		for _, b := range packettest.Fragments(newStream(p.a, p.b).packet(3000), id+1, 1200) {
			reads = append(reads, offloadtest.Plain(b))
		}
	}
	p.a.read(reads...)
	w.pass(time.Second)
	w.flow()
	expectUnmixed(t, p.b.packets(), len(reads))
}

func TestAFullCapDropsWholeDatagrams(t *testing.T) {
	w, p := newPair(t, true)
	p.a.SetCaps(capOn(p.b))
	s := newStream(p.a, p.b)
	const datagrams = 150
	for id := range uint32(datagrams) {
		for _, b := range packettest.Fragments(s.packet(3000), id+1, 1200) {
			p.a.read(offloadtest.Plain(b))
		}
	}
	for range 5 {
		w.settle()
	}
	got := p.b.packets()
	if expectUnmixed(t, got, len(got)/3*3); len(got) == 0 || len(got) == 3*datagrams {
		t.Errorf("%d fragments arrived, want some but not all", len(got))
	}
}

// expectFragmentsInOrder is for one flow's, whose IDs rise. Any may be missing.
func expectFragmentsInOrder(t *testing.T, got [][]byte) {
	t.Helper()
	var last []int
	for _, b := range got {
		var info packet.Info
		offset, _ := packet.IPv4Fragment(b)
		if err := packet.Parse(b, &info); err != nil {
			t.Fatal(err)
		}
		place := []int{int(info.FragID), offset}
		if slices.Compare(place, last) <= 0 {
			t.Fatalf("the fragment with ID and offset %v came after %v", place, last)
		}
		last = place
	}
	if last == nil {
		t.Error("no fragment was delivered")
	}
}

func TestNoFragmentOutlivesAFirstThatACapHasDropped(t *testing.T) {
	w, p := newPair(t, true)
	caps := capOn(p.b)
	caps[0].Rate = 2e6 // so that a datagram takes three turns
	p.a.SetCaps(caps)
	s := newStream(p.a, p.b)
	for id := range uint32(100) {
		p.a.read(datagramsOf(s, 1+id, 1)...)
		for range 5 {
			w.pass(10 * ms)
			w.flow()
		}
	}
	expectFragmentsInOrder(t, p.b.packets())
}

func TestCappedRelayKeepsOrderWhenTheOnwardHopIsRenewed(t *testing.T) {
	for _, oldEntryEnds := range []bool{false, true} {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		ar, ra := w.connect(a, r, false, 0).entries(1000)
		br, rb := w.connect(b, r, false, 0).entries(1001)
		ra.ForwardTo(rb)
		rb.ForwardTo(ra)
		w.handshake(a, b, false, ar.Path(), br.Path()).promote()
		r.SetCaps(capOn(b))
		s := newStream(a, b)
		overfill := func() {
			for range 5 {
				s.send(5)
				w.pass(ms)
				w.flow()
			}
		}
		overfill()

		_, renewed := w.connect(b, r, false, 0).entries(1002)
		if ra.ForwardTo(renewed); oldEntryEnds {
			r.RemoveRelay(rb)
		}
		overfill()
		for range 100 {
			w.pass(ms)
			w.flow()
		}
		s.expectLost(0)
	}
}

func cappedBehindRules(t *testing.T) (*world, *pair, *stream, *stream) {
	w, p := newPair(t, true, func(rules *config.Firewall, _ *plane.Config) { rules.Outbound = rules.Inbound })
	p.a.SetCaps(capOn(p.b))
	allowed, refused := newStream(p.a, p.b), newStream(p.a, p.b)
	refused.dst = netip.AddrPortFrom(p.b.v4, openPort+1)
	return w, p, allowed, refused
}

func TestRefusedPacketsTakeNoShareOfACap(t *testing.T) {
	w, p, allowed, refused := cappedBehindRules(t)
	for range 500 {
		allowed.send(1)
		refused.send(2)
		w.pass(1200 * time.Microsecond)
		w.flow()
	}
	w.pass(5 * ms)
	w.flow()
	allowed.expectLost(0)
	p.a.expectDrops(drops{plane.DropOutNoRule: uint64(refused.sent)})
}

func TestACapHoldsFlowsThatTakeAStandInGateway(t *testing.T) {
	s, _, standIn := awaitGateway(t)
	a, w := s.from, s.from.w
	w.passAheadOfTimers(2000 * ms)
	w.take()
	a.SetCaps(capOn(standIn.b))
	a.read(offloadtest.Super(s.packet(100), 0))
	w.pass(20 * ms)
	if sent := w.take(); len(sent) != 11 || len(sent[10].data) >= len(sent[9].data) {
		t.Errorf("%d datagrams left, want the ten that had waited and then a short one", len(sent))
	}
	const flows = 60
	for range flows {
		brief := newStream(a, s.to)
		brief.dst = s.dst
		brief.send(1)
	}
	w.pass(10 * ms)
	first := len(w.take())
	if w.pass(100 * ms); first > 16 || first+len(w.take()) != flows {
		t.Errorf("%d packets left in 10 ms, or some never did", first)
	}
}

func TestWhatWaitsInACapDoesNotLeaveWhileItsGateIsShut(t *testing.T) {
	w, p := newPair(t, false)
	p.a.SetCaps(capOn(p.b))
	s := newStream(p.a, p.b)
	s.send(30)
	w.pass(ms)
	w.flow()
	p.ab.Invalidate()
	s.send(5)
	if w.pass(time.Second); len(w.wire) > 0 || s.received() == 30 {
		t.Fatalf("%d datagrams left before the gate shut, and %d after", s.received(), len(w.wire))
	}
	w.connect(p.a, p.b, false, 0)
	w.settle()
	s.expectLost(0)
}

func TestWhatWaitsInACapIsHandedOver(t *testing.T) {
	w, p := newPair(t, true)
	p.a.SetCaps(capOn(p.b))
	s := newStream(p.a, p.b)
	s.send(200)
	waiting := p.a.Save(w.now).Waiting()
	w.flow()
	if len(waiting) != 1 {
		t.Fatal("nothing was handed over")
	}
	s.expectLost(len(waiting[0].Packets))
}
