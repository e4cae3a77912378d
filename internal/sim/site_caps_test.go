package sim_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/qos"
	"laneway/internal/sim"
)

const siteCap = 40e6

// cappedSite is hosts of the group "a" under one cap toward a filer, which has the group "b".
type cappedSite struct {
	scene
	lighthouses, hosts []*sim.Host
	filer              *sim.Host
	// bytes has what the filer has been sent by them, as IP packets, in each tenth of a second.
	bytes []float64
}

const tenth = second / 10

func (s scene) cappedSite(lighthouses, hosts int) *cappedSite {
	s.Net.Links = slices.Repeat([]sim.Link{{Delay: 10 * ms, Rate: 5 * siteCap, Queue: 20 * ms}}, 2)
	c := &cappedSite{scene: s, filer: s.AddHost("filer")}
	c.filer.Reissue(func(h *pkitest.Host) { h.Groups = []string{"b"} })
	rules := config.SiteCaps{Caps: []config.SiteCap{{From: "a", To: "b", Rate: siteCap}}, Hosts: map[string]int{"a": hosts}}
	for i := range lighthouses {
		l := s.AddHost(fmt.Sprint("lighthouse", i))
		c.lighthouses, rules.Dealers = append(c.lighthouses, l), append(rules.Dealers, l.Addr)
	}
	members := map[netip.Addr]bool{}
	for i := range hosts {
		h := s.AddHost(fmt.Sprint("h", i))
		h.Reissue(func(h *pkitest.Host) { h.Groups = []string{"a"} })
		h.Clock = sim.Clock{Ahead: time.Duration(s.Rand.Int64N(int64(time.Hour))), Drift: 100e-6 * (2*s.Rand.Float64() - 1)}
		h.Knows(c.filer)
		for _, l := range c.lighthouses {
			h.UseLighthouse(l)
		}
		c.hosts, members[h.Public] = append(c.hosts, h), true
	}
	for _, h := range s.Hosts() {
		h.Config.SiteCaps = rules
	}
	s.Net.Tap = func(d sim.Datagram) bool {
		if at := int(s.Elapsed() / tenth); d.To.Addr() == c.filer.Public && members[d.From.Addr()] {
			c.bytes = append(c.bytes, make([]float64, max(0, at+1-len(c.bytes)))...)
			c.bytes[at] += float64(len(d.Data) + 28)
		}
		return true
	}
	s.startAll()
	s.run(4 * second)
	return c
}

func (c *cappedSite) upload(hosts ...*sim.Host) (transfers [][]*sim.Transfer) {
	for _, h := range hosts {
		transfers = append(transfers, []*sim.Transfer{c.AddTransfer(h, c.filer, sim.TransferOptions{})})
	}
	return transfers
}

// share returns how much of the cap was sent in some tenths of a second, which end at one.
func (c *cappedSite) share(end, tenths int) (share float64) {
	for _, bytes := range c.bytes[min(end-tenths, len(c.bytes)):min(end, len(c.bytes))] {
		share += 8 * bytes / siteCap / (time.Duration(tenths) * tenth).Seconds()
	}
	return share
}

// reaches wants a share of the cap in the 2 s that follow the next 2, and never more than the cap in any second so far.
func (c *cappedSite) reaches(least float64, when string) {
	c.Helper()
	c.run(4 * second)
	now := int(c.Elapsed() / tenth)
	var most float64
	for end := 10; end <= now; end++ {
		most = max(most, c.share(end, 10))
	}
	c.Logf("%s: %.0f%%, and %.0f%% at the most", when, 100*c.share(now, 20), 100*most)
	c.want(c.share(now, 20) >= least && most <= 1.05, "%s %.0f%% of the cap is sent, and %.0f%% at the most", when, 100*c.share(now, 20), 100*most)
}

func TestWhoeverIsBusyFillsASitesCapAsLighthousesAreKilled(t *testing.T) {
	for _, busy := range []int{1, 30} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				c := s.cappedSite(3, 30)
				c.upload(c.hosts[:busy]...)
				c.reaches(0.9, "at first")
				for _, l := range c.lighthouses[:2] {
					s.run(time.Duration(s.Rand.Int64N(int64(second))))
					l.Kill()
					c.reaches(0.9, "without "+l.Name)
				}
				c.lighthouses[2].Kill()
				c.reaches(0.9*float64(busy)/30, "with none")
			})
		})
	}
}

// Each side has a lighthouse and a busy host, and both still reach the filer.
func TestAPartitionDividesASitesCap(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.cappedSite(2, 12)
		transfers := c.upload(c.hosts[0], c.hosts[11])
		c.reaches(0.9, "at first")
		side, count := map[netip.Addr]int{c.lighthouses[0].Public: -1, c.lighthouses[1].Public: 1}, s.Net.Tap
		for i, h := range c.hosts {
			side[h.Public] = []int{-1, 1}[min(i/3, 1)]
		}
		s.Net.Tap = func(d sim.Datagram) bool { return side[d.From.Addr()]*side[d.To.Addr()] >= 0 && count(d) }
		c.reaches(0.9, "apart")
		each, sum := s.pulled(transfers, second)
		s.want(each[0] > 0.2*sum && each[0] < 0.3*sum, "the side with a quarter of the hosts gets %.0f%%", 100*each[0]/sum)
		s.Net.Tap = count
		c.reaches(0.9, "together again")
	})
}

// Each burst waits, as a transfer's first flight would.
func TestHostsWithSmallBurstsLeaveASitesCapToTheBusyOne(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.cappedSite(2, 20)
		var bursts []*sim.Flow
		for _, h := range c.hosts[1:] {
			f := s.AddFlow(h, c.filer, time.Hour, 1200)
			for at := time.Duration(s.Rand.Int64N(int64(second))); at < 7*second; at += 700 * ms {
				s.After(at, func() { f.Send(); f.Send(); f.Send() })
			}
			bursts = append(bursts, f)
		}
		c.upload(c.hosts[0])
		s.run(2 * second)
		c.reaches(0.85, "beside them")
		s.run(2 * second)
		s.nothingLost(bursts)
	})
}

// Its queue at the cap then holds seconds of packets.
func TestATransferGoesOnWhenItsPartOfACapFallsAndWhenTheCapEnds(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.cappedSite(1, 200)
		transfer := c.upload(c.hosts[0])[0][0]
		s.run(3 * second)
		c.lighthouses[0].Kill()
		transfer.Stall()
		s.run(6 * second)
		fallen := transfer.Stall()
		c.hosts[0].Config.SiteCaps = config.SiteCaps{}
		c.hosts[0].Reload()
		before := transfer.Receiver.Read()
		s.run(4 * second)
		freed := 8 * float64(transfer.Receiver.Read()-before) / 4
		s.want(fallen < 1800*ms && freed > siteCap, "it stalls for %v, and then gets %.0f bit/s", fallen, freed)
	})
}

func TestASitesCapIsSharedByClass(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.cappedSite(2, 6)
		setClasses(c.hosts[0], []config.ClassRule{{Class: qos.Urgent}})
		transfers := c.upload(c.hosts[:5]...)
		c.reaches(0.9, "at first")
		each, sum := s.pulled(transfers, 2*second)
		s.want(each[0] > 0.7*sum && slices.Min(each) > 0.03*sum, "they get %.0f bytes", each)
	})
}

// The server has only acknowledgements to send, but enough to fill the cap. It has 20 of the 59 busy pairs, and is one of 40 hosts.
func TestAServerUnderAFullCapStillAcknowledgesACrowd(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.cappedSite(2, 40)
		server := c.hosts[0]
		var inward [][]*sim.Transfer
		for i := range 20 {
			h := s.AddHost(fmt.Sprint("b", i))
			h.Reissue(func(h *pkitest.Host) { h.Groups = []string{"b"} })
			h.Knows(server)
			h.Start()
			inward = append(inward, []*sim.Transfer{s.AddTransfer(h, server, sim.TransferOptions{})})
		}
		s.run(2 * second)
		_, alone := s.pulled(inward, second)
		c.upload(c.hosts[1:]...)
		s.run(2 * second)
		_, beside := s.pulled(inward, second)
		s.Logf("%.0f%%", 100*beside/alone)
		s.want(beside > 0.25*alone, "it receives %.0f%% of what it did", 100*beside/alone)
	})
}
