package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestRenewalLeavesANebulaOffItsBadPath(t *testing.T) {
	for i, renewer := range []string{"laneway", "nebula"} {
		t.Run(renewer, func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				s.talk(a, b)
				s.narrowListenPort(a)
				flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 1000), s.AddFlow(b, a, 10*ms, 1000)}
				before := a.Peer(b).LocalIndex
				s.Hosts()[i].Reissue(func(*pkitest.Host) {})
				s.Hosts()[i].Reload()
				onListenPort := func() bool { return a.Peer(b).LocalPort == sim.ListenPort }
				s.run(12 * second)
				s.nothingLost(flows)
				s.want(a.Peer(b).LocalIndex != before, "the tunnel was not renewed")
				s.Net.Tap = nil
				_, back := s.Until(15*second, 100*ms, onListenPort)
				s.want(!back, "the hold-down has been forgotten")
			})
		})
	}
}

// narrowListenPort drops the long datagrams that leave by it, and gives a tunnel time to move.
func (s scene) narrowListenPort(h *sim.Host) {
	s.Net.Tap = func(d sim.Datagram) bool { return d.From != h.Listen() || len(d.Data) < 900 }
	s.run(promise)
}

func TestRenewalThatTimesOutIsSoonRepeated(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.renewUnanswered(a, b)
		before := a.Peer(b).LocalIndex
		_, failed := s.Until(20*second, 100*ms, func() bool { return a.Stats().Counters.TimedOut > 0 })
		s.Net.Tap = nil
		took, _ := s.Until(time.Minute, 100*ms, func() bool { return a.Peer(b).LocalIndex != before })
		s.want(failed && took <= 35*second, "failed is %v, and the next renewal took %v", failed, took)
		var symptom error
		if took > 10*second {
			symptom = fmt.Errorf("the next renewal took %v", took)
		}
		knownbug.Always(s, "failed-renewal-waits", symptom)
	})
}

func TestRenewalThatIsNeverAnsweredBacksOff(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.renewUnanswered(a, b)
		s.run(time.Minute)
		before := handshakes(a)
		s.run(time.Minute)
		n := handshakes(a) - before
		s.want(n == 1 || n == 2, "%d handshakes in the second minute", n)
	})
}

// renewUnanswered renews a's certificate on a network that carries its tunnel, but no more handshakes.
func (s scene) renewUnanswered(a, b *sim.Host) {
	s.startAll()
	s.AddFlow(a, b, 200*ms, 100)
	s.run(2 * second)
	s.Net.Tap = func(d sim.Datagram) bool {
		h, err := wire.ParseHeader(d.Data)
		return err != nil || h.Type != wire.TypeHandshake
	}
	a.Reissue(func(*pkitest.Host) {})
	a.Reload()
}
