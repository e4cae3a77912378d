package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/sim"
)

// heavyLossAfter returns an error if a heavy flow that begins after a wait loses anything.
func (s scene) heavyLossAfter(idle time.Duration, from, to *sim.Host) error {
	s.run(idle)
	heavy := s.AddFlow(from, to, ms/2, 1200)
	s.run(2 * second)
	heavy.Stop()
	if s.run(second); heavy.Lost() > 0 {
		return fmt.Errorf("%d packets were lost after %v", heavy.Lost(), idle)
	}
	return nil
}

// withIdleLanes runs a scenario on lanes into a NAT that are always open, and have just opened beside light traffic.
func withIdleLanes(t *testing.T, scenario func(s scene, server, client *sim.Host)) {
	withPair(t, false, func(s scene, server, client *sim.Host) {
		s.shelter(client, sim.PreservingNAT)
		s.introduce(client, server)
		s.AddFlow(server, client, 100*ms, 100)
		s.AddFlow(client, server, 100*ms, 100)
		scenario(s, server, client)
	})
}

func TestHeavyFlowLosesNothingOnLanesThatHaveIdledAtANAT(t *testing.T) {
	for _, light := range []bool{true, false} {
		t.Run(fmt.Sprint("light traffic=", light), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.shelter(b, sim.PreservingNAT)
				s.introduce(b, a)
				if light {
					s.AddFlow(a, b, 100*ms, 100)
					s.AddFlow(b, a, 100*ms, 100)
				}
				s.check(s.heavyLossAfter(10*second, a, b))
				s.check(s.heavyLossAfter(50*second, a, b))
			})
		})
	}
}

func TestRenewalDoesNotReviveLanesThatANATHasForgotten(t *testing.T) {
	withIdleLanes(t, func(s scene, server, client *sim.Host) {
		s.run(40 * second)
		s.renew(server, client)
		s.check(s.heavyLossAfter(20*second, server, client))
		s.run(15 * second)
		s.renew(client, server)
		s.check(s.heavyLossAfter(40*second, server, client))
	})
}

// The renewal's probes are answered, but this NAT keeps a session only for what leaves.
func TestRenewalDoesNotProlongLanesThatANATIsAboutToForget(t *testing.T) {
	withIdleLanes(t, func(s scene, server, client *sim.Host) {
		s.run(15 * second)
		s.renew(server, client)
		s.check(s.heavyLossAfter(20*second, server, client))
	})
}

func TestFlowsIntoANATResumeOnLanesThatAreAboutToClose(t *testing.T) {
	withPair(t, false, func(s scene, server, client *sim.Host) {
		server.Config.Lanes.Open = config.OpenOnDemand
		s.shelter(client, sim.PreservingNAT)
		client.SetNATTimeout(2 * time.Minute)
		s.Net.SetAll(sim.Link{Delay: 50 * ms})
		s.introduce(client, server)
		onBaseAfter := func(idle time.Duration) uint64 {
			before := server.Peer(client).Lanes.Base.TxBytes
			s.check(s.heavyLossAfter(idle, server, client))
			return server.Peer(client).Lanes.Base.TxBytes - before
		}
		onBaseAfter(0)
		soon, late := onBaseAfter(20*second), onBaseAfter(26*second)
		s.want(late < soon*5/4, "the base carried %d bytes of the flow, against %d after a shorter pause", late, soon)
	})
}

func TestHeavyFlowAvoidsIdleLanesAtANATThatForgetsSooner(t *testing.T) {
	withIdleLanes(t, func(s scene, server, client *sim.Host) {
		client.SetNATTimeout(15 * second)
		s.check(s.heavyLossAfter(20*second, server, client))
	})
}

func TestLightTrafficKeepsLanesIntoANATUp(t *testing.T) {
	withIdleLanes(t, func(s scene, server, client *sim.Host) {
		s.run(5 * time.Minute)
		s.want(server.LanesUp(client) == 8, "%d lanes are up", server.LanesUp(client))
		s.check(s.heavyLossAfter(0, server, client))
		s.want(server.Stats().Lanes.Failovers == 0, "%d lanes had to be replaced", server.Stats().Lanes.Failovers)
	})
}

func TestLanesThatANATHasForgottenAreNotShownAsUp(t *testing.T) {
	withPair(t, false, func(s scene, server, client *sim.Host) {
		s.shelter(client, sim.PreservingNAT)
		s.introduce(client, server)
		s.run(time.Minute)
		all := server.Peer(client).Lanes.Lanes
		s.want(len(all) == 8, "there are %d lanes", len(all))
		for _, l := range all {
			s.want(l.State == lanes.StateIdle, "lane %d is %s", l.Number, l.State)
		}
		s.check(s.heavyLossAfter(0, server, client))
		s.want(server.LanesUp(client) == 8, "%d lanes are up after a heavy flow", server.LanesUp(client))
	})
}
