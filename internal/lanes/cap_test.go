package lanes_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/sim"
)

const lowCap = 100e3

// receiveUnderALowCap has n more hosts send to a, and returns them and their flows.
func (s scene) receiveUnderALowCap(n int) (senders []*sim.Host, flows []*sim.Flow) {
	s.a.Config.Listen.RateCaps = []config.RateCap{{Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Rate: lowCap}}
	s.start()
	for i := range n {
		sender := s.w.AddHost(fmt.Sprint("sender", i))
		sender.Knows(s.a)
		sender.Start()
		senders, flows = append(senders, sender), append(flows, s.steady(sender, s.a, 8, 2*ms)...)
	}
	s.w.Run(3 * second)
	return senders, flows
}

// sendRate runs for 10 s, and returns how many bits a second a has sent.
func (s scene) sendRate() float64 {
	const span = 10 * second
	var bits float64
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() == s.a.Public {
			bits += 8 * float64(len(d.Data)+28)
		}
		return true
	}
	s.w.Run(span)
	s.Logf("%.0f bit/s", bits/span.Seconds())
	return bits / span.Seconds()
}

// sendRateWithALightFlow is sendRate while a sends a flow of its own, which must get through.
func (s scene) sendRateWithALightFlow() float64 {
	light := s.w.AddFlow(s.a, s.b, second, 56)
	rate := s.sendRate()
	if light.Lost() > 1 {
		s.Errorf("%d of %d light packets have not left", light.Lost(), light.Sent)
	}
	return rate
}

// Reports on what a host receives are counted by its cap, but never wait for it.
func TestAHostUnderALowCapSendsWhileItReceives(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		s.receiveUnderALowCap(3)
		if s.sendRateWithALightFlow() > 1.05*lowCap {
			s.Error("the cap was passed")
		}
		s.a.Config.Listen.RateCaps = nil
		if s.a.Reload(); s.sendRate() < 2*lowCap {
			s.Error("reports are still left out, with no cap")
		}
	})
}

func TestFlowsToAHostThatSkipsReportsLoseNothingAndLeaveADeadPath(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 20 * ms}, func(s scene) {
		senders, flows := s.receiveUnderALowCap(3)
		s.w.Run(3 * second)
		for _, h := range senders {
			if stats := h.Stats().Lanes; stats.Failovers+stats.TxLost > 0 {
				s.Errorf("with no fault, %s has %+v", h.Name, stats)
			}
		}
		for i := range 4 {
			s.w.Net.Links[(flows[0].Link+i)%8].Dead = true
		}
		s.w.Run(5 * second)
		for _, f := range flows {
			if stall := f.Stall(); stall > 1500*ms {
				s.Errorf("a flow stalled for %v", stall)
			}
		}
	})
}

func TestManySendersKeepAHostToItsLowCap(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		s.receiveUnderALowCap(6)
		if sent := s.sendRateWithALightFlow(); sent > 1.05*lowCap {
			s.Errorf("%.0f bit/s were sent under a cap of %.0f", sent, lowCap)
		}
	})
}
