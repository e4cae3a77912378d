package sim_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// pausedLongAgo returns two Laneways whose tunnel has carried no data since a pause of the first.
func (s scene) pausedLongAgo() (paused, peer *sim.Host) {
	paused, peer = s.acquainted(false)
	s.Net.SetAll(sim.Link{Delay: 10 * ms})
	s.introduce(paused, peer)
	s.run(10 * second)
	paused.Pause(30 * second)
	s.run(2 * time.Minute)
	return paused, peer
}

func TestDataAtAGateSoonGetsPastDeadPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.pausedLongAgo()
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Port()%8 == 1 && d.To.Port() == sim.ListenPort }
		s.resume(second, []*sim.Flow{s.AddFlow(a, b, 10*ms, 200)})
	})
}

// Each end has one path, which is not the reverse of the other's. So echoes arrive only by the path that a search has found.
func TestBothEndsMoveToTheOnePathThatEachHasFound(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open = b.Config.Lanes.Open
		s.introduce(a, b)
		s.run(time.Minute)
		tried := map[netip.Addr][]uint16{}
		s.Net.Tap = func(d sim.Datagram) bool {
			host, port := d.From.Addr(), d.From.Port()
			if port == sim.ListenPort || d.To.Port() != sim.ListenPort {
				return false
			}
			if !slices.Contains(tried[host], port) {
				tried[host] = append(tried[host], port)
			}
			return slices.Index(tried[host], port) == 3 && !hasType(d, wire.TypeHandshake)
		}
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 10*ms, 200)})
	})
}

func TestFirstPacketLongAfterAPauseLeavesThePeerItsLanes(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.pausedLongAgo()
		var flows []*sim.Flow
		for range 4 {
			flows = append(flows, s.AddFlow(b, a, 2*ms, 1200))
		}
		s.run(3 * second)
		flows = append(flows, s.AddFlow(a, b, time.Hour, 100))
		s.run(second)
		s.nothingLost(flows)
	})
}

// The copies of message 1 are less than a round trip apart for seconds, so each test is out of date before its reply.
func TestDistantOldNebulaThatRefusesOurRenewalStillGetsData(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Versions = []cert.Version{cert.Version1}
		ours, nebula := s.acquainted(true)
		s.Net.SetAll(sim.Link{Delay: 300 * ms})
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(ours, nebula, 10*ms, 200)}
		s.run(10 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return !hasType(d, wire.TypeHandshake) }
		ours.Reissue(func(*pkitest.Host) {})
		ours.Reload()
		s.run(10 * second)
		s.stallsAtMost(2*second, flows)
		s.nothingLost(flows)
	})
}

func TestIdlePairFindsTheOnePathOfEightThatIsLeft(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		s.run(time.Minute)
		alive := (s.Net.LinkOf(a.Listen(), b.Listen()) + 1) % len(s.Net.Links)
		for i := range s.Net.Links {
			s.Net.Links[i].Dead = i != alive
		}
		flow := s.AddFlow(a, b, 10*ms, 200)
		s.run(2 * promise)
		knownbug.Sometimes(s, "echoes-take-dead-paths", overdue(flow))
	})
}
