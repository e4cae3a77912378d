package compat_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/mono"
)

// Each test arrives, and draws the peer to its port, but no reply comes back. A light tunnel's rounds try one other port,
// so the path in use is the one that Nebula refuses to roam back to.
func TestSearchThatGivesUpBringsThePeerBack(t *testing.T) {
	for _, gap := range []time.Duration{10 * ms, 500 * ms} {
		t.Run(fmt.Sprint("gap=", gap), func(t *testing.T) {
			r := newRig(2 * ms)
			r.view.AcceptsRecvErrors = false
			for i := range 3 * time.Second / gap {
				for port := range ports {
					r.back[port] = way{loss: float64(i * gap / (2 * time.Second))}
				}
				r.send(100, true)
				r.run(gap)
			}
			if r.run(time.Minute); r.transcript(mono.Start, "roams") == "" {
				t.Fatal("no test drew Nebula away")
			}
			if r.remote != r.port || r.timers.Deadline() != mono.Never {
				t.Errorf("we send from port %d and Nebula to %d, or are not at rest", r.port, r.remote)
			}
		})
	}
}
