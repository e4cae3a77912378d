package plane_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A Laneway that returns to a better link sends a test there first, which takes a counter among its frames'.
func TestRelayWaitsForTheFramesThatATestOvertakes(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, true, 1)
	flow := s.streams[0]
	flow.sendPaced(10)
	w.flow()
	flow.sendPaced(10)
	slow := w.take()
	s.hop.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
	flow.sendPaced(10)
	s.hop.atPoolPort(w.take()...)
	w.pass(30 * ms)
	w.flow()
	w.pass(10 * ms)
	w.arrive(slow...)
	w.pass(10 * ms)
	w.flow()
	flow.expectLost(0)
}

// hopChange is a Nebula's stream through a relay, and the two hops that it has to that.
type hopChange struct {
	*stream
	relay    *host
	tunnel   *pair
	old, new plane.Path
	toA      plane.Path
}

func newHopChange(w *world) hopChange {
	a, r, b := w.start(1), w.start(2), w.start(3)
	ar, ra := w.entries(a, r, 9)
	br, rb := w.entries(b, r, 9)
	ra.ForwardTo(rb)
	c := hopChange{stream: newStream(a, b), relay: r, tunnel: w.handshake(a, b, false, ar.Path(), br.Path()).promote(), old: ar.Path(), toA: br.Path()}
	c.sendPaced(10)
	w.flow()
	w.pass(2 * time.Second)
	ar, ra = w.entries(a, r, 8)
	ra.ForwardTo(rb)
	c.new = ar.Path()
	return c
}

// sendBy takes the next frames off the wire.
func (c hopChange) sendBy(hop plane.Path) []datagram {
	c.tunnel.ab.SetPath(hop)
	c.sendPaced(10)
	return c.from.w.take()
}

// byAnotherPath has datagrams come from another of their sender's ports.
func (w *world) byAnotherPath(all []datagram) {
	for _, d := range all {
		from := plane.Path{Addr: netip.AddrPortFrom(d.from.underlay.Addr(), 5000)}
		d.to.in.Open(plane.GSOBatch{Data: slices.Clone(d.data)}, from, w.now, w.now)
		d.to.in.Commit(w.now)
	}
}

// A Nebula's frames take a new hop at once. Its counters there say nothing of what the old one still has on its way.
func TestNebulasFramesOnANewHopWaitForThoseOnTheOld(t *testing.T) {
	w := newWorld(t)
	c := newHopChange(w)
	for _, hops := range [][2]plane.Path{{c.old, c.new}, {c.new, c.old}} { // as it may go back
		slow := c.sendBy(hops[0])
		w.arrive(c.sendBy(hops[1])...)
		w.flow()
		w.pass(15 * ms)
		w.flow()
		w.arrive(slow...)
		w.flow()
		w.pass(3 * ms)
		w.flow()
		c.expectLost(0)
	}
}

func TestNebulasFramesOnANewHopDoNotWaitIfNoneIsMissing(t *testing.T) {
	w := newWorld(t)
	c := newHopChange(w)
	w.arrive(c.sendBy(c.new)...)
	w.pass(0)
	w.flow()
	c.expectLost(0)
}

// The far host may be a Nebula, which would deliver them out of order.
func TestRelayDropsWhatANebulasOldHopBringsTooLate(t *testing.T) {
	w := newWorld(t)
	c := newHopChange(w)
	slow := c.sendBy(c.old)
	w.byAnotherPath(c.sendBy(c.new))
	w.pass(110 * ms)
	w.flow()
	w.pass(10 * ms)
	c.expectLost(10)
	w.arrive(slow...)
	w.pass(time.Second)
	c.relay.expectDrops(drops{plane.DropLate: 10})
}

// A Nebula that renews replaces both, so not even the counters inside its frames compare.
func TestNebulasNewTunnelOnANewHopWaitsForTheOldHopsPath(t *testing.T) {
	w := newWorld(t)
	c := newHopChange(w)
	slow := c.sendBy(c.old)
	c.tunnel = w.handshake(c.from, c.to, false, c.new, c.toA).promote()
	w.byAnotherPath(c.sendBy(c.new))
	w.flow()
	w.pass(50 * ms)
	w.flow()
	w.arrive(slow...)
	w.flow()
	w.pass(60 * ms)
	w.flow()
	w.pass(10 * ms)
	c.expectLost(0)
}

// The same at an end of the pair, when the Nebula is the relay.
func TestNebulaRelaysFramesOnANewHopWaitForThoseOnTheOld(t *testing.T) {
	for _, laneway := range []bool{false, true} {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		ar, ra := w.entries(a, r, 9)
		br, rb := w.entries(b, r, 9)
		ra.ForwardTo(rb)
		p := w.handshake(a, b, laneway, ar.Path(), br.Path())
		w.flow()
		p.promote()
		flow := newStream(a, b)
		flow.sendPaced(10)
		w.flow()
		_, rb = w.entries(b, r, 8)
		flow.sendPaced(10)
		w.arrive(w.take()...)
		slow := w.take()
		ra.ForwardTo(rb)
		flow.sendPaced(10)
		w.flow()
		w.pass(40 * ms)
		w.arrive(slow...)
		w.pass(time.Second)
		flow.expectLost(0)
	}
}

// Nebula goes direct as soon as it hears us that way, with or without a test to answer.
func TestNebulaThatLeavesItsRelayLosesNothing(t *testing.T) {
	for _, tests := range []bool{false, true} {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		toB, toA := w.relay(a, r, b)
		p := w.handshake(a, b, false, toB, toA).promote()
		p.ba.Nebula().SetDrain(50 * ms)
		flow := newStream(a, b)
		flow.sendPaced(10)
		w.flow()
		flow.sendPaced(10)
		slow := w.take()
		if tests {
			p.ab.SendOn(b.via(0), wire.TypeTest, wire.SubtypeTestReply, nil, w.now)
		}
		p.ab.SetPath(b.via(0))
		flow.sendPaced(10)
		w.flow()
		w.pass(40 * ms)
		w.arrive(slow...)
		w.flow()
		flow.send(1)
		w.flow()
		flow.expectLost(0)

		// From then on, a first loss delays only as on any path, and the next not at all.
		for lost, wait := range []time.Duration{2 * ms, 0} {
			w.pass(200 * ms)
			flow.send(1)
			w.take()
			flow.send(5)
			w.flow()
			w.pass(wait)
			flow.expectLost(1 + lost)
		}
	}
}
