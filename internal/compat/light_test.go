package compat_test

import (
	"strings"
	"testing"
	"time"
)

// pingThrough sends five pings a second while every way back has some loss, and returns how many probes left meanwhile.
func (r *rig) pingThrough(d time.Duration, loss float64) (probes int) {
	const gap = 200 * ms
	r.lines = nil
	for port := range ports {
		r.back[port] = way{loss: loss}
	}
	for ; d > 0; d -= gap {
		r.send(100, true)
		r.run(min(d, gap))
	}
	for _, l := range r.lines {
		if strings.HasPrefix(l.text, "probe") {
			probes += l.count
		}
	}
	return probes
}

// The replies that an outage has lost are gaps in the peer's counter, and no sign that it has much to send.
func TestLightTunnelSearchesAsSparinglyAfterAnOutage(t *testing.T) {
	search := func(outage time.Duration) int {
		r := newRig(2 * ms)
		r.pingThrough(2*time.Second, 0)
		r.pingThrough(outage, 1)
		r.pingThrough(20*time.Second, 0)
		return r.pingThrough(4*time.Second, 1)
	}
	usual := search(0)
	for outage := 500 * ms; outage < 3*time.Second; outage += 30 * ms {
		if probes := search(outage); probes > 2*usual {
			t.Errorf("after an outage of %v, a search sent %d probes, not %d", outage, probes, usual)
		}
	}
}
