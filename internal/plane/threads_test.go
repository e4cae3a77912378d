package plane_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// funcIO is a way out for tests that the world's wire would not serve.
type funcIO struct {
	send    func(port int, gsos []plane.GSOBatch)
	deliver func(parts [][]byte)
}

func (io funcIO) Send(path plane.Path, gsos []plane.GSOBatch) int {
	io.send(path.Port, gsos)
	return 0
}

func (io funcIO) Deliver(parts [][]byte) error { io.deliver(parts); return nil }

func (funcIO) Now() mono.Time { return mono.Start }

func TestPacketsCostNoAllocation(t *testing.T) {
	for _, laneway := range []bool{false, true} {
		w, p := newPair(t, laneway)
		if laneway {
			p.openLane()
			p.use(1)
		}
		written := 0
		in := p.b.NewInbound(funcIO{deliver: func([][]byte) { written++ }})
		out := p.a.NewOutbound(funcIO{send: func(_ int, gsos []plane.GSOBatch) {
			for _, gso := range gsos {
				in.Open(gso, p.a.via(0), w.now, w.now)
			}
			in.Commit(w.now)
		}})
		src, dst := portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
		reads, q := queue{
			offloadtest.Plain(packettest.UDP(src, dst, noise(64))),
			offloadtest.Super(packettest.UDP(src, dst, noise(9000)), 1300),
			offloadtest.Super(tcp(src, dst, 1, noise(60000)), 1300),
		}, new(queue)
		round := func() {
			*q, w.now = reads, w.now.Add(ms)
			_, _, _ = out.Take(p.a.ingress, q, w.now)
			out.Flush(w.now)
		}
		p.ab.Nebula().SetRate(1e6) // to which a Nebula peer's pace would rise under this load
		for range 1000 {
			round()
		}
		written = 0
		if allocs := testing.AllocsPerRun(100, round); allocs != 0 || written < 300 {
			t.Errorf("laneway=%v: %v allocations a batch, and %d writes", laneway, allocs, written)
		}
	}
}

func quiet(_ *config.Firewall, c *plane.Config) {
	c.Notify, c.Alarm = func(plane.Event) bool { return true }, func(mono.Time) {}
}

// Several threads read one queue, and each path has a thread that receives,
// while the flow is moved about.
func TestThreadsShareOneFlowAcrossMoves(t *testing.T) {
	const packets, threads = 20000, 4
	w, p := newPair(t, true, quiet)
	p.openLane()
	p.openLane()
	s := newStream(p.a, p.b)
	var q queue
	for range packets {
		q = append(q, offloadtest.Super(s.packet(400), 0))
	}

	var senders, receivers sync.WaitGroup
	var paths [3]chan plane.GSOBatch
	for i := range paths {
		paths[i] = make(chan plane.GSOBatch, 16)
		receivers.Go(func() {
			in := p.b.NewInbound(p.b) // whose writes have no lock but the guard's
			for gso := range paths[i] {
				in.Open(gso, p.a.via(0), w.now, w.now)
				in.Commit(w.now)
			}
		})
	}
	var batches atomic.Int32
	for range threads {
		senders.Go(func() {
			out := p.a.NewOutbound(funcIO{send: func(port int, gsos []plane.GSOBatch) {
				for _, gso := range gsos {
					paths[port] <- plane.GSOBatch{Data: slices.Clone(gso.Data), Segment: gso.Segment}
				}
			}})
			for n, _, _ := out.Take(p.a.ingress, &q, w.now); n > 0; n, _, _ = out.Take(p.a.ingress, &q, w.now) {
				out.Flush(w.now)
				if n := batches.Add(1); n%5 == 0 {
					p.use(int(n) % 3)
					p.a.Sweep(w.now)
					p.b.Sweep(w.now)
					p.b.Expire(w.now)
				}
			}
		})
	}
	senders.Wait()
	for _, path := range paths {
		close(path)
	}
	receivers.Wait()
	s.expectLost(0)
}

func TestAShortBatchIsLeftToTheThreadWhoseTurnItIs(t *testing.T) {
	w, p := newPair(t, true)
	s, second := newStream(p.a, p.b), p.a.NewOutbound(p.a.NewIO())
	second.Spin = func(mono.Time) bool {
		t.Error("it spun for its turn")
		return false
	}
	for _, out := range []*plane.Outbound{p.a.out, second} {
		_, _, _ = out.Take(p.a.ingress, &queue{offloadtest.Plain(s.packet(100))}, w.now)
	}
	second.Flush(w.now)
	p.a.out.Flush(w.now)
	w.flow()
	s.expectLost(0)
}

// Many senders can share one relay hop, and only one thread at a time writes to it.
func TestFramesQueueLittleBehindASlowSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(3), w.start(2)
		toB, toA := w.relay(a, r, b)
		w.handshake(a, b, false, toB, toA).promote()
		slow := make(chan struct{})
		io := funcIO{send: func(int, []plane.GSOBatch) { <-slow }}
		go func() {
			raw := queue{offloadtest.Plain(newStream(a, r).packet(100))}
			out := a.NewOutbound(io)
			_, _, _ = out.Take(a.ingress, &raw, w.now)
			out.Flush(w.now)
		}()
		synctest.Wait()
		s := newStream(a, b)
		go func() {
			for range 100 {
				s.send(1)
			}
		}()
		if synctest.Wait(); s.sent > 10 {
			t.Errorf("%d batches wait for the hop", s.sent)
		}
		close(slow)
		if synctest.Wait(); s.sent != 100 {
			t.Errorf("the sender stopped after %d batches", s.sent)
		}
	})
}
