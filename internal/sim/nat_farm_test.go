package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// download starts transfers from a server to a client behind a NAT, and returns them with the NAT's sessions.
func (s scene) download(connections int, open config.LaneOpen) (transfers []*sim.Transfer, sessions map[[2]netip.AddrPort]bool) {
	server, client := s.AddHost("server"), s.AddHost("client")
	client.Knows(server)
	client.SetNAT(sim.SymmetricNAT)
	client.Config.Lanes.Open, server.Config.Lanes.Open = open, open
	sessions = map[[2]netip.AddrPort]bool{}
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() == client.Public {
			sessions[[2]netip.AddrPort{d.From, d.To}] = true
		}
		return true
	}
	s.startAll()
	s.AddFlow(client, server, 100*second, 0)
	s.run(second)
	for range connections {
		transfers = append(transfers, s.AddTransfer(server, client, sim.TransferOptions{Algorithm: tcp.CUBIC}))
	}
	return transfers, sessions
}

func TestOnePathTakesFewNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = []sim.Link{{Rate: 100e6, Delay: 5 * ms, Jitter: ms / 2, Queue: 20 * ms}}
		_, sessions := s.download(4, config.OpenOnDemand)
		s.run(5 * second)
		s.want(len(sessions) <= 24, "the download took %d of the NAT's sessions", len(sessions))
		s.Log(len(sessions), "sessions")
	})
}

func TestDownloadThroughANATFindsEveryPath(t *testing.T) {
	eachSeed(t, func(s scene) { s.check(s.downloadOnEveryPath()) })
}

func (s scene) downloadOnEveryPath() error {
	s.Net.SetAll(sim.Link{Rate: 20e6, Delay: 2 * ms, Queue: 20 * ms})
	transfers, sessions := s.download(8, config.OpenOnDemand)
	s.run(2 * second)
	used := map[int]bool{}
	for _, tr := range transfers {
		link, _ := tr.Links()
		used[link] = true
	}
	if len(used) != 8 {
		return fmt.Errorf("8 transfers are on %d paths, with %d of the NAT's sessions", len(used), len(sessions))
	}
	return nil
}

// Each round of slow start leaves as one clump. Unpaced, that overflows this queue while the window is a fraction of what the path holds.
func TestSlowStartFillsALongPathWithAShallowQueue(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Rate: 100e6, Delay: 40 * ms, Queue: 8 * ms})
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		s.startAll()
		s.AddFlow(a, b, 100*second, 0)
		s.run(second)
		tr := s.AddTransfer(a, b, sim.TransferOptions{Algorithm: tcp.CUBIC})
		s.run(2 * second)
		got := s.goodput(tr, second)
		s.want(got > 45, "it carries %.0f Mbit/s", got)
		s.Log(got)
		tr.Sender.Close()
		s.finish(promise, tr)
	})
}

func TestIdleLanesTakeANATSessionEach(t *testing.T) {
	eachSeed(t, func(s scene) {
		_, sessions := s.download(0, config.OpenAlways)
		s.run(10 * second)
		server, client := s.Hosts()[0], s.Hosts()[1]
		s.want(server.LanesUp(client) == 8 && len(sessions) <= 12, "%d lanes took %d of the NAT's sessions", server.LanesUp(client), len(sessions))
		s.Log(len(sessions), "sessions")
	})
}
