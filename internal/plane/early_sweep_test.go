package plane_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const awaitedIndex = 91

// answerUnread has b send on a new tunnel, which a has yet to add.
func answerUnread(w *world, a, b *host) plane.TunnelSpec {
	forth, back := keys(91)
	spec := func(peer *host) plane.TunnelSpec {
		return plane.TunnelSpec{Addrs: peer.peer.Addrs, Peer: firewall.PeerOf(peer.peer), Path: peer.via(0)}
	}
	atA, atB := spec(b), spec(a)
	atA.LocalIndex, atA.RemoteIndex, atA.Send, atA.Recv, atA.Initiator = awaitedIndex, 92, forth, back, true
	atB.LocalIndex, atB.RemoteIndex, atB.Send, atB.Recv = 92, awaitedIndex, back, forth
	a.Expect(awaitedIndex, b.v4)
	b.SetPrimary(must(b.AddTunnel(atB, w.now)), w.now)
	return atA
}

func TestEarlyDataOfATunnelThatNebulaHasLeftIsNotDelivered(t *testing.T) {
	for _, gap := range []time.Duration{100 * ms, 2000 * ms} {
		w, old := newPair(t, false)
		flow := newStream(old.b, old.a)
		flow.five()
		next := answerUnread(w, old.a, old.b)
		for range 4 {
			flow.five()
			w.pass(gap)
		}
		old.promote()
		flow.five()
		w.pass(time.Second)
		flow.expectLost(20)
		must(old.a.AddTunnel(next, w.now))
		flow.expectLost(20)
	}
}

func TestOldTunnelsLaterDataWaitsBehindEarlyData(t *testing.T) {
	for _, sockets := range []int{1, dataSockets} {
		for _, gap := range []time.Duration{0, 200 * ms, 600 * ms} {
			w, old := newPair(t, false, func(_ *config.Firewall, c *plane.Config) { c.Receivers = sockets })
			flow := newStream(old.b, old.a)
			flow.five()
			next := answerUnread(w, old.a, old.b)
			flow.five()
			w.pass(gap)
			old.promote()
			flow.five()
			w.pass(200 * ms)
			must(old.a.AddTunnel(next, w.now))
			flow.keepSending()
			flow.expectLost(0)
		}
	}
}

// Nebula's relay frames stay on the old tunnel until their entry has moved.
func TestEarlyDataOutlivesTheOldTunnelsRelayFrames(t *testing.T) {
	w, old := newPair(t, false)
	_, way := old.entries(77)
	flow := newStream(old.b, old.a)
	flow.five()
	next := answerUnread(w, old.a, old.b)
	flow.five()
	w.pass(time.Second)
	old.b.SendRaw(way.Path(), make([]byte, 100), w.now)
	if w.flow(); old.ab.Activity().DataHeard != w.now {
		t.Fatal("the frame did not arrive")
	}
	must(old.a.AddTunnel(next, w.now))
	flow.expectLost(0)
}

func TestEarlyDataOutlivesASweepAndIsCountedOnlyIfDropped(t *testing.T) {
	const backlog = 5000
	for _, c := range []struct{ awaited, sweeps, lost int }{{0, 0, 0}, {0, 1, 0}, {0, 2, backlog}, {5, 0, 0}, {5, 1, 0}} {
		sweeps, lost := c.sweeps, c.lost
		w := newWorld(t)
		a, b := w.start(1), w.start(2)
		atA := answerUnread(w, a, b)
		flow := newStream(b, a)
		flow.sendPaced(backlog)
		w.flow()
		for range c.awaited {
			a.Sweep(w.now)
		}
		for range sweeps {
			a.Unexpect(awaitedIndex)
			a.Sweep(w.now)
		}
		must(a.AddTunnel(atA, w.now))
		flow.expectLost(lost)
		if got := a.Stats().Drops[plane.DropUnknownIndex]; got != uint64(lost) {
			t.Errorf("after %d sweeps, %d datagrams were counted as dropped, want %d", sweeps, got, lost)
		}
	}
}

// The control plane may add the new tunnel at once, whose early data would then pass the old one's.
func TestRelayedHandshakeIsReportedAfterTheDataBeforeIt(t *testing.T) {
	w := newWorld(t)
	var flow *stream
	delivered := -1
	a, r, b := w.start(1), w.start(2), w.start(3, func(_ *config.Firewall, cfg *plane.Config) {
		cfg.Notify = func(e plane.Event) bool {
			if e.Kind == plane.EventHandshake {
				delivered = flow.received()
			}
			return true
		}
	})
	toB, toA := w.relay(a, r, b)
	w.handshake(a, b, false, toB, toA).promote()
	flow = newStream(a, b)
	flow.send(5)
	a.SendRaw(toB, wire.Header{Type: wire.TypeHandshake, Index: 7, Counter: 2}.Append(nil), w.now)
	w.flow()
	if delivered != 5 {
		t.Errorf("%d of 5 packets had been delivered", delivered)
	}
}

func TestEarlyDataKeepsItsAgeAcrossAnUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		backBefore, backAfter bool
		lost                  int
	}{"Nebula stays": {}, "it has gone back": {backBefore: true, lost: 5}, "it goes back later": {backAfter: true, lost: 5}} {
		t.Run(name, func(t *testing.T) {
			w, old := newPair(t, false)
			flow := newStream(old.b, old.a)
			goBackIf := func(now bool) {
				if now {
					old.promote()
					flow.five()
					flow.expectLost(c.lost)
				}
			}
			flow.five()
			flow.expectLost(0)
			next := answerUnread(w, old.a, old.b)
			flow.five()
			w.pass(time.Second)
			goBackIf(c.backBefore)

			kept := old.a.Early(awaitedIndex, w.now)
			old.upgrade(newStream(old.a, old.b), func(*config.Firewall, *plane.Config) {})
			old.a.InheritEarly(awaitedIndex, old.b.v4, kept, 1, w.now)
			flow.to = old.a
			goBackIf(c.backAfter)
			must(old.a.AddTunnel(next, w.now))
			flow.expectLost(c.lost)
		})
	}
}
