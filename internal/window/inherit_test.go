package window

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

// A flow that has just changed leg has a window, but no round yet to give it a rate.
func TestAYoungLegKeepsItsWindowThroughAnUpgrade(t *testing.T) {
	from := Controller{state: starting, size: 1000 * Datagram, rate: 1e6}
	from.delays.bare = 500 * time.Millisecond
	var young, next Controller
	young.Inherit(&from, false, mono.Start)
	for _, c := range []*Controller{&from, &young} {
		if next.Resume(c.Save()); next.size < 0.99*c.size || next.size > 1.01*c.size {
			t.Errorf("a window of %.0f bytes at a rate of %.0f became %.0f", c.size, c.rate, next.size)
		}
	}
}
