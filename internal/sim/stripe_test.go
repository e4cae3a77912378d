package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
	"laneway/internal/wire"
)

var metroLink = sim.Link{Rate: 20e6, Delay: 5 * ms, Queue: 30 * ms}

// pathsFilled runs for a time, and returns some transfers' goodput in units of metroLink's rate.
func (s scene) pathsFilled(d time.Duration, transfers ...*sim.Transfer) float64 {
	var bytes int64
	for _, tr := range transfers {
		bytes -= tr.Receiver.Arrived
	}
	s.run(d)
	for _, tr := range transfers {
		bytes += tr.Receiver.Arrived
	}
	return 8 * float64(bytes) / d.Seconds() / metroLink.Rate
}

// pinnedShare runs for a time, and returns for how much of it so many transfers each kept to one lane.
func (s scene) pinnedShare(d time.Duration, a, b *sim.Host, transfers int) (share float64) {
	const step = 50 * ms
	for range d / step {
		s.run(step)
		flows := 0
		for _, l := range a.Peer(b).Lanes.Lanes {
			flows += l.Flows
		}
		if flows <= transfers {
			share += float64(step) / float64(d)
		}
	}
	return share
}

func withStriping(t *testing.T, scenario func(s scene, a, b *sim.Host)) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Stripe = true
		s.Net.SetAll(metroLink)
		s.startAll()
		scenario(s, a, b)
	})
}

func TestStripingIsSwitchedByAReloadAtTheSender(t *testing.T) {
	withStriping(t, func(s scene, a, b *sim.Host) {
		tr := s.AddTransfer(a, b, sim.TransferOptions{})
		for _, on := range []bool{false, true, false} {
			a.Config.Lanes.Stripe = on
			a.Reload()
			s.run(5 * second)
			filled := s.pathsFilled(second, tr)
			s.want(filled > 5 == on && filled < 1 != on, "with lanes.stripe %t, one transfer filled %.1f paths", on, filled)
		}
	})
}

func TestStripedTransferHardlyStallsAsPathsDie(t *testing.T) {
	withStriping(t, func(s scene, a, b *sim.Host) {
		tr := s.AddTransfer(a, b, sim.TransferOptions{})
		s.run(2 * second)
		for i := range 3 {
			tr.Stall()
			_, back := tr.Links() // TCP's own acknowledgements keep to one lane, and wait for its failover
			s.Net.Links[(back+1+i)%len(s.Net.Links)].Dead = true
			s.run(second)
			stall := tr.Stall()
			s.want(stall < 300*ms, "it stalled for %v", stall)
		}
	})
}

func TestTransfersKeepToOneLaneWhereStripingGainsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		paths, transfers int
		policer          bool
	}{"one queue": {1, 1, false}, "one policer": {1, 1, true}, "a transfer for each path": {8, 8, false}} {
		t.Run(name, func(t *testing.T) {
			withStriping(t, func(s scene, a, b *sim.Host) {
				s.Net.Links = s.Net.Links[:c.paths]
				s.Net.SetAll(sim.Link{Rate: 80e6 / float64(c.paths), Delay: 5 * ms, Queue: 30 * ms, Policer: c.policer})
				for range c.transfers {
					s.AddTransfer(a, b, sim.TransferOptions{})
				}
				s.run(2 * second)
				share := s.pinnedShare(12*second, a, b, c.transfers)
				s.want(share > 0.5, "they did so for %.0f%% of the time", 100*share)
			})
		})
	}
}

func TestLongPathsAreUsedOnlyByABacklog(t *testing.T) {
	withStriping(t, func(s scene, a, b *sim.Host) {
		for i := range 4 {
			s.Net.Links[i].Delay = 60 * ms
		}
		long := s.AddTransfer(a, b, sim.TransferOptions{})
		s.run(8 * second)
		filled := s.pathsFilled(2*second, long)
		s.want(filled > 4, "a long transfer filled %.1f paths", filled)
		long.Sender.Close()
		s.run(2 * second)

		far := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); h.IsChunk() && s.Net.LinkOf(d.From, d.To) < 4 {
				far++
			}
			return true
		}
		s.finish(second, s.AddTransfer(a, b, sim.TransferOptions{Size: 200e3}))
		s.want(far == 0, "a short one sent %d datagrams the long way", far)
	})
}

func TestBBRIsStripedOverPathsOfUnequalLength(t *testing.T) {
	withStriping(t, func(s scene, a, b *sim.Host) {
		for i := range s.Net.Links {
			s.Net.Links[i].Delay = ms/2 + time.Duration(i)*5*ms
		}
		first := s.AddTransfer(a, b, sim.TransferOptions{Algorithm: tcp.BBR})
		s.run(3 * second)
		first.Sender.Close()
		s.run(2 * second) // by when the base has the quickest path

		tr := s.AddTransfer(a, b, sim.TransferOptions{Algorithm: tcp.BBR})
		s.run(3 * second)
		filled := s.pathsFilled(2*second, tr)
		s.want(filled > 4, "it filled %.1f paths", filled)
	})
}
