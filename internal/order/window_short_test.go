package order_test

import (
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/order"
)

// Long runs with few gaps are what keep a Window's ring short, and then make it long.
func TestWindowOfLongRunsAgreesWithASetAcrossUpgrades(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, next, seen := new(order.Window), uint64(0), map[uint64]bool{}
		accept := func(seq uint64) {
			if got := w.Accept(seq); (got == order.Fresh) == seen[seq] && w.Highest()-seq < order.WindowSize {
				t.Fatalf("Accept(%d) = %d, and seen is %t", seq, got, seen[seq])
			}
			seen[seq] = true
		}
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				for end := next + rapid.Uint64Range(1, 200).Draw(t, "length"); next < end; next++ {
					accept(next)
				}
			},
			"gap":  func(t *rapid.T) { next += rapid.SampledFrom([]uint64{0, 1, 63, 64, 130}).Draw(t, "length") },
			"late": func(t *rapid.T) { accept(next - rapid.Uint64Range(0, next).Draw(t, "by")) },
			"upgrade": func(*rapid.T) {
				old := w
				w = new(order.Window)
				w.Inherit(old.Save())
			},
		})
		for seq := range next {
			accept(seq)
		}
	})
}

func TestWindowWithNoGapAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(1, func() {
		var w order.Window
		for seq := range uint64(3 * order.WindowSize) {
			w.Accept(seq)
		}
	}); n != 0 {
		t.Errorf("it made %v allocations", n)
	}
}
