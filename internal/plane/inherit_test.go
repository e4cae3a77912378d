package plane_test

import (
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/handover"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/plane"
)

// upgrade puts a new process in a's place, as the sender of a stream.
func (p *pair) upgrade(s *stream, edit func(*config.Firewall, *plane.Config)) {
	saver := p.a.Save(p.w.now)
	session := saver.Session(p.ab)
	p.a = p.w.start(1, edit)
	p.a.Inherit(&handover.State{Epoch: saver.Epoch, Fragmented: saver.Fragmented})
	p.ab = must(p.a.InheritTunnel(&session, p.b.peer.Addrs, firewall.PeerOf(p.b.peer), 8, p.w.now))
	p.a.SetPrimary(p.ab, p.w.now)
	p.a.InheritWaiting(saver.Waiting(), p.w.now)
	p.ab.Validated(0, p.w.now)
	s.from = p.a
}

func TestFlowThatHasNotYetFollowedItsLaneLosesNothingToAnUpgrade(t *testing.T) {
	for name, move := range map[string]func(*pair, *plane.Lane){
		"new leg":      func(p *pair, l *plane.Lane) { l.Steer(p.b.via(5), drain) },
		"lane retired": func(_ *pair, l *plane.Lane) { l.Retire(drain) },
	} {
		t.Run(name, func(t *testing.T) {
			w, p, l, s := onLane(t)
			s.send(10)
			move(p, l)
			p.upgrade(s, func(*config.Firewall, *plane.Config) {})
			s.send(10)
			w.arrive(w.take(0, 5)...)
			w.flow()
			s.expectLost(0)
		})
	}
}

func TestFlowWithADSCPLosesNothingToAnUpgrade(t *testing.T) {
	w, p := newPair(t, true, inherit)
	s := newStream(p.a, p.b)
	send := func() {
		b := s.packet(1200)
		b[1] = 46 << 2
		s.from.read(offloadtest.Super(b, 0))
	}
	send()
	w.flow()
	send()
	slow := w.take(0)
	p.upgrade(s, inherit)
	markers := w.take(0)
	send()
	w.flow()
	w.arrive(append(slow, markers...)...)
	s.expectLost(0)
}

// A batch may be full in the middle of a datagram, and the device then keeps its later fragments for the successor.
func TestDatagramThatAnUpgradeDividesKeepsToItsFlowsLane(t *testing.T) {
	w, p, _, s := onLane(t)
	p.b.packets()
	reads := datagramsOf(s, 1, 2)
	p.a.read(reads[:10]...)
	p.upgrade(s, func(*config.Firewall, *plane.Config) {})
	p.a.ingress = p.a.Ingress(0)
	p.a.read(reads[10:]...)
	w.arrive(w.take(1)...)
	w.flow()
	expectUnmixed(t, p.b.packets(), len(reads))
}

// upgradeReceiverAfter does so once n of the datagrams on the wire have arrived, and returns the rest.
func (p *pair) upgradeReceiverAfter(n int) []datagram {
	p.w.arrive(p.w.wire[:n]...)
	(&transfer{pair: p}).upgradeReceiver()
	p.w.readdress()
	return p.w.take()[n:]
}

func TestAPacketThatHasComeInPartOutlivesItsReceiversUpgrade(t *testing.T) {
	t.Run("in pieces", func(t *testing.T) {
		w, p := newPair(t, true)
		p.ab.Lanes().SetMTU(700)
		s := newStream(p.a, p.b)
		s.send(1)
		w.arrive(p.upgradeReceiverAfter(1)...)
		s.to = p.b
		s.expectLost(0)
	})
	t.Run("in slices", func(t *testing.T) {
		w, p := newPair(t, true)
		tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
		tr.send(30000, true)
		w.arrive(w.wire[:3]...)
		w.wire = w.wire[3:]
		tr.missing() // which takes what the old process has delivered
		w.arrive(p.upgradeReceiverAfter(0)...)
		tr.expectMissing(0)
	})
}

// Its first fragment waits for the marker on the old lane, and so must the rest.
func TestFragmentsKeepTheirFlowThroughTheirReceiversUpgrade(t *testing.T) {
	w, p, l, s := onLane(t)
	p.b.packets()
	p.a.read(datagramsOf(s, 1, 1)...)
	l.Steer(p.b.via(5), drain)
	p.a.read(datagramsOf(s, 2, 1)...)
	w.wire = slices.Concat(w.take(5), w.take())
	w.arrive(p.upgradeReceiverAfter(3)...)
	w.settle()
	expectUnmixed(t, p.b.packets(), 2*27)
}

func queuesByPort(_ *config.Firewall, cfg *plane.Config) {
	cfg.QueueOf = func(f *packet.Flow) int { return 1 - int(min(f.DstPort, 1)) }
}

func TestWaitingFragmentsKeepTheirOrderThroughAnUpgrade(t *testing.T) {
	// Each returns how many fragments should arrive.
	for name, wait := range map[string]func(*pair, queue) int{
		"in a cap": func(p *pair, reads queue) int {
			p.a.SetCaps(capOn(p.b))
			p.a.read(reads...)
			return len(reads)
		},
		"in a cap, with a first one lost": func(p *pair, reads queue) int {
			p.a.read(reads[5*27])
			p.w.settle()
			p.b.packets()
			p.a.SetCaps(capOn(p.b))
			p.a.read(slices.Concat(reads[:5*27], reads[5*27+1:])...)
			return len(reads) - 27
		},
		"at a gate that has just opened": func(p *pair, reads queue) int {
			p.ab.Invalidate()
			p.a.read(reads...)
			p.ab.Validated(0, p.w.now)
			p.w.pass(ms)
			return len(reads)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, p, _, s := onLane(t)
			p.b.packets()
			want := wait(p, datagramsOf(s, 1, 8))
			p.upgrade(s, queuesByPort)
			w.settle()
			expectUnmixed(t, p.b.packets(), want)
		})
	}
}

func TestPeersWhoseTunnelsGoWithASuccessorHaveDeparted(t *testing.T) {
	w, p := newPair(t, false)
	p.a.Save(w.now)
	if p.a.DepartAll(); p.a.filter.Departed(p.b.v4) == nil {
		t.Error("the firewall does not know whose its flows were")
	}
}
