package plane_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	expedited  = 46 << 2
	background = 8 << 2
)

func withTOS(p []byte, tos uint8) []byte {
	if p[0]>>4 == 6 {
		p[0], p[1] = 6<<4|tos>>4, tos<<4|p[1]&0x0f
		return p
	}
	p[1] = tos
	return packettest.Finish(p)
}

func (s *stream) sendAs(tos uint8, n int) {
	for range n {
		s.from.read(offloadtest.Super(withTOS(s.packet(1200), tos), 0))
	}
}

func inherit(_ *config.Firewall, c *plane.Config) { c.InheritDSCP = true }

func TestECNIsCarriedAsInRFC6040(t *testing.T) {
	// Figure 4, by inner and then outer field, in the order of their values. What only a faulty middlebox does changes nothing.
	delivered := [4][4]uint8{
		packet.NotECT: {packet.NotECT, packet.NotECT, packet.NotECT, packet.NotECT},
		packet.ECT1:   {packet.ECT1, packet.ECT1, packet.ECT1, packet.CE},
		packet.ECT0:   {packet.ECT0, packet.ECT0, packet.ECT0, packet.CE},
		packet.CE:     {packet.CE, packet.CE, packet.CE, packet.CE},
	}
	for name, c := range map[string]struct{ size, segment, mtu int }{
		"packet": {1000, 0, 0}, "joined": {5000, 1000, 0}, "slices": {30000, 1000, 0}, "pieces": {1200, 0, 600},
	} {
		for i := range uint8(32) {
			inner, outer, v6 := i&3, i>>2&3, i >= 16
			w, p := newPair(t, true)
			p.ab.Lanes().SetMTU(c.mtu)
			from, to := p.a.v4, p.b.v4
			if v6 {
				from, to = p.a.v6, p.b.v6
			}
			if b := withTOS(tcp(portOf(from, 1), portOf(to, openPort), 1, noise(c.size)), background|inner); name == "pieces" {
				p.a.read(offloadtest.Plain(b)) // its checksum keeps it from being sliced
			} else {
				p.a.read(offloadtest.Super(b, c.segment))
			}
			sent := w.take()
			// A router changes the second datagram alone, or the only one.
			changed := &sent[min(1, len(sent)-1)]
			if slices.ContainsFunc(sent, func(d datagram) bool { return d.tos != inner }) {
				t.Fatalf("%s: ECN %d did not go out as it came, with no DSCP", name, inner)
			}
			if changed.tos = outer; c.mtu != 0 && outer != packet.CE {
				sent[0].tos, sent[2].tos = outer, outer
			}
			w.arrive(sent...)

			got, want := map[uint8]int{}, delivered[inner][outer]
			for _, b := range p.b.packets() {
				payload, _ := offloadtest.Payload(b)
				if got[packet.ECN(b)] += len(payload); !packettest.Valid(b) || packet.TOS(b)&^packet.CE != background {
					t.Fatalf("%s: %d in %d came out damaged", name, inner, outer)
				}
			}
			share, marks := c.size, uint16(0)
			if c.segment != 0 {
				share = len(changed.data) - wire.Overhead
				if name == "joined" {
					share = c.segment
				}
			}
			if want != inner && (got[inner] != c.size-share || got[want] != share) || want == inner && got[inner] != c.size {
				t.Errorf("%s: %d in %d gave these bytes by field: %v", name, inner, outer, got)
			}
			if want != inner {
				marks = 1
			}
			if report, _ := p.ba.Lanes().Base().Received(); report.Marked != marks {
				t.Errorf("%s: %d in %d counted %d marks, and drops of %v", name, inner, outer, report.Marked, p.b.Stats().Drops)
			}
		}
	}
}

func TestOnlyAFixedDSCPGoesToNebulaOrARelay(t *testing.T) {
	for want, edit := range map[uint8]func(*config.Firewall, *plane.Config){
		0:          inherit,
		background: func(_ *config.Firewall, c *plane.Config) { c.DSCP = background >> 2 },
	} {
		w := newWorld(t)
		a, b, nebula := w.start(1, edit), w.start(2), w.start(3)
		w.connect(a, nebula, false, 0)
		toB, toA := w.relay(a, w.start(4), b)
		p := w.handshake(a, b, true, toB, toA)
		w.flow()
		p.promote()
		for _, to := range []*host{b, nebula} {
			newStream(a, to).sendAs(expedited|packet.ECT0, 1)
			if sent := w.take(); len(sent) != 1 || sent[0].tos != want {
				t.Errorf("sent %+v, want TOS %#x", sent, want)
			}
		}
	}
}

func TestClassesHaveTheirOwnSequences(t *testing.T) {
	w, p := newPair(t, true, inherit)
	var streams []*stream
	for class := range uint8(wire.LegClasses + 2) {
		streams = append(streams, newStream(p.a, p.b))
		streams[class].sendAs(class<<2, 3)
	}
	sent, classOf := w.take(), map[uint16]uint8{}
	for _, d := range sent {
		leg := must(wire.ParseHeader(d.data)).Reserved
		if tos, seen := classOf[leg]; seen && tos != d.tos {
			t.Fatalf("leg %d carries TOS %#x and %#x", leg, tos, d.tos)
		}
		classOf[leg] = d.tos
	}
	if len(classOf) != wire.LegClasses {
		t.Errorf("the legs have these classes: %v", classOf)
	}
	slices.SortStableFunc(sent, func(a, b datagram) int { return int(b.tos) - int(a.tos) })
	w.arrive(sent...)
	w.arrive(sent...)
	p.b.expectDrops(drops{plane.DropReplay: uint64(len(sent))})
	report, _ := p.ba.Lanes().Base().Received()
	if out := p.ab.Lanes().Base().Sent(); len(p.b.packets()) != 3*len(streams) || report.Leg != out.Leg || uint64(report.Reached) != out.Datagrams || report.Count != report.Reached {
		t.Errorf("sent %+v, and the peer reports %+v", out, report)
	}
}

func TestAFlowKeepsItsOrderWhenItsClassChanges(t *testing.T) {
	w, p := newPair(t, true, inherit)
	s := newStream(p.a, p.b)
	s.sendAs(background, 5)
	w.pass(10 * ms)
	s.sendAs(expedited, 5)
	p.ab.Lanes().SendControl(p.b.via(0), []byte{0}, w.now)
	sent := w.take()
	if probe := sent[len(sent)-1]; probe.tos != expedited {
		t.Errorf("a probe has TOS %#x, where its lane's data has %#x", probe.tos, expedited)
	}
	slices.SortStableFunc(sent, func(a, b datagram) int { return int(b.tos) - int(a.tos) })
	w.arrive(sent...)
	s.expectLost(0)

	p.ab.Lanes().Base().Steer(p.b.via(1), 10*ms)
	s.sendAs(expedited, 5)
	moved := w.take(1)
	if len(moved) != 5 || moved[0].tos != expedited {
		t.Fatalf("after its lane moved, the flow sent %+v on the new path", moved)
	}
	w.arrive(moved...)
	w.flow()
	s.expectLost(0)
}

// capRate lets about one of a stream's datagrams pass each millisecond.
const capRate = 10e6

func capOn(hosts ...*host) []config.RateCap {
	c := config.RateCap{Rate: capRate}
	for _, h := range hosts {
		c.Ranges = append(c.Ranges, netip.PrefixFrom(h.underlay.Addr(), 32))
	}
	return []config.RateCap{c}
}

func TestACapIsSharedByPeersAndThenByFlows(t *testing.T) {
	w := newWorld(t)
	a, b, nebula, free := w.start(1), w.start(2), w.start(3), w.start(4)
	w.connect(a, b, true, 0)
	w.connect(a, nebula, false, 0)
	w.connect(a, free, true, 0)
	a.SetCaps(capOn(b, nebula))
	greedy, modest, toNebula, toFree, light := newStream(a, b), newStream(a, b), newStream(a, nebula), newStream(a, free), newStream(a, b)
	bytesSent := 0
	for i := range 1000 {
		greedy.send(5)
		modest.send(1)
		toNebula.send(1)
		toFree.send(2)
		if i%50 == 0 {
			light.send(1)
		}
		w.pass(ms)
		sent := w.take()
		for _, d := range sent {
			if d.to != free {
				bytesSent += len(d.data) + packet.UDPHeaderLen + packet.IPv4HeaderLen
			}
		}
		w.arrive(sent...)
		writes := b.writes
		for _, s := range []*stream{greedy, modest, light} {
			b.writes = writes
			s.received()
		}
		if i%50 == 3 {
			light.expectLost(0)
		}
	}
	toFree.expectLost(0)
	near := func(a, b, percent int) bool { return 100*max(a-b, b-a) < percent*b }
	if !near(8*bytesSent, capRate, 1) || !near(greedy.received(), modest.received(), 2) ||
		!near(toNebula.received(), greedy.received()+modest.received()+light.received(), 2) {
		t.Errorf("%d bits passed: %d and %d packets to one peer, and %d to the other", 8*bytesSent, greedy.received(), modest.received(), toNebula.received())
	}
}

func TestACapCutsSuperPacketsAndMarksWhatItCan(t *testing.T) {
	w, p := newPair(t, true)
	p.a.SetCaps(capOn(p.b))
	payload := noise(6 * 60000)
	for i := 0; i < len(payload); i += 60000 {
		whole := tcp(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), uint32(i), payload[i:i+60000])
		p.a.read(offloadtest.Super(withTOS(whole, packet.ECT0), 1200))
	}
	if w.pass(10 * ms); len(w.wire) > 16 {
		t.Errorf("%d datagrams left in 10 ms", len(w.wire))
	}
	w.pass(time.Second)
	w.flow()
	var got []byte
	marks := 0
	for _, b := range p.b.packets() {
		part, _ := offloadtest.Payload(b)
		if got = append(got, part...); packet.ECN(b) == packet.CE && packettest.Valid(b) {
			marks++
		}
	}
	if report, _ := p.ba.Lanes().Base().Received(); !bytes.Equal(got, payload) || marks == 0 || report.Marked != 0 {
		t.Errorf("%d of %d bytes came, with %d marks, of which the path is blamed for %d", len(got), len(payload), marks, report.Marked)
	}
}

func TestOrderHoldsWhenACapIsLifted(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	for range 2 { // the same cap again keeps its queue
		p.a.SetCaps(capOn(p.b))
		s.send(10)
	}
	p.a.SetCaps(nil)
	s.send(1)
	w.pass(50 * ms)
	s.send(10)
	w.flow()
	s.expectLost(0)
	p.a.expectDrops(drops{})
}

func TestACapHoldsWhatARelayPassesOn(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	toB, toA := w.relay(a, r, b)
	w.handshake(a, b, false, toB, toA).promote()
	r.SetCaps(capOn(b))
	s := newStream(a, b)
	s.send(40)
	w.flow()
	w.pass(10 * ms)
	if w.flow(); s.received() < 10 || s.received() > 16 {
		t.Errorf("%d packets passed in 10 ms", s.received())
	}
	w.pass(50 * ms)
	w.flow()
	s.expectLost(0)
}

func TestMarksOnEverythingAreNotPassedOn(t *testing.T) {
	t.Run("by a path that marks control messages too", func(t *testing.T) { marksAreBelievedFor(t, packet.CE, wire.MaxMarking) })
	t.Run("by what may be a queue", func(t *testing.T) { marksAreBelievedFor(t, packet.NotECT, 30*time.Second) })
}

func marksAreBelievedFor(t *testing.T, control uint8, limit time.Duration) {
	w, p := newPair(t, true)
	p.ab.Lanes().SendControl(p.ab.Path(), []byte{0}, w.now)
	message := w.take()
	message[0].tos = control
	w.arrive(message...)
	for i, step := range []struct {
		after              time.Duration
		inner, outer, want uint8
	}{
		{0, packet.ECT0, packet.CE, packet.CE},
		{limit / 2, packet.ECT0, packet.CE, packet.CE},
		{limit / 2, packet.ECT0, packet.CE, packet.ECT0},
		{0, packet.ECT0, packet.ECT0, packet.ECT0},
		{0, packet.ECT0, packet.CE, packet.CE},
		{0, packet.NotECT, packet.CE, packet.NotECT},
		{0, packet.ECT0, packet.CE, packet.ECT0},
	} {
		w.now = w.now.Add(step.after)
		p.a.read(offloadtest.Super(withTOS(tcp(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), 1, noise(100)), step.inner), 0))
		sent := w.take()
		sent[0].tos = step.outer
		w.arrive(sent...)
		if got := p.b.packets(); len(got) != 1 || packet.ECN(got[0]) != step.want {
			t.Errorf("step %d: got %x", i, got)
		}
	}
}
