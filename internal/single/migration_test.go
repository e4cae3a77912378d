package single_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/seal"
	"laneway/internal/single"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// transit is how long port 0 takes. The others take no time, so any haste shows.
const transit = 20 * time.Millisecond

type arrival struct {
	at      mono.Time
	counter uint64
}

// network is a Sink that notes when each datagram of data would arrive.
type network []arrival

func (n *network) Emit(b single.Batch[int], now mono.Time) {
	if b.Path.Port == 0 {
		now = now.Add(transit)
	}
	for d := range b.Sealed.All {
		if h, _ := wire.ParseHeader(d); h.Type == wire.TypeData {
			*n = append(*n, arrival{now, h.Counter})
		}
	}
}

func (*network) HoldsFrames(underlay.Path, mono.Time) bool { return false }

func batch(tunnel uint64, path underlay.Path, first uint64, n int) single.Batch[int] {
	b := single.Batch[int]{Tunnel: tunnel, Path: path, Count: n, Sealed: new(seal.Batch)}
	for i := range uint64(n) {
		b.Sealed.Add(append(wire.Header{Type: wire.TypeData, Counter: first + i}.Append(nil), make([]byte, 1000)...))
	}
	return b
}

func TestMovesByChoiceLoseNothingAndKeepTheOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			all  single.Pacers[int]
			net  network
			path underlay.Path
			sent uint64
		)
		p, tunnel, now := &single.Pacer[int]{Of: &all}, uint64(1), mono.Start
		pass := func(d time.Duration) {
			for end := now.Add(d); now < end; now = now.Add(time.Millisecond / 4) {
				all.Expire(&net, now)
			}
		}
		p.SetTransit(transit)
		p.Move(tunnel, path)
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				n := rapid.IntRange(1, 40).Draw(t, "datagrams")
				if v := p.Offer(batch(tunnel, path, sent, n), &net, now); v.Late+v.NoRoom > 0 {
					t.Fatalf("the verdict is %+v", v)
				}
				sent += uint64(n)
			},
			"wait": func(t *rapid.T) { pass(time.Duration(rapid.IntRange(1, 30).Draw(t, "ms")) * time.Millisecond) },
			"move": func(t *rapid.T) {
				path.Port = (path.Port + rapid.IntRange(1, 2).Draw(t, "ports on")) % 3
				tunnel += rapid.Uint64Range(0, 1).Draw(t, "new tunnels")
				p.Move(tunnel, path)
			},
		})
		pass(time.Second)
		slices.SortStableFunc(net, func(a, b arrival) int { return int(a.at - b.at) })
		for i, a := range net {
			if a.counter != uint64(i) {
				t.Fatalf("datagram %d came in place %d", a.counter, i)
			}
		}
		if len(net) != int(sent) {
			t.Fatalf("%d of %d came", len(net), sent)
		}
	})
}
