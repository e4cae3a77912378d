package lanes

import (
	"math/rand/v2"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// searchWidth returns the limit that one search finds on a path of some width and loss.
func searchWidth(rng *rand.Rand, full, width int, loss float64) int {
	m := pathMTU{MTU: new(path.MTU), full: full}
	for sizes := m.begin(new(path.Path), mono.Start); sizes != nil; sizes = m.next(false, false) {
		m.sent = append(m.sent, sizes...)
		for _, size := range sizes {
			if size <= width && rng.Float64() >= loss {
				m.answered(&path.Probe{Path: m.on, Sent: mono.Start, Size: size})
			}
		}
	}
	return m.Limit
}

func TestEveryWidthOfACleanPathIsFound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, full := range []int{520, 1300, 8937, 65000} {
		for width := minMTU; width < full; width++ {
			if got := searchWidth(rng, full, width, 0); got != width {
				t.Fatalf("below %d, a width of %d is taken for %d", full, width, got)
			}
		}
	}
}

func TestLossNeitherPassesForAWidthNorHidesOne(t *testing.T) {
	const searches = 10000
	rng := rand.New(rand.NewPCG(1, 1))
	for _, loss := range []float64{0.05, 0.3, 0.5, 0.7, 0.9} {
		invented, found := 0, 0
		for range searches {
			if searchWidth(rng, 1300, 1300, loss) != 0 {
				invented++
			}
			if searchWidth(rng, 1300, 1000, loss) != 0 {
				found++
			}
		}
		t.Logf("at a loss of %v, %d searches of %d invent a width, and %d find a real one", loss, invented, searches, found)
		if invented > searches/1000 || loss <= 0.3 && found < searches*9/10 {
			t.Fail()
		}
	}
}
