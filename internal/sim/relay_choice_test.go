package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

// addTwoRelays makes two lighthouses the relays of some hosts, whose NATs leave them no other path.
func (s scene) addTwoRelays(hosts ...*sim.Host) (first, other *sim.Host) {
	first, other = s.AddHost("first"), s.AddHost("other")
	shelterBehind(first, hosts...)
	shelterBehind(other, hosts...)
	return first, other
}

func TestDeadRelayIsLeftForAnother(t *testing.T) {
	for _, c := range []struct {
		delay   time.Duration
		clients int
		oneWay  bool
		nebula  string
	}{
		{delay: ms / 2, clients: 1},
		{delay: 20 * ms, clients: 1},
		{delay: 20 * ms, clients: 1, oneWay: true},
		{delay: 5 * ms, clients: 1, nebula: "first"},
		{delay: 5 * ms, clients: 1, nebula: "host1"},
		{delay: 5 * ms, clients: 30, oneWay: true, nebula: "first"},
		{delay: 5 * ms, clients: 30, oneWay: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				for i := range 1 + c.clients {
					s.AddHost(fmt.Sprint("host", i))
				}
				hosts := slices.Clone(s.Hosts())
				first, other := s.addTwoRelays(hosts...)
				for _, h := range s.Hosts() {
					h.Nebula = h.Name == c.nebula
				}
				s.Net.SetAll(sim.Link{Delay: c.delay})
				s.placeAt(10*ms, other)
				s.startAll()
				s.run(2 * second)
				var flows []*sim.Flow
				for _, client := range hosts[1:] {
					if flows = append(flows, s.AddFlow(hosts[0], client, 50*ms, 1000)); !c.oneWay {
						s.run(second)
						flows = append(flows, s.AddFlow(client, hosts[0], 50*ms, 1000))
					}
				}
				s.run(8 * second)
				s.want(hosts[0].Peer(hosts[1]).Relay == first.Addr, "the nearer relay is not in use")
				s.stallsAtMost(promise, flows)
				first.Kill()
				s.run(3 * promise)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

// placeAt puts one host at a one-way delay from all the others.
func (s scene) placeAt(distance time.Duration, far *sim.Host) {
	for _, h := range s.Hosts() {
		h.Machine = &sim.Machine{Queue: second}
	}
	far.Machine.Place = distance
}

func TestPairReturnsToTheNearerRelayWithoutLoss(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		near, far := s.addTwoRelays(a, b)
		s.placeAt(20*ms, far)
		s.startAll()
		near.Kill()
		s.run(second)
		flows := []*sim.Flow{s.AddFlow(a, b, 2*ms, 1200)}
		s.run(second)
		flows = append(flows, s.AddFlow(b, a, 20*ms, 100))
		s.run(5 * second)
		s.want(a.Peer(b).Relay == far.Addr && a.LanesUp(b) > 0, "the pair has no lanes through the far relay")
		near.Start()
		_, back := s.Until(time.Minute, second, func() bool { return a.Peer(b).Relay == near.Addr && b.Peer(a).Relay == near.Addr })
		s.want(back, "the pair is still on the far relay")
		s.nothingLost(flows)
	})
}

func TestPairStaysOnOneOfTwoEqualRelays(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		s.addTwoRelays(a, b)
		s.meet(a, b, second)
		s.Net.SetAll(sim.Link{Delay: 10 * ms, Jitter: 2 * ms})
		relay := a.Peer(b).Relay
		_, moved := s.Until(70*second, 100*ms, func() bool { return a.Peer(b).Relay != relay })
		s.want(!moved, "the pair has changed relays")
	})
}
