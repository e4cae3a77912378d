package lanes_test

import (
	"net/netip"
	"testing"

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
