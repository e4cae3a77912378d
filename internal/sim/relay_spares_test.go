package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// addRelays adds hosts that are not lighthouses, and that some hosts can be reached through.
func (s scene) addRelays(lighthouse *sim.Host, users ...*sim.Host) (first, other *sim.Host) {
	first, other = s.AddHost("first"), s.AddHost("other")
	for _, relay := range []*sim.Host{first, other} {
		relay.UseLighthouse(lighthouse)
		for _, h := range users {
			h.UseRelay(relay)
		}
	}
	s.placeAt(10*ms, other)
	return first, other
}

func TestRelayThatHasJustReturnedIsASpare(t *testing.T) {
	for _, nebula := range []bool{false, true} {
		t.Run(fmt.Sprint("nebula=", nebula), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
				first, other := s.addRelays(hub, a, b)
				other.Nebula = nebula
				s.introduce(a, b)
				flows := []*sim.Flow{s.AddFlow(a, b, 200*ms, 100)}
				other.Stop()
				s.run(200 * second)
				other.Start()
				s.run(second)
				first.Kill()
				s.run(3 * promise)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

func TestShelteredServerLeavesARelayWithAllItsCallers(t *testing.T) {
	for name, end := range map[string]func(relay *sim.Host){
		"killed":  (*sim.Host).Kill,
		"drained": func(relay *sim.Host) { relay.Config.Relay.AmRelay = false; relay.Reload() },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				caller, server, hub := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
				callers := []*sim.Host{caller}
				for i := range 39 {
					caller = s.AddHost(fmt.Sprint("caller", i))
					caller.UseLighthouse(hub)
					s.shelter(caller, sim.RandomNAT)
					callers = append(callers, caller)
				}
				first, _ := s.addRelays(hub, server)
				s.introduce(caller, server)
				var flows []*sim.Flow
				for _, caller := range callers {
					s.AddFlow(caller, server, time.Hour, 100)
					s.run(300 * ms)
					flows = append(flows, s.AddFlow(server, caller, 100*ms, 100))
				}
				s.run(4 * second)
				end(first)
				s.run(2 * promise)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

func TestSoughtHostTestsItsPathFromANebulaRelay(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
		relay := s.AddHost("relay")
		relay.Nebula = true
		relay.UseLighthouse(hub)
		a.UseRelay(relay)
		b.UseRelay(relay)
		s.introduce(a, b)
		s.run(15 * second)
		dead := relay.Peer(b).Remote
		s.Net.Tap = func(d sim.Datagram) bool { return d.To != dead }
		s.run(3 * second)
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 200*ms, 100)})
	})
}

func TestCalleeTooMovesToTheNearerOfItsRelays(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
		first, other := s.addRelays(hub, b)
		s.introduce(a, b)
		s.placeAt(30*ms, first)
		s.AddFlow(b, a, 100*ms, 100)
		s.run(70 * second)
		s.want(b.Peer(a).Relay == other.Addr, "the callee is still on the far relay")
	})
}

func TestMoveFromARelayByChoiceLosesNothing(t *testing.T) {
	narrow := func(_ scene, d sim.Datagram) bool { return len(d.Data) <= 1200 }
	for name, c := range map[string]struct {
		nat    sim.NATKind
		passes func(scene, sim.Datagram) bool
		moves  bool
	}{
		"narrow relay":       {sim.RandomNAT, narrow, true},
		"narrow direct path": {sim.PreservingNAT, narrow, true},
		"lossy relay":        {sim.RandomNAT, func(s scene, _ sim.Datagram) bool { return s.Rand.IntN(50) > 0 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.behindNATs(c.nat, c.nat)
				first, other := s.addRelays(hub, a, b)
				s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, a, b) }
				s.introduce(a, b)
				s.placeAt(15*ms, first)
				flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 1200), s.AddFlow(b, a, 20*ms, 1200)}
				s.run(2 * second)
				s.Net.Tap = func(d sim.Datagram) bool {
					return !direct(d, a, b) && d.From.Addr() != other.Public && d.To.Addr() != other.Public || c.passes(s, d)
				}
				s.run(70 * second)
				s.want((a.Peer(b).Relay != first.Addr) == c.moves, "the pair's relay is %v", a.Peer(b).Relay)
				s.nothingLost(flows)
			})
		})
	}
}

func TestTransfersOutliveAKilledRelayOnTheirOwnTunnel(t *testing.T) {
	for _, spare := range []string{"open", "unasked", "nebula"} {
		t.Run(spare, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Delay: 10 * ms, Rate: 4e6, Queue: 30 * ms})
				a, b, hub := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
				first, other := s.addRelays(hub, a, b)
				other.Nebula = spare == "nebula"
				asked := spare != "unasked"
				s.Net.Tap = func(d sim.Datagram) bool {
					h, _ := wire.ParseHeader(d.Data)
					return asked || h.Type != wire.TypeRelayControl || d.To.Addr() != other.Public
				}
				s.introduce(a, b)
				var transfers []*sim.Transfer
				for range 4 {
					transfers = append(transfers, s.AddTransfer(b, a, sim.TransferOptions{}))
				}
				s.run(4 * second)
				flows, made := []*sim.Flow{s.AddFlow(a, b, 20*ms, 100)}, handshakes(a, b)
				s.want(a.Peer(b).Relay == first.Addr, "the pair began on %v", a.Peer(b).Relay)
				for _, each := range transfers {
					each.Stall()
				}
				asked = true
				first.Kill()
				s.run(promise)
				s.stallsAtMost(second, flows)
				for _, each := range transfers {
					stall := each.Stall()
					s.want(stall < 1500*ms, "a transfer stalled for %v", stall)
				}
				s.want(handshakes(a, b) == made, "%d new handshakes", handshakes(a, b)-made)
			})
		})
	}
}
