package plane_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/plane"
)

// A full queue holds most of a second of the cap's traffic, which must not leave on top of that second's own.
func TestACapHoldsThroughAChange(t *testing.T) {
	for name, c := range map[string]struct {
		laneway bool
		// The cap begins at so many times capRate.
		times  float64
		change func(*world, *pair)
	}{
		"an upgrade":       {true, 1, func(w *world, p *pair) { p.a.Save(w.now) }},
		"a lower cap":      {true, 10, func(_ *world, p *pair) { p.a.SetCaps(capOn(p.b)) }},
		"a path of Nebula": {false, 1, func(_ *world, p *pair) { p.ab.Nebula().SetDrain(20 * ms); p.ab.SetPath(p.b.via(1)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, c.laneway)
			first := capOn(p.b)
			first[0].Rate *= c.times
			p.a.SetCaps(first)
			s := newStream(p.a, p.b)
			s.send(800)
			w.pass(10 * ms)
			w.take()
			c.change(w, p)
			const window = 100 * time.Millisecond
			if name != "an upgrade" {
				w.pass(window)
			}
			bits := 0
			for _, d := range w.take() {
				bits += 8 * len(d.data)
			}
			if allowed := capRate * window.Seconds(); bits == 0 || float64(bits) > allowed {
				t.Errorf("%d bits left in %v, where the cap allows %.0f", bits, window, allowed)
			}
		})
	}
}

func TestAChangeOfCapDropsNoRelayedFrames(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	toB, toA := w.relay(a, r, b)
	w.handshake(a, b, false, toB, toA).promote()
	s, higher := newStream(a, b), capOn(b)
	higher[0].Rate *= 2
	r.SetCaps(capOn(b))
	for _, next := range [][]config.RateCap{higher, capOn(b), nil} {
		s.send(20)
		if w.flow(); s.received() == int(s.sent) {
			t.Fatal("no frame waits in the cap")
		}
		r.SetCaps(next)
		s.send(5)
		w.flow()
		w.pass(100 * ms)
		w.flow()
		s.expectLost(0)
	}
}

// The clock does not call Expire, as on a relay whose timer waits for a core.
func TestFramesWithinARelaysCapDoNotWaitForItsTimer(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	toB, toA := w.relay(a, r, b)
	w.handshake(a, b, false, toB, toA).promote()
	s, roomy := newStream(a, b), capOn(b)
	roomy[0].Rate = 400e6
	r.SetCaps(roomy)
	for range 100 {
		s.send(10)
		w.flow()
		w.now = w.now.Add(5 * ms)
	}
	s.expectLost(0)
}

// One burst has to wait, and the timer then gets a core only once in 5 ms.
func TestARelayWithALateTimerDropsNothingFarBelowItsCap(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	toB, toA := w.relay(a, r, b)
	w.handshake(a, b, false, toB, toA).promote()
	s, roomy := newStream(a, b), capOn(b)
	roomy[0].Rate = 400e6
	r.SetCaps(roomy)
	s.send(150)
	for range 200 {
		s.send(80)
		w.flow()
		r.alarm = mono.Never
		w.pass(5 * ms)
		r.alarm = r.Expire(w.now)
	}
	for range 100 {
		w.flow()
		w.pass(10 * ms)
	}
	var symptom error
	if lost := int(s.sent) - s.received(); lost > 0 {
		symptom = fmt.Errorf("%d frames of %d were lost", lost, s.sent)
	}
	knownbug.Always(t, "relays-cap-drops-far-below-its-rate", symptom)
}

func TestAPathThatMovesToAnotherCapDropsNothing(t *testing.T) {
	w, p := newPair(t, false)
	second := netip.MustParseAddrPort("203.0.113.9:4242")
	w.hosts[second] = p.b
	p.a.SetCaps(append(capOn(p.b), config.RateCap{Rate: 2 * capRate, Ranges: []netip.Prefix{netip.PrefixFrom(second.Addr(), 32)}}))
	s := newStream(p.a, p.b)
	for _, next := range []plane.Path{{Addr: second}, p.b.via(0)} {
		s.send(20)
		before, _ := p.ab.Lanes().CapDebt(w.now)
		p.ab.SetPath(next)
		if after, _ := p.ab.Lanes().CapDebt(w.now); after == before {
			t.Fatal("the tunnel is under the same cap")
		}
		s.send(5)
		w.pass(100 * ms)
		w.flow()
		s.expectLost(0)
	}
}

func TestASendersFullTableKeepsTheFlowsThatWaitInACap(t *testing.T) {
	w, p := newPair(t, true)
	free := w.start(3)
	w.connect(p.a, free, true, 0)
	p.a.SetCaps(capOn(p.b))
	const flows, each = 30, 3
	for range flows {
		newStream(p.a, p.b).send(each)
	}
	w.flow() // the few that the cap had room for
	brief := newStream(p.a, free)
	for n := range 1 << 17 { // twice what the table holds
		brief.src, brief.dst = netip.AddrPortFrom(p.a.v4, uint16(n)), netip.AddrPortFrom(free.v4, openPort+uint16(n>>16))
		p.a.read(offloadtest.Plain(brief.packet(4)))
		w.take()
	}
	w.pass(time.Second)
	w.flow()
	if got := len(p.b.packets()); got != flows*each {
		t.Errorf("%d of %d packets arrived", got, flows*each)
	}
}
