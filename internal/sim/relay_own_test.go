package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// uncalledRelay starts a fleet whose relay is no lighthouse, so that only relay.relays has the sheltered host call it.
func (s scene) uncalledRelay(nat sim.NATKind) (relay, caller, sheltered *sim.Host) {
	beacon := s.AddHost("lighthouse")
	relay, caller, sheltered = s.AddHost("relay"), s.AddHost("caller"), s.AddHost("sheltered")
	for _, h := range []*sim.Host{relay, caller, sheltered} {
		h.UseLighthouse(beacon)
	}
	sheltered.UseRelay(relay)
	s.shelter(sheltered, nat)
	s.startAll()
	s.run(12 * second)
	return relay, caller, sheltered
}

func TestHostBehindARandomPortNATIsReachedAtOnceByItsRelay(t *testing.T) {
	eachSeed(t, func(s scene) {
		_, caller, sheltered := s.uncalledRelay(sim.SymmetricNAT)
		flow := s.AddFlow(caller, sheltered, 100*ms, 100)
		s.run(4 * second)
		s.stallsAtMost(200*ms, []*sim.Flow{flow})
		s.nothingLost([]*sim.Flow{flow})
	})
}

// The host still has a tunnel to the relay, and only a test shows that it is lost.
func TestHostBehindARandomPortNATIsReachedAfterItsRelayHasCrashed(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, caller, sheltered := s.uncalledRelay(sim.SymmetricNAT)
		relay.Kill()
		relay.Nebula = true
		relay.Start()
		s.run(second)
		s.AddFlow(sheltered, relay, time.Hour, 100)
		s.run(11 * time.Minute) // until an idle tunnel is tested no more
		s.want(sheltered.Peer(relay).Tunnels > 0, "the host has no tunnel to its relay")
		relay.Kill()
		relay.Start()
		s.run(second)
		flow := s.AddFlow(caller, sheltered, 100*ms, 100)
		s.run(5 * second)
		s.nothingLost([]*sim.Flow{flow})
	})
}

// restartInGoodOrder leaves no host a tunnel to h.
func (s scene) restartInGoodOrder(h *sim.Host) {
	h.Stop()
	h.Start()
	s.run(100 * ms)
}

// The call would cross the relay's own.
func TestRelayIsNotCalledIfAPunchLetsItIn(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, caller, sheltered := s.uncalledRelay(sim.PreservingNAT)
		s.restartInGoodOrder(relay)
		s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, caller, sheltered) }
		before, flow := handshakes(sheltered), s.AddFlow(caller, sheltered, 100*ms, 100)
		s.run(10 * second)
		s.nothingLost([]*sim.Flow{flow})
		s.want(caller.Peer(sheltered).Relay.IsValid(), "the pair is not relayed")
		s.want(handshakes(sheltered) == before, "the host made %d calls", handshakes(sheltered)-before)
	})
}

func TestRelayIsNotCalledWhileItsOwnCallIsUnderWay(t *testing.T) {
	for _, askedLate := range []bool{true, false} {
		eachSeed(t, func(s scene) {
			relay, caller, sheltered := s.uncalledRelay(sim.PreservingNAT)
			s.restartInGoodOrder(relay)
			s.AddFlow(caller, relay, time.Hour, 100) // so that a late request still comes within the host's patience
			s.run(second)
			cut := askedLate
			s.Net.Tap = func(d sim.Datagram) bool {
				if direct(d, relay, sheltered) { // Nebula may send nothing on a new tunnel for a while
					return hasType(d, wire.TypeHandshake) || len(d.Data) == 1
				}
				return !direct(d, caller, sheltered) && (!cut || !direct(d, caller, relay))
			}
			before := handshakes(sheltered)
			s.AddFlow(caller, sheltered, 100*ms, 100)
			s.run(2 * second)
			cut = false
			s.run(4 * second)
			s.want(relay.Peer(sheltered).Tunnels > 0, "the relay did not get in")
			s.want(handshakes(sheltered) == before, "the host made %d calls", handshakes(sheltered)-before)
		})
	}
}

func hasType(d sim.Datagram, typ wire.Type) bool {
	h, err := wire.ParseHeader(d.Data)
	return err == nil && h.Type == typ
}

func TestRelayThatIsDownIsCalledSeldomUnlessTheHostIsSought(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, caller, sheltered := s.uncalledRelay(sim.SymmetricNAT)
		relay.Kill()
		sent := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != caller.Public && d.From.Addr() != s.Hosts()[0].Public && d.To.Addr() == relay.Public {
				sent++
			}
			return true
		}
		flow := s.AddFlow(caller, sheltered, 100*ms, 100)
		s.run(time.Minute)
		s.want(sent > 0 && sent <= 4*60, "%d datagrams went to the relay in a minute", sent)
		flow.Stop()
		s.run(5 * time.Minute)
		sent = 0
		s.run(10 * time.Minute)
		s.want(sent <= 10*10, "%d more went in ten minutes when nobody sought the host", sent)
		relay.Start()
		s.run(190 * second)
		s.want(sheltered.Peer(relay).Tunnels == 1, "the host has no tunnel to a relay that has come back")
	})
}
