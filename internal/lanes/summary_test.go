package lanes

import (
	"math"
	"testing"

	"laneway/internal/mono"
)

func TestHugeTotalOfLossesLeavesANumber(t *testing.T) {
	const total = math.MaxUint64 - 50
	var h lossHistory
	for range 2 * len(h.shares) {
		h.add(total, total, mono.Start)
	}
	if loss, _ := h.steady(total, mono.Start); loss != 0 {
		t.Errorf("the loss is %v", loss)
	}
}
