package plane_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/bound"
	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/order"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// joined lets two datagrams arrive in one read, as GRO joins them if the second is no longer.
func (w *world) joined(first, second datagram) {
	first.to.in.Open(plane.GSOBatch{Data: slices.Concat(first.data, second.data), Segment: len(first.data)}, first.from.via(0), w.now, w.now)
	first.to.in.Commit(w.now)
}

// atPoolPort lets datagrams arrive at one of b's pool ports.
func (p *pair) atPoolPort(all ...datagram) {
	for _, d := range all {
		p.b.in.Open(plane.GSOBatch{Data: d.data}, p.a.via(1), p.w.now, p.w.now)
	}
	p.b.in.Commit(p.w.now)
}

// behind has h's data sockets hold a backlog from now, until the function that it returns is called.
func (h *host) behind() (caughtUp func()) {
	since := h.w.now - 1
	h.SetUnread(func(mono.Time) mono.Time { return since })
	return func() { h.SetUnread(nil) }
}

func TestDataThatGROTakesToAnotherSocketWaitsForItsOwn(t *testing.T) {
	for name, after := range map[string]int{"more follows": 10, "it is the last": 0} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true, withSockets)
			flow := newStream(p.a, p.b)
			flow.send(2 * order.WindowSize)
			backlog := w.take()
			p.ab.Lanes().SendControl(p.b.via(0), make([]byte, 1400), w.now)
			flow.send(1)
			batch := w.take()
			flow.send(after)
			caughtUp := p.b.behind()
			w.joined(batch[0], batch[1])
			w.joined(batch[0], batch[1])
			w.pass(time.Second)
			w.arrive(backlog...)
			w.flow()
			caughtUp()
			w.pass(10 * ms)
			flow.expectLost(0)
			p.b.expectDrops(drops{plane.DropReplay: 2})
		})
	}
}

func TestRelayKeepsTheOrderOfFramesThatGROTakesToAnotherEntrysSocket(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, false, 2)
	frames := func(flow, n int) []datagram { s.streams[flow].sendPaced(n); return w.take() }
	backlog := frames(1, 20)
	first, early := frames(0, 1), frames(1, 1)
	caughtUp := s.hop.b.behind()
	w.joined(first[0], early[0])
	w.arrive(backlog...)
	caughtUp()
	w.pass(10 * ms)
	w.flow()

	first, late := frames(0, 1), frames(1, 1)
	w.arrive(frames(1, 20)...)
	w.joined(first[0], late[0])
	w.pass(10 * ms)
	w.flow()
	s.streams[1].expectLost(0)
}

func TestCloseWaitsForTheDataThatCameBeforeIt(t *testing.T) {
	w, p := newPair(t, false, withSockets)
	flow := newStream(p.a, p.b)
	flow.sendPaced(10)
	backlog := w.take()
	closed := func() bool {
		return slices.ContainsFunc(p.b.events, func(e plane.Event) bool { return e.Header.Type == wire.TypeClose && e.Kind == plane.EventMessage })
	}
	p.ab.Send(wire.TypeClose, 0, nil, w.now)
	p.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
	caughtUp := p.b.behind()
	w.flow()
	if w.pass(time.Second); closed() {
		t.Error("the close was reported ahead of the data")
	}
	w.arrive(backlog...)
	caughtUp()
	if w.pass(10 * ms); !closed() {
		t.Error("the close was never reported")
	}
	flow.expectLost(0)
}

// The two hops' frames are in different sockets.
func TestRelayedTunnelWaitsForTheFramesOfItsOldHop(t *testing.T) {
	for _, laneway := range []bool{false, true} {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		toB, toA := w.relay(a, r, b)
		_, newToA := w.relay(a, r, b)
		p := w.handshake(a, b, laneway, toB, toA)
		w.flow()
		p.promote()
		flow := newStream(a, b)
		inner := func(via plane.Path) func() {
			flow.sendPaced(10)
			frames := w.take()
			return func() {
				for _, d := range frames {
					b.in.Open(plane.GSOBatch{Data: d.data[wire.HeaderLen : len(d.data)-wire.TagLen]}, via, w.now, w.now)
				}
				b.in.Commit(w.now)
			}
		}
		inner(toA)()
		onOld, onNew := inner(toA), inner(newToA)
		onNew()
		onOld()
		flow.expectLost(0)
	}
}

func TestNebulaThatRoamsToAPoolPortWaitsForTheListenPortsBacklog(t *testing.T) {
	w, p := newPair(t, false, withSockets)
	flow := newStream(p.a, p.b)
	flow.sendPaced(2 * order.WindowSize)
	backlog := w.take()
	caughtUp := p.b.behind()
	for _, n := range []int{5, 5, 2 * order.WindowSize} { // as much may come while the backlog is read
		flow.sendPaced(n)
		p.atPoolPort(w.take()...)
	}
	w.arrive(backlog...)
	caughtUp()
	w.pass(10 * ms)
	flow.expectLost(0)
}

// Nebula's messages share the data's counter, and are read from another socket. So the sequence has passed the backlog.
func TestDataThatFollowsAMessageWaitsForTheBacklogThatTheMessagePassed(t *testing.T) {
	for name, arrive := range map[string]func(p *pair, message, data datagram){
		"at a pool port": func(p *pair, message, data datagram) {
			p.w.arrive(message)
			p.atPoolPort(data)
		},
		"joined by GRO": func(p *pair, message, data datagram) { p.w.joined(message, data) },
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, false, withSockets)
			flow := newStream(p.a, p.b)
			flow.five()
			backlog := flow.fiveDelayed()
			caughtUp := p.b.behind()
			p.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
			w.flow()
			p.ab.Send(wire.TypeTest, wire.SubtypeTestReply, make([]byte, 1300), w.now)
			flow.send(1)
			sent := w.take()
			arrive(p, sent[0], sent[1])
			w.arrive(backlog...)
			caughtUp()
			w.pass(10 * ms)
			flow.expectLost(0)
		})
	}
}

func TestMoreAtAPoolPortThanCanBeSetAsideWaitsForTheBacklog(t *testing.T) {
	w, p := newPair(t, false, withSockets)
	flow := newStream(p.a, p.b)
	backlog := flow.fiveDelayed()
	caughtUp := p.b.behind()
	const jumbo = 8000
	for range order.MaxHeldBytes / jumbo {
		p.a.read(offloadtest.Super(flow.packet(jumbo), 0))
		w.pass(ms / 8)
		p.atPoolPort(w.take()...)
	}
	w.arrive(backlog...)
	caughtUp()
	w.pass(10 * ms)
	lost := int(flow.sent) - flow.received()
	if overflows := p.b.Overflows.Of(bound.HeldBytes); overflows == 0 || lost > len(backlog) {
		t.Errorf("%d overflows were counted, and %d packets lost; want some, and at most the backlog", overflows, lost)
	}
	var symptom error
	if lost > 0 {
		symptom = fmt.Errorf("the backlog of %d was dropped", lost)
	}
	knownbug.Always(t, "too-much-to-set-aside", symptom)
}
