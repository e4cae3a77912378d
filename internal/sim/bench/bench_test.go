package bench

import (
	"math"
	"reflect"
	"strings"
	"testing"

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
