package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// heavyRelayedFlows starts every host, and heavy flows both ways on paths that are up to 14 ms apart. They have their lanes when it returns.
func (s scene) heavyRelayedFlows(a, b *sim.Host) (flows []*sim.Flow) {
	s.nothingLost(s.meet(a, b, second))
	for i := range s.Net.Links {
		s.Net.Links[i].Delay = ms + time.Duration(i)*2*ms
	}
	for range 3 {
		flows = append(flows, s.AddFlow(a, b, 2*ms, fullPayload), s.AddFlow(b, a, 2*ms, fullPayload))
	}
	s.run(2 * second)
	return flows
}

func TestRelayedLanesLoseNothingToRenewalsAndUpgrades(t *testing.T) {
	for name, change := range map[string]func(s scene, h, other *sim.Host){
		"renewal": scene.renew,
		"upgrade": func(s scene, h, _ *sim.Host) { s.upgrade(h) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.addRelayedPair()
				for _, h := range s.Hosts() {
					h.RekeyPackets, h.Config.Timers.ConnectionAlive = 1000, second
				}
				flows := s.heavyRelayedFlows(a, b)
				for _, ends := range [][2]*sim.Host{{a, b}, {hub, b}, {b, hub}} {
					change(s, ends[0], ends[1])
					s.run(2 * second)
					s.want(ends[0].LanesUp(ends[1]) >= 3, "%s has %d lanes to %s", ends[0].Name, ends[0].LanesUp(ends[1]), ends[1].Name)
				}
				s.nothingLost(flows)
			})
		})
	}
}

// Nebula delivers whatever comes, so only the relay's guard keeps the order as the first hop changes legs.
func TestFramesForANebulaKeepTheirOrderOnLanes(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		b.Nebula, a.RekeyPackets = true, 500
		var newest uint64
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); isFrame(h) && d.To.Addr() == b.Public {
				if inner, _ := wire.ParseHeader(d.Data[wire.HeaderLen:]); inner.Type == wire.TypeData {
					s.want(inner.Counter > newest, "datagram %d was passed on after %d", inner.Counter, newest)
					newest = inner.Counter
				}
			}
			return true
		}
		s.WatchNebula()
		flows := s.heavyRelayedFlows(a, b)
		s.want(a.LanesUp(hub) > 0, "the hop has no lanes")
		s.upgrade(hub)
		s.upgrade(a)
		s.run(second)
		s.nothingLost(flows)
	})
}

func TestPairBehindANebulaRelaySaysWhyItHasNoLanes(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		hub.Nebula = true
		s.WatchNebula()
		s.heavyRelayedFlows(a, b)
		status := a.Peer(b).Lanes
		s.want(len(status.Lanes) == 0 && strings.Contains(status.WhyNoLanes, "relayed"), "there are %d lanes: %s", len(status.Lanes), status.WhyNoLanes)
	})
}

func TestRelayedLanesOutliveDeadPaths(t *testing.T) {
	for name, c := range map[string]struct {
		nat  sim.NATKind
		dead int
	}{"half": {sim.SymmetricNAT, 4}, "all but one, no NAT": {sim.NoNAT, 7}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.addRelayedPair()
				a.SetNAT(c.nat)
				b.SetNAT(c.nat)
				s.apart(hub, nil)
				flows := s.heavyRelayedFlows(a, b)
				for _, i := range s.Rand.Perm(len(s.Net.Links))[:c.dead] {
					s.Net.Links[i].Dead = true
				}
				s.run(promise + second)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

func TestRelayedLanesLeaveNothingBehind(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		for _, f := range s.heavyRelayedFlows(a, b) {
			f.Stop()
		}
		a.Stop()
		b.Stop()
		s.run(time.Minute)
		s.check(hub.Empty())
	})
}

func TestRelayedPingCostsNoControl(t *testing.T) {
	eachSeed(t, func(s scene) {
		const pings, needed = 20, 4 // a request and a reply each reach the relay and leave it
		a, b, hub := s.addRelayedPair()
		s.nothingLost(s.meet(a, b, second))
		s.AddFlow(a, b, second, 56)
		s.run(2 * ms)
		s.AddFlow(b, a, second, 56)
		s.run(10*second + 500*ms)
		seen := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() == hub.Public || d.To.Addr() == hub.Public {
				seen++
			}
			return true
		}
		s.run(pings * second)
		s.want(seen < pings*(needed+1), "%d pings took %d datagrams", pings, seen)
	})
}

// relayedTransfers starts every host, and some transfers.
func (s scene) relayedTransfers(a, b *sim.Host, n int) (transfers []*sim.Transfer) {
	s.startAll()
	s.run(second)
	for range n {
		transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{}))
	}
	return transfers
}

func TestRelayedTransfersTakeManyLossyPaths(t *testing.T) {
	for name, connections := range map[string]int{"eight": 8, "one, striped": 1} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, _ := s.addRelayedPair()
				a.Config.Lanes.Stripe = connections == 1
				link := metroLink
				s.Net.SetAll(link)
				transfers := s.relayedTransfers(a, b, connections)
				s.run(second) // as TCP sees any loss before its stream begins
				link.Loss = 0.005
				s.Net.SetAll(link)
				s.run(3 * second)
				filled := s.pathsFilled(second, transfers...)
				s.want(filled > 1.5, "they filled %.1f paths", filled)
			})
		})
	}
}

// The relay has no queue, so it is the sender's windows that must hold back.
func TestSenderKeepsToWhatASlowerSecondHopCarries(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		s.Net.SetAll(metroLink)
		transfers := s.relayedTransfers(a, b, 8)
		s.run(second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.To.Addr() != b.Public || s.Net.LinkOf(d.From, d.To) < 2 }
		s.run(promise + 2*second)
		sent := func() (bytes int) {
			for i := range s.Net.Links {
				bytes += a.Site.Usage(i).Carried
			}
			return bytes
		}
		before := sent()
		filled := s.pathsFilled(4*second, transfers...)
		offered := 8 * float64(sent()-before) / 4 / metroLink.Rate
		s.want(filled > 0.5 && offered < 3, "the relay was sent %.1f paths' worth, and passed on %.1f", offered, filled)
	})
}

// The relay sends acknowledgements into the queues that the data fills, and one path has no room for them all.
func TestRelayedAcknowledgementsStaySpreadOverFullPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		s.Net.SetAll(sim.Link{Rate: 80e6, Delay: ms, Queue: 20 * ms})
		s.relayedTransfers(a, b, 8)
		s.run(second)
		onLink, all, busiest := make([]int, len(s.Net.Links)), 0, 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() == hub.Public && d.To.Addr() == a.Public {
				onLink[s.Net.LinkOf(d.From, d.To)]++
				all++
			}
			return true
		}
		for range 10 {
			clear(onLink)
			s.run(50 * ms)
			busiest += slices.Max(onLink)
		}
		s.want(2*busiest < all, "the busiest path of each moment took %d of %d", busiest, all)
	})
}
