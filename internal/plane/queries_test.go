package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestNoticesForABusyHostShareTheirSendsAndAllArrive(t *testing.T) {
	w := newWorld(t)
	lighthouse, asker, sought := w.start(1), w.start(2), w.start(3)
	lighthouse.SetQueryHandlers(func() plane.QueryHandler {
		return func(_ netip.Addr, body []byte, send func(netip.Addr, []byte), _ mono.Time) bool {
			send(sought.v4, body)
			return true
		}
	})
	query := w.connect(asker, lighthouse, false, 0).ab
	w.connect(sought, lighthouse, false, 0)
	heard := func() (bodies []byte) {
		w.flow()
		for _, e := range sought.events {
			if e.Header.Type == wire.TypeLighthouse && e.Kind == plane.EventMessage {
				bodies = append(bodies, e.Body...)
			}
		}
		return bodies
	}
	for _, body := range []byte("abc") {
		query.Send(wire.TypeLighthouse, 0, []byte{body}, w.now)
	}
	if got := string(heard()); got != "a" {
		t.Errorf("%q came at once, want only the first", got)
	}
	w.pass(10 * time.Millisecond)
	if got := string(heard()); got != "abc" {
		t.Errorf("%q had come after 10 ms", got)
	}
}
