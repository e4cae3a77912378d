package plane_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"laneway/internal/offload/offloadtest"
)

func TestSmallExchangesShareGSOBatchesAndKeepTheirOrder(t *testing.T) {
	for seed := range uint64(20) {
		w, p := newPair(t, seed%2 == 0)
		random := rand.New(rand.NewPCG(seed, 2))
		flows := make([]*stream, 12)
		for i := range flows {
			flows[i] = newStream(p.a, p.b)
		}
		var reads [][]byte
		for i := range 4 * len(flows) {
			reads = append(reads, offloadtest.Super(flows[i%len(flows)].packet(10+10*random.IntN(3)), 0))
		}
		p.a.read(reads...)
		w.pass(10 * ms) // for the pace toward Nebula
		// Each of a flow's four packets may take a pass, which has three lengths.
		if runs := slices.CompactFunc(slices.Clone(w.wire), func(a, b datagram) bool { return len(a.data) == len(b.data) }); len(runs) > 4*3 {
			t.Errorf("with seed %d, the length changes %d times", seed, len(runs))
		}
		w.flow()
		writes := p.b.writes
		for _, f := range flows {
			p.b.writes = writes
			f.expectLost(0)
		}
	}
}
