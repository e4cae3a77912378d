package sim_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

// eitherWay runs a scene for downloads from a hub, which leave in turns, and for uploads, which go by grants.
func eitherWay(t *testing.T, run func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer)) {
	for _, way := range []string{"out", "in"} {
		t.Run(way, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				run(s, func(from, to *sim.Host) []*sim.Transfer {
					if way == "in" {
						from, to = to, from
					}
					return []*sim.Transfer{s.AddTransfer(from, to, sim.TransferOptions{})}
				})
			})
		})
	}
}

// oneSite returns a hub, and clients that share the queues of some paths to it.
func (s scene) oneSite(link sim.Link, paths, clients int) crowd {
	s.Net.Links = slices.Repeat([]sim.Link{link}, paths)
	site := new(sim.Site)
	c := s.crowd(clients, func(*sim.Host, bool) {})
	for _, h := range c.peers {
		h.Site = site
	}
	c.meet()
	return c
}

// A budget that began as for a cold start would take a second to regain this rate.
func TestNoDipAsTransfersBecomeACrowd(t *testing.T) {
	eitherWay(t, func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer) {
		const rate = 100e6
		c := s.oneSite(sim.Link{Delay: 40 * ms, Rate: rate / 2, Queue: 40 * ms}, 2, 24)
		var all [][]*sim.Transfer
		least := 1.0
		for i, h := range c.peers {
			all = append(all, transfer(c.hub, h))
			const gap = 400 * time.Millisecond
			if _, sum := s.pulled(all, gap); i >= 12 {
				least = min(least, 8*sum/gap.Seconds()/rate)
			}
		}
		s.Logf("%.0f%%", 100*least)
		s.want(least > 0.6, "the paths carried %.0f%% of their rate at the least", 100*least)
	})
}

// With no budget the slow client gets about 100 kB/s. On one seed no lane begins on one of the paths.
func TestSlowClientNeitherStarvesNorSlowsItsCrowd(t *testing.T) {
	eitherWay(t, func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer) {
		const rate, clients = 200e6, 20
		c := s.oneSite(sim.Link{Delay: 5 * ms, Rate: rate / 4, Queue: 20 * ms}, 4, clients)
		c.peers[0].Machine = &sim.Machine{Cost: 2 * ms, Queue: 100 * ms} // 500 datagrams a second, both ways together
		var all [][]*sim.Transfer
		for _, h := range c.peers {
			all = append(all, transfer(c.hub, h))
		}
		s.run(3 * second)
		each, sum := s.pulled(all, 2*second)
		s.Logf("%.0f kB/s, %.0f%%", each[0]/2e3, 100*sum*4/rate)
		s.want(each[0]/2 > 100e3 && sum*8/2 > 0.85*rate, "the slow client gets %.0f bytes a second, and all get %.0f bit/s", each[0]/2, sum*8/2)
	})
}
