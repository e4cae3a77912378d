package plane_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/order"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const dataSockets = 4

func withSockets(_ *config.Firewall, c *plane.Config) { c.Receivers = dataSockets }

// bySocket reorders datagrams as a host may that empties its sockets one after another.
func bySocket(all []datagram, seed uint64) []datagram {
	turn := rand.New(rand.NewPCG(seed, 0)).Perm(dataSockets + 1)
	socket := func(d datagram) int {
		if h := must(wire.ParseHeader(d.data)); h.Type == wire.TypeData {
			return turn[h.Index%dataSockets]
		}
		return turn[dataSockets]
	}
	return slices.SortedStableFunc(slices.Values(all), func(a, b datagram) int { return socket(a) - socket(b) })
}

// sendPaced is send for a Nebula peer, whose pacer lets only so much leave at once.
func (s *stream) sendPaced(n int) {
	for ; n > 0; n -= burst {
		s.send(min(n, burst))
		s.from.w.pass(10 * ms)
	}
}

// star is a host that sends to several Nebulas, all through one hop to a relay.
type star struct {
	hop     *pair
	streams []*stream
	ways    []*plane.Relay // the sender's entries
}

// entries adds one at each end of a hop, under the same index.
func (p *pair) entries(index wire.Index) (atA, atB *plane.Relay) {
	atA, atB = must(p.a.AddRelay(p.ab, netip.Addr{}, index)), must(p.b.AddRelay(p.ba, netip.Addr{}, index))
	atA.SetRemote(index)
	atB.SetRemote(index)
	return atA, atB
}

func newStar(w *world, lanewayHop bool, ends int) star {
	a, r := w.start(1), w.start(2, withSockets)
	s := star{hop: w.connect(a, r, lanewayHop, 0)}
	for n := range ends {
		b := w.start(byte(3 + n))
		ar, ra := s.hop.entries(wire.Index(1000 + n))
		br, rb := w.connect(b, r, false, 0).entries(wire.Index(1000 + ends + n))
		ra.ForwardTo(rb)
		rb.ForwardTo(ra)
		w.handshake(a, b, false, ar.Path(), br.Path()).promote()
		s.streams, s.ways = append(s.streams, newStream(a, b)), append(s.ways, ar)
	}
	clear(w.nonces) // which go by index, and both hops' entries share theirs with an end's
	return s
}

func TestOrderInWhichARelayReadsItsSocketsDropsNothing(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t)
		s := newStar(w, seed%2 == 0, 3)
		for range order.WindowSize / burst / 2 {
			for _, flow := range s.streams {
				flow.sendPaced(burst)
			}
			s.hop.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
		}
		sent := w.take()
		for part := range slices.Chunk(bySocket(sent, seed), burst) {
			w.arrive(part...)
			w.pass(10 * ms)
		}
		w.flow()
		s.hop.b.expectDrops(nil)
		w.arrive(bySocket(sent, seed+1)...)
		if len(w.wire) > 0 {
			t.Errorf("%d copies were passed on", len(w.wire))
		}
		for _, flow := range s.streams {
			flow.expectLost(0)
		}
	}
}

func TestMessageThatIsReadFirstLeavesABacklogFreshAcrossUpgrades(t *testing.T) {
	w, p := newPair(t, false, withSockets)
	flow := newStream(p.a, p.b)
	flow.sendPaced(3 * order.WindowSize)
	data := w.take()
	p.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
	seen := w.take()
	w.arrive(seen...)
	upgrade := func() {
		saver := p.b.Save(w.now)
		session, delivered := saver.Session(p.ba), saver.Order(p.ba)
		p.b = w.start(2, withSockets)
		for _, all := range [][]datagram{data, seen} {
			for i := range all {
				all[i].to = p.b
			}
		}
		p.ba = must(p.b.InheritTunnel(&session, p.a.peer.Addrs, firewall.PeerOf(p.a.peer), 1, w.now))
		p.ba.InheritOrder(&delivered, w.now)
		flow.to = p.b
	}
	refused := func() {
		t.Helper()
		p.b.events = nil
		w.arrive(seen...)
		if d := p.b.Stats().Drops; d[plane.DropReplay]+d[plane.DropTooOld] != uint64(len(seen)) || len(p.b.events)+len(p.b.writes) > 0 {
			t.Fatalf("of %d copies, some were admitted: %v", len(seen), d)
		}
	}
	for part := range slices.Chunk(data, order.WindowSize) {
		upgrade()
		refused()
		w.arrive(part...)
		flow.received()
		seen = append(seen, part...)
	}
	flow.expectLost(0)
	upgrade()
	refused()
}

func TestRelayKeepsANebulasOrderWhenItsHopChangesPath(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, false, 1)
	flow := s.streams[0]
	onPort := func(port int, all []datagram) {
		for _, d := range all {
			d.to.in.Open(plane.GSOBatch{Data: d.data}, d.from.via(port), w.now, w.now)
			d.to.in.Commit(w.now)
		}
		w.pass(10 * ms)
		w.flow()
	}
	ten := func() []datagram { flow.sendPaced(10); return w.take() }
	forwarded := func() uint64 { return s.hop.b.Stats().TxPackets }
	onPort(0, ten())

	slow, quick := ten(), ten()
	onPort(1, quick)
	w.pass(40 * ms)
	onPort(0, slow)
	flow.expectLost(0)

	slow, quick = ten(), ten()
	onPort(2, quick)
	w.pass(700 * ms)
	w.flow()
	before := forwarded()
	if onPort(1, slow); forwarded() != before {
		t.Errorf("%d stragglers were passed on", forwarded()-before)
	}

	// Nebula's threads swap the frames of different flows.
	w.pass(time.Minute)
	slow, quick = ten(), ten()
	onPort(2, quick)
	w.pass(700 * ms)
	if onPort(2, slow); forwarded() != before+20 {
		t.Errorf("%d of 20 frames that took one path were passed on", forwarded()-before)
	}
}
