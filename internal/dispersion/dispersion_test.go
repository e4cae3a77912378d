package dispersion

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/mono"
)

const datagram = 1400

// path delivers trains to one leg.
type path struct {
	leg  Leg
	rate float64
	// burst is how many a shaper lets through at once.
	burst   int
	counter uint64
	now     mono.Time
}

// deliver returns the timings of a train of which so many arrive. The path pauses once, before the datagram at paused.
func (p *path) deliver(sent, arrived, paused int) (rates []float64) {
	p.now = p.now.Add(50 * time.Millisecond)
	for i := range arrived {
		if i >= p.burst {
			p.now = p.now.Add(time.Duration(datagram / p.rate * float64(time.Second)))
		}
		if i == paused {
			p.now = p.now.Add(30 * time.Millisecond)
		}
		if rate := p.leg.Arrive(true, p.counter+uint64(i)+1, 1, datagram, i == sent-1, p.now); rate > 0 {
			rates = append(rates, rate)
		}
	}
	p.counter += uint64(sent)
	return rates
}

func TestTrainGivesItsPathsRate(t *testing.T) {
	p := &path{rate: 1e6, burst: bucket, now: mono.Start}
	for name, rates := range map[string][]float64{
		"whole":               p.deliver(16, 16, -1),
		"paused":              p.deliver(16, 16, 7),
		"cut short, and next": append(p.deliver(16, 5, -1), p.deliver(16, 1, -1)...),
	} {
		if len(rates) != 1 || math.Abs(rates[0]/p.rate-1) > 0.01 {
			t.Errorf("%s: timed at %v, on a path of %v", name, rates, p.rate)
		}
	}
	if rates := p.deliver(4, 4, -1); rates != nil {
		t.Errorf("one gap, which may be a pause, gives %v", rates)
	}
}

func TestOnlySlowPathsAreCounted(t *testing.T) {
	for _, c := range []struct {
		name       string
		rates      []float64
		slow, rate float64
	}{
		{"equal", []float64{1e7}, 0, 0},
		{"unequal", []float64{1e7, 2e7, 1.5e7}, 0, 0},
		{"too fast to time", []float64{1e9, 1e10}, 0, 0},
		{"two of eight", []float64{1e6, 1e6, 1e7, 1e7, 1e7, 1e7, 1e7, 1e7}, 0.25, 1e6},
		{"half", []float64{1e6, 1e7}, 0.5, 1e6},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var judge Judge[float64]
		for range 1000 {
			p := &path{rate: c.rates[random.IntN(len(c.rates))], now: mono.Start}
			for range 3 {
				for _, rate := range p.deliver(16, 16, random.IntN(32)) {
					judge.Add(&p.leg, p.rate, rate, p.now)
				}
			}
		}
		got := judge.Tally()
		share := float64(got.Slow) / float64(got.Timed)
		if math.Abs(share-c.slow) > c.slow/5 || got.Recovered > 0 || got.Path != c.rate || math.Abs(got.SlowRate-c.rate) > c.rate/100 {
			t.Errorf("%s: %+v, where a share of %v was slow", c.name, got, c.slow)
		}
	}
}

func TestPathsBehindALargeBucketRecover(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var judge Judge[int]
	for range 100 {
		p := &path{rate: 1e6, now: mono.Start}
		for range 20 {
			p.burst = 16 * random.IntN(2)
			judge.Add(&p.leg, 0, p.deliver(16, 16, -1)[0], p.now)
		}
	}
	if got := judge.Tally(); got.Slow == 0 || got.Recovered < got.Slow*3/4 {
		t.Errorf("%+v", got)
	}
}
