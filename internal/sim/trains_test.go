package sim_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/train"
)

// pullingCrowd has each of so many clients pull from a hub over one path, on as many connections as a function says.
func (s scene) pullingCrowd(link sim.Link, clients int, connections func(client int) int) (c crowd, pulls [][]*sim.Transfer) {
	s.Net.Links = []sim.Link{link}
	c = s.crowd(clients, func(*sim.Host, bool) {})
	c.meet()
	for i, h := range c.peers {
		pulls = append(pulls, nil)
		for range connections(i) {
			pulls[i] = append(pulls[i], s.AddTransfer(c.hub, h, sim.TransferOptions{}))
		}
	}
	return c, pulls
}

// pulled runs for a span, and returns each client's bytes in it, and their sum.
func (s scene) pulled(pulls [][]*sim.Transfer, span time.Duration) (each []float64, sum float64) {
	each = make([]float64, len(pulls))
	add := func(sign float64) {
		for i, transfers := range pulls {
			for _, t := range transfers {
				each[i], sum = each[i]+sign*float64(t.Receiver.Read()), sum+sign*float64(t.Receiver.Read())
			}
		}
	}
	add(-1)
	s.run(span)
	add(1)
	return each, sum
}

func one(int) int { return 1 }

// Plain TCP gets about a third of this path.
func TestCrowdFillsALongLossyPathInTrains(t *testing.T) {
	eachSeed(t, func(s scene) {
		const rate = 200e6
		c, pulls := s.pullingCrowd(sim.Link{Delay: 75 * ms, Rate: rate, Queue: 30 * ms, Loss: 0.02}, 130, one)
		s.run(4 * second)
		sends := c.hub.Sends
		_, sum := s.pulled(pulls, 2*second)
		share, length := sum*8/2/rate, int(sum)/(c.hub.Sends-sends)
		s.Logf("%.0f%% of the path, %d bytes a send", 100*share, length)
		s.want(share > 0.8 && length > train.Longest/4, "the crowd gets %.0f%% of the path, and %d bytes for each send", 100*share, length)
	})
}

// By connection the ratio would be 32.
func TestCrowdSharesAPathByHost(t *testing.T) {
	eachSeed(t, func(s scene) {
		const clients, greedy = 40, 10
		_, pulls := s.pullingCrowd(sim.Link{Delay: 5 * ms, Rate: 100e6, Queue: 20 * ms}, clients, func(i int) int {
			if i < greedy {
				return 32
			}
			return 1
		})
		s.run(4 * second)
		each, sum := s.pulled(pulls, 4*second)
		var got float64
		for _, bytes := range each[:greedy] {
			got += bytes
		}
		ratio := got / greedy / ((sum - got) / (clients - greedy))
		s.Logf("%.2f times, %.0f%% of the path", ratio, sum*8/4/1e6)
		s.want(ratio > 0.5 && ratio < 4, "32 connections get %.2f times what one does", ratio)
	})
}

// A copy of a flow's last plain segment that followed its stream was refused as late, and so taught the receiver to wait 100 ms at every gap.
func TestCallsBesideManyTransfersWaitOnlyForTheQueue(t *testing.T) {
	eachSeed(t, func(s scene) {
		c, _ := s.pullingCrowd(sim.Link{Delay: ms / 2, Rate: 100e6, Queue: 20 * ms}, 1, func(int) int { return 0 })
		calls := s.AddCalls(c.hub, c.peers[0], 20*ms, sim.Route{})
		for range 3 {
			for range 128 {
				s.AddTransfer(c.hub, c.peers[0], sim.TransferOptions{Size: 200_000})
			}
			s.run(2500 * ms)
		}
		slow := slices.Sorted(slices.Values(calls.Times))[len(calls.Times)*9/10]
		s.want(slow < 25*ms, "a tenth of the calls took %v or more", slow)
	})
}
