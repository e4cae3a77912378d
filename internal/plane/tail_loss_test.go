package plane_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/config"
	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/wire"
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

// steady has a TCP flow from a send so much that its later packets leave no tail.
func (p *pair) steady(src, dst netip.AddrPort) {
	for range 256 {
		p.a.read(offloadtest.Super(tcp(src, dst, 0, nil), 0))
	}
	p.w.flow()
	p.b.packets()
}

// failOver has a resend every tail by port 1, and lets that arrive.
func (p *pair) failOver() {
	if p.ab.Laneway() {
		p.ab.Lanes().Base().Resend(p.b.via(1), 0, p.w.now)
	} else {
		p.ab.FailOver(p.b.via(1), false, 0, p.w.now)
	}
	p.w.pass(10 * ms)
	p.w.arrive(p.w.take(1)...)
	p.w.pass(gapWait)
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

// repeats returns the copies that a's base makes of its suspect tails, by port 1.
func (p *pair) repeats() (copies []datagram) {
	const timeout = 50 * ms
	for more := true; more; copies = append(copies, p.w.take(1)...) {
		p.w.pass(timeout / 2)
		more = p.ab.Lanes().Base().RepeatTail(p.b.via(1), timeout, p.w.now)
	}
	return copies
}

func TestAPingThatADeadPathTookComesOnceByAnother(t *testing.T) {
	w, p := newPair(t, true, func(rules *config.Firewall, _ *plane.Config) { rules.Inbound = []config.Rule{{}} })
	ping := packettest.Ping(p.a.v4, p.b.v4, 1, 1, make([]byte, 56))
	p.a.read(append(make([]byte, offload.HeaderLen), ping...))
	lost := w.take(0)
	p.ab.Lanes().Base().Copies(1).Send(p.b.via(1), w.now)
	w.arrive(w.take(1)...)
	if got := p.b.packets(); len(got) != 1 || !slices.Equal(got[0], ping) {
		t.Fatalf("%x came by the other path, want %x", got, ping)
	}
	if w.arrive(lost...); len(lost) == 0 || len(p.b.packets()) > 0 {
		t.Error("it came twice")
	}
}

func TestATailThatMayBeLostIsRepeatedWithBackOff(t *testing.T) {
	for name, c := range map[string]struct {
		play   func(*connection, *plane.Lane)
		copies int
	}{
		"a loss":                  {func(_ *connection, l *plane.Lane) { l.SuspectTails(0) }, 7},
		"no loss":                 {func(*connection, *plane.Lane) {}, 0},
		"a later loss":            {func(_ *connection, l *plane.Lane) { l.SuspectTails(l.Sent().Datagrams) }, 0},
		"a late report":           {func(c *connection, l *plane.Lane) { c.w.pass(time.Second); l.SuspectTails(0) }, 3},
		"a flow that sends again": {func(c *connection, l *plane.Lane) { l.SuspectTails(0); c.send(100) }, 0},
		"a lane that moves":       {func(c *connection, l *plane.Lane) { l.SuspectTails(0); l.Steer(c.b.via(5), 0) }, 7},
	} {
		w, p := newPair(t, true)
		flow := &connection{pair: p, port: 1}
		flow.send(100)
		c.play(flow, p.ab.Lanes().Base())
		w.take()
		copies := p.repeats()
		for range 50 { // long after it has said that no more are to come
			copies = append(copies, p.repeats()...)
		}
		if w.arrive(copies...); len(copies) != c.copies {
			t.Errorf("%s: %d copies, want %d", name, len(copies), c.copies)
		}
		if len(p.b.packets()) != min(c.copies, 1) {
			t.Errorf("%s: the tail was not delivered once", name)
		}
	}
}

func TestATailThatMayBeLostOutlastsManyNewFlows(t *testing.T) {
	w, p := newPair(t, true)
	(&connection{pair: p, port: 1}).send(100)
	w.take()
	p.ab.Lanes().Base().SuspectTails(0)
	for port := range uint16(50) {
		(&connection{pair: p, port: 2 + port}).send(100)
	}
	w.flow()
	w.arrive(p.repeats()...)
	if n := len(p.b.packets()); n != 51 {
		t.Errorf("%d packets of 51 were delivered", n)
	}
}

// answer has b acknowledge to one of a's ports.
func answer(c *connection, port uint16) {
	c.b.read(offloadtest.Super(tcp(portOf(c.b.v4, openPort), portOf(c.a.v4, port), 0, nil), 0))
	c.w.flow()
}

func TestOnlyAnUnansweredTailIsRepeatedTowardNebula(t *testing.T) {
	for name, c := range map[string]struct {
		play   func(*connection)
		copies int
	}{
		"no answer":                 {func(c *connection) { c.send(100) }, 3},
		"an answer":                 {func(c *connection) { c.send(100); c.w.flow(); answer(c, 1) }, 0},
		"another flow's answer":     {func(c *connection) { c.send(100); c.w.flow(); answer(c, 65) }, 3},
		"data after the answer":     {func(c *connection) { c.send(100); c.w.flow(); answer(c, 1); c.send(100) }, 3},
		"an acknowledgement":        {func(c *connection) { c.send(100); c.send(0) }, 0},
		"a flow that began with it": {func(c *connection) { c.send(0); c.send(100) }, 0},
		"the first retry":           {func(c *connection) { c.send(0); c.w.pass(200 * ms); c.send(100) }, 0},
		"a failover":                {func(c *connection) { c.send(100); c.failOver() }, 0},
	} {
		w, p := newPair(t, false)
		(&connection{pair: p, port: 65}).send(0)
		began := w.now
		c.play(&connection{pair: p, port: 1})
		w.take()
		if p.ab.Nebula().RepeatTail(began.Add(-ms), w.now); len(w.take()) > 0 {
			t.Errorf("%s: a tail was repeated too soon", name)
		}
		for range 5 {
			p.ab.Nebula().RepeatTail(w.now, w.now)
			w.pass(100 * ms)
		}
		if copies := len(w.take()); copies != c.copies {
			t.Errorf("%s: %d copies, want %d", name, copies, c.copies)
		}
	}
}

func TestRetryIsRepeatedWithinNebulasWindow(t *testing.T) {
	const window = 1024
	retry := func(c *connection) { c.seq -= 100; c.send(100) }
	for name, c := range map[string]struct {
		silence time.Duration
		play    func(*connection)
		copies  int
	}{
		"a retry":                 {400 * ms, retry, 7},
		"the first retry":         {200 * ms, retry, 0},
		"new data":                {400 * ms, func(c *connection) { c.send(100) }, 0},
		"an answered retry":       {400 * ms, func(c *connection) { retry(c); answer(c, 1) }, 0},
		"a flow that sends again": {400 * ms, func(c *connection) { retry(c); c.send(100) }, 0},
		"beside many new flows": {400 * ms, func(c *connection) {
			retry(c)
			for port := range uint16(40) {
				(&connection{pair: c.pair, port: 2 + port}).send(0)
			}
		}, 7},
	} {
		w, p := newPair(t, false)
		flow, busy := &connection{pair: p, port: 1, seq: 1<<32 - 50}, newStream(p.a, p.b)
		flow.send(100)
		w.pass(c.silence)
		c.play(flow)
		busy.sendPaced(2 * window)
		var highest uint64
		copies := 0
		for _, d := range w.take() {
			h, _ := wire.ParseHeader(d.data)
			if h.Counter+window <= highest {
				t.Errorf("%s: counter %d followed %d", name, h.Counter, highest)
			} else if h.Counter <= highest {
				copies++
			}
			highest = max(highest, h.Counter)
		}
		if copies != c.copies {
			t.Errorf("%s: %d copies, want %d", name, copies, c.copies)
		}
	}
}

func TestCopiesOfManyRetriesAddLittleToALightTunnel(t *testing.T) {
	w, p := newPair(t, false)
	for range 2 {
		w.pass(400 * ms)
		for port := range uint16(32) {
			(&connection{pair: p, port: 1 + port, seq: 1}).send(1000)
		}
	}
	w.take()
	light := newStream(p.a, p.b)
	for range 1024 {
		p.a.read(offloadtest.Super(light.packet(100), 0))
		w.pass(ms / 2)
	}
	data, copies := 0, 0
	for _, d := range w.take() {
		if len(d.data) > 1000 {
			copies += len(d.data)
		} else {
			data += len(d.data)
		}
	}
	if copies == 0 || copies > data/3 {
		t.Errorf("%d bytes of copies beside %d of data", copies, data)
	}
}

func TestRetryIsNotCopiedPastAFullCap(t *testing.T) {
	w, p := newPair(t, false)
	p.a.SetCaps(capOn(p.b))
	for range 2 {
		w.pass(400 * ms)
		(&connection{pair: p, port: 1, seq: 1}).send(500)
	}
	w.take()
	busy := newStream(p.a, p.b)
	for range 50 {
		busy.send(20)
		w.pass(10 * ms)
	}
	sent := w.take()
	if i := slices.IndexFunc(sent, func(d datagram) bool { return len(d.data) < 1000 }); i >= 0 || len(sent) < 256 {
		t.Errorf("the first copy is at %d of %d datagrams", i, len(sent))
	}
}

func TestFailoverResendsTheFirstRetry(t *testing.T) {
	for _, laneway := range []bool{false, true} {
		w, p := newPair(t, laneway)
		flow := &connection{pair: p, port: 1}
		for range 300 {
			flow.send(100)
		}
		w.flow()
		p.b.packets()
		w.pass(200 * ms)
		flow.send(100)
		w.take()
		p.failOver()
		if w.pass(time.Second); len(p.b.packets()) == 0 {
			t.Errorf("with laneway=%v, the retry was not sent again", laneway)
		}
	}
}

// TCP learns of a loss only from a whole segment. Its copy comes after another flow's datagrams, and may follow a move.
func TestLastSegmentArrivesWholeAndOnceAtAnyPathMTU(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w, p := newPair(t, true)
		const segment = 1000
		size, mtus := rapid.SampledFrom([]int{100, 1000, 1100, 2000, 4700, 30_000}).Draw(rt, "size"), rapid.IntRange(480, 1100)
		sent, last := noise(size), (size-1)/segment*segment
		send := func(port uint16) {
			p.a.read(offloadtest.Super(tcp(portOf(p.a.v4, port), portOf(p.b.v4, openPort), 0, sent), min(last, segment)))
		}
		p.ab.Lanes().SetMTU(mtus.Draw(rt, "first MTU"))
		send(1)
		w.arrive(slices.DeleteFunc(w.take(), func(datagram) bool { return rapid.Bool().Draw(rt, "lost") })...)
		p.ab.Lanes().Base().SuspectTails(0)
		mtu := mtus.Draw(rt, "later MTU")
		p.ab.Lanes().SetMTU(mtu)
		send(2)
		w.flow()
		for range rapid.IntRange(0, 2).Draw(rt, "moves") {
			p.ab.Lanes().Base().Steer(p.b.via(1), 0)
		}
		copies := slices.DeleteFunc(p.repeats(), func(d datagram) bool { return len(d.data) > mtu+wire.Overhead })
		for range rapid.IntRange(0, min(4, len(copies))).Draw(rt, "copies lost") {
			i := rapid.IntRange(0, len(copies)-1).Draw(rt, "which")
			copies = slices.Delete(copies, i, i+1)
		}
		w.arrive(copies...)
		w.pass(time.Second)
		reached, lastBytes := map[byte]int{}, map[byte]int{}
		for _, b := range p.b.packets() {
			payload, seq := offloadtest.Payload(b)
			port := b[21]
			if int(seq) < reached[port] || !bytes.HasPrefix(sent[seq:], payload) || !packettest.Valid(b) {
				rt.Fatalf("flow %d was given wrong bytes at %d", port, seq)
			}
			reached[port] = int(seq) + len(payload)
			lastBytes[port] += max(0, reached[port]-max(last, int(seq)))
		}
		if lastBytes[1] != size-last || lastBytes[2] != size-last {
			rt.Fatalf("of the last segment's %d bytes, the flows got %v", size-last, lastBytes)
		}
	})
}

func TestPathThatLetsShortSlicesPassTheirHeadsIsWaitedFor(t *testing.T) {
	w, p := newPair(t, true)
	p.ab.Lanes().SetMTU(900)
	p.steady(portOf(p.a.v4, 1), portOf(p.b.v4, openPort))
	for i := range uint32(10) {
		p.a.read(offloadtest.Super(tcp(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), 1000*i, noise(1000)), 0))
		d := w.take()
		w.arrive(d[1])
		w.pass(gapWait + ms)
		w.arrive(d[0])
	}
	p.b.expectDrops(drops{plane.DropLostHead: 1})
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
		p.ab.Lanes().Base().Resend(p.b.via(1), 0, w.now) // as if the sending thread had lost its core
	}})
	segment := packettest.TCP(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), packettest.Segment{Payload: make([]byte, 5000)})
	_, _, _ = out.Take(p.a.ingress, &queue{offloadtest.Super(segment, 1000)}, w.now)
	out.Flush(w.now)
	if early := len(w.take(1)); sends != 1 || early != 0 {
		t.Errorf("%d tails left ahead of %d sends", early, sends)
	}
	if p.ab.Lanes().Base().Resend(p.b.via(1), 0, w.now); len(w.take(1)) != 1 {
		t.Error("the tail was not kept")
	}
}

func TestLaneThatNeverHadAPathResendsNothing(t *testing.T) {
	w, p := newPair(t, true)
	l := must(p.ab.Lanes().OpenLane(plane.LaneSpec{Number: 1, LocalIndex: 77, RemoteIndex: 78}))
	p.a.read(offloadtest.Plain(tcp(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), 1, noise(100))))
	w.take()
	if l.Resend(p.b.via(1), 0, w.now); len(w.take()) != 0 {
		t.Error("it resent the base's tail")
	}
}
