package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// A NAT in front of Nebula admits only those of our ports that it has sent to. It can be made to send to others, as it
// punches toward every address that a lighthouse gives for a host which seeks it.
const (
	// openingPorts leaves room for our own addresses among the ten that Nebula keeps.
	openingPorts = 7
	// An opening is asked for once in openingGap, and is taken to last for openingLife.
	openingGap, openingLife = 3 * time.Second, 20 * time.Second
)

// openingTries are the times after the request at which its ports are probed. The default punchy.delay is a second.
var openingTries = []time.Duration{1200 * time.Millisecond, 1800 * time.Millisecond}

// opening is the ports that the peer was last asked to open its NAT to.
type opening struct {
	ports []int
	asked mono.Time
	tries int
}

func (o *opening) due() mono.Time {
	if o.ports == nil || o.tries == len(openingTries) {
		return mono.Never
	}
	return o.asked.Add(openingTries[o.tries])
}

// next returns a route from each of the ports in turn, while they may be open.
func (o *opening) next(route plane.Path, now mono.Time) (plane.Path, bool) {
	if o.tries == 0 || now.Sub(o.asked) > openingLife {
		return route, false
	}
	route.Port, o.ports = o.ports[0], append(o.ports[1:], o.ports[0])
	return route, true
}

// ShutOut reports whether a search has tried other ports in vain, and no Opening is under way.
func (w *Monitor) ShutOut(now mono.Time) bool {
	o, search := &w.failover.opening, w.manager.Failover()
	if !search.Overdue() || now.Sub(o.asked) < openingGap {
		return false
	}
	for _, p := range w.manager.Tried() {
		if p != w.current && p.Answered >= search.Began {
			return false
		}
	}
	return true
}

// Opening returns the ports, out of so many, that the peer is now to be asked to open its NAT to.
func (w *Monitor) Opening(ports int, now mono.Time) []int {
	o := &w.failover.opening
	*o = opening{asked: now}
	for range min(openingPorts, ports-1) {
		o.ports = append(o.ports, w.failover.pool.NextPooled(ports))
	}
	return o.ports
}

func (w *Monitor) tryOpening(now mono.Time) {
	o, route := &w.failover.opening, w.current.Route
	if now < o.due() {
		return
	}
	o.tries++
	for _, route.Port = range o.ports {
		w.manager.Opened(w.prober.path(route, w.current))
	}
}
