package sim_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/sim"
	"laneway/internal/wire"
	"laneway/internal/wire/wiretest"
)

func encode(t testing.TB, state *handover.State) []byte {
	var b bytes.Buffer
	if err := handover.NewStream(&b).Send(handover.Message{Step: handover.StepState, State: state}); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func (s scene) upgrade(h *sim.Host) {
	s.Helper()
	m, err := handover.NewStream(bytes.NewBuffer(encode(s, h.Save()))).Expect(handover.StepState)
	s.check(err)
	s.check(h.Inherit(m.State, 5*ms))
}

// watchNonces fails the test if two different datagrams are sealed under one key and counter. It returns all the data sent.
func (s scene) watchNonces() *[]sim.Datagram {
	type use struct {
		from, to netip.Addr
		wire.Header
	}
	seen, data := map[use][]byte{}, new([]sim.Datagram)
	s.Net.Tap = func(d sim.Datagram) bool {
		h, err := wire.ParseHeader(d.Data)
		if err != nil || h.Type == wire.TypeHandshake || h.Type == wire.TypeRecvError || len(d.Data) < wire.Overhead {
			return true
		}
		u := use{d.From.Addr(), d.To.Addr(), wiretest.Nonce(h)}
		if before, ok := seen[u]; ok {
			s.want(bytes.Equal(before, d.Data), "a nonce was used twice: %+v", u)
		} else if d.Data = bytes.Clone(d.Data); h.Type == wire.TypeData || h.Type == wire.TypeLaneData {
			*data = append(*data, d)
		}
		seen[u] = d.Data
		return true
	}
	return data
}

func TestUpgradeLosesNothing(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		for i := range s.Net.Links { // so that a flow that changed path with no marker would overtake itself
			s.Net.Links[i].Delay = time.Duration(1+3*i) * ms
		}
		s.watchNonces()
		flows := s.talk(a, b)
		for range 4 {
			flows = append(flows, s.AddFlow(a, b, ms, 1000))
		}
		s.run(second)
		lanes := a.LanesUp(b)
		for _, f := range flows {
			f.Stall()
		}
		for _, after := range []time.Duration{3 * second, 10 * ms, second} {
			s.upgrade(a)
			if s.run(after); !b.Nebula {
				s.upgrade(b)
				s.run(after)
			}
		}
		s.stallsAtMost(30*ms, flows)
		s.check(sim.Agree(a, b))
		s.want(handshakes(a) == 0 && (b.Nebula || a.LanesUp(b) == lanes), "%d handshakes, and %d lanes", handshakes(a), a.LanesUp(b))
		s.nothingLost(flows)
	})
}

// World.Faults holds the fleet to the promises on duplicates and order, while old datagrams are replayed at each new process.
func TestUpgradesAtRandomInAMixedFleet(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub := s.AddHost("hub")
		hosts := []*sim.Host{hub}
		for i := range 5 {
			h := s.AddHost(fmt.Sprint("h", i))
			h.UseLighthouse(hub)
			h.UseRelay(hub)
			h.Nebula, h.RekeyPackets, h.Config.Lanes.Open = i == 2, 500, config.OpenAlways
			if i >= 2 {
				h.SetNAT(sim.SymmetricNAT)
			}
			hosts = append(hosts, h)
		}
		for i := range s.Net.Links {
			s.Net.Links[i] = sim.Link{Delay: time.Duration(200+s.Rand.IntN(20000)) * time.Microsecond, Duplicate: 0.01, Reorder: 0.01}
		}
		sent := s.watchNonces()
		s.startAll()
		s.run(second)
		var flows []*sim.Flow
		for i, a := range hosts {
			b := hosts[(i+1)%len(hosts)]
			flows = append(flows, s.AddFlow(a, b, 3*ms, 1000), s.AddFlow(b, a, 20*ms, 300))
		}
		s.run(15 * second)
		for _, f := range flows {
			f.Stall()
		}
		for range 30 {
			if h := hosts[s.Rand.IntN(len(hosts))]; !h.Nebula && h.Running() {
				s.Logf("at %v %s upgrades", s.Elapsed(), h.Name)
				s.upgrade(h)
				for _, d := range (*sent)[max(0, len(*sent)-300):] {
					s.Net.Send(d)
				}
			}
			s.run(time.Duration(s.Rand.IntN(1<<s.Rand.IntN(13))) * ms)
		}
		s.run(20 * second)
		s.stallsAtMost(250*ms, flows)
		for i, a := range hosts {
			s.check(sim.Agree(a, hosts[(i+1)%len(hosts)]))
		}
	})
}

// FuzzInherit gives a new daemon any bytes as its predecessor's state. It may refuse them, but must not crash.
func FuzzInherit(f *testing.F) {
	fleet := func() (*sim.World, []*sim.Host) {
		w := sim.New(1, 8)
		hub, a, b := w.AddHost("hub"), w.AddHost("a"), w.AddHost("b")
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.UseRelay(hub)
			h.SetNAT(sim.SymmetricNAT)
			h.Config.Lanes.Open = config.OpenAlways
		}
		return w, []*sim.Host{hub, a, b}
	}
	w, hosts := fleet()
	for _, h := range hosts {
		h.Start()
	}
	w.Run(second)
	w.AddFlow(hosts[1], hosts[2], 50*ms, 100)
	w.Run(5 * second)
	for i, h := range hosts {
		f.Add(uint8(i), encode(f, h.Save()))
	}
	f.Fuzz(func(_ *testing.T, host uint8, data []byte) {
		if m, err := handover.NewStream(bytes.NewBuffer(data)).Expect(handover.StepState); err == nil {
			w, hosts := fleet()
			h := hosts[int(host)%len(hosts)]
			if h.Inherit(m.State, ms) == nil {
				w.Run(20 * second)
				h.Save()
			}
		}
	})
}

// The new process may be given a path that has just died, in any stage of the search for another.
func TestUpgradeAsAPathDies(t *testing.T) {
	for name, nat := range map[string]sim.NATKind{"in the open": sim.NoNAT, "behind a NAT": sim.SymmetricNAT} {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				a.SetNAT(nat)
				flows := s.talk(a, b)
				for dead := range 6 {
					s.Net.SetAll(sim.Link{Delay: time.Duration(1+s.Rand.IntN(20)) * ms / 2})
					s.run(second)
					out, back := s.links(a, b)
					s.After(100*ms, func() { out.Dead, back.Dead = dead%3 != 0, dead%3 != 1 })
					s.run(time.Duration(s.Rand.IntN(400)) * ms)
					if s.upgrade(a); !b.Nebula && dead >= 3 {
						s.upgrade(b)
					}
					s.run(2 * second)
					s.stallsAtMost(tcpRetry, flows)
				}
			})
		})
	}
}

// Release 0.1.0 starts its clock afresh at an upgrade.
func TestAStepOfThePeersClockIsNoQueue(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Clock.Ahead = time.Hour
		flows := s.talk(a, b)
		a.Clock.Ahead = 0
		s.upgrade(a)
		s.run(100 * ms)
		s.Net.SetAll(sim.Link{Dead: true})
		s.Net.Links[s.Rand.IntN(len(s.Net.Links))] = sim.Link{Delay: ms}
		s.run(6 * second)
		s.stallsAtMost(promise, flows)
	})
}

func TestUpgradeRemembersWhatALighthouseSaid(t *testing.T) {
	s := newScene(t, 1)
	hub, a, b := s.AddHost("hub"), s.AddHost("a"), s.AddHost("b")
	a.UseLighthouse(hub)
	b.UseLighthouse(hub)
	s.talk(a, b)
	hub.Kill()
	s.upgrade(a)
	s.run(10 * ms)
	hints := a.Save().Peers[1].Hints
	s.want(len(hints) == 1 && slices.Contains(hints[0].Addrs, b.Listen()), "the new process knows %+v", hints)
}

func TestUpgradeRemembersThePathsThroughANAT(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.SetNAT(sim.SymmetricNAT)
		s.talk(a, b)
		s.upgrade(b)
		s.run(10 * ms)
		s.want(len(b.Save().Peers[0].Tunnels[0].Session.Agreement.Learnt) > 0, "the new process knows no way in")
	})
}

// Each move of a flow risks its stragglers, on a host that is short of CPU.
func TestUpgradeLeavesSpreadFlowsOnTheirLanes(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.startAll()
		var flows []*sim.Flow
		for range 16 {
			flows = append(flows, s.AddFlow(a, b, 5*ms, 1200))
		}
		generation := func() uint64 {
			s.run(second)
			state := a.Save()
			s.check(a.Inherit(state, 5*ms))
			return state.Epoch.Generation
		}
		s.run(2 * second)
		before := generation()
		moves := generation() - before
		s.want(moves == 0, "%d moves", moves)
		s.nothingLost(flows)
	})
}
