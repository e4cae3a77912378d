package sim_test

import (
	"errors"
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
		s.want(failed && took <= 10*second, "failed is %v, and the next renewal took %v", failed, took)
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

// The peer would not know that its tunnel had ended.
func TestRenewalDuringALongOutageLeavesAnIdlePeerItsTunnel(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		before := s.renewDuringOutage(a, b, 14*time.Minute)
		s.want(a.Peer(b).LocalIndex == before, "the tunnel has ended")
		flow := s.AddFlow(b, a, 10*ms, 100)
		s.run(10 * second)
		s.nothingLost([]*sim.Flow{flow})
		s.want(a.Peer(b).LocalIndex != before, "the tunnel was not renewed")
	})
}

func TestRenewalReachesAPeerThatStaysIdleAfterAnOutage(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		before := s.renewDuringOutage(a, b, 2*time.Minute)
		_, renewed := s.Until(2*time.Minute, second, func() bool { return a.Peer(b).LocalIndex != before })
		s.want(renewed && a.Peer(b).Tunnels > 0, "the idle tunnel was not renewed")
	})
}

func TestRenewalGivesUpAPeerThatHasGone(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.renewDuringOutage(a, b, 17*time.Minute)
		s.want(a.Peer(b).Tunnels == 0 && handshakes(a) <= 10, "%d tunnels are left, after %d handshakes", a.Peer(b).Tunnels, handshakes(a))
	})
}

// The peer does not know that it has been given up.
func TestIdlePeerLosesNothingAfterARenewalHasGivenItUp(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.renewDuringOutage(a, b, 17*time.Minute)
		flow := s.AddFlow(b, a, 10*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
		flow.Stop()
		var symptom error
		if s.run(second); flow.Lost() > 0 {
			symptom = fmt.Errorf("%d packets were lost", flow.Lost())
		}
		knownbug.Always(s, "failed-renewal-waits", symptom)
	})
}

// renewDuringOutage returns the index of the idle tunnel that a then tries to replace.
func (s scene) renewDuringOutage(a, b *sim.Host, outage time.Duration) wire.Index {
	a.Config.Lanes.Open = b.Config.Lanes.Open
	s.introduce(a, b)
	s.run(20 * second)
	before := a.Peer(b).LocalIndex
	s.Net.Tap = func(sim.Datagram) bool { return false }
	a.Reissue(func(*pkitest.Host) {})
	a.Reload()
	s.run(outage)
	s.Net.Tap = nil
	return before
}

func TestAnotherCertificateDoesNotWaitOutTheLastOnesFailures(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		before := s.renewDuringOutage(a, b, 2*time.Minute)
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		_, renewed := s.Until(10*second, second, func() bool { return a.Peer(b).LocalIndex != before })
		s.want(renewed && a.Peer(b).Tunnels > 0, "the idle tunnel was not renewed")
	})
}

// The call that is under way has the earlier certificate.
func (s scene) renewDuringAFailingCall(a, b *sim.Host, retries int) error {
	a.Config.Handshakes.Retries = retries
	s.renewDuringOutage(a, b, 20*second)
	s.run(time.Minute)
	before, calls := a.Peer(b).LocalIndex, handshakes(a)
	s.Net.Tap = func(sim.Datagram) bool { return handshakes(a) != calls+1 }
	for range 2 {
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		s.Until(10*second, second, func() bool { return handshakes(a) > calls })
	}
	_, renewed := s.Until(12*second, second, func() bool { return a.Peer(b).LocalIndex != before })
	s.want(a.Peer(b).Tunnels > 0, "the idle tunnel was lost")
	if !renewed {
		return errors.New("the idle tunnel was not renewed")
	}
	return nil
}

func TestCertificateThatComesDuringAFailingCallIsOfferedNext(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.check(s.renewDuringAFailingCall(a, b, 11)) // so that it outlasts a check
	})
}

// Its own data on the new hop does not show that the relay's tests reach it.
func TestOneWayOutageAtANebulasRenewalEndsNoWay(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, nebula, hub := s.relayToNebula()
		s.apart(hub, nil)
		s.introduce(a, nebula)
		s.AddFlow(a, nebula, 20*ms, 100)
		s.AddFlow(nebula, hub, 20*ms, 100)
		before := hub.Peer(nebula).LocalIndex
		called := false
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if direct(d, hub, nebula) && hasType(d, wire.TypeHandshake) {
				called = true
				return true
			}
			// A real Nebula would neither use the old hop nor ask for its ways so soon.
			return !direct(d, a, nebula) && (!called || d.To.Addr() != nebula.Public && h.Index != before && h.Type != wire.TypeRelayControl)
		}
		nebula.Reissue(func(*pkitest.Host) {})
		nebula.Reload()
		_, renewed := s.Until(10*second, 10*ms, func() bool { return hub.Peer(nebula).LocalIndex != before })
		_, ended := s.Until(1900*ms, 10*ms, func() bool { return hub.Stats().Tables.Relays < 2 })
		s.want(renewed && !ended, "renewed is %v, and ended is %v", renewed, ended)
	})
}

func TestCorrectedCertificateDoesNotWaitForALongCall(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.check(s.renewDuringAFailingCall(a, b, 30))
	})
}
