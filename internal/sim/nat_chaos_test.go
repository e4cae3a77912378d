package sim_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// shelteredPair is a server, and a client behind some kind of NAT, with one kind of traffic.
type shelteredPair struct {
	server, client *sim.Host
	flows          []*sim.Flow
}

func (s scene) addTraffic(p *shelteredPair) string {
	from, to := p.server, p.client
	if s.Rand.IntN(3) == 0 {
		from, to = to, from
	}
	gap := []time.Duration{2 * ms, 50 * ms, 300 * ms}[s.Rand.IntN(3)]
	p.flows = []*sim.Flow{s.AddFlow(from, to, gap, 1200)}
	if s.Rand.IntN(3) == 0 {
		p.flows = append(p.flows, s.AddFlow(to, from, 50*ms, 100))
	}
	return fmt.Sprintf("%d flows, from %s every %v", len(p.flows), from.Name, gap)
}

// Paths die in waves until three are left. Then all return, and the pair is idle for longer than a NAT remembers.
func TestShelteredPairsOutliveRandomWaves(t *testing.T) {
	for _, kind := range []sim.NATKind{sim.NoNAT, sim.Firewall, sim.PreservingNAT, sim.SymmetricNAT} {
		t.Run(fmt.Sprint("nat=", kind), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				for i := range s.Net.Links {
					s.Net.Links[i].Delay = ms/5 + s.upTo(10*ms)
				}
				hub, p := s.AddHost("hub"), &shelteredPair{server: s.AddHost("server"), client: s.AddHost("client")}
				hub.Nebula = s.Rand.IntN(2) == 0
				p.server.UseLighthouse(hub)
				p.client.UseLighthouse(hub)
				s.shelter(p.client, kind)
				s.introduce(p.client, p.server)
				for range 3 {
					what := s.addTraffic(p)
					s.run(2*second + s.upTo(second))
					for order := s.Rand.Perm(len(s.Net.Links))[3:]; len(order) > 0; {
						wave := order[:1+s.Rand.IntN(len(order))]
						for _, link := range wave {
							s.Net.Links[link].Dead = true
						}
						order = order[len(wave):]
						s.Logf("at %v links %v die, under %s", s.Elapsed(), wave, what)
						s.run(promise + s.upTo(5*second))
					}
					s.stallsAtMost(promise, p.flows)
					for i := range s.Net.Links {
						s.Net.Links[i].Dead = false
					}
					for _, f := range p.flows {
						f.Stop()
					}
					s.run(45 * second)
				}
				s.check(sim.Agree(p.server, p.client))
			})
		})
	}
}

// Only the client can open a path, and one in 64 of those works both ways.
func TestLightStreamIntoANATFindsTheLastPath(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		flow := s.AddFlow(server, client, 50*ms, 1200)
		s.run(3 * second)
		s.killAllButOne(server, client)
		s.run(2 * promise)
		knownbug.Sometimes(s, "nat-and-most-paths-dead", overdue(flow))
	})
}

// lateSessionsOnly has a stream into a NAT outlive a fault that spares few of the sessions which the client then opens.
// They are numbered from 1, and the two functions say in which of them each direction works.
func (s scene) lateSessionsOnly(kind sim.NATKind, ration int, out, back func(session int) bool) {
	server, client := s.AddHost("server"), s.AddHost("client")
	client.Knows(server)
	s.shelter(client, kind)
	client.Config.Lanes.NAT.Sessions = ration
	s.introduce(client, server)
	flow := s.AddFlow(server, client, 50*ms, 1200)
	s.run(3 * second)
	sessions := map[[2]netip.AddrPort]int{}
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.To.Addr() == client.Public {
			return back(sessions[[2]netip.AddrPort{d.To, d.From}])
		}
		ends := [2]netip.AddrPort{d.From, d.To}
		sessions[ends] = cmp.Or(sessions[ends], len(sessions)+1)
		return out(sessions[ends])
	}
	s.run(2 * promise)
	s.check(overdue(flow))
}

func TestServerTriesAllThePortsOfASearchFromANATThatKeepsThem(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.lateSessionsOnly(sim.PreservingNAT, 48, func(n int) bool { return n%8 == 0 }, func(n int) bool { return n == 35 })
	})
}

func TestSearchIsWiderWhereTheNATHasRoom(t *testing.T) {
	eachSeed(t, func(s scene) {
		late := func(n int) bool { return n == 350 }
		s.lateSessionsOnly(sim.RandomNAT, 1024, late, late)
	})
}

// killAllButOne leaves a link that is not the one from a to b.
func (s scene) killAllButOne(a, b *sim.Host) {
	out, _ := s.links(a, b)
	last := &s.Net.Links[0]
	if last == out {
		last = &s.Net.Links[1]
	}
	for i := range s.Net.Links {
		s.Net.Links[i].Dead = &s.Net.Links[i] != last
	}
}

// overdue returns an error if a flow has stalled for longer than the promise.
func overdue(f *sim.Flow) error { return stalledOver(promise, f) }

func stalledOver(limit time.Duration, f *sim.Flow) error {
	if stall := f.Stall(); stall > limit {
		return fmt.Errorf("a flow stalled for %v", stall)
	}
	return nil
}
