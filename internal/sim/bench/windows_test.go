package bench

import (
	"slices"
	"testing"
	"time"
)

// windowed returns the scenario of a case, cut short at some time.
func windowed(name string, end time.Duration) *Scenario {
	s := Cases[slices.IndexFunc(Cases, func(c Case) bool { return c.Name == name })].Scenario(1, "")
	s.End = end
	return s
}

func TestPathsThatWorkAgainAreSoonUsed(t *testing.T) {
	t.Parallel()
	s := windowed("recovery", 13*second)
	s.From = 12 * second
	for seed := range uint64(6) {
		if got := s.share(t, 1+seed); got < 95 {
			t.Errorf("seed %d: %.0f%% of the ideal, 6.5 s after the paths came back", 1+seed, got)
		}
	}
}

func TestAThrottledPortPairIsLeft(t *testing.T) {
	t.Parallel()
	if got := windowed("throttled", 20*second).share(t, 2); got < 80 {
		t.Errorf("%.0f%% of the ideal", got)
	}
}
