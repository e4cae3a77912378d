package plane_test

import (
	"testing"
	"time"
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
		"a path of Nebula": {false, 1, func(_ *world, p *pair) { p.ab.SetDrain(20 * ms); p.ab.SetPath(p.b.via(1)) }},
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

func TestACapOnOnePeerDropsNothingThatIsPacedToAnother(t *testing.T) {
	w, p := newPair(t, true)
	capped := w.start(3)
	w.connect(p.a, capped, true, 0)
	p.a.SetCaps(capOn(capped))
	newStream(p.a, capped).send(10)
	w.pass(50 * ms)

	p.openLane()
	p.use(1)
	p.ab.SetRoundTrip(60 * ms)
	const bursts = 20
	for range bursts {
		p.a.read(p.burst(0))
	}
	w.flow()
	atOnce := len(p.b.packets())
	w.pass(time.Second)
	w.flow()
	if later := len(p.b.packets()); later == 0 || atOnce+later != 30*bursts {
		t.Errorf("%d packets came at once and %d later, of %d", atOnce, later, 30*bursts)
	}
	p.a.expectDrops(drops{})
}
