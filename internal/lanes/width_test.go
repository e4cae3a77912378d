package lanes_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/uplink"
	"laneway/internal/uplink/uplinktest"
)

// A route that was added by hand can have the device's MTU, which another peer's route has raised.
func TestPacketsLongerThanWasProbedAreFitted(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms, MaxSize: 1500}, func(s scene) {
		s.start()
		s.w.Run(second)
		long := s.w.AddFlow(s.a, s.b, 10*ms, 4000)
		if s.w.Run(2 * second); long.Lost() > 1 {
			s.Errorf("%d of %d packets were lost", long.Lost(), long.Sent)
		}
	})
}

func TestAPathIsNotNarrowOnceTheMTUFitsIt(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms, MaxSize: 1000}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 10*ms)
		if s.w.Run(5 * second); s.status().PathMTU == 0 {
			s.Fatal("the path's width was not found")
		}
		s.a.Config.Tun.MTU = 900
		if s.a.Reload(); s.status().PathMTU != 0 {
			s.Errorf("a path of %d is called narrower than 900", s.status().PathMTU)
		}
	})
}

// setLinkMTU gives a one link, and has the network drop what the kernel would refuse there.
func (s scene) setLinkMTU(mtu int) {
	card := uplinktest.AnyLink{{Name: "eth0", Index: 1, MTU: mtu, Addrs: []netip.Addr{s.a.Public}, Carrier: true}}
	s.a.Do(func(m *mesh.Mesh, now mono.Time) {
		m.SetLinks(uplink.New(card, card, s.a.Config, netip.IPv4Unspecified()), now)
	})
	s.w.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != s.a.Public || len(d.Data)+28 <= mtu }
}

func TestNothingIsLostForBeingLongerThanOurOwnLink(t *testing.T) {
	for name, c := range map[string]struct {
		device, fits int
		change       func(scene)
	}{
		"from the start": {4000, 1440, func(scene) {}},
		"after a reload": {1300, 1440, func(s scene) { s.a.Config.Tun.MTU = 4000; s.a.Reload() }},
		"as it narrows":  {1440, 940, func(s scene) { s.setLinkMTU(1000) }},
		"until it grows": {4000, 0, func(s scene) { s.setLinkMTU(9000) }},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, sim.Link{Delay: ms}, func(s scene) {
				s.a.Config.Tun.MTU = c.device
				s.a.Start()
				s.b.Start()
				s.setLinkMTU(1500)
				long := s.w.AddFlow(s.a, s.b, 10*ms, 4000)
				s.w.Run(2 * second)
				c.change(s)
				s.w.Run(2 * second)
				long.Stop()
				if s.w.Run(second); long.Lost() > 0 || s.status().PathMTU != c.fits {
					s.Errorf("%d of %d packets were lost, and the width is given as %d", long.Lost(), long.Sent, s.status().PathMTU)
				}
			})
		})
	}
}

func TestAWiderLinkIsNotTakenForAWiderPath(t *testing.T) {
	for _, delay := range []time.Duration{ms, 140 * ms} {
		eachSeed(t, 4, sim.Link{Delay: delay, MaxSize: 1400 - 28}, func(s scene) {
			s.a.Config.Tun.MTU = 1440
			s.a.Start()
			s.b.Start()
			s.setLinkMTU(1300)
			long := s.w.AddFlow(s.a, s.b, 20*ms, 1440)
			s.w.Run(5 * second)
			s.setLinkMTU(1500)
			s.w.Run(5 * second)
			long.Stop()
			if s.w.Run(second); long.Lost() > 0 || s.status().PathMTU != 1340 {
				s.Errorf("%d of %d packets were lost, and the width is given as %d", long.Lost(), long.Sent, s.status().PathMTU)
			}
		})
	}
}

func TestAnIdleTunnelTakesUpAWiderLink(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms}, func(s scene) {
		s.a.Config.Tun.MTU = 1440
		s.start()
		s.setLinkMTU(1300)
		s.w.Run(10 * second)
		s.setLinkMTU(1500)
		if s.w.Run(100 * ms); s.status().PathMTU != 0 {
			s.Errorf("the width is given as %d", s.status().PathMTU)
		}
	})
}

// twoWays is a routing table whose first link leads to one address, and whose second leads to all others.
type twoWays struct {
	uplinktest.AnyLink
	first netip.Addr
}

func (w twoWays) LookUp(q uplink.Query) uplink.Route {
	if q.To.Addr() == w.first {
		return w.AnyLink[:1].LookUp(q)
	}
	return w.AnyLink[1:].LookUp(q)
}

// linksOf has b reach a and a's backup by links of two MTUs.
func (s scene) linksOf(first, other int) *secondLink {
	s.a.Config.Tun.MTU, s.b.Config.Tun.MTU = 1440, 1440
	backup := s.startWithBackup()
	cards := uplinktest.AnyLink{
		{Name: "eth0", Index: 1, MTU: first, Addrs: []netip.Addr{s.b.Public}, Carrier: true},
		{Name: "eth1", Index: 2, MTU: other, Addrs: []netip.Addr{s.b.Public}, Carrier: true},
	}
	s.b.Do(func(m *mesh.Mesh, now mono.Time) {
		m.SetLinks(uplink.New(cards, twoWays{cards, s.a.Public}, s.b.Config, netip.IPv4Unspecified()), now)
	})
	tap := s.w.Net.Tap
	s.w.Net.Tap = func(d sim.Datagram) bool {
		return (d.From.Addr() != s.b.Public || d.To.Addr() == s.a.Public || len(d.Data)+28 <= other) && tap(d)
	}
	return backup
}

// failOverBetween kills the first of those links, and returns for how long full packets were lost.
func (s scene) failOverBetween(first, other int) time.Duration {
	const gap = 20 * ms
	backup := s.linksOf(first, other)
	long := s.w.AddFlow(s.b, s.a, gap, 1440)
	s.w.Run(7 * second)
	backup.firstIsDead = true
	s.w.Run(10 * second)
	long.Stop()
	s.w.Run(second)
	return time.Duration(long.Lost()) * gap
}

func TestFailoverToAWiderLinkOnANarrowPathIsInTime(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: 140 * ms, MaxSize: 1400 - 28}, func(s scene) {
		if lost := s.failOverBetween(1400, 1500); lost > 3*second {
			s.Errorf("long packets were lost for %v", lost)
		}
	})
}

func TestFailoverToANarrowerLinkIsInTime(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: 175 * ms}, func(s scene) {
		if lost := s.failOverBetween(1500, 1280); lost > 3*second {
			s.Errorf("long packets were lost for %v", lost)
		}
	})
}

func TestALossyLinkIsLeftForANarrowerBackup(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms}, func(s scene) {
		s.check(s.keepLossyLink(s.linksOf(1500, 1400)))
	})
}

func TestALossyLinkIsLeftForThePeersNarrowerBackup(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms}, func(s scene) {
		backup := s.linksOf(1500, 1500)
		tap := s.w.Net.Tap
		s.w.Net.Tap = func(d sim.Datagram) bool {
			return (d.From.Addr() != s.b.Public || d.To.Addr() == s.a.Public || len(d.Data)+28 <= 1400) && tap(d)
		}
		knownbug.Sometimes(s, "lossy-link-is-kept-by-the-peer", s.keepLossyLink(backup))
	})
}

// keepLossyLink has a's first link lose 30% of what b sends, and returns an error if packets are still lost 5 s later.
func (s scene) keepLossyLink(backup *secondLink) error {
	flow := s.w.AddFlow(s.b, s.a, 10*ms, 1000)
	s.w.Run(7 * second)
	backup.firstLoss = 0.3
	s.w.Run(5 * second)
	before := flow.Skipped()
	if s.w.Run(5 * second); flow.Skipped() > before {
		return fmt.Errorf("%d more packets were lost", flow.Skipped()-before)
	}
	return nil
}

func TestANarrowPathIsLeftThoughAllHaveBecomeLongerAndLossy(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 40 * ms}, scene.narrowAmongLongerAndLossy)
}

// With these seeds the path is called lossy first, or another fails meanwhile.
func TestANarrowPathIsLeftWhateverElseFails(t *testing.T) {
	withSeeds(t, []uint64{44, 59, 95, 137}, 8, sim.Link{Delay: 40 * ms}, scene.narrowAmongLongerAndLossy)
}

func (s scene) narrowAmongLongerAndLossy() {
	s.start()
	long := s.w.AddFlow(s.a, s.b, 20*ms, 1248)
	s.w.AddFlow(s.a, s.b, 20*ms, 100)
	s.w.Run(2 * second)
	s.w.Net.SetAll(sim.Link{Delay: 100 * ms})
	s.w.Run(7 * second)
	s.w.Net.SetAll(sim.Link{Delay: 100 * ms, Loss: 0.1})
	s.w.Net.Links[long.Link].MaxSize = 1200
	s.w.Run(500 * ms)
	before := long.Received
	if s.w.Run(2600 * ms); long.Received == before {
		s.Error("no long packet arrived for 3 s")
	}
}
