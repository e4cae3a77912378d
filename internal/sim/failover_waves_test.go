package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

var shelters = map[string]sim.NATKind{"preserving": sim.PreservingNAT, "symmetric": sim.SymmetricNAT}

// eachShelter runs a scenario for a client behind each kind of NAT, whose sessions expire, and a server that it knows. Neither has started.
func eachShelter(t *testing.T, scenario func(s scene, server, client *sim.Host)) {
	for name, kind := range shelters {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				server, client := s.AddHost("server"), s.AddHost("client")
				client.Knows(server)
				s.shelter(client, kind)
				scenario(s, server, client)
			})
		})
	}
}

func (s scene) shelter(h *sim.Host, kind sim.NATKind) {
	h.SetNAT(kind)
	h.SetNATTimeout(30 * second)
	h.Config.Punchy.Punch = true
}

// introduce starts every host, and has one make a tunnel to another.
func (s scene) introduce(from, to *sim.Host) {
	s.startAll()
	s.run(second)
	s.AddFlow(from, to, time.Hour, 100)
	s.run(2 * second)
}

// busiest returns the link that carries the most of one type of datagram between two hosts, in the next second.
func (s scene) busiest(from, to *sim.Host, typ wire.Type) (most int) {
	count := make([]int, len(s.Net.Links))
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == typ && d.From.Addr() == from.Public && d.To.Addr() == to.Public {
			link := s.Net.LinkOf(d.From, d.To)
			if count[link]++; count[link] > count[most] {
				most = link
			}
		}
		return true
	}
	s.run(second)
	s.Net.Tap = nil
	return most
}

// killWaves kills some links, and later the one that a receiver's reports take, and the way back from there.
func (s scene) killWaves(first int, sender, receiver *sim.Host) {
	s.run(2 * second)
	flows := []*sim.Flow{s.AddFlow(sender, receiver, 2*ms, 1200), s.AddFlow(sender, receiver, 2*ms, 1200), s.AddFlow(sender, receiver, 50*ms, 200)}
	s.run(2 * second)
	for i := range first {
		s.Net.Links[i].Dead = true
	}
	s.run(8 * second)
	s.Net.Links[s.busiest(receiver, sender, wire.TypeLaneControl)].Dead = true
	if out, _ := s.links(sender, receiver); first < len(s.Net.Links)-2 {
		out.Dead = true
	}
	s.run(5 * second)
	s.stallsAtMost(promise, flows)
	s.want(handshakes(sender, receiver) == 1, "%d handshakes", handshakes(sender, receiver))
}

// After the first wave the sender's lanes hold all the routes that the NAT admits and that work.
func TestOneWayFlowsIntoANATOutliveWavesOfDeadPaths(t *testing.T) {
	for _, first := range []int{2, 4, 6} {
		t.Run(fmt.Sprint("first=", first), func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				s.introduce(client, server)
				s.killWaves(first, server, client)
			})
		})
	}
}

// After the first wave the lanes hold every route that works.
func TestManyLanesOutliveWavesOfDeadPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		for _, h := range s.Hosts() {
			h.Config.Lanes.Count, h.Config.Lanes.CountSet = wire.MaxLanes, true
		}
		s.introduce(a, b)
		s.killWaves(6, a, b)
	})
}

// Only the routes that the lanes have now will work.
func TestBaseTakesTheLanesPathIfNoOtherWorks(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(a, b, 2*ms, 1200), s.AddFlow(a, b, 50*ms, 200)}
		s.run(2 * second)
		open := map[uint16]bool{}
		for _, l := range a.Peer(b).Lanes.Lanes {
			open[l.LocalPort] = true
		}
		s.Net.Tap = func(d sim.Datagram) bool {
			return d.From.Addr() != a.Public || open[d.From.Port()] && d.To == b.Listen()
		}
		s.run(5 * second)
		s.stallsAtMost(promise, flows)
	})
}

// The server knows one opening in the NAT, and has no lighthouse to ask for another.
func TestLightStreamIntoANATLeavesADeadPath(t *testing.T) {
	for _, gap := range []time.Duration{50 * ms, second} {
		t.Run(fmt.Sprint("gap=", gap), func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				s.introduce(client, server)
				flows := []*sim.Flow{s.AddFlow(server, client, gap, 1200)}
				for range 3 {
					s.run(5 * second)
					s.Net.Links[s.busiest(server, client, wire.TypeLaneData)].Dead = true
				}
				s.run(5 * second)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

// cut drops what one host sends to another on a link. Their paths to others are spared.
func (s scene) cut(from, to *sim.Host, link *sim.Link) {
	s.Net.Tap = func(d sim.Datagram) bool {
		return d.From.Addr() != from.Public || d.To.Addr() != to.Public || &s.Net.Links[s.Net.LinkOf(d.From, d.To)] != link
	}
}

func TestIdlePathIntoANATIsLeftWithTheLighthousesHelp(t *testing.T) {
	for _, nebula := range []bool{false, true} {
		t.Run(fmt.Sprint("nebula lighthouse=", nebula), func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				hub := s.AddHost("hub")
				hub.Nebula = nebula
				server.UseLighthouse(hub)
				client.UseLighthouse(hub)
				s.introduce(client, server)
				s.run(time.Minute)
				out, _ := s.links(server, client)
				s.cut(server, client, out)
				s.resume(tcpRetry, []*sim.Flow{s.AddFlow(server, client, 200*ms, 100)})
			})
		})
	}
}

// twoNATs returns two hosts that have met through a lighthouse, each behind a NAT that keeps ports.
func (s scene) twoNATs() (a, b *sim.Host) {
	a, b = s.AddHost("a"), s.AddHost("b")
	hub := s.AddHost("hub")
	for _, h := range []*sim.Host{a, b} {
		h.UseLighthouse(hub)
		s.shelter(h, sim.PreservingNAT)
	}
	s.introduce(a, b)
	return a, b
}

func TestLightTrafficBetweenTwoNATsLeavesADeadPath(t *testing.T) {
	for _, bothWays := range []bool{false, true} {
		t.Run(fmt.Sprint("both ways=", bothWays), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b := s.twoNATs()
				flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 1200)}
				if bothWays {
					flows = append(flows, s.AddFlow(b, a, 50*ms, 1200))
				}
				s.run(5 * second)
				out, _ := s.links(a, b)
				s.cut(a, b, out)
				s.run(5 * second)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

// Each of those ports is one path, so a search that skipped some could miss the only one that works.
func TestLateRoundsTryEverySearchPortOfANAT(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		s.AddFlow(a, b, 50*ms, 100)
		s.run(promise)
		tried := map[uint16]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From == a.Listen() && d.To.Addr() == b.Public && d.To != b.Listen() {
				tried[d.To.Port()] = true
			}
			return false
		}
		s.run(4 * second)
		clear(tried)
		s.run(6 * second)
		// A Hello names 16 in a row, less the listen port, whose place is between the pool's last and its first.
		besideListen := tried[61127] || tried[61000]
		s.want(len(tried) >= 16 || besideListen && len(tried) == 15, "it tried %d ports", len(tried))
	})
}

func TestHeavyFlowAvoidsIdleLanesThatANATHasForgotten(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		server.Config.Lanes.Open, client.Config.Lanes.Open = config.OpenAlways, config.OpenAlways
		s.introduce(client, server)
		for _, upgraded := range []bool{false, true} {
			if s.run(time.Minute); upgraded {
				s.upgrade(server)
				s.run(second)
			}
			flows := []*sim.Flow{s.AddFlow(server, client, ms/2, 1200)}
			s.run(promise)
			s.want(server.Peer(client).Lanes.Base.TxRate < 1e6, "the flow has no lane of its own")
			s.nothingLost(flows)
		}
	})
}
