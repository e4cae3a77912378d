package recent

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

func seqs(packets []Packet) (all []uint64) {
	for _, p := range packets {
		all = append(all, p.Seq())
	}
	return all
}

func TestALegGetsItsOwnUnconfirmedPacketsInOrder(t *testing.T) {
	var g Log
	var a, b Leg
	for i, seq := range []uint64{1, 2, 4, 3, 5} {
		now := mono.Start.Add(time.Duration(i) * period / 3)
		g.Keep(&a, Packet{Counter: uint64(9-i)<<wire.SequenceBits | seq, Data: []byte{byte(seq)}}, now)
		g.Keep(&b, Packet{Counter: seq, Data: []byte("other")}, now)
	}
	now := mono.Start.Add(4 * period / 3)
	got := g.From(&a, 2, now)
	if !slices.Equal(seqs(got), []uint64{2, 3, 4, 5}) || !slices.Equal(got[1].Data, []byte{3}) {
		t.Errorf("got %v", got)
	}
	a.Omit(4)
	if passing, later := g.From(&a, 2, now), g.From(&a, 4, now); passing != nil || len(later) != 2 {
		t.Errorf("with 3 left out, got %v from 2 and %v from 4", seqs(passing), seqs(later))
	}
	if old := g.From(&b, 0, now.Add(2*period)); old != nil || g.young.data != nil || g.old.data != nil {
		t.Errorf("after a silence %v are left", seqs(old))
	}
}

func TestAFloodIsBoundedAndCostsOtherLegsNothing(t *testing.T) {
	var g Log
	var flood, slow Leg
	data, now := make([]byte, 1200), mono.Start
	for seq := range uint64(100_000) {
		now = now.Add(10 * time.Microsecond)
		if g.Keep(&flood, Packet{Counter: seq, Data: data}, now); seq%1000 == 0 {
			g.Keep(&slow, Packet{Counter: seq / 1000, Data: data}, now)
		}
		if size := g.young.size() + g.old.size(); size > maxShare+100*len(data) {
			t.Fatalf("after %d packets the log has %d bytes", seq, size)
		}
	}
	if fast, kept := g.From(&flood, 99_990, now), g.From(&slow, 80, now); fast != nil || len(kept) != 20 {
		t.Errorf("got %d of the flood, and %d of the slow leg's last 20", len(fast), len(kept))
	}
}
