package plane_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// datagramsOf returns the fragments of n datagrams of 32 kB, as reads, with IDs from first on.
func datagramsOf(s *stream, first, n uint32) (reads queue) {
	for id := range n {
		for _, b := range packettest.Fragments(s.packet(32000), first+id, 1200) {
			reads = append(reads, offloadtest.Plain(b))
		}
	}
	return reads
}

// expectUnmixed fails unless want fragments were delivered, with each datagram's in order and none between them.
func expectUnmixed(t *testing.T, got [][]byte, want int) {
	t.Helper()
	var id uint32
	next := 0
	for i, b := range got {
		var info packet.Info
		offset, more := packet.IPv4Fragment(b)
		if packet.Parse(b, &info) != nil || offset != next || offset != 0 && info.FragID != id {
			t.Fatalf("fragment %d, at %d of datagram %d, came where %d of datagram %d was due", i, offset, info.FragID, next, id)
		}
		if id, next = info.FragID, offset+len(b)-info.L4; !more {
			next = 0
		}
	}
	if len(got) != want {
		t.Errorf("%d of %d fragments were delivered", len(got), want)
	}
}

// Linux drops a datagram if too many of another's fragments come between two of its own.
func TestLanesDoNotMixTheFragmentsOfTwoFlows(t *testing.T) {
	w, p := newPair(t, true)
	p.openLane()
	p.openLane()
	var onLane [2][]datagram
	for i := range onLane {
		s := newStream(p.a, p.b)
		p.use(i + 1)
		s.send(burst)
		w.flow()
		p.a.read(datagramsOf(s, uint32(100*i+1), 8)...)
		onLane[i] = w.take(i + 1)
	}
	p.b.packets()
	random := rand.New(rand.NewPCG(1, 2))
	for len(onLane[0])+len(onLane[1]) > 0 {
		lane := &onLane[random.IntN(2)]
		n := min(len(*lane), 1+random.IntN(40))
		w.arrive((*lane)[:n]...)
		*lane = (*lane)[n:]
	}
	expectUnmixed(t, p.b.packets(), 2*8*27)
}

// A batch may be full in the middle of a datagram, or its queue may be read faster than the kernel fills it.
func TestBatchesForNebulaDoNotMixTheFragmentsOfTwoQueues(t *testing.T) {
	for _, atOnce := range []int{1000, 10} {
		batchesOfTwoQueues(t, atOnce)
	}
}

func batchesOfTwoQueues(t *testing.T, atOnce int) {
	w, p := newPair(t, false)
	queues := []queue{datagramsOf(newStream(p.a, p.b), 1, 20), datagramsOf(newStream(p.a, p.b), 101, 20)}
	ingresses := []*plane.Ingress{p.a.ingress, p.a.NewIngress()}
	for i := 0; len(queues[0])+len(queues[1]) > 0; i = 1 - i {
		ready := queues[i][:min(atOnce, len(queues[i]))]
		n, _, _ := p.a.out.Take(ingresses[i], &ready, w.now)
		p.a.out.Flush(w.now)
		queues[i] = queues[i][n:]
		w.pass(2 * ms)
	}
	w.pass(time.Minute)
	w.flow()
	expectUnmixed(t, p.b.packets(), 2*20*27)
}

// The rest may have taken another gateway.
func TestFragmentsDoNotWaitLongForOneThatNeverComes(t *testing.T) {
	for name, then := range map[string]func(*world, *stream) int{
		"time passes":      func(w *world, _ *stream) int { w.pass(100 * ms); return 0 },
		"the flow goes on": func(w *world, s *stream) int { s.send(1); w.flow(); return 1 },
		"an upgrade":       func(w *world, s *stream) int { s.to.Flush(w.now); return 0 },
	} {
		w, p := newPair(t, true)
		s := newStream(p.a, p.b)
		sent := packettest.Fragments(s.packet(3000), 1, 1200)[:2]
		p.a.read(offloadtest.Plain(sent[0]), offloadtest.Plain(sent[1]))
		w.pass(20 * ms)
		w.flow()
		more := then(w, s)
		if got := p.b.packets(); len(got) != 2+more || !slices.EqualFunc(got[:2], sent, slices.Equal) || p.b.Stats().HeldBytes != 0 {
			t.Errorf("%s: %d packets came out, or not in order, and %d bytes are held", name, len(got), p.b.Stats().HeldBytes)
		}
	}
}

// The device steers a fragment that is ahead of its first by an ID that may be stale, and so to any queue.
func TestFragmentsThatEnterLastFirstAllArrive(t *testing.T) {
	w, p := newPair(t, true)
	s, random := newStream(p.a, p.b), rand.New(rand.NewPCG(3, 4))
	ingresses := []*plane.Ingress{p.a.ingress, p.a.NewIngress(), p.a.NewIngress()}
	for range 300 {
		parts := packettest.Fragments(s.packet(2000), 1+random.Uint32N(50), 1200)
		p.a.ingress = ingresses[random.IntN(len(ingresses))]
		p.a.read(offloadtest.Plain(parts[1]))
		p.a.ingress = ingresses[0]
		p.a.read(offloadtest.Plain(parts[0]))
		w.pass(20 * ms)
		w.flow()
	}
	w.pass(time.Second)
	if got := len(p.b.packets()); got != 600 {
		t.Errorf("%d of 600 fragments were delivered", got)
	}
	p.b.expectDrops(drops{})
}

func TestAFragmentWhoseFirstWasLostDoesNotPassItsFlow(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	p.a.read(datagramsOf(s, 1, 2)...)
	sent := w.take()
	w.arrive(slices.Delete(sent, 26, 28)...) // the last of one datagram, and the first of the next
	w.pass(time.Second)
	expectUnmixed(t, p.b.packets(), 26)
	p.b.expectDrops(drops{plane.DropLostHead: 26})

	for _, b := range slices.Backward(packettest.Fragments(s.packet(2000), 3, 1200)) {
		p.a.read(offloadtest.Plain(b))
	}
	w.pass(20 * ms)
	w.flow()
	if got := len(p.b.packets()); got != 2 {
		t.Errorf("after the loss, %d of 2 fragments that entered last first were delivered", got)
	}
}

func TestAPathThatSwapsFragmentsLosesOnlyItsFirstDatagram(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	for id := range uint32(10) {
		p.b.packets()
		p.a.read(datagramsOf(s, 1+id, 1)...)
		sent := w.take()
		w.arrive(sent[1:]...)
		w.pass(5 * ms)
		w.arrive(sent[0])
		w.pass(200 * ms)
		if id > 0 {
			expectUnmixed(t, p.b.packets(), 27)
		}
	}
}

// strayFragment sends a datagram in two fragments, loses the first, and returns the second.
func strayFragment(s *stream) datagram {
	for _, b := range packettest.Fragments(s.packet(2000), 1, 1200) {
		s.from.read(offloadtest.Plain(b))
	}
	return s.from.w.take()[1]
}

func TestANebulasLateFragmentIsDroppedThoughItsFirstIsUnknown(t *testing.T) {
	for _, way := range []string{"by another path", "on a replaced tunnel", "on a path that reorders"} {
		w, p := newPair(t, false)
		s := newStream(p.a, p.b)
		s.five()
		overtaken := s.fiveDelayed()
		straggler := strayFragment(s)
		if way == "on a replaced tunnel" {
			w.connect(p.a, p.b, false, 0)
		}
		s.five()
		w.pass(20 * ms)
		s.expectLost(6)
		switch way {
		case "by another path":
			w.arriveBy(1, straggler)
		case "on a path that reorders":
			w.arrive(append(overtaken, straggler)...)
		default:
			w.arrive(straggler)
		}
		if w.pass(2 * time.Second); len(p.b.packets()) > 0 {
			t.Errorf("%s, it was delivered behind later packets", way)
		}
	}
}

func TestNothingFollowsANebulasFragmentThatHasPassedIt(t *testing.T) {
	for name, replaced := range map[string]bool{"by another path": false, "on a new tunnel": true} {
		w, p := newPair(t, false)
		s := newStream(p.a, p.b)
		s.five()
		stragglers := s.fiveDelayed()
		if replaced {
			w.connect(p.a, p.b, false, 0)
			newStream(p.a, p.b).five()
		}
		for _, b := range packettest.Fragments(s.packet(2000), 1, 1200) {
			p.a.read(offloadtest.Plain(b))
		}
		w.pass(20 * ms)
		sent := w.take()
		p.b.packets()
		w.arrive(sent[1])
		w.pass(20 * ms)
		port := 1
		if replaced {
			port = 0
		}
		w.arriveBy(port, stragglers...)
		w.arriveBy(1, sent[0])
		w.pass(2 * time.Second)
		if n := len(p.b.packets()); n != 1 {
			t.Errorf("%s, %d packets were delivered, want only the fragment", name, n)
		}
	}
}

func TestAFragmentThatAnotherOfNebulasThreadsPassesIsDelivered(t *testing.T) {
	w, p := newPair(t, false)
	passed := strayFragment(newStream(p.a, p.b))
	other := newStream(p.a, p.b)
	other.five()
	w.pass(20 * ms)
	other.expectLost(0)
	w.arrive(passed)
	if got := len(p.b.packets()); got != 1 {
		t.Errorf("%d packets were delivered, want the fragment", got)
	}
}

// On the wire this cannot be told from the test above.
func TestAPathsFirstReorderingDeliversNoFragmentLate(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.five()
	straggler := strayFragment(s)
	s.five()
	w.pass(20 * ms)
	s.expectLost(1)
	w.arrive(straggler)
	var err error
	if len(p.b.packets()) > 0 {
		err = errors.New("it was delivered behind later packets")
	}
	knownbug.Always(t, "nebulas-threads-lose-fragments", err)
}
