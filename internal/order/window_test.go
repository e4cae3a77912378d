package order_test

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/order"
)

func TestWindowAgreesWithASet(t *testing.T) {
	steps := rapid.OneOf(
		rapid.Int64Range(-70, 70),
		rapid.Int64Range(-order.WindowSize-70, -order.WindowSize+70),
		rapid.Int64Range(order.WindowSize-70, order.WindowSize+140),
		rapid.Int64Range(-3*order.WindowSize, 3*order.WindowSize),
	)
	rapid.Check(t, func(t *rapid.T) {
		var w order.Window
		highest := rapid.SampledFrom([]uint64{0, 1 << 30, math.MaxUint64 - 1<<16}).Draw(t, "first")
		w.Accept(highest)
		seen := map[uint64]bool{highest: true}
		for _, step := range rapid.SliceOfN(steps, 50, 300).Draw(t, "steps") {
			seq, want := highest+uint64(step), order.Fresh
			switch {
			case seq > highest:
				highest = seq
			case highest-seq >= order.WindowSize:
				want = order.TooOld
			case seen[seq]:
				want = order.Duplicate
			}
			seen[seq] = true
			if got := w.Accept(seq); got != want || w.Highest() != highest {
				t.Fatalf("Accept(%d) = %d, want %d; highest is %d, want %d", seq, got, want, w.Highest(), highest)
			}
		}
	})
}
