package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// Each visitor has a new address, reaches the server through the hub, and then stops or crashes.
func TestRelayServesMoreShortLivedHostsThanItsTableHolds(t *testing.T) {
	const visitors = 4096 + 50
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash=", crash), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			hub, server, visitor := s.AddHost("hub"), s.AddHost("server"), s.AddHost("visitor")
			for _, h := range []*sim.Host{server, visitor} {
				h.UseLighthouse(hub)
				h.UseRelay(hub)
				h.SetNAT(sim.SymmetricNAT)
			}
			hub.Start()
			server.Start()
			s.run(second)
			for i := range visitors {
				visitor.Addr = visitor.Addr.Next()
				visitor.Reissue(func(*pkitest.Host) {})
				visitor.Kill()
				visitor.Move(visitor.Public.Next())
				visitor.Start()
				flow := s.AddFlow(visitor, server, 10*ms, 100)
				if _, ok := s.Until(promise, 5*ms, func() bool { return flow.Received > 0 }); !ok {
					t.Fatalf("visitor %d cannot reach the server", i+1)
				}
				flow.Stop()
				if s.run(5 * ms); !crash {
					visitor.Stop()
				}
			}
			if !crash {
				s.run(time.Minute)
				held := hub.Stats().Tables.Relays + server.Stats().Tables.Relays
				s.want(held == 0, "%d relay entries outlive their hosts", held)
			}
		})
	}
}
