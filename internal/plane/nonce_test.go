package plane

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// counterRig is two planes with one Nebula tunnel. What the first sends is recorded.
type counterRig struct {
	from     *Tunnel
	to       *Plane
	messages atomic.Int64 // that the second has accepted

	mu   sync.Mutex
	sent [][]byte
}

func (r *counterRig) Send(_ Path, gsos []GSOBatch) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range gsos {
		r.sent = append(r.sent, append([]byte(nil), t.Data...))
	}
	return 0
}

func (*counterRig) Deliver([][]byte) error { return nil }
func (*counterRig) Now() mono.Time         { return mono.Start }

func newCounterRig(t *testing.T) *counterRig {
	r := new(counterRig)
	end := func(spec TunnelSpec) *Tunnel {
		spec.Addrs = []netip.Addr{netip.MustParseAddr("10.0.0.1")}
		tunnel, err := New(Config{
			Cipher: config.CipherAES, NewIO: func() IO { return r }, Alarm: func(mono.Time) {},
			Notify: func(e Event) bool {
				if e.Kind == EventMessage {
					r.messages.Add(1)
				}
				return true
			},
		}).AddTunnel(spec, mono.Start)
		if err != nil {
			t.Fatal(err)
		}
		return tunnel
	}
	r.from = end(TunnelSpec{LocalIndex: 1, RemoteIndex: 2, Send: [32]byte{1}})
	r.to = end(TunnelSpec{LocalIndex: 2, RemoteIndex: 1, Recv: [32]byte{1}}).plane
	return r
}

// sendFromThreads sends n messages from each of 4 threads, and returns the counters that left.
func (r *counterRig) sendFromThreads(t *testing.T, n int) (counters []uint64) {
	var threads sync.WaitGroup
	r.sent = nil
	for range 4 {
		threads.Go(func() {
			for range n {
				r.from.Send(wire.TypeTest, 0, nil, mono.Start)
			}
		})
	}
	threads.Wait()
	for _, b := range r.sent {
		h, err := wire.ParseHeader(b)
		if err != nil {
			t.Fatal(err)
		}
		counters = append(counters, h.Counter)
	}
	return counters
}

func TestCountersStartAfterTheHandshakesAndStopAtTheLimit(t *testing.T) {
	r := newCounterRig(t)
	for _, c := range []struct {
		start uint64
		sent  int
		worn  bool
	}{{wire.FirstCounter, 20, false}, {nebulaRekey - 10, 20, true}, {nebulaLimit - 3, 3, true}} {
		if s := r.from.nebula.tx; c.worn {
			s.next.Store(c.start)
			s.line.Start(c.start)
		}
		counters := r.sendFromThreads(t, 5)
		if len(counters) != c.sent || r.from.Worn() != c.worn {
			t.Errorf("from %d: sent %d, worn %v; want %d, %v", c.start, len(counters), r.from.Worn(), c.sent, c.worn)
		}
		for i, counter := range counters {
			if counter != c.start+uint64(i) {
				t.Fatalf("from %d: counters %v", c.start, counters)
			}
		}
	}
}

func TestCopiesOnSeveralThreadsAreAcceptedOnce(t *testing.T) {
	r := newCounterRig(t)
	want := len(r.sendFromThreads(t, 200))
	var threads sync.WaitGroup
	for range 4 {
		in := r.to.NewInbound(r)
		threads.Go(func() {
			for _, b := range r.sent {
				in.Open(GSOBatch{Data: append([]byte(nil), b...)}, Path{}, 0, mono.Start)
				in.Commit(mono.Start)
			}
		})
	}
	threads.Wait()
	if got := r.messages.Load(); got != int64(want) {
		t.Errorf("%d messages were accepted of %d, each sent 4 times", got, want)
	}
}
