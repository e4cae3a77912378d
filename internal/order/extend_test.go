package order

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestExtendIsAcceptForEach(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var atOnce, singly Windows
		for step := range 40 {
			seq := uint64(min(step, 1)) + singly.Highest()
			if random.IntN(30) == 0 {
				seq = random.Uint64N(seq + 300)
			}
			atOnce.Accept(0, seq)
			singly.Accept(0, seq)
			n := random.Uint64N(200)
			atOnce.Extend(0, n)
			for range n {
				singly.Accept(0, singly.Highest()+1)
			}
			if !reflect.DeepEqual(atOnce, singly) {
				t.Fatalf("with seed %d, the windows differ after step %d", seed, step)
			}
		}
	}
}
