package plane_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

func TestOnlyTheLatestUpdateOfALongShutWindowWaitsForItsPeer(t *testing.T) {
	type ack struct {
		seq, number uint32
		window      uint16
	}
	for name, c := range map[string]struct {
		shutFor time.Duration
		acks    []ack
		waiting int
	}{
		"one update":            {time.Minute, []ack{{5, 7, 10}}, 1},
		"three":                 {time.Minute, []ack{{5, 7, 10}, {5, 7, 20}, {5, 7, 40}}, 1},
		"keepalives follow":     {time.Minute, []ack{{5, 7, 10}, {4, 7, 20}, {4, 7, 30}}, 3},
		"data has come":         {time.Minute, []ack{{5, 7, 10}, {5, 8, 20}}, 0},
		"it shuts again":        {time.Minute, []ack{{5, 7, 10}, {5, 7, 0}}, 0},
		"it was shut for a bit": {500 * ms, []ack{{5, 7, 10}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true)
			var want, got []uint16
			send := func(a ack) {
				segment := packettest.Segment{Seq: a.seq, Ack: a.number, Window: a.window, Flags: packet.ACK}
				p.a.read(offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, 1), netip.AddrPortFrom(p.b.v4, openPort), segment), 0))
				want = append(want, a.window)
			}
			expect := func(want []uint16) {
				t.Helper()
				w.pass(time.Second)
				w.flow()
				for _, b := range p.b.packets() {
					got = append(got, binary.BigEndian.Uint16(b[packet.IPv4HeaderLen+14:]))
				}
				if !slices.Equal(got, want) {
					t.Fatalf("the peer has had the windows %v, want %v", got, want)
				}
			}
			send(ack{5, 7, 0})
			w.pass(c.shutFor)
			for _, a := range c.acks {
				send(a)
			}
			if c.waiting > 0 {
				expect(want[:len(want)-c.waiting])
				newStream(p.b, p.a).send(1)
				w.flow()
			}
			expect(want)
		})
	}
}

// holdUpdate has a window open that was long shut. It returns a count of the tests that have been asked for.
func holdUpdate(w *world, p *pair) (tests func() int) {
	for _, window := range []uint16{0, 10} {
		w.pass(time.Minute)
		w.flow()
		p.b.packets()
		segment := packettest.Segment{Seq: 5, Ack: 7, Window: window, Flags: packet.ACK}
		p.a.read(offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, 1), netip.AddrPortFrom(p.b.v4, openPort), segment), 0))
	}
	return func() int {
		return len(slices.DeleteFunc(slices.Clone(p.a.events), func(e plane.Event) bool { return e.Kind != plane.EventUnheard }))
	}
}

func TestAWaitingUpdateAndTheTestsOfItsTunnel(t *testing.T) {
	hear := func(w *world, p *pair) { newStream(p.b, p.a).send(1); w.flow() }
	answer := func(p *pair) { p.ab.SetSuspect(true); p.ab.SetSuspect(false) }
	for name, c := range map[string]struct {
		then           func(*world, *pair)
		after          time.Duration
		tests, updates int
	}{
		"a busy peer is not tested":         {hear, 5 * ms, 0, 1},
		"a silent one is, once":             {func(*world, *pair) {}, 50 * ms, 1, 0},
		"an answer that was too early":      {func(_ *world, p *pair) { answer(p) }, 50 * ms, 2, 0},
		"the next update's test has begun":  {func(w *world, p *pair) { hear(w, p); answer(p); p.ab.SetSuspect(true) }, 50 * ms, 1, 1},
		"heard, but its test is unanswered": {func(w *world, p *pair) { hear(w, p); p.ab.SetSuspect(true) }, 50 * ms, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true)
			tests := holdUpdate(w, p)
			w.pass(c.after)
			c.then(w, p)
			w.pass(time.Second)
			w.flow()
			if updates := len(p.b.packets()); tests() != c.tests || updates != c.updates {
				t.Errorf("%d tests and %d updates, want %d and %d", tests(), updates, c.tests, c.updates)
			}
		})
	}
}

// What a Rejoiner has read ahead would otherwise stay with its thread, while others read on.
func TestAReleasedUpdateDoesNotEndABatchThatHasReadAhead(t *testing.T) {
	for before := 250; before < 256; before++ { // about a batch
		w, p := newPair(t, true)
		holdUpdate(w, p)
		read := func(port uint16, size int) []byte {
			segment := packettest.Segment{Seq: 5, Ack: 7, Window: 10, Flags: packet.ACK, Payload: make([]byte, size)}
			return offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, port), netip.AddrPortFrom(p.b.v4, openPort), segment), 1000)
		}
		q := queue(append(slices.Repeat([][]byte{read(2, 1)}, before), read(1, 2000), read(3, 1)))
		for len(q) > 0 {
			var thread offload.Rejoiner
			thread.Begin(&q, p.a.out)
			_, _, _ = p.a.out.Take(p.a.ingress, &thread, w.now) // this queue never fails
			p.a.out.Flush(w.now)
		}
		w.flow()
		if got, want := len(p.b.packets()), before+4; got != want {
			t.Errorf("after %d reads, the peer has %d packets of %d", before, got, want)
		}
	}
}
