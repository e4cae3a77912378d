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
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/route"
)

// awaitGateway returns a flow with ten packets that wait for its own gateway. The other has been called, and has answered.
func awaitGateway(t *testing.T) (s *stream, own *host, standIn *pair) {
	s, b, c := behindTwoGateways(t)
	a, w := s.from, s.from.w
	for calls := 1; calls <= 2; calls++ {
		if s.send(5); len(a.events) != calls || a.events[calls-1].Kind != plane.EventWanted {
			t.Fatalf("events are %+v, want %d calls", a.events, calls)
		}
		w.pass(200 * ms)
	}
	if a.events[0].Addr == a.events[1].Addr {
		t.Error("one gateway was called twice")
	}
	own, s.to = c, b
	if a.events[1].Addr == c.v4 {
		own, s.to = b, c
	}
	return s, own, w.connect(a, s.to, true, 0)
}

// behindTwoGateways returns a flow whose host has no tunnel yet.
func behindTwoGateways(t *testing.T) (s *stream, b, c *host) {
	w := newWorld(t)
	b, c = w.start(2), w.start(3)
	for _, h := range []*host{b, c} {
		spec := pkitest.Host{Name: h.v4.String(), Networks: []string{h.v4.String() + "/24"}, UnsafeNetworks: []string{"10.50.0.0/24"}}
		id, rules := ca.Identity(spec), config.Default().Firewall
		h.peer, rules.Inbound, rules.Outbound = ca.Peer(spec), []config.Rule{{}}, []config.Rule{{AnyLocal: true}}
		if err := h.filter.Reload(rules, id.Newest(), id.CAs()); err != nil {
			t.Fatal(err)
		}
	}
	a := w.start(1, func(_ *config.Firewall, cfg *plane.Config) {
		via := []config.Gateway{{Addr: b.v4, Weight: 1}, {Addr: c.v4, Weight: 1}}
		cfg.Routes = route.New(cfg.Networks, config.Tun{UnsafeRoutes: []config.UnsafeRoute{{Prefix: netip.MustParsePrefix("10.50.0.0/24"), Via: via}}}, nil)
	})
	s = newStream(a, b)
	s.dst = netip.MustParseAddrPort("10.50.0.7:80")
	return s, b, c
}

func TestOtherGatewaysAreCalledWhenAFlowsOwnDoesNotAnswer(t *testing.T) {
	s, _, _ := awaitGateway(t)
	for _, waiting := range []int{15, 0} {
		if s.send(5); s.from.Stats().WaitingPackets != waiting {
			t.Errorf("%d packets wait, want %d", s.from.Stats().WaitingPackets, waiting)
		}
		s.from.w.pass(2000 * ms)
	}
}

func TestWhatAFlowHasWaitingGoesFirstByTheStandIn(t *testing.T) {
	s, own, _ := awaitGateway(t)
	a, w := s.from, s.from.w
	toGateway := newStream(a, own)
	toGateway.send(3)
	w.passAheadOfTimers(2000 * ms)
	w.take()
	a.read(offloadtest.Super(s.packet(100), 0))
	if sent := w.take(); len(sent) != 11 || len(sent[10].data) >= len(sent[9].data) {
		t.Errorf("%d datagrams left, want ten long ones and then a short one", len(sent))
	}
	w.connect(a, own, true, 0)
	w.flow()
	toGateway.expectLost(0)
}

// Gateways that masquerade reset a connection that moves.
func TestConnectionStaysWithTheGatewayThatItBeganBehind(t *testing.T) {
	for _, answer := range []uint8{packet.SYN | packet.ACK, packet.RST | packet.ACK, 0} {
		s, own, _ := awaitGateway(t)
		a, w, want := s.from, s.from.w, own
		w.pass(2000 * ms)
		a.read(bareSegment(s.src, s.dst, packet.SYN))
		w.connect(a, own, true, 0)
		if answer != 0 {
			s.to.read(bareSegment(s.dst, s.src, answer))
		}
		if answer&packet.SYN != 0 {
			want = s.to
		}
		w.flow()
		for range 2 {
			a.read(bareSegment(s.src, s.dst, packet.ACK))
			if sent := w.take(); sent[len(sent)-1].to != want {
				t.Errorf("answered with flags %#x, it went to %v, and its own gateway is %v", answer, sent[len(sent)-1].to.v4, own.v4)
			}
			s.idle()
		}
	}
}

func TestConnectionKeepsItsGatewayThoughAnotherBringsTheReplies(t *testing.T) {
	s, own, _ := awaitGateway(t)
	s.from.w.connect(s.from, own, true, 0)
	s.sendSegment(packet.SYN)
	s.answer(packet.SYN | packet.ACK)
	if s.idle(); s.sendSegment(packet.ACK) != own {
		t.Error("it has moved")
	}
}

func TestConnectionStaysWithItsStandInWhateverHasRestarted(t *testing.T) {
	for _, lost := range []string{"own gateway", "stand-in"} {
		s, own, standIn := awaitGateway(t)
		a, w := s.from, s.from.w
		if lost == "own gateway" {
			crashed := w.connect(a, own, true, 0)
			s.sendSegment(packet.SYN)
			a.RemoveTunnel(crashed.ab)
			s.send(1)
		}
		w.pass(2000 * ms)
		if s.sendSegment(packet.SYN) != s.to {
			t.Fatal("the other did not stand in")
		}
		s.answer(packet.SYN | packet.ACK)
		if w.connect(a, own, true, 0); lost == "stand-in" {
			a.RemoveTunnel(standIn.ab)
		}
		if s.idle(); s.sendSegment(packet.ACK) == own {
			t.Errorf("it moved after the loss of the tunnel to its %s", lost)
		}
		if w.pass(2000 * ms); (s.sendSegment(packet.ACK) == own) != (lost == "stand-in") {
			t.Errorf("it must move only if its stand-in stays away, and it was its %s that was lost", lost)
		}
	}
}

func TestConnectionWaitsForItsOwnGatewayToRestart(t *testing.T) {
	for _, returns := range []bool{true, false} {
		s, own := connectAndLoseGateway(t)
		a, w := s.from, s.from.w
		if s.sendSegment(packet.ACK) != nil {
			t.Error("it moved as soon as its gateway lost its tunnel")
		}
		want := s.to
		if w.pass(1000 * ms); returns {
			w.connect(a, own, true, 0)
			want = own
		}
		if w.pass(1000 * ms); s.sendSegment(packet.ACK) != want {
			t.Errorf("it must move only if its gateway stays away, and that returned: %v", returns)
		}
		a.Abandon(own.v4, w.now, w.now)
		if s.idle(); s.sendSegment(packet.ACK) != want {
			t.Errorf("it waits or moves a second time, where its gateway returned: %v", returns)
		}
	}
}

// sendSegment returns the gateway that it went to, or nil.
func (s *stream) sendSegment(flags uint8) (gateway *host) {
	s.from.w.flow()
	s.from.read(bareSegment(s.src, s.dst, flags))
	for _, sent := range s.from.w.take() {
		gateway = sent.to
	}
	return gateway
}

func (s *stream) answer(flags uint8) {
	s.to.read(bareSegment(s.dst, s.src, flags))
	s.from.w.flow()
}

// idle lasts until the plane has forgotten the flow.
func (s *stream) idle() {
	s.from.w.pass(60_000 * ms)
	s.from.Sweep(s.from.w.now)
}

func bareSegment(src, dst netip.AddrPort, flags uint8) []byte {
	return offloadtest.Super(packettest.TCP(src, dst, packettest.Segment{Flags: flags}), 0)
}

func TestWhatWaitsForAStoppedGatewayLeavesWhenTheWaitEnds(t *testing.T) {
	s, _ := connectAndLoseGateway(t)
	w := s.from.w
	s.sendSegment(packet.ACK)
	if w.pass(1100 * ms); len(w.take()) > 0 {
		t.Error("the segment did not wait for its gateway")
	}
	if w.pass(400 * ms); len(w.take()) == 0 {
		t.Error("the segment waits for TCP's next retry")
	}
}

func connectAndLoseGateway(t *testing.T) (*stream, *host) {
	s, own, _ := awaitGateway(t)
	a, w := s.from, s.from.w
	first := w.connect(a, own, true, 0)
	s.sendSegment(packet.SYN)
	own.read(bareSegment(s.dst, s.src, packet.SYN|packet.ACK))
	w.flow()
	a.RemoveTunnel(first.ab)
	return s, own
}

// passAheadOfTimers lets the next packet come before what was due meanwhile has run.
func (w *world) passAheadOfTimers(d time.Duration) {
	w.now = w.now.Add(d)
	for _, h := range w.hosts {
		h.alarm = max(h.alarm, w.now)
	}
}

// called returns the gateways that a has asked for, in order.
func called(a *host, gateways ...*host) (asked []*host) {
	for _, e := range a.events {
		if i := slices.IndexFunc(gateways, func(h *host) bool { return h.v4 == e.Addr }); i >= 0 && !slices.Contains(asked, gateways[i]) {
			asked = append(asked, gateways[i])
		}
	}
	return asked
}

func TestALonePacketGetsAStandIn(t *testing.T) {
	for _, flags := range []uint8{packet.SYN, packet.ACK} {
		for _, answersAfter := range []time.Duration{0, 3000 * ms} {
			s, b, c := behindTwoGateways(t)
			a, w := s.from, s.from.w
			s.sendSegment(flags)
			w.pass(200 * ms)
			asked := called(a, b, c)
			if len(asked) != 2 {
				t.Fatalf("flags %#x: %d gateways were called", flags, len(asked))
			}
			w.pass(answersAfter)
			w.connect(a, asked[1], true, 0)
			if w.pass(max(2000*ms-answersAfter, 200*ms)); a.Stats().WaitingPackets != 0 || a.Stats().Drops[plane.DropNoTunnel] != 0 {
				t.Errorf("flags %#x: it has not left by a stand-in that answered after %v", flags, answersAfter)
			}
		}
	}
}

func TestConnectionFromBeforeARestartWaitsForItsOwnGateway(t *testing.T) {
	s, b, c := behindTwoGateways(t)
	s.sendSegment(packet.ACK)
	own, other := b, c
	if called(s.from, b, c)[0] == c {
		own, other = c, b
	}
	s.from.w.connect(s.from, other, true, 0)
	if s.sendSegment(packet.ACK) != nil {
		t.Error("it took the first gateway that had a tunnel")
	}
	s.from.w.pass(500 * ms)
	if s.from.w.connect(s.from, own, true, 0); s.sendSegment(packet.ACK) != own {
		t.Error("it has left its own gateway")
	}
}
