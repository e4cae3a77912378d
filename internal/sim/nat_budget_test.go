package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// behindNATs adds a lighthouse, and a host behind each of two kinds of NAT.
func (s scene) behindNATs(first, second sim.NATKind) (a, b, hub *sim.Host) {
	a, b, hub = s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
	a.UseLighthouse(hub)
	b.UseLighthouse(hub)
	s.shelter(a, first)
	s.shelter(b, second)
	return a, b, hub
}

// portsUsed collects the public ports from which one host sends to each of another's, from now on.
func (s scene) portsUsed(from, to *sim.Host) func() (all, mostToOne int) {
	sessions, byPort := map[[2]netip.AddrPort]bool{}, map[uint16]int{}
	most := 0
	s.Net.Tap = func(d sim.Datagram) bool {
		if key := [2]netip.AddrPort{d.From, d.To}; d.From.Addr() == from.Public && d.To.Addr() == to.Public && !sessions[key] {
			sessions[key] = true
			byPort[d.To.Port()]++
			most = max(most, byPort[d.To.Port()])
		}
		return true
	}
	return func() (int, int) { return len(sessions), most }
}

func (s scene) pullFrom(server, client *sim.Host, connections int) {
	for range connections {
		s.AddTransfer(server, client, sim.TransferOptions{Algorithm: tcp.CUBIC})
	}
}

func TestFourDownloadsOnManyPathsKeepToTheirNATSessions(t *testing.T) {
	for _, kind := range []sim.NATKind{sim.PreservingNAT, sim.RandomNAT} {
		t.Run(fmt.Sprint("nat=", kind), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Rate: 10e6, Delay: 5 * ms, Queue: 20 * ms})
				server, client, _ := s.behindNATs(sim.NoNAT, kind)
				used := s.portsUsed(client, server)
				s.introduce(client, server)
				s.pullFrom(server, client, 4)
				s.run(3 * second)
				_, toOne := used()
				s.want(client.NATSessions() <= 32 && toOne <= 16, "the client holds %d sessions, %d of them to one port", client.NATSessions(), toOne)
			})
		})
	}
}

// Slow start is over within a few round trips, and transfers that have met in one queue by then take seconds to recover.
func TestPathsIntoANATOpenAsTransfersBegin(t *testing.T) {
	for _, kind := range []sim.NATKind{sim.NoNAT, sim.PreservingNAT} {
		t.Run(fmt.Sprint("sender's nat=", kind), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Delay: 20 * ms})
				server, client, _ := s.behindNATs(kind, sim.PreservingNAT)
				s.introduce(client, server)
				used := s.portsUsed(client, server)
				for range 8 {
					s.AddFlow(server, client, ms/2, 1200)
				}
				s.run(150 * ms)
				all, _ := used()
				s.want(server.LanesUp(client) >= 8 && all >= 32, "%d lanes are up, with %d paths to choose from", server.LanesUp(client), all)
			})
		})
	}
}

func TestHostSharesItsNATSessionsAmongPeers(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Rate: 20e6, Delay: 5 * ms, Queue: 20 * ms})
		first, client, hub := s.behindNATs(sim.NoNAT, sim.RandomNAT)
		next := s.AddHost("next")
		next.UseLighthouse(hub)
		client.Config.Lanes.NAT.Sessions = 30
		s.introduce(client, first)
		s.AddFlow(client, next, time.Hour, 100)
		for _, server := range []*sim.Host{first, next} {
			s.pullFrom(server, client, 8)
			s.run(second)
		}
		const primaries, spares, anyPeers = 3, 3, 15
		s.want(client.NATSessions() <= 30+primaries+spares+anyPeers, "the client holds %d sessions", client.NATSessions())
		s.want(next.LanesUp(client) >= 4, "the second server has %d lanes", next.LanesUp(client))
	})
}

func TestFullNATCostsOnlySpeed(t *testing.T) {
	for _, limit := range []int{2, 5, 12} {
		t.Run(fmt.Sprint("sessions=", limit), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				server, client, hub := s.behindNATs(sim.NoNAT, sim.RandomNAT)
				client.SetNATLimit(limit)
				s.introduce(client, server)
				before := handshakes(server, client, hub)
				for range 2 {
					flows := []*sim.Flow{s.AddFlow(server, client, 2*ms, 1200), s.AddFlow(client, server, 2*ms, 1200)}
					s.run(4 * second)
					s.nothingLost(flows)
					s.run(70 * second)
				}
				s.want(handshakes(server, client, hub) == before, "a tunnel was made again")
			})
		})
	}
}

func TestLightTrafficTakesTwoNATSessionsAPeer(t *testing.T) {
	eachSeed(t, func(s scene) {
		server, client, _ := s.behindNATs(sim.NoNAT, sim.RandomNAT)
		client.UseLighthouse(s.AddHost("second hub"))
		s.introduce(client, server)
		s.AddFlow(client, server, second, 100)
		s.AddFlow(server, client, second, 100)
		s.run(25 * second)
		s.want(client.NATSessions() == 5, "the client holds %d sessions, want one to its peer and two to each lighthouse", client.NATSessions())
	})
}
