package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

func rejecting(rules *config.Firewall, _ *plane.Config) {
	rules.InboundAction = config.ActionReject
	rules.Inbound = append(rules.Inbound, config.Rule{Proto: config.ProtoICMP})
}

func refusedStream(p *pair) *stream {
	s := newStream(p.a, p.b)
	s.dst = netip.AddrPortFrom(p.b.v4, openPort+1)
	return s
}

// All ICMP between two addresses is one flow.
func TestRejectsCostNoOtherICMP(t *testing.T) {
	w, p := newPair(t, true, rejecting)
	refused := refusedStream(p)
	for seq := range uint16(50) {
		p.b.read(offloadtest.Plain(packettest.Pong(p.b.v4, p.a.v4, 1, seq, nil)))
		refused.send(1)
		w.flow()
		w.pass(10 * ms)
	}
	if got := len(p.a.packets()); got != 100 {
		t.Errorf("%d of 50 replies and 50 rejects came", got)
	}
	p.a.expectDrops(drops{})
}

func sentBits(w *world, from *host) (bits float64) {
	for _, d := range w.take() {
		if d.from == from {
			bits += 8 * float64(len(d.data))
		}
	}
	return bits
}

func TestRejectsKeepToACap(t *testing.T) {
	w, p := newPair(t, true, rejecting)
	p.b.SetCaps(capOn(p.a))
	refusedStream(p).send(20000)
	w.arrive(w.take()...)
	if bits := sentBits(w, p.b); bits == 0 || bits > capRate/10 {
		t.Errorf("%.0f bits left at once, under a cap of %v a second", bits, capRate)
	}
}

func TestPacketsThatWaitedForATunnelKeepToACap(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(1), w.start(2)
	a.SetCaps(capOn(b))
	s := newStream(a, b)
	s.send(100)
	w.connect(a, b, true, 0)
	w.pass(10 * ms)
	if w.flow(); s.received() == 0 || 8*1200*float64(s.received()) > capRate/50 {
		t.Errorf("%d packets came in 10 ms, under a cap of %v bits a second", s.received(), capRate)
	}
	s.send(1)
	w.pass(time.Second)
	w.flow()
	if lost := int(a.Stats().Drops[plane.DropRateCap]); lost < 20 { // the queue tells the flow to slow down
		s.expectLost(lost)
	} else {
		t.Errorf("the cap dropped %d", lost)
	}
}

// Calls to both of a peer's addresses make two tunnels, one right after the other.
func TestPacketsThatWaitedAreNotOvertakenOnASecondTunnel(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(1), w.start(2)
	s := newStream(a, b)
	s.send(5)
	w.connect(a, b, true, 1)
	w.connect(a, b, true, 2)
	s.send(5)
	w.arrive(w.take(2)...)
	w.flow()
	s.expectLost(0)
}

func TestAChangeOfCapDropsNothingOfAFlowBelowIt(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	for _, times := range []float64{100, 200, 100, 0, 100} {
		var caps []config.RateCap
		if times > 0 {
			caps = capOn(p.b)
			caps[0].Rate *= times
		}
		s.send(1)
		p.a.SetCaps(caps)
		s.send(2)
		w.pass(10 * ms)
	}
	w.flow()
	s.expectLost(0)
}

// A renamed peer's flows are copied only once the mesh has accepted its new tunnel.
func TestATunnelThatIsYetToReplaceAnotherResetsNothing(t *testing.T) {
	w, p := newPair(t, false, rejecting)
	next := w.handshake(p.a, p.b, false, p.b.via(0), p.a.via(0))
	p.a.SetPrimary(next.ab, w.now)
	for want := range 2 {
		refusedStream(p).send(1)
		w.pass(10 * ms)
		w.flow()
		if got := len(p.a.packets()); got != want {
			t.Errorf("%d rejects came, want %d", got, want)
		}
		next.promote()
	}
}
