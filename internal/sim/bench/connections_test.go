package bench

import "testing"

func TestOneConnectionFindsManyPolicers(t *testing.T) {
	t.Parallel()
	s := windowed("1/many", 6*second)
	s.From = 4 * second
	for seed := range uint64(3) {
		if got := s.share(t, seed); got < 70 {
			t.Errorf("seed %d: %.0f%% of one link", seed, got)
		}
	}
}

// A window that took its own legs' losses for the path's would leave the other connection a tenth of the policer.
func TestLanesBehindOnePolicerGiveBackWhatTheyTook(t *testing.T) {
	t.Parallel()
	s := windowed("1/share", 11*second)
	s.From = 9 * second
	var shares []float64
	for seed := range uint64(15) {
		shares = append(shares, 100*s.Run(Laneway, seed, nil).Goodput/s.capacity())
	}
	t.Logf("%.0f", shares)
	if Quantile(shares, 0.5) > 67 {
		t.Errorf("they kept %.0f%% of it", shares)
	}
}
