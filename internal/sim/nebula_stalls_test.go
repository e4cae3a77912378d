package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// tcpOverdue is overdue for the worst of some transfers.
func tcpOverdue(transfers ...*sim.Transfer) error {
	var worst time.Duration
	for _, tr := range transfers {
		worst = max(worst, tr.Stall())
	}
	if worst > promise {
		return fmt.Errorf("a transfer stalled for %v", worst)
	}
	return nil
}

// overdueAfterAnOutage cuts a transfer off for a time.
// TCP's fifth retry is about 6.5 s into that, and the sixth 13 s. A wait for a window puts them off.
func (s scene) overdueAfterAnOutage(from, to *sim.Host, outage time.Duration) error {
	return s.overdueAfterACut(from, to, outage, func(sim.Datagram) bool { return false })
}

func (s scene) overdueAfterACut(from, to *sim.Host, outage time.Duration, passes func(sim.Datagram) bool) error {
	s.Net.SetAll(sim.Link{Rate: 10e6, Delay: ms, Queue: 5 * ms})
	s.startAll()
	tr := s.AddTransfer(from, to, sim.TransferOptions{})
	s.run(2 * second)
	s.check(tcpOverdue(tr))
	s.Net.Tap = passes
	s.run(outage)
	s.Net.Tap = nil
	tr.Stall()
	s.run(3 * promise)
	symptom := tcpOverdue(tr)
	tr.Sender.Close()
	s.finish(promise, tr)
	return symptom
}

func TestTransferFromNebulaResumesInTimeAfterAnOutage(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		knownbug.Always(s, "slow-after-an-outage", s.overdueAfterAnOutage(nebula, ours, 7*second))
	})
}

func TestTransferToNebulaResumesInTimeAfterAnOutage(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.check(s.overdueAfterAnOutage(ours, nebula, 7*second))
	})
}

// Left to back off, TCP's last retry would be too old to be sent again, or be lost with the tunnel, or with the call for a new one.
func TestTransferResumesInTimeAfterALongerOutage(t *testing.T) {
	for _, outage := range []time.Duration{9 * second, 14 * second, 20 * second, 35 * second, 70 * second, 300 * second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			eachPair(t, func(s scene, ours, peer *sim.Host) {
				s.check(s.overdueAfterAnOutage(ours, peer, outage+s.upTo(outage/4)))
			})
		})
	}
}

func TestTransferResumesInTimeAfterAnOutageOfOneDirection(t *testing.T) {
	for name, outward := range map[string]bool{"there": true, "back": false} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, ours, peer *sim.Host) {
				passes := func(d sim.Datagram) bool { return (d.From.Addr() == ours.Public) != outward }
				s.check(s.overdueAfterACut(ours, peer, 5*second+s.upTo(40*second), passes))
			})
		})
	}
}

// UDP takes two thirds of the tunnel's one path, and BBR does not yield to the loss. No path fails.
func TestTransfersOnAFullPathToNebulaDoNotStall(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.Net.SetAll(sim.Link{Rate: 30e6, Delay: ms, Queue: 20 * ms})
		s.introduce(ours, nebula)
		var transfers []*sim.Transfer
		for range 64 {
			transfers = append(transfers, s.AddTransfer(ours, nebula, sim.TransferOptions{Algorithm: tcp.BBR}))
		}
		s.AddFlow(ours, nebula, ms/2, 1200)
		s.run(20 * second)
		s.check(tcpOverdue(transfers...))
	})
}

// A light stream gives little evidence, and one move in eight leaves the way back on the same path.
// lateToLeaveLossyPaths returns how many of some faults a stream from a Nebula has not left in time.
func (s scene) lateToLeaveLossyPaths(ours, nebula *sim.Host, gap time.Duration, faults int) (late int, flow *sim.Flow) {
	s.introduce(ours, nebula)
	flow = s.AddFlow(nebula, ours, gap, 200)
	for range faults {
		s.run(10 * second)
		lossy := flow.Link
		s.Net.Links[lossy].Loss = 0.3
		if s.run(promise); flow.Link == lossy {
			late++
		}
		s.Net.Links[lossy].Loss = 0
	}
	return late, flow
}

// Loss is chance, so about one fault in 1,000 shows too late.
func TestStreamFromNebulaLeavesEachLossyPathInTime(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		late, flow := s.lateToLeaveLossyPaths(ours, nebula, 200*ms, 50)
		s.check(overdue(flow))
		s.want(late <= 1, "%d faults were not left in time", late)
	})
}

func TestTrickleFromNebulaLeavesEachLossyPathInTime(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		var symptom error
		if late, _ := s.lateToLeaveLossyPaths(ours, nebula, second, 50); late > 0 {
			symptom = fmt.Errorf("%d faults were not left in time", late)
		}
		knownbug.Always(s, "nebula-stays-on-a-degraded-path", symptom)
	})
}

// A flow lands on a path if it sends there after a second of keeping off it. Six of the first 24 seeds show it.
func TestNoSlowFlowLandsOnAPathThatHasLongBeenLossy(t *testing.T) {
	t.Parallel()
	s := newScene(t, 7)
	f := newBusyFleet(s)
	s.run(3 * second)
	var symptom error
	for link := 0; link < len(s.Net.Links) && symptom == nil; link++ {
		s.Net.Links[link].Loss = 0.3
		before := f.lastOn(link, second)
		for seconds := 1; seconds < 4; seconds++ {
			after := f.lastOn(link, second)
			for i := range after {
				if before[i] == 0 && after[i] > 0 {
					symptom = fmt.Errorf("a flow took a path that had been lossy for over %d s", seconds)
				}
			}
			before = after
		}
		s.Net.Links[link] = f.healthy
	}
	knownbug.Sometimes(t, "slow-flows-land-on-a-lossy-path", symptom)
}

// The tests that waited in Nebula's socket are answered as it wakes, and look like a round trip of seconds.
func TestPathThatDiesAsNebulaWakesIsLeft(t *testing.T) {
	for _, pause := range []time.Duration{second, 3200 * ms} {
		t.Run(fmt.Sprint("pause=", pause), func(t *testing.T) {
			withPair(t, true, func(s scene, ours, nebula *sim.Host) {
				s.introduce(ours, nebula)
				flow := s.AddFlow(ours, nebula, 5*ms, 1200)
				s.run(2*second + s.upTo(second))
				nebula.Pause(pause)
				s.run(200 * ms)
				s.Net.Tap = func(sim.Datagram) bool { return false } // its socket is full
				s.run(pause - 201*ms)
				out, _ := s.links(ours, nebula)
				s.Net.Tap, out.Dead = nil, true
				s.run(10 * ms)
				flow.Stall()
				s.run(2 * promise)
				s.stallsAtMost(promise, []*sim.Flow{flow})
			})
		})
	}
}

// overdueAfterADeepQueue has some paths die once each way to a Nebula has come to take so long.
func (s scene) overdueAfterADeepQueue(ours, nebula *sim.Host, depth time.Duration, kill func()) error {
	s.introduce(ours, nebula)
	flow := s.AddFlow(ours, nebula, 5*ms, 1200)
	for queue := ms; queue < depth; queue += 10 * ms {
		s.Net.SetAll(sim.Link{Delay: queue})
		s.run(200 * ms)
	}
	s.check(overdue(flow))
	s.Net.SetAll(sim.Link{Delay: ms})
	kill()
	later := s.AddFlow(ours, nebula, 5*ms, 100)
	s.run(2 * promise)
	return overdue(later)
}

func TestPathToNebulaThatDiesWithADeepQueueIsLeft(t *testing.T) {
	for _, depth := range []time.Duration{500 * ms, 800 * ms} {
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			withPair(t, true, func(s scene, ours, nebula *sim.Host) {
				s.check(s.overdueAfterADeepQueue(ours, nebula, depth, func() {
					out, _ := s.links(ours, nebula)
					out.Dead = true
				}))
			})
		})
	}
}

func TestManyPathsToNebulaThatDieWithADeepQueueAreLeft(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		symptom := s.overdueAfterADeepQueue(ours, nebula, 800*ms, func() { s.killAllButOne(ours, nebula) })
		knownbug.Sometimes(s, "pause-passes-for-a-round-trip", symptom)
	})
}

// The relay has given both up. A real Nebula would go on using the tunnel.
func TestBusyNebulaIsCalledAfterBothWerePaused(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, hub := s.relayToNebula()
		hub.Config.Listen.SendRecvError = config.RecvErrorNever
		s.apart(hub, nil)
		s.introduce(ours, nebula)
		flow := s.AddFlow(nebula, ours, 50*ms, 100)
		s.run(4 * second)
		s.check(overdue(flow))
		flow.Stop()
		s.run(10 * ms)
		for _, h := range []*sim.Host{ours, nebula} {
			h.Pause(45 * second)
			s.AddFlow(hub, h, time.Hour, 100)
		}
		s.run(45*second + promise)
		s.want(ours.Peer(nebula).Relay == hub.Addr, "our host has ended its tunnel, and made no other")
	})
}

func TestTransferUnderARateCapResumesInTimeAfterAnOutage(t *testing.T) {
	eachPair(t, func(s scene, ours, peer *sim.Host) {
		ours.Config.Listen.RateCaps = []config.RateCap{{Rate: 1e9, Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}}}
		s.check(s.overdueAfterAnOutage(ours, peer, 7*second+s.upTo(3*second)))
	})
}
