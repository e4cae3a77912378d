package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/plane"
)

func TestAPeerWhoseDataIsAllDroppedIsKnown(t *testing.T) {
	for _, laneway := range []bool{true, false} {
		w, p := newPair(t, laneway)
		good, refused := newStream(p.a, p.b), newStream(p.a, p.b)
		refused.dst = netip.AddrPortFrom(p.b.v4, openPort+1)
		expect := func(when string, seconds int, s *stream, want bool) {
			t.Helper()
			for range seconds {
				if w.pass(time.Second); s != nil {
					s.send(1)
					w.flow()
				}
			}
			if why, dropping := p.ba.Dropping(w.now); dropping != want || dropping && why != plane.DropDevice {
				t.Errorf("Laneway %v, %s: dropping is %v, for %v", laneway, when, dropping, why)
			}
		}
		expect("refused by a rule", 5, refused, false)
		p.b.deviceDown = true
		expect("a second of drops", 2, good, false)
		expect("more", 1, good, true)
		expect("long after", 11, nil, false)
		expect("one more drop", 1, good, false)
		expect("more", 2, good, true)
		p.b.deviceDown = false
		expect("one delivered", 1, good, false)
	}
}

// A first fragment waits for its last, which is no delivery.
func TestFragmentsDoNotHideThatAllIsDropped(t *testing.T) {
	w, p := newPair(t, true)
	p.b.deviceDown = true
	s := newStream(p.a, p.b)
	for id := range uint32(4) {
		w.pass(time.Second)
		p.a.read(datagramsOf(s, id+1, 1)...)
		w.flow()
	}
	if _, dropping := p.ba.Dropping(w.now); !dropping {
		t.Error("the drops are not known")
	}
}
