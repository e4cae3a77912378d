package sim_test

import (
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

func TestCallWithABlockedCertificateTakesUpTheNextAtOnce(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flow := s.AddFlow(a, b, 10*ms, 100)
		b.Material.Blocklist = []string{pkitest.Identity(a.Material).Initiating().Fingerprint}
		b.Reload()
		s.run(second)
		before := flow.Received
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		_, resumed := s.Until(500*ms, 10*ms, func() bool { return flow.Received > before })
		s.want(resumed, "the host is still cut off")
	})
}

// The peer may have answered the first message, and a Nebula then sends on that tunnel.
func TestCertificateThatComesWhileAReplyIsOnItsWayLosesNothing(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 40 * ms})
		s.introduce(a, b)
		s.run(5 * second)
		flows, calls := []*sim.Flow{s.AddFlow(a, b, 5*ms, 100), s.AddFlow(b, a, 5*ms, 100)}, handshakes(a)
		for range 2 {
			a.Reissue(func(*pkitest.Host) {})
			a.Reload()
			s.Until(10*second, ms, func() bool { return handshakes(a) > calls })
			s.run(50 * ms)
		}
		s.run(15 * second)
		s.nothingLost(flows)
		s.check(sim.Agree(a, b))
	})
}

// A change of CA gives hosts 15 s for that.
func TestNothingPutsOffTheUseOfANewCertificate(t *testing.T) {
	for name, upgraded := range map[string]bool{"upgrades": true, "rare checks": false} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				if !upgraded {
					a.Config.Timers.ConnectionAlive = time.Minute
				}
				s.introduce(a, b)
				before := a.Peer(b).LocalIndex
				a.Reissue(func(*pkitest.Host) {})
				a.Reload()
				for range 4 {
					if upgraded {
						s.check(a.Inherit(a.Save(), 0))
					}
					s.run(2 * second)
				}
				s.want(a.Peer(b).LocalIndex != before, "the tunnel keeps the old certificate")
			})
		})
	}
}
