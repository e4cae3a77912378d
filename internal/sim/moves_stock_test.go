package sim_test

import (
	"testing"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// Every sealed datagram from the listen port is lost, so only a recv_error could say that it works.
func TestRecvErrorThatIsNotAcceptedMovesNoTunnel(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		a.Config.Listen.AcceptRecvError = config.RecvErrorNever
		flows := s.talk(a, b)
		index := a.Peer(b).RemoteIndex
		s.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			return err != nil || d.From != a.Listen() || h.Index != index
		}
		s.run(2 * second)
		s.stallsAtMost(tcpRetry, flows)
		s.run(10 * second)
		s.stallsAtMost(100*ms, flows)
		s.want(a.Stats().Counters.PortMoves == 1, "%d moves: %+v", a.Stats().Counters.PortMoves, a.Peer(b).Moves)
		s.Net.Tap = nil
		s.run(45 * second)
		s.want(a.Peer(b).LocalPort == sim.ListenPort && b.Peer(a).Remote == a.Listen(), "the tunnel has not come back")
		s.stallsAtMost(100*ms, flows)
	})
}
