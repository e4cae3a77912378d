package sim_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

// strandStream starts a stream to an upgraded receiver, and then kills every path but those from some of each host's ports.
// Ports count from 1, as they are first sent from. The sender has one in eight from sendersPort on, and the receiver one in each so many.
func (s scene) strandStream(sender, receiver *sim.Host, sendersPort, receiversEach int, arrives func(from *sim.Host)) []*sim.Flow {
	receiver.Config.Lanes.Open = sender.Config.Lanes.Open
	s.Net.SetAll(sim.Link{Delay: ms / 10})
	s.introduce(receiver, sender)
	flow := s.AddFlow(sender, receiver, 10*ms, 1000)
	s.run(2 * second)
	s.upgrade(receiver)
	s.run(second)
	flow.Stall()
	tried := map[netip.Addr][]uint16{}
	s.Net.Tap = func(d sim.Datagram) bool {
		host, port := d.From.Addr(), d.From.Port()
		if port == sim.ListenPort || d.To.Port() != sim.ListenPort {
			return false
		}
		if !slices.Contains(tried[host], port) {
			tried[host] = append(tried[host], port)
		}
		from, place := sender, 1+slices.Index(tried[host], port)
		works := place >= sendersPort && (place-sendersPort)%8 == 0
		if host == receiver.Public {
			from, works = receiver, place%receiversEach == 0
		}
		if works {
			arrives(from)
		}
		return works
	}
	return []*sim.Flow{flow}
}

// The sender's fifth round gets through, and its sixth is 640 ms later. A report of what the receiver sent long ago must not end the
// receiver's search. It answers the sender's full-size probe before it has a path, and so must repeat that echo.
func TestSenderMovesAsSoonAsItsReceiverHasAWayBack(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		flows := s.strandStream(b, a, 30, 2, func(*sim.Host) {})
		s.run(promise)
		s.stallsAtMost(second, flows)
	})
}

// The first report to get through covers what left before the fault. That ends the sender's search, which must begin again.
func TestSenderRemembersWhatItFoundBeforeALateReport(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		flows := s.strandStream(b, a, 30, 2, func(*sim.Host) {})
		strand, found := s.Net.Tap, uint16(0)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() == b.Public }
		s.run(15 * ms)
		s.Net.Tap = func(d sim.Datagram) bool {
			works := strand(d)
			if !works || d.From.Addr() != b.Public {
				return works
			}
			found = cmp.Or(found, d.From.Port())
			return d.From.Port() == found
		}
		s.run(promise)
		s.stallsAtMost(second, flows)
	})
}

// The sender tries 42 ports on a silent peer. The receiver misses the stream after 1.3 s, and its own search gets through.
func TestSenderTriesMorePortsOnceItsSilentPeerIsHeard(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		flows := s.strandStream(b, a, 70, 4, func(*sim.Host) {})
		s.run(promise)
		s.stallsAtMost(2*second, flows)
	})
}

// The sender has had an answer, so its next round does not say that it hears nothing.
func TestUpgradedReceiverGoesOnWithItsSearch(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		heard := false
		flows := s.strandStream(b, a, 30, 2, func(from *sim.Host) { heard = heard || from == a })
		_, ok := s.Until(promise, time.Millisecond, func() bool { return heard })
		s.want(ok, "the receiver did not search")
		s.run(10 * ms)
		s.upgrade(a)
		s.run(promise)
		s.stallsAtMost(2*second, flows)
	})
}
