package pump

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

// network records the counters that reach each address. It refuses those of one.
type network struct {
	plane.IO
	mu      sync.Mutex
	came    map[netip.Addr][]uint64
	refuses netip.Addr
}

func (n *network) Send(path plane.Path, gsos []plane.GSOBatch) (dropped int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if path.Addr.Addr() == n.refuses {
		return 1
	}
	h, _ := wire.ParseHeader(gsos[0].Data)
	n.came[path.Addr.Addr()] = append(n.came[path.Addr.Addr()], h.Counter)
	return 0
}

func newNetwork() (*network, *Outbox) {
	n := &network{came: map[netip.Addr][]uint64{}}
	return n, NewOutbox(func() plane.IO { return n }, 3)
}

func peerAddr(n int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(n)}) }

// sendOne spoils the datagram afterwards, as a caller that uses its buffer again would.
func sendOne(o *Outbox, to netip.Addr, typ wire.Type, counter uint64) (dropped int) {
	b := wire.Header{Type: typ, Counter: counter}.Append(nil)
	defer clear(b)
	return o.Send(plane.Path{Addr: netip.AddrPortFrom(to, 4242)}, []plane.GSOBatch{{Data: b, Segment: len(b)}})
}

func TestAnOutboxSendsEverythingOnceAndInOrderForEachAddress(t *testing.T) {
	types := []wire.Type{wire.TypeLaneControl, wire.TypeLaneControl, wire.TypeHandshake, wire.TypeRecvError, wire.TypeTest}
	rapid.Check(t, func(t *rapid.T) {
		n, o := newNetwork()
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { o.Run(ctx) })
		want, counter := map[netip.Addr][]uint64{}, uint64(0)
		for range rapid.IntRange(1, 8).Draw(t, "turns") {
			behind := rapid.IntRange(0, 3).Draw(t, "backlog") > 0
			o.BeginTurn(behind)
			for range rapid.IntRange(0, 2*postBatch*len(o.chutes)).Draw(t, "datagrams") {
				to := peerAddr(rapid.IntRange(1, 100).Draw(t, "peer"))
				counter++
				sendOne(o, to, rapid.SampledFrom(types).Draw(t, "type"), counter)
				want[to] = append(want[to], counter)
			}
			o.EndTurn(behind)
		}
		o.EndTurn(false)
		stop()
		running.Wait()
		for to := range want {
			if !slices.Equal(n.came[to], want[to]) {
				t.Fatalf("%v was sent %v, want %v", to, n.came[to], want[to])
			}
		}
	})
}

func TestAnOutboxKeepsOnlyWhatMayWaitAndOnlyWhileItsCallerIsBehind(t *testing.T) {
	n, o := newNetwork()
	sendOne(o, peerAddr(1), wire.TypeLaneControl, 1)
	o.BeginTurn(true)
	sendOne(o, peerAddr(2), wire.TypeLaneControl, 2)
	sendOne(o, peerAddr(3), wire.TypeData, 3)
	if len(n.came) != 2 || n.came[peerAddr(2)] != nil {
		t.Errorf("%v have left, want all but the second", n.came)
	}
	for i := range uint64(maxPosted) { // with no Run, as if that got no core
		sendOne(o, peerAddr(2), wire.TypeLaneControl, 4+i)
	}
	if len(n.came[peerAddr(2)]) != maxPosted {
		t.Errorf("%d have left a full Outbox", len(n.came[peerAddr(2)]))
	}
}

func TestAnOutboxReportsTheLossOfWhatWasPosted(t *testing.T) {
	n, o := newNetwork()
	n.refuses = peerAddr(1)
	o.BeginTurn(true)
	dropped := sendOne(o, peerAddr(1), wire.TypeHandshake, 1)
	o.EndTurn(false)
	if dropped += sendOne(o, peerAddr(2), wire.TypeHandshake, 1); dropped != 1 {
		t.Errorf("%d were reported", dropped)
	}
}
