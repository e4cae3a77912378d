package sim_test

import (
	"fmt"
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
