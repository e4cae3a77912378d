package bench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
)

// windowed returns the scenario of a case, cut short at some time.
func windowed(name string, end time.Duration) *Scenario {
	s := Cases[slices.IndexFunc(Cases, func(c Case) bool { return c.Name == name })].Scenario(1, "")
	s.End = end
	return s
}

func TestPathsThatWorkAgainAreSoonUsed(t *testing.T) {
	t.Parallel()
	s := windowed("recovery", 11*second)
	s.From = 10 * second
	for seed := range uint64(7) {
		if got := s.share(t, 1+seed); got < 95 {
			t.Errorf("seed %d: %.0f%% of the ideal, 4.5 s after the paths came back", 1+seed, got)
		}
	}
	var slow error
	if got := s.share(t, 13); got < 95 {
		slow = fmt.Errorf("%.0f%% of the ideal, 4.5 s after the paths came back", got)
	}
	knownbug.Sometimes(t, "paths-regained-slowly", slow)
}

// In the first seed, earlier escapes have only regained the old rate. In the second, every spare path seems to share the lane's queue.
func TestThrottledPortPairsAreLeftAgainAndAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2005, 3026} {
		if got := windowed("throttled", 90*second).share(t, seed); got < 90 {
			t.Errorf("seed %d: %.0f%% of the ideal", seed, got)
		}
	}
}

func TestAThrottledPortPairIsLeft(t *testing.T) {
	t.Parallel()
	if got := windowed("throttled", 20*second).share(t, 2); got < 80 {
		t.Errorf("%.0f%% of the ideal", got)
	}
}
