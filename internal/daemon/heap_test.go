package daemon

import (
	"slices"
	"testing"
)

func TestHeapIsTrimmedOnceAfterALargeBurst(t *testing.T) {
	var (
		w     burstWatch
		total uint64
		trims []int
	)
	for period, megabytes := range []uint64{40, 1, 1, 1, 40, 1, 1, 1, 200, 1, 200, 1, 1, 1, 1, 1, 1, 1} {
		if total += megabytes << 20; w.ended(total) {
			trims = append(trims, period)
		}
	}
	if !slices.Equal(trims, []int{13}) {
		t.Errorf("trimmed after the periods %v", trims)
	}
}
