package bench

import (
	"errors"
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
	var misses []error
	for seed := range uint64(21) {
		if got := s.share(t, 1+seed); got < 95 {
			misses = append(misses, fmt.Errorf("seed %d: %.0f%% of the ideal, 4.5 s after the paths came back", 1+seed, got))
		}
	}
	if len(misses) > 3 {
		t.Error(errors.Join(misses...))
	}
	knownbug.Sometimes(t, "paths-regained-slowly", errors.Join(misses...))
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
