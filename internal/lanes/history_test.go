package lanes_test

import (
	"slices"
	"testing"

	"laneway/internal/lanes"
	"laneway/internal/mono"
)

func TestMovesByChoiceDoNotPushOutAFault(t *testing.T) {
	var h lanes.History
	const moves = 1000
	for i := range moves {
		m := lanes.Move{At: mono.Time(i), Reason: []string{"shared a bottleneck", "trying another path"}[i%2]}
		if i == 3 {
			m.Reason = lanes.ReasonDead
		}
		h.Add(m)
	}
	kept := h.Moves()
	if len(kept) != 16 || kept[0].Reason != lanes.ReasonDead || kept[15].At != moves-1 || kept[1].At < moves-20 {
		t.Errorf("kept %v, want the fault and then the latest", kept)
	}
	if !slices.IsSortedFunc(kept, func(a, b lanes.Move) int { return int(a.At - b.At) }) {
		t.Errorf("out of order: %v", kept)
	}
}
