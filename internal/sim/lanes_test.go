package sim_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/plane"
	"laneway/internal/sim"
)

// transfers starts 8 flows that are heavy enough to open lanes.
func (s scene) transfers(a, b *sim.Host) (flows []*sim.Flow) {
	a.Config.Lanes.Open = config.OpenOnDemand
	s.startAll()
	s.resume(second, []*sim.Flow{s.AddFlow(a, b, second, 100)})
	for range 8 {
		flows = append(flows, s.AddFlow(a, b, 500*time.Microsecond, 1200))
	}
	return flows
}

func TestMovesByChoiceLoseNothingOverPathsFortyMillisecondsApart(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		for i := range s.Net.Links {
			s.Net.Links[i].Delay = ms + time.Duration(i)*40*ms/7
		}
		a.RekeyPackets = 1000
		flows := s.transfers(a, b)
		s.run(2 * second)
		s.want(a.LanesUp(b) == 8, "%d lanes are up", a.LanesUp(b))
		s.want(a.Stats().Lanes.Rekeys > 0, "no lane was rekeyed")
		s.nothingLost(flows)
		drops := b.PlaneStats().Drops
		s.want(drops[plane.DropReplay]+drops[plane.DropTooOld] == 0, "the replay check dropped packets")
		s.run(time.Minute)
		s.want(a.LanesUp(b)+b.LanesUp(a) == 0, "idle lanes are still open")
	})
}

func TestSwappedAndDoubledPacketsAreMostlyKept(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: ms, Reorder: 0.01, Duplicate: 0.01})
		flows := s.transfers(a, b)
		s.run(2 * second)
		sent, lost := 0, 0
		for _, f := range flows {
			f.Stop()
		}
		s.run(second)
		for _, f := range flows {
			sent, lost = sent+f.Sent, lost+f.Lost()
		}
		s.want(lost*1000 < sent, "%d of %d were lost", lost, sent)
	})
}

func TestHeavyFlowsLeaveADeadOrLossyPath(t *testing.T) {
	for name, link := range map[string]sim.Link{"dead": {Dead: true}, "30% loss": {Delay: ms / 2, Loss: 0.3}} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				flows := s.transfers(a, b)
				s.run(500 * ms)
				for i := range 3 {
					s.Net.Links[i] = link
				}
				s.run(promise)
				s.stallsAtMost(250*ms, flows)
				for _, f := range flows {
					f.Stop()
				}
				s.run(100 * ms)
				for _, f := range flows {
					lost := f.Lost()
					for range 20 {
						f.Send()
					}
					s.run(10 * ms)
					s.want(f.Lost() == lost, "a flow is still on a bad path")
				}
			})
		})
	}
}

func TestALightFlowLeavesALossyPath(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.startAll()
		f := s.AddFlow(a, b, 20*ms, 100)
		s.run(second + 10*ms)
		primary := s.Net.LinkOf(a.Listen(), b.Listen())
		for i := range 3 {
			s.Net.Links[(primary+i)%len(s.Net.Links)] = sim.Link{Delay: ms / 2, Loss: 0.3}
		}
		s.run(promise)
		lost := f.Lost()
		s.run(2 * second)
		s.want(lost > 0 && f.Lost() == lost, "%d were lost in the first 3 s, and %d after", lost, f.Lost()-lost)
	})
}

// TCP's first windows can fill a deep queue before anything has come out of it.
func TestSurgeIntoADeepQueueKillsNoLane(t *testing.T) {
	for name, lead := range map[string]time.Duration{"as a tunnel forms": 0, "on an idle tunnel": 5 * second} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: ms / 4, Rate: 15e6, Queue: 200 * ms})
				a.Config.Lanes.Open, b.Config.Lanes.Open = config.OpenOnDemand, config.OpenOnDemand
				s.startAll()
				s.resume(second, []*sim.Flow{s.AddFlow(a, b, time.Hour, 100)})
				s.run(lead)
				for range 16 {
					for _, f := range []*sim.Flow{s.AddFlow(a, b, 4*ms, 1200), s.AddFlow(b, a, 4*ms, 1200)} {
						s.After(s.upTo(30*ms), func() {
							for range 30 {
								f.Send()
							}
						})
					}
				}
				s.run(2 * second)
				failovers := a.Stats().Lanes.Failovers + b.Stats().Lanes.Failovers
				s.want(failovers == 0, "%d lanes were declared dead", failovers)
			})
		})
	}
}
