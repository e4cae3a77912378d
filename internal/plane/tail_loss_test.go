package plane_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// connection is the sending half of a TCP flow from a to b.
type connection struct {
	*pair
	port uint16
	seq  uint32
}

func (c *connection) send(size int) {
	src, dst := netip.AddrPortFrom(c.a.v4, c.port), netip.AddrPortFrom(c.b.v4, openPort)
	segment := 0
	if size > 1000 {
		segment = 1000
	}
	c.a.read(offloadtest.Super(packettest.TCP(src, dst, packettest.Segment{Seq: c.seq, Payload: make([]byte, size)}), segment))
	c.seq += uint32(size)
	c.w.pass(10 * ms)
}

// failOver has a resend every tail by port 1, and lets that arrive.
func (p *pair) failOver() {
	if p.ab.Laneway() {
		p.ab.Base().Resend(p.b.via(1), 0, p.w.now)
	} else {
		p.ab.FailOver(p.b.via(1), false, 0, p.w.now)
	}
	p.w.pass(10 * ms)
	p.w.arrive(p.w.take(1)...)
}

func TestFailoverResendsOnlyTheEndOfEachPostIdleFlow(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w, p := newPair(t, rapid.Bool().Draw(rt, "laneway"))
		flows := []*connection{{pair: p, port: 1}, {pair: p, port: 2}, {pair: p, port: 3}}
		lost, last := map[uint16]bool{}, map[uint16]uint32{}
		sends := rapid.IntRange(1, 12).Draw(rt, "sends")
		dies := rapid.IntRange(0, sends).Draw(rt, "dies")
		for i := range sends {
			c := flows[rapid.IntRange(0, 2).Draw(rt, "flow")]
			last[c.port], lost[c.port] = c.seq, i >= dies
			if c.send(rapid.SampledFrom([]int{1, 1000, 2500, 30_000}).Draw(rt, "size")); i < dies {
				w.flow()
			}
		}
		newStream(p.a, p.b).send(1) // UDP has no timeout to save
		w.take()
		p.b.packets()

		p.failOver()
		for _, packet := range p.b.packets() {
			port := uint16(packet[20])<<8 | uint16(packet[21])
			if _, seq := offloadtest.Payload(packet); !lost[port] || seq < last[port] || !packettest.Valid(packet) {
				rt.Fatalf("flow %d was given sequence number %d", port, seq)
			}
			delete(lost, port)
		}
		if i := slices.IndexFunc(flows, func(c *connection) bool { return lost[c.port] }); i >= 0 {
			rt.Fatalf("flow %d got nothing", flows[i].port)
		}
		if p.failOver(); len(p.b.packets()) > 0 {
			rt.Fatal("a tail was delivered twice")
		}
	})
}

func TestATailThatMetALossIsRepeatedAFewTimes(t *testing.T) {
	const timeout = 50 * ms
	for name, c := range map[string]struct {
		dropped, answered bool
		copies            int
	}{"a loss": {true, false, 3}, "no loss": {false, false, 0}, "a flow that sends again": {true, true, 0}} {
		w, p := newPair(t, true)
		flow := &connection{pair: p, port: 1}
		flow.send(100)
		if p.ab.Base().RepeatTail(c.dropped, timeout, w.now); c.answered {
			flow.send(100)
		}
		w.take()
		var copies []datagram
		for range 50 {
			w.pass(timeout / 2)
			p.ab.Base().RepeatTail(false, timeout, w.now)
			copies = append(copies, w.take()...)
		}
		if w.arrive(copies...); len(copies) != c.copies || len(p.b.packets()) != min(c.copies, 1) {
			t.Errorf("%s: %d copies, want %d and at most one delivered", name, len(copies), c.copies)
		}
	}
}

func TestSteadyAndOldFlowsHaveNoTail(t *testing.T) {
	for name, play := range map[string]func(*connection){
		"steady": func(c *connection) {
			for range 300 {
				c.send(100)
			}
		},
		"old": func(c *connection) { c.send(100); c.w.pass(3 * time.Second) },
	} {
		w, p := newPair(t, false)
		play(&connection{pair: p, port: 1})
		w.take()
		if p.failOver(); len(p.b.packets()) > 0 {
			t.Errorf("%s: a packet was sent again", name)
		}
	}
}

func TestResendCannotPassADatagramThatIsStillBeingSent(t *testing.T) {
	w, p := newPair(t, true)
	sends := 0
	out := p.a.NewOutbound(funcIO{send: func(int, []plane.GSOBatch) {
		sends++
		p.ab.Base().Resend(p.b.via(1), 0, w.now) // as if the sending thread had lost its core
	}})
	segment := packettest.TCP(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), packettest.Segment{Payload: make([]byte, 5000)})
	_, _, _ = out.Take(p.a.ingress, &queue{offloadtest.Super(segment, 1000)}, w.now)
	out.Flush(w.now)
	if early := len(w.take(1)); sends != 1 || early != 0 {
		t.Errorf("%d tails left ahead of %d sends", early, sends)
	}
	if p.ab.Base().Resend(p.b.via(1), 0, w.now); len(w.take(1)) != 1 {
		t.Error("the tail was not kept")
	}
}
