package sim_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/qos"
	"laneway/internal/sim"
)

// portOf is where connections of a class go.
func portOf(c qos.Class) uint16 { return 1000 + uint16(c) }

// byPort gives each class its port.
func byPort() (rules []config.ClassRule) {
	for _, c := range qos.Named() {
		rules = append(rules, config.ClassRule{Rule: config.Rule{Ports: config.PortRange{First: portOf(c), Last: portOf(c)}}, Class: c})
	}
	return rules
}

func setClasses(h *sim.Host, rules []config.ClassRule) {
	h.Config.Traffic.Classes = rules
	h.Reload()
}

func (s scene) transferAs(c qos.Class, from, to *sim.Host) *sim.Transfer {
	return s.AddTransfer(from, to, sim.TransferOptions{Port: portOf(c)})
}

// Each has its own lane, or shares one, on the one path. By their weights the higher would get 84%, and by connection 25%.
func TestAHigherClassTakesMostOfAPathOutsideACrowd(t *testing.T) {
	for name, ends := range map[string]func(c crowd, i int) (from, to *sim.Host){
		"one pair":   func(c crowd, _ int) (_, _ *sim.Host) { return c.hub, c.peers[0] },
		"from a hub": func(c crowd, i int) (_, _ *sim.Host) { return c.hub, c.peers[i] },
		"to a hub":   func(c crowd, i int) (_, _ *sim.Host) { return c.peers[i], c.hub },
	} {
		for _, classes := range [][2]qos.Class{{qos.Urgent, qos.Normal}, {qos.Normal, qos.Bulk}} {
			t.Run(fmt.Sprint(name, classes), func(t *testing.T) {
				eachSeed(t, func(s scene) {
					c := s.oneSite(narrowPath, 1, 4)
					setClasses(c.hub, byPort())
					s.higherTakesMost(classes, func(i int) (_, _ *sim.Host) { return ends(c, i) })
				})
			})
		}
	}
}

func TestBulkYieldsToSendersThatShareNoHub(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.oneSite(narrowPath, 1, 8)
		for i, h := range c.peers[:4] {
			c.peers[4+i].Site = c.hub.Site
			setClasses(h, byPort())
		}
		s.higherTakesMost([2]qos.Class{qos.Normal, qos.Bulk}, func(i int) (_, _ *sim.Host) { return c.peers[i], c.peers[4+i] })
	})
}

var narrowPath = sim.Link{Delay: 3 * ms, Rate: 30e6, Queue: 20 * ms}

// higherTakesMost has one transfer of a class join three of a lower, on the narrowPath.
func (s scene) higherTakesMost(classes [2]qos.Class, ends func(i int) (from, to *sim.Host)) {
	add := func(class qos.Class, i int) []*sim.Transfer {
		from, to := ends(i)
		return []*sim.Transfer{s.transferAs(class, from, to)}
	}
	all := [][]*sim.Transfer{add(classes[1], 1), add(classes[1], 2), add(classes[1], 3)}
	s.run(2 * second)
	all = append(all, add(classes[0], 0))
	s.run(2 * second)
	each, sum := s.pulled(all, 3*second)
	s.Logf("%.0f%% of %.0f%%", 100*each[3]/sum, 100*sum*8/3/narrowPath.Rate)
	s.want(each[3] > 0.55*sum && slices.Min(each) > sum/200 && sum*8/3 > 0.85*narrowPath.Rate, "they get %.0f bytes", each)
}

// Every client claims to be urgent. The hub's rules make one bulk, and later urgent.
func TestAHubsRulesShareItsTrunk(t *testing.T) {
	eitherWay(t, func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer) {
		const rate, clients = 100e6, 24
		c := s.oneSite(sim.Link{Delay: 5 * ms, Rate: rate, Queue: 20 * ms}, 1, clients)
		var all [][]*sim.Transfer
		for _, h := range c.peers {
			setClasses(h, []config.ClassRule{{Class: qos.Urgent}})
			all = append(all, transfer(c.hub, h))
		}
		for _, class := range []qos.Class{qos.Bulk, qos.Urgent} {
			setClasses(c.hub, []config.ClassRule{{Rule: config.Rule{Host: c.peers[0].Name}, Class: class}})
			s.run(3 * second)
			each, sum := s.pulled(all, 3*second)
			ratio := each[0] / ((sum - each[0]) / (clients - 1))
			s.Logf("%v: %.2f times the others, %.0f%%", class, ratio, 100*sum*8/3/rate)
			s.want(ratio > class.Weight()/2.5 && ratio < class.Weight()*2.5 && sum*8/3 > 0.8*rate, "as %v it gets %.2f times what others do, and all get %.0f bit/s", class, ratio, sum*8/3)
		}
	})
}

func TestAnInteractiveTransferGetsAFifthOfACrowdedTrunk(t *testing.T) {
	eitherWay(t, func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer) {
		c := s.oneSite(sim.Link{Delay: 5 * ms, Rate: 100e6, Queue: 20 * ms}, 1, 24)
		setClasses(c.hub, []config.ClassRule{{Rule: config.Rule{Host: c.peers[0].Name}, Class: qos.Interactive}})
		var all [][]*sim.Transfer
		for _, h := range c.peers {
			all = append(all, transfer(c.hub, h))
		}
		s.run(3 * second)
		each, sum := s.pulled(all, 3*second)
		s.Logf("%.0f%%", 100*each[0]/sum)
		s.want(each[0] > 0.12*sum && each[0] < 0.28*sum, "it gets %.0f%%", 100*each[0]/sum)
	})
}

// interactiveBesideACrowd returns a flow from a hub to one of the crowd that it sends transfers to, and their share of the trunk.
func (s scene) interactiveBesideACrowd(gap time.Duration) (*sim.Flow, float64) {
	const rate = 100e6
	c := s.oneSite(sim.Link{Delay: 5 * ms, Rate: rate / 2, Queue: 20 * ms}, 2, 24)
	setClasses(c.hub, []config.ClassRule{{Rule: config.Rule{Proto: config.ProtoUDP}, Class: qos.Interactive}})
	var all [][]*sim.Transfer
	for _, h := range c.peers {
		all = append(all, []*sim.Transfer{s.AddTransfer(c.hub, h, sim.TransferOptions{})})
	}
	s.run(3 * second) // a crowd this small may take 2 s to settle as one
	early := s.AddFlow(c.hub, c.peers[0], gap, 1200)
	s.run(2 * second)
	early.Stop()
	f := s.AddFlow(c.hub, c.peers[0], gap, 1200)
	f.Timed = true
	_, sum := s.pulled(all, 3*second)
	return f, sum * 8 / 3 / rate
}

// As normal traffic it waits 6 ms in the median.
func TestAnInteractiveFlowMeetsShortQueuesInACrowd(t *testing.T) {
	eachSeed(t, func(s scene) {
		f, others := s.interactiveBesideACrowd(5 * ms)
		wait := slices.Sorted(slices.Values(f.Delays))[len(f.Delays)/2] - 5*ms
		s.Logf("%v, %d lost, %.0f%%", wait, f.Skipped(), 100*others)
		s.want(wait < 4*ms && f.Skipped() <= f.Sent/100 && others > 0.7, "it waits %v and loses %d, and the others get %.0f%%", wait, f.Skipped(), 100*others)
	})
}

// Their queues are as long whatever the crowd does. It used to get less than the one path that they leave.
func TestACrowdWithAnInteractiveFlowDoesNotYieldToPlainTCP(t *testing.T) {
	t.Parallel()
	const rate, paths, runs = 100e6, 4, 4
	var share float64 // a bout may come late, so only the mean is judged
	for seed := range uint64(runs) {
		s := newScene(t, 1+seed)
		c := s.oneSite(sim.Link{Delay: 10 * ms, Rate: rate / paths, Queue: 20 * ms}, paths, 40)
		setClasses(c.hub, []config.ClassRule{{Rule: config.Rule{Proto: config.ProtoUDP}, Class: qos.Interactive}})
		s.AddFlow(c.hub, c.peers[0], 20*ms, 200)
		for path := range paths - 1 {
			s.AddTransfer(c.hub, c.peers[1], sim.TransferOptions{Route: sim.Route{Direct: true, Pinned: true, Link: path}})
		}
		s.run(second)
		var all [][]*sim.Transfer
		for _, h := range c.peers {
			all = append(all, []*sim.Transfer{s.AddTransfer(c.hub, h, sim.TransferOptions{})})
		}
		s.run(4 * second)
		_, sum := s.pulled(all, 4*second)
		share += sum * 8 / 4 / rate / runs
	}
	if t.Logf("%.0f%%", 100*share); share < 0.4 {
		t.Errorf("the crowd gets %.0f%% of the trunk", 100*share)
	}
}

func TestAnInteractiveFloodTakesOnlyItsFifth(t *testing.T) {
	eachSeed(t, func(s scene) {
		f, others := s.interactiveBesideACrowd(200 * time.Microsecond) // 48 Mbit/s
		share := float64(f.Received) * 1200 * 8 / 3 / 100e6
		s.Logf("%.0f%%, %.0f%%", 100*share, 100*others)
		s.want(share > 0.1 && share < 0.25 && others > 0.55, "it gets %.0f%%, and the others %.0f%%", 100*share, 100*others)
	})
}

func TestACapIsSharedByClass(t *testing.T) {
	eachSeed(t, func(s scene) {
		const rate = 20e6
		c := s.oneSite(sim.Link{Delay: ms, Rate: 10 * rate, Queue: 20 * ms}, 1, 2)
		c.hub.Config.Listen.RateCaps = []config.RateCap{{Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Rate: rate}}
		setClasses(c.hub, byPort())
		all := [][]*sim.Transfer{
			{s.transferAs(qos.Normal, c.hub, c.peers[0])}, {s.transferAs(qos.Bulk, c.hub, c.peers[0])}, {s.transferAs(qos.Bulk, c.hub, c.peers[1])},
		}
		s.run(2 * second)
		each, sum := s.pulled(all, 4*second)
		s.Logf("%.0f", each)
		s.want(each[0] > 0.8*sum && slices.Min(each) > sum/50 && sum*8/4 > 0.85*rate, "they get %.0f bytes", each)
	})
}

// By its weight it is due most of the trunk. Held to one path, it would have to drive the others off that first.
func TestAnUrgentTransferInACrowdGetsWhatItWouldAlone(t *testing.T) {
	eitherWay(t, func(s scene, transfer func(hub, client *sim.Host) []*sim.Transfer) {
		const rate, paths = 25e6, 4
		c := s.oneSite(sim.Link{Delay: 5 * ms, Rate: rate, Queue: 20 * ms}, paths, 32)
		setClasses(c.hub, []config.ClassRule{{Rule: config.Rule{Host: c.peers[0].Name}, Class: qos.Urgent}, {Class: qos.Bulk}})
		var all [][]*sim.Transfer
		for _, h := range c.peers[1:] {
			all = append(all, transfer(c.hub, h))
		}
		s.run(2 * second)
		all = append(all, transfer(c.hub, c.peers[0]))
		s.run(2 * second)
		each, sum := s.pulled(all, 2*second)
		rush, used := each[len(each)-1]*8/2/rate, sum*8/2/rate/paths
		s.Logf("%.0f%% of a path, %.0f%%", 100*rush, 100*used)
		s.want(rush > 0.75 && used > 0.75, "it gets %.0f%% of a path, and all %.0f%% of the trunk", 100*rush, 100*used)
	})
}
