package sim_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// eachClient runs a scenario with a lighthouse and each kind of host. Neither has started.
func eachClient(t *testing.T, scenario func(s scene, lighthouse, host *sim.Host)) {
	for name, nebula := range map[string]bool{"laneway": false, "nebula": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				lighthouse, host := s.AddHost("lighthouse"), s.AddHost("host")
				host.UseLighthouse(lighthouse)
				host.Nebula = nebula
				scenario(s, lighthouse, host)
			})
		})
	}
}

func TestALighthouseShowsADeadHostAsSilentAndThenForgetsIt(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		s.startAll()
		s.run(15 * second)
		host.Kill()
		s.run(40 * second)
		s.want(lighthouse.Peer(host).Suspect, "the dead host is listed as well")
		s.run(10 * time.Minute)
		s.want(lighthouse.Stats().Tables.Tunnels == 0, "the dead host is still listed")
		s.want(handshakes(lighthouse) == 0, "the lighthouse called it")
	})
}

func TestAnUpgradedLighthouseStillShowsASilentHostUntilItIsHeard(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		s.startAll()
		s.run(15 * second)
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(40 * second)
		s.upgrade(lighthouse)
		s.want(lighthouse.Peer(host).Suspect, "the upgrade has the silent host listed as well")
		s.Net.Tap = nil
		s.run(11 * second)
		s.want(lighthouse.Peer(host).Peer != nil && !lighthouse.Peer(host).Suspect, "the host has not come back")
	})
}

func TestALighthouseKeepsAHostThatReportsRarelyThroughAnOutage(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		host.Config.Lighthouse.Interval = time.Hour
		host.SetNAT(sim.PreservingNAT)
		host.SetNATTimeout(30 * second)
		s.startAll()
		_, silent := s.Until(15*time.Minute, second, func() bool { return lighthouse.Peer(host).Suspect })
		s.want(!silent, "the live host is listed as silent")
		host.SetNATTimeout(time.Hour)
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(2 * time.Minute)
		s.want(lighthouse.Peer(host).Suspect, "the host that is cut off is listed as well")
		s.Net.Tap = nil
		s.run(6 * second)
		s.want(lighthouse.Peer(host).Peer != nil && !lighthouse.Peer(host).Suspect, "the host has not come back")
		s.want(handshakes(lighthouse, host) == 1, "the outage cost a handshake")
	})
}

func TestTwoMachinesWithOneCertificateAreReported(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		s.startAll()
		s.run(3 * second)
		clone := s.AddHost("clone")
		clone.UseLighthouse(lighthouse)
		clone.Material, clone.Nebula = host.Material, host.Nebula
		clone.Start()
		s.run(time.Minute)
		got := slices.Sorted(slices.Values(lighthouse.Peer(host).Duplicate.Remotes))
		s.want(slices.Equal(got, []string{host.Listen().String(), clone.Listen().String()}), "the lighthouse names %q", got)
		clone.Kill()
		s.run(6 * time.Minute)
		s.want(lighthouse.Peer(host).Duplicate.Remotes == nil, "the report outlasts the clone")
	})
}

func TestOneMachineIsNoDuplicateOfItself(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		s.startAll()
		places := []netip.Addr{netip.MustParseAddr("198.19.0.1"), host.Public}
		for round := range 4 {
			for _, change := range []func(){
				host.Start,
				func() { s.upgrade(host) },
				func() { host.Move(places[round%2]) },
				host.Start,
				func() { host.Reissue(func(*pkitest.Host) {}); host.Reload() },
			} {
				s.run(11 * second)
				s.want(lighthouse.Peer(host).Duplicate.Remotes == nil, "a duplicate is reported")
				change()
			}
		}
	})
}
