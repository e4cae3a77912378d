package plane_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/plane"
)

// In these tests the clock does not call Expire, as on a host whose timer waits for a core.

func capAt(rate float64, to *host) []config.RateCap {
	caps := capOn(to)
	caps[0].Rate = rate
	return caps
}

func TestPacketsWithinACapCostNoCopyAndNoTimer(t *testing.T) {
	w, p := newPair(t, true)
	p.a.SetCaps(capAt(1e9, p.b))
	sent := 0
	out := p.a.NewOutbound(funcIO{send: func(int, []plane.GSOBatch) { sent++ }})
	reads, q := queue{offloadtest.Super(tcp(portOf(p.a.v6, 1), portOf(p.b.v6, openPort), 1, noise(60000)), 1300)}, new(queue)
	round := func() { // half the rate
		*q, w.now = reads, w.now.Add(ms)
		_, _, _ = out.Take(p.a.ingress, q, w.now)
		out.Flush(w.now)
	}
	for range 1000 {
		round()
	}
	if allocs := testing.AllocsPerRun(100, round); allocs != 0 || sent < 1100 {
		t.Errorf("%v allocations a batch, and %d of 1101 were sent", allocs, sent)
	}
}

func TestAFullCapIsReleasedByTheThreadThatFillsIt(t *testing.T) {
	const rate, lasts = 100e6, 80 * time.Millisecond
	for _, relayed := range []bool{false, true} {
		w := newWorld(t)
		a, b := w.start(1), w.start(2)
		capped := a
		if relayed {
			capped = w.start(3)
			toB, toA := w.relay(a, capped, b)
			w.handshake(a, b, true, toB, toA).promote()
		} else {
			w.connect(a, b, true, 0)
		}
		w.flow()
		capped.SetCaps(capAt(rate, b))
		s := newStream(a, b)
		for range lasts / (ms / 2) {
			s.send(7) // a third too much
			w.flow()
			w.now = w.now.Add(ms / 2)
		}
		if share := float64(8*1200*s.received()) / lasts.Seconds() / rate; share < 0.9 || share > 1.05 {
			t.Errorf("relayed=%v: %.2f of the rate came", relayed, share)
		}
		w.settle()
		s.expectLost(0)
	}
}

func TestThreadsThatReleaseOneCapKeepAFlowsOrder(t *testing.T) {
	const packets, threads = 20000, 4
	w, p := newPair(t, true, quiet)
	p.a.SetCaps(capAt(10e9, p.b))
	s := newStream(p.a, p.b)
	var q queue
	for range packets {
		q = append(q, offloadtest.Super(s.packet(400), 0))
	}
	var sent []plane.GSOBatch // one thread at a time sends on a leg
	io := funcIO{send: func(_ int, gsos []plane.GSOBatch) {
		for _, gso := range gsos {
			sent = append(sent, plane.GSOBatch{Data: slices.Clone(gso.Data), Segment: gso.Segment})
		}
	}}
	var senders sync.WaitGroup
	for range threads {
		senders.Go(func() {
			out := p.a.NewOutbound(io)
			for n, now := 1, w.now; n > 0; now = now.Add(ms / 100) {
				n, _, _ = out.Take(p.a.ingress, &q, now)
				out.Flush(now)
			}
		})
	}
	senders.Wait()
	in := p.b.NewInbound(p.b)
	for _, gso := range sent {
		in.Open(gso, p.a.via(0), w.now, w.now)
		in.Commit(w.now)
	}
	if s.received() == packets {
		t.Fatal("nothing waited for the cap")
	}
	for range 1000 {
		w.now = w.now.Add(ms / 20)
		p.a.Expire(w.now)
	}
	w.flow()
	s.expectLost(0)
}
