package bench

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"laneway/internal/lab/farm"
	"laneway/internal/sim/tcp"
)

func TestTheIdealFillsEveryPathAndHashingDoesNot(t *testing.T) {
	s := Scenario{Paths: equal(8, 10, 5*ms, 20*ms), Transfers: 8, Algorithm: tcp.CUBIC, From: second, End: 2 * second}
	full := s.capacity() * (tunnelMTU - tcp.HeaderLen) / 1514
	if got := s.Run(Ideal, 1, nil).Goodput; math.Abs(got/full-1) > 0.01 {
		t.Errorf("the ideal got %.0f of %.0f bit/s", got, full)
	}
	if got := s.Run(Bare, 1, nil).Goodput; got > 0.95*full || got < 0.3*full {
		t.Errorf("no tunnel got %.0f of %.0f bit/s", got, full)
	}
}

func TestTheIdealTakesTheBestPathsFirst(t *testing.T) {
	paths := equal(4, 100, 5*ms, 20*ms)
	paths[0].Rate, paths[1].Rivals, paths[2].Delay = 10*mbit, 1, 10*ms
	p := newPlanner(Ideal, paths, 0)
	// The fourth flow wins a sixth of a path from the rival, which is more than all of path 0.
	for i, want := range []int{3, 2, 1, 1, 0} {
		if got := p.heavy().Link; got != want {
			t.Errorf("flow %d took path %d, want %d", i, got, want)
		}
	}
}

func TestEveryCaseCarriesTrafficAndKeepsThePromises(t *testing.T) {
	for _, c := range Cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			s := c.Scenario(1, "")
			s.From, s.End, s.Rehash = 0, 2*timelineStep, min(s.Rehash, timelineStep)
			s.Paths = edited(s.Paths, func(_ int, p *Path) { p.Rate = min(p.Rate, 10*mbit) })
			if s.Farm != nil { // begin at once, with no more than a few hosts
				s.Farm.Connections = s.Farm.Connections[:min(len(s.Farm.Connections), 8)]
				for _, c := range s.Farm.Connections {
					c.Files[0].Pause = 0
				}
			}
			var timeline strings.Builder
			o := s.Run(Laneway, 1, &timeline)
			if o.Err != nil || o.Goodput == 0 || !strings.Contains(timeline.String(), "0.50s flows") {
				t.Errorf("%v bit/s, error %v, timeline:\n%s", o.Goodput, o.Err, &timeline)
			}
			if again := s.Run(Laneway, 1, nil); !reflect.DeepEqual(o, again) {
				t.Error("a second run on the same seed differs")
			}
		})
	}
}

// share returns the percentage of the ideal's goodput that Laneway gets.
func (s *Scenario) share(t *testing.T, seed uint64) float64 {
	t.Helper()
	o := s.Run(Laneway, seed, nil)
	if o.Err != nil {
		t.Error(o.Err)
	}
	return 100 * o.Goodput / s.Run(Ideal, seed, nil).Goodput
}

func TestPairsWithOneTransferEachFillASharedFabric(t *testing.T) {
	for name, draw := range map[string]func() *farm.Farm{
		"trunk":      func() *farm.Farm { return farm.Trunk(8, 1, 4*ms) },
		"leaf-up":    func() *farm.Farm { return farm.LeafAndSpine(1, 4) },
		"leaf-down":  func() *farm.Farm { return farm.LeafAndSpine(4, 1) },
		"slow-paths": func() *farm.Farm { return farm.MostlySlow(4 * ms) },
		// Two that share a path see the same queue and the same idle path at the same time.
		"twins": func() *farm.Farm {
			f := farm.Trunk(2, 1, 4*ms)
			f.Rates = f.Rates[:2]
			return f
		},
	} {
		for _, algorithm := range []tcp.Algorithm{tcp.CUBIC, tcp.BBR} {
			t.Run(name+"/"+string(algorithm), func(t *testing.T) {
				t.Parallel()
				var shares []float64
				for seed := range uint64(3) {
					f := draw()
					f.Algorithm = string(algorithm)
					s := farmScenario(f, 3*second, 5*second)
					shares = append(shares, s.share(t, seed))
				}
				if Quantile(shares, 0.5) < 95 || shares[0] < 85 {
					t.Errorf("they got %.0f%% of the ideal", shares)
				}
			})
		}
	}
}

// With no queue to tell them apart, paths of about one length keep the order of probes that leave a millisecond apart.
func TestManyPolicersAreNotTakenForOne(t *testing.T) {
	paths := edited(skewed(equal(19, 15, 0, 20*ms), 3*ms, 6*ms), func(_ int, p *Path) { p.Policer, p.Jitter = true, ms })
	s := Scenario{Paths: paths, Transfers: 18, Algorithm: tcp.CUBIC, From: 3 * second, End: 6 * second}
	for seed := range uint64(3) {
		if got := s.share(t, seed); got < 85 {
			t.Errorf("seed %d got %.0f%% of the ideal", seed, got)
		}
	}
}

// A transfer that saw the shortest path for a moment would keep a window too small for its lane.
func TestBBRFillsPathsOfUnequalLength(t *testing.T) {
	t.Parallel()
	s := Scenario{Paths: skewed(equal(8, 50, 0, 12*ms), ms/10, 40*ms), Transfers: 8, Algorithm: tcp.BBR, From: 2 * second, End: 3 * second}
	var shares []float64
	for seed := range uint64(9) {
		shares = append(shares, s.share(t, seed))
	}
	t.Logf("%.0f", shares)
	if Quantile(shares, 0.5) < 90 {
		t.Errorf("they got %.0f%% of the ideal", shares)
	}
}

func TestLanesAreAddedAmongUnequalPolicers(t *testing.T) {
	t.Parallel()
	paths := edited(equal(20, 5, 20*ms, 20*ms), func(i int, p *Path) { p.Policer, p.Rate = true, (8+float64(i))*mbit })
	s := Scenario{Paths: paths, Transfers: 32, Algorithm: tcp.CUBIC, From: second, End: 4 * second}
	for seed := range uint64(4) {
		if lanes := s.Run(Laneway, seed, nil).Lanes; lanes <= 8 {
			t.Errorf("seed %d has %d lanes", seed, lanes)
		}
	}
}

// Their first flights are three times what one queue holds.
func TestTransfersThatBeginTogetherSurviveTheirFirstFlights(t *testing.T) {
	t.Parallel()
	s := Scenario{Paths: equal(16, 20, 70*ms, 15*ms), Transfers: 8, Algorithm: tcp.CUBIC, From: 2 * second, End: 4 * second}
	for seed := range uint64(3) {
		if got := s.share(t, seed); got < 80 {
			t.Errorf("seed %d got %.0f%% of the ideal", seed, got)
		}
	}
}
