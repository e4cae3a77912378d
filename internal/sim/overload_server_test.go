package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

const serverPathRate = 50e6

// busyServer has clients pull from a hub over eight slow paths, until their transfers have settled.
func (s scene) busyServer(clients int) (c crowd, transfers []*sim.Transfer) {
	s.Net.SetAll(sim.Link{Delay: ms / 2, Rate: serverPathRate, Queue: 40 * ms})
	c = s.crowd(clients, func(*sim.Host, bool) {})
	c.meet()
	for _, h := range c.peers {
		transfers = append(transfers, s.AddTransfer(c.hub, h, sim.TransferOptions{}))
	}
	s.run(2 * second)
	return c, transfers
}

// controlRate runs for a span, and returns how many lane control datagrams a second went either way.
func (s scene) controlRate(span time.Duration) int {
	sent := 0
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == wire.TypeLaneControl {
			sent++
		}
		return true
	}
	s.run(span)
	s.Net.Tap = nil
	return int(float64(sent) / span.Seconds())
}

// With reports every 20 ms, these clients would cause 10,000 control datagrams a second, and with lanes for each 800 handshakes.
func TestBusyServerFillsItsPathsWithLittleControl(t *testing.T) {
	eachSeed(t, func(s scene) {
		c, _ := s.busyServer(100)
		var before []int
		for link := range s.Net.Links {
			before = append(before, c.hub.Site.Usage(link).Carried)
		}
		rate, lanes := s.controlRate(2*second), c.hub.Stats().Lanes.Handshakes
		s.want(rate < 3000 && lanes <= 400, "%d control datagrams a second, and %d lanes", rate, lanes)
		s.Logf("%d control datagrams a second, %+v", rate, c.hub.Stats().Lanes)
		for link := range s.Net.Links {
			share := float64(c.hub.Site.Usage(link).Carried-before[link]) * 8 / 2 / serverPathRate
			s.want(share > 0.95, "path %d is %.0f%% full", link, 100*share)
		}
	})
}

// By hashing alone, 30 transfers would leave about 12 of the 32 paths empty.
func TestBusyServersClientsTakeEmptyPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.Links = make([]sim.Link, 32)
		_, transfers := s.busyServer(30)
		rate := s.controlRate(3 * second)
		taken := map[int]bool{}
		for _, transfer := range transfers {
			out, _ := transfer.Links()
			taken[out] = true
		}
		s.Logf("%d paths are taken, with %d control datagrams a second", len(taken), rate)
		s.want(len(taken) >= 27, "30 transfers are on %d paths", len(taken))
	})
}

func TestBusyServersClientsLeaveFaultyPaths(t *testing.T) {
	for name, fault := range map[string]func(*sim.Link){
		"dead":   func(l *sim.Link) { l.Dead = true },
		"narrow": func(l *sim.Link) { l.MaxSize = 1000 },
		"lossy":  func(l *sim.Link) { l.Loss = 0.3 },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) { s.check(s.crowdLeavesTwoPaths(fault)) })
		})
	}
}

// Hashing puts 25 transfers on the two, which have room for three. Their queues hold less than a train.
func TestBusyServersClientsLeaveSlowPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		_, transfers := s.busyServer(100)
		for i := range 2 {
			s.Net.Links[i].Rate, s.Net.Links[i].Queue = serverPathRate/10, 20*ms
		}
		s.run(promise)
		stayed := 0
		for _, transfer := range transfers {
			if out, _ := transfer.Links(); out < 2 {
				stayed++
			}
		}
		s.Logf("%d stayed", stayed)
		s.want(stayed <= 10, "%d transfers are on the slow paths", stayed)
	})
}

// On this seed one client's search meets so much loss that it takes 30% for usual.
func TestEveryClientOfABusyServerLeavesALossyPathInTime(t *testing.T) {
	t.Parallel()
	s := newScene(t, 17)
	s.check(s.crowdLeavesTwoPaths(func(l *sim.Link) { l.Loss = 0.3 }))
}

// crowdLeavesTwoPaths gives two paths a fault, and returns an error unless every transfer has left them in time.
func (s scene) crowdLeavesTwoPaths(fault func(*sim.Link)) error {
	_, transfers := s.busyServer(100)
	fault(&s.Net.Links[0])
	fault(&s.Net.Links[1])
	s.run(promise)
	var stayed int
	var stall time.Duration
	for _, transfer := range transfers {
		if out, _ := transfer.Links(); out < 2 && s.Net.Links[out].MaxSize == 0 { // packets may be sliced to fit
			stayed++
		}
		stall = max(stall, transfer.Stall())
	}
	s.Logf("longest stall %v", stall)
	if stayed > 0 || stall >= promise {
		return fmt.Errorf("%d transfers are still on those paths, and the longest stall was %v", stayed, stall)
	}
	return nil
}

// pingedServer has peers ping a hub once a second, out of step.
func (s scene) pingedServer(peers int) (c crowd, answers []*sim.Flow) {
	c = s.crowd(peers, func(*sim.Host, bool) {})
	for _, h := range c.peers {
		answers = append(answers, s.AddCalls(h, c.hub, second, sim.Route{}).Answers)
		s.run(second / time.Duration(peers))
	}
	s.run(12 * second)
	s.stallsAtMost(promise, answers)
	return c, answers
}

func TestPingedServersFailoversCostFewDatagrams(t *testing.T) {
	eachSeed(t, func(s scene) {
		c, answers := s.pingedServer(200)
		before := c.rebuilt()
		s.Net.Links[0].Dead = true
		sent := 4 * s.controlRate(4*second)
		each := sent / int(c.rebuilt()-before)
		s.want(each <= 30, "each failover took %d control datagrams", each)
		s.Logf("%d each", each)
		s.stallsAtMost(2100*ms, answers)
	})
}

// pauseHubOften stops the hub for some of every 450 ms.
func (c crowd) pauseHubOften(pause time.Duration) {
	for i := range 30 {
		c.After(time.Duration(i)*450*ms, func() { c.hub.Pause(pause) })
	}
}

// lateServerLosesAPath returns the answers to the pings of its 200 peers.
func (s scene) lateServerLosesAPath(pause time.Duration) []*sim.Flow {
	c, answers := s.pingedServer(200)
	c.pauseHubOften(pause)
	s.run(4 * second)
	s.Net.Links[0].Dead = true
	s.run(2 * promise)
	return answers
}

// Such a hub reads the probes for a lost answer before it hears of the ping itself.
func TestLateServerLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) { s.stallsAtMost(promise, s.lateServerLosesAPath(150*ms)) })
}

func TestVeryLateServerLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		var symptom error
		for _, f := range s.lateServerLosesAPath(300 * ms) {
			if stall := f.Stall(); stall > promise {
				symptom = fmt.Errorf("a flow stalled for %v", stall)
				s.want(stall < promise+second, "%v", symptom)
			}
		}
		knownbug.Sometimes(s, "late-hub-fails-over-slowly", symptom)
	})
}

// The hub runs for a third of the time.
func TestLateServerIsSentFewProbes(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 200
		c, _ := s.pingedServer(peers)
		before := c.rebuilt()
		c.pauseHubOften(300 * ms)
		s.run(3 * second)
		rate := s.controlRate(10 * second)
		s.want(rate < peers && c.rebuilt() == before, "%d control datagrams a second, and %d handshakes and failovers", rate, c.rebuilt()-before)
		s.Logf("%d a second", rate)
	})
}
