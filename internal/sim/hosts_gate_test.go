package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestPausedSenderLosesNoBacklogWhateverItsPeerHasDone(t *testing.T) {
	for name, meanwhile := range map[string]func(peer *sim.Host){
		"waited":    func(*sim.Host) {},
		"restarted": (*sim.Host).Start,
		"restarted without a word": func(peer *sim.Host) {
			peer.Config.Listen.SendRecvError = config.RecvErrorNever
			peer.Start()
		},
	} {
		for _, nebula := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/nebula=", nebula), func(t *testing.T) {
				withPair(t, nebula, func(s scene, sender, peer *sim.Host) {
					s.introduce(sender, peer)
					flow := s.AddFlow(sender, peer, 50*ms, 1200)
					s.run(3 * second)
					sender.Pause(6 * second)
					s.run(second)
					meanwhile(peer)
					s.run(13 * second)
					s.nothingLost([]*sim.Flow{flow})
				})
			})
		}
	}
}

// By then the relay has given up its tunnel too.
func TestPausedSenderBehindARelayLosesNoBacklog(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		s.apart(hub, nil)
		s.nothingLost(s.meet(a, b, second))
		flow := s.AddFlow(a, b, 200*ms, 100)
		s.AddFlow(b, a, 200*ms, 100)
		s.run(3 * second)
		a.Pause(40 * second)
		s.run(50 * second)
		s.nothingLost([]*sim.Flow{flow})
	})
}

// The caller asks the relay again while the reply is being made. A Nebula relay then drops its frames until the far host has answered.
func TestFirstPacketsPassANebulaRelayHoweverSlowTheHandshake(t *testing.T) {
	const hop = 50 * ms
	for slow := 1200 * ms; slow < 2200*ms; slow += 2 * hop {
		eachSeed(t, func(s scene) {
			a, b, hub := s.lanewayTrio()
			hub.Nebula = true
			s.Net.SetAll(sim.Link{Delay: hop})
			var reopens time.Duration
			s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
				if d.From.Addr() != a.Public {
					return true
				}
				if h.Type == wire.TypeRelayControl {
					reopens = s.Elapsed() + 2*hop
				}
				return h.Type != wire.TypeData || s.Elapsed() >= reopens
			})
			s.startAll()
			s.run(second)
			b.JobTime = slow
			flow := s.AddFlow(a, b, 100*ms, 100)
			s.run(5 * second)
			s.nothingLost([]*sim.Flow{flow})
		})
	}
}

// Our request for the silent Nebula waits in the relay, and its grant passes the backlog of frames.
func TestPauseOfOurRelayReplacesNoTunnelWithANebula(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		s.apart(hub, nil)
		flows := s.meet(a, b, 50*ms)
		s.run(3 * second)
		before := b.Stats().Counters.Answered
		hub.Pause(1500 * ms)
		var backlog []sim.Datagram
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			late := d.To.Addr() == a.Public && h.Type == wire.TypeData
			if late {
				d.Data = slices.Clone(d.Data)
				backlog = append(backlog, d)
			}
			return !late
		})
		s.run(1600 * ms)
		s.apart(hub, nil)
		for _, d := range backlog {
			s.Net.Send(d)
		}
		s.run(2 * second)
		s.resume(100*ms, flows)
		s.want(b.Stats().Counters.Answered == before, "Nebula was called again")
	})
}

// The handshake that began while the tunnel was being tested times out just after the tunnel's end.
func TestPacketsForAPausedPeerOutliveAHandshakeThatBeganBeforeThem(t *testing.T) {
	withPair(t, false, func(s scene, sender, peer *sim.Host) {
		s.introduce(sender, peer)
		flow := s.AddFlow(sender, peer, 50*ms, 100)
		s.run(3 * second)
		peer.Pause(13 * second)
		s.run(15 * second)
		s.nothingLost([]*sim.Flow{flow})
	})
}
