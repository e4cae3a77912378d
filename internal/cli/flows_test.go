package cli

import (
	"testing"

	"laneway/internal/api"
)

func TestLanesOfAFlow(t *testing.T) {
	for want, f := range map[string]api.Flow{"base": {}, "3": {Lane: 3}, "1-3,5,7-8": {Lanes: []int{1, 2, 3, 5, 7, 8}}, "base,1-2": {Lanes: []int{0, 1, 2}}} {
		if got := flowLanes(f); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
