package lanes_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/uplink"
	"laneway/internal/uplink/uplinktest"
)

// secondLink is another address of a's, which only receives.
type secondLink struct {
	// received counts what b has sent there.
	received int
	// ports has the sources of that.
	ports map[uint16]bool
	// firstIsDead drops what b sends to a's first address.
	firstIsDead bool
	// firstLoss drops a share of that.
	firstLoss float64
}

// addSecondLink gives a that link, as eth1.
func (s scene) addSecondLink() *secondLink {
	link, addr := &secondLink{ports: map[uint16]bool{}}, netip.MustParseAddr("198.19.0.1")
	cards := uplinktest.AnyLink{
		{Name: "eth0", Index: 1, Addrs: []netip.Addr{s.a.Public}, Carrier: true},
		{Name: "eth1", Index: 2, Addrs: []netip.Addr{addr}, Carrier: true},
	}
	s.a.Do(func(m *mesh.Mesh, now mono.Time) {
		m.SetLinks(uplink.New(cards, cards, s.a.Config, netip.IPv4Unspecified()), now)
	})
	var passing bool
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if d.To.Addr() != addr {
			return passing || d.To.Addr() != s.a.Public || !link.firstIsDead && (link.firstLoss == 0 || s.w.Rand.Float64() > link.firstLoss)
		}
		link.received++
		link.ports[d.From.Port()] = true
		d.To, passing = s.a.Port(d.To.Port()), true
		s.w.Net.Send(d)
		passing = false
		return false
	}
	return link
}

func (s scene) startWithBackup() *secondLink {
	s.a.Config.Lanes.Links.Backup = []string{"eth1"}
	s.start()
	backup := s.addSecondLink()
	s.w.Run(second)
	return backup
}

func TestAShortStallPutsNothingOnABackup(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 10}, func(s scene) {
		backup := s.startWithBackup()
		flows := s.steady(s.b, s.a, 8, 4*ms)
		for stall := 50 * ms; stall <= 250*ms; stall += 50 * ms {
			s.w.Run(2 * second)
			s.a.Pause(stall)
		}
		if s.w.Run(2 * second); backup.received > 0 {
			s.Errorf("the backup got %d datagrams", backup.received)
		}
		backup.firstIsDead = true
		s.w.Run(second)
		if got := s.measure(second, flows); got.received < got.sent*99/100 {
			s.Errorf("a second after the first link died, the backup carries %d packets of %d", got.received, got.sent)
		}
	})
}

// Heavy flows begin during the search, so the scheduler draws its candidates then.
func TestABackupIsLeftAloneOnceASearchIsOver(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 10}, func(s scene) {
		backup := s.startWithBackup()
		s.w.AddFlow(s.b, s.a, 10*ms, 100)
		s.w.Run(second)
		s.a.Pause(second)
		s.w.Run(second / 2)
		s.steady(s.b, s.a, 8, 4*ms)
		s.w.Run(2 * second)
		searched := backup.received
		if s.w.Run(5 * second); searched == 0 || backup.received > searched {
			s.Errorf("the backup got %d datagrams during the search, and %d after it", searched, backup.received-searched)
		}
	})
}

// Paths that are all of one link can fill the scheduler's set of candidates in the same way.
func TestLanesThatFillTheCandidatesHaveAPathToMoveToOnEveryLink(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms / 10}, func(s scene) {
		s.b.Config.Lanes.Count = 20
		s.start()
		link := s.addSecondLink()
		s.w.Run(second)
		s.steady(s.b, s.a, 8, 4*ms)
		s.w.Run(3 * second)
		clear(link.ports)
		s.w.Run(2 * second)
		status := s.b.Peer(s.a).Lanes
		for _, l := range append(status.Lanes, status.Base) {
			if l.Remote.Addr() != s.a.Public {
				delete(link.ports, l.LocalPort)
			}
		}
		if s.b.LanesUp(s.a) != 20 || len(link.ports) == 0 {
			s.Errorf("beside %d lanes, %d free paths by the second link are probed", s.b.LanesUp(s.a), len(link.ports))
		}
	})
}

// Slow start overflows a short queue before any probe has shown it to stand.
func TestTransfersThatBeginTogetherPutNothingOnABackup(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms / 20, Rate: 40e6, Queue: 11 * ms / 2}, func(s scene) {
		backup := s.startWithBackup()
		for range 8 {
			s.w.AddTransfer(s.b, s.a, sim.TransferOptions{})
		}
		s.steady(s.b, s.a, 8, 10*ms)
		if s.w.Run(300 * ms); backup.received > 0 {
			s.Fatalf("in slow start the backup got %d datagrams", backup.received)
		}
		var symptom error
		if s.w.Run(3 * second); backup.received > 0 {
			symptom = fmt.Errorf("beside a full link the backup got %d datagrams", backup.received)
		}
		knownbug.Sometimes(s, "full-link-passes-for-lossy", symptom)
	})
}
