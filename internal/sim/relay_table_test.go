package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

const relaysPerHop = 4096

// shelterBehind leaves hosts no way to each other but through a hub.
func shelterBehind(hub *sim.Host, hosts ...*sim.Host) {
	for _, h := range hosts {
		h.UseLighthouse(hub)
		h.UseRelay(hub)
		h.SetNAT(sim.SymmetricNAT)
	}
}

// visit has a host reach a server n times, each under a new address, and then stop or crash.
func (s scene) visit(visitor, server *sim.Host, n int, pause time.Duration, crash bool) {
	for i := range n {
		visitor.Addr = visitor.Addr.Next()
		visitor.Reissue(func(*pkitest.Host) {})
		visitor.Kill()
		visitor.Move(visitor.Public.Next())
		visitor.Start()
		flow := s.AddFlow(visitor, server, 10*ms, 100)
		if _, ok := s.Until(promise, pause, func() bool { return flow.Received > 0 }); !ok {
			s.Fatalf("visitor %d cannot reach the server", i+1)
		}
		flow.Stop()
		if s.run(pause); !crash {
			visitor.Stop()
		}
	}
}

func TestRelayServesMoreShortLivedHostsThanItsTableHolds(t *testing.T) {
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash=", crash), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			hub, server, visitor := s.AddHost("hub"), s.AddHost("server"), s.AddHost("visitor")
			shelterBehind(hub, server, visitor)
			hub.Start()
			server.Start()
			s.run(second)
			if s.visit(visitor, server, relaysPerHop+50, 5*ms, crash); !crash {
				s.run(time.Minute)
				held := hub.Stats().Tables.Relays + server.Stats().Tables.Relays
				s.want(held == 0, "%d relay entries outlive their hosts", held)
			}
		})
	}
}

// The visitors come so fast that they fill the table before any is found dead.
func TestIdleNebulaResumesAfterAFullRelayTableHasDroppedItsEntry(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.Net.SetAll(sim.Link{Delay: ms / 20})
	hub, server, nebula, visitor := s.AddHost("hub"), s.AddHost("server"), s.AddHost("nebula"), s.AddHost("visitor")
	nebula.Nebula = true
	shelterBehind(hub, server, nebula, visitor)
	server.SetNATTimeout(time.Hour)
	hub.Start()
	server.Start()
	nebula.Start()
	s.run(second)
	first := s.AddFlow(nebula, server, 10*ms, 100)
	s.resume(promise, []*sim.Flow{first})
	first.Stop()
	s.visit(visitor, server, relaysPerHop, ms, true)
	s.run(time.Minute)
	s.resume(promise, []*sim.Flow{s.AddFlow(nebula, server, 200*ms, 100)})
}
