package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/handover"
	"laneway/internal/sim"
)

// converse requires that a and b carry each other's packets, all of them once they have had some time to meet.
func (s scene) converse(a, b *sim.Host, within time.Duration) {
	s.Helper()
	flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 100), s.AddFlow(b, a, 50*ms, 100)}
	s.run(within)
	for _, f := range flows {
		f.Stop()
	}
	flows = []*sim.Flow{s.AddFlow(a, b, 50*ms, 100), s.AddFlow(b, a, 50*ms, 100)}
	s.run(second)
	s.nothingLost(flows)
}

// call has a host send one packet.
func (s scene) call(from, to *sim.Host) {
	f := s.AddFlow(from, to, second, 100)
	f.Stop()
	f.Send()
}

// The spare of two crossed handshakes ranked the peer's run, and has ended before the upgrade.
func TestPeerRestartsAfterCrossedHandshakesAndAnUpgrade(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 20 * ms})
		s.startAll()
		s.call(a, b)
		s.call(b, a)
		s.run(20 * second)
		s.upgrade(b)
		s.run(second)
		a.Start()
		f := s.AddFlow(a, b, 10*ms, 100)
		s.run(second)
		s.nothingLost([]*sim.Flow{f})
	})
}

// An older release hands over such tunnels.
func TestInheritedTunnelThatCannotDeliverIsReplaced(t *testing.T) {
	for name, rank := range map[string]uint64{"no rank": 0, "an old rank": 1} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				flows := s.talk(a, b)
				state := a.Save()
				p := &state.Peers[0]
				p.Tunnels[0].Session.Rank = rank
				p.Order = handover.Order{Rank: 2, Epoch: 77, Serial: p.Tunnels[0].Session.Serial + 1, Floor: handover.Stamp{Rank: 2}}
				s.check(a.Inherit(state, 5*ms))
				s.run(5 * second)
				s.stallsAtMost(second, flows)
				s.check(sim.Agree(a, b))
			})
		})
	}
}

// The key exchange for the answer of the peer's last run ends after that for the call of its next, as it may after a pause.
func TestPeerRestartsWhileItsAnswerIsRead(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 50 * ms})
		nebula := b.Nebula // the peer's next run
		b.Nebula = false
		s.startAll()
		s.call(b, a)
		s.run(30 * ms)
		b.JobTime = 180 * ms
		s.run(150 * ms)
		a.Nebula, b.JobTime = nebula, ms
		a.Start()
		s.call(a, b)
		s.converse(a, b, second)
	})
}

func TestPairsMeetAgainAfterRestartsPausesAndUpgradesInAnyOrder(t *testing.T) {
	for i := range 10 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: time.Duration(1+6*i) * ms})
				s.startAll()
				for range 5 {
					for range 12 {
						s.disturb(a, b)
						s.run(time.Duration(s.Rand.IntN(1<<s.Rand.IntN(9))) * ms)
					}
					s.converse(a, b, 5*second)
				}
			})
		})
	}
}

// disturb does one thing at random to one of two hosts. Only b ever turns into Nebula.
func (s scene) disturb(a, b *sim.Host) {
	h, other := a, b
	if s.Rand.IntN(2) == 0 {
		h, other = b, a
	}
	h.JobTime = time.Duration(1<<s.Rand.IntN(8)) * ms // so that key exchanges overtake each other
	switch s.Rand.IntN(6) {
	case 0:
		h.Stop()
		fallthrough
	case 1:
		h.Nebula = h == b && s.Rand.IntN(3) == 0
		h.Start()
	case 2:
		h.Pause(time.Duration(s.Rand.IntN(400)) * ms)
	case 3:
		if h.Running() && !h.Nebula {
			s.upgrade(h)
		}
	}
	s.call(h, other)
}
