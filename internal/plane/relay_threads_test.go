package plane_test

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// One entry's thread fills a gap in the hop, and so takes up the other entry's held frames. That one's own thread then reads more.
func TestFramesDoNotOvertakeThoseThatAnotherThreadHasReleased(t *testing.T) {
	w := newWorld(t)
	b, r := w.start(1, withSockets), w.start(2)
	hop := w.connect(b, r, false, 0)
	var flows []*stream
	for n := range 2 {
		a := w.start(byte(3 + n))
		br, rb := hop.entries(wire.Index(1000 + n))
		ar, ra := w.connect(a, r, false, 0).entries(wire.Index(2000 + n))
		ra.ForwardTo(rb)
		w.handshake(a, b, false, ar.Path(), br.Path()).promote()
		flows = append(flows, newStream(a, b))
	}
	frames := func(flow *stream) []datagram {
		clear(w.nonces)
		flow.sendPaced(5)
		w.arrive(w.take()...)
		w.pass(ms)
		return w.take()
	}
	read := func(in *plane.Inbound, port uint16, all []datagram) {
		from := r.via(0)
		from.Addr = netip.AddrPortFrom(from.Addr.Addr(), port)
		for _, d := range all {
			in.Open(plane.GSOBatch{Data: d.data}, from, w.now, w.now)
		}
		in.Commit(w.now)
	}
	before, gap, held, next := frames(flows[1]), frames(flows[0]), frames(flows[1]), frames(flows[1])
	read(b.in, 1, before)
	read(b.in, 2, held) // a hop waits at a gap when its path changes

	done := make(chan struct{})
	overtake := sync.OnceFunc(func() {
		go func() {
			read(b.in, 2, next)
			close(done)
		}()
		select {
		case <-done:
		case <-time.After(50 * time.Millisecond):
		}
	})
	written := 0
	read(b.NewInbound(funcIO{deliver: func([][]byte) { overtake(); written++ }}), 1, gap)
	<-done
	b.expectDrops(nil)
	if written += len(b.writes); written != 20 {
		t.Errorf("%d of 20 packets were delivered", written)
	}
}

// The request that follows a hold shuts the way at the relay. It may take another hop, whose counters put it behind none of these frames.
func TestNoFrameLeavesOnceAHoldHasBegun(t *testing.T) {
	for range 50 {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		ar, ra := w.entries(a, r, 9)
		br, rb := w.entries(b, r, 9)
		ra.ForwardTo(rb)
		p := w.handshake(a, b, true, ar.Path(), br.Path())
		w.flow()
		p.promote()

		var holding atomic.Bool
		var late atomic.Int32
		flowing := make(chan struct{})
		begun := sync.OnceFunc(func() { close(flowing) })
		out := a.NewOutbound(funcIO{send: func(int, []plane.GSOBatch) {
			if begun(); holding.Load() {
				late.Add(1)
			}
		}})
		one := offloadtest.Super(newStream(a, b).packet(1200), 0)
		var worker sync.WaitGroup
		worker.Go(func() {
			for now := w.now; !holding.Load(); now = now.Add(10 * ms) {
				q := queue(slices.Repeat([][]byte{one}, 20))
				if n, _, _ := out.Take(a.ingress, &q, now); n > 0 {
					out.Flush(now)
				}
			}
		})
		<-flowing
		time.Sleep(100 * time.Microsecond)   // to any point of the worker's round
		ar.Hold(w.now.Add(1000 * time.Hour)) // as the worker has its own clock
		holding.Store(true)
		worker.Wait()
		if late.Load() > 0 {
			t.Fatal("frames have left after the hold began")
		}
	}
}
