package daemon

import (
	"slices"
	"testing"
)

func TestHeapIsTrimmedWhenCalmAndWorthIt(t *testing.T) {
	for name, c := range map[string]struct {
		live      uint64
		megabytes []uint64
		want      []int
	}{
		"once after a burst":        {100, []uint64{200, 1, 200, 1, 1, 1, 1, 1, 1, 1}, []int{4}},
		"as garbage trickles in":    {100, slices.Repeat([]uint64{3}, 10), []int{3, 7}},
		"more rarely if it is long": {360, slices.Repeat([]uint64{3}, 10), []int{9}},
		"never with no garbage":     {100, make([]uint64, 10), nil},
	} {
		var (
			trim  trimmer
			total uint64
			trims []int
		)
		for period, megabytes := range c.megabytes {
			if total += megabytes << 20; trim.due(total, c.live<<20) {
				trims = append(trims, period)
			}
		}
		if !slices.Equal(trims, c.want) {
			t.Errorf("%s: trimmed after the periods %v, want %v", name, trims, c.want)
		}
	}
}

func TestKeysThatATrimHasReleasedDoNotCauseTrimsForEver(t *testing.T) {
	const live, keys = 200 << 20, 45 << 20
	var trim trimmer
	total, trims := uint64(3*live), 0
	for range 100 {
		if !trim.due(total, live) {
			continue
		}
		if trims++; trim.burst {
			total += keys
		}
	}
	if trims != 2 {
		t.Errorf("%d trims, want one for the burst and one for the keys", trims)
	}
}

func TestALargeHeapKeepsLessRoomForGarbage(t *testing.T) {
	for megabytes, want := range map[uint64]int{0: 200, 4: 50, 200: 50, 512: 50, 1024: 25, 8192: 20} {
		if got := gcPercentFor(megabytes << 20); got != want {
			t.Errorf("%d MB may grow by %d%%, want %d%%", megabytes, got, want)
		}
	}
}
