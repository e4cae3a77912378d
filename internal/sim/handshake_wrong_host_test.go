package sim_test

import (
	"testing"

	"laneway/internal/sim"
)

// addHostAtThePeersAddress returns a host that a seeks where its only peer is.
func (s scene) addHostAtThePeersAddress(a *sim.Host) *sim.Host {
	absent := s.AddHost("absent")
	a.Knows(absent)
	a.Config.StaticHosts[1].Remotes = a.Config.StaticHosts[0].Remotes
	return absent
}

func TestCallToAnAbsentHostRenewsNoIdleTunnel(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		absent := s.addHostAtThePeersAddress(a)
		s.introduce(a, b)
		s.run(20 * second)
		before := a.Peer(b).LocalIndex
		s.AddFlow(a, absent, 200*ms, 100)
		s.run(2 * second)
		s.want(a.Peer(b).LocalIndex == before && b.Stats().Counters.Answered > 1, "the tunnel's idle time began again, or nobody answered")
	})
}

func TestCallToAnAbsentHostLeavesANebulaOffItsBadPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		absent := s.addHostAtThePeersAddress(a)
		s.talk(a, b)
		s.narrowListenPort(a)
		s.AddFlow(a, absent, 200*ms, 100)
		_, back := s.Until(6*second, 10*ms, func() bool { return a.Peer(b).LocalPort == sim.ListenPort })
		s.want(!back && b.Stats().Counters.Answered == 1, "back is %v, after %d answers", back, b.Stats().Counters.Answered)
	})
}

func TestHostThatTakesABusyNebulasAddressIsReached(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		absent := s.addHostAtThePeersAddress(a)
		s.talk(a, b)
		flow := s.AddFlow(a, absent, 200*ms, 100)
		s.run(7 * second)
		b.Kill()
		absent.Move(b.Public)
		s.resume(4*second, []*sim.Flow{flow})
	})
}
