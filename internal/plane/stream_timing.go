package plane

import (
	"laneway/internal/dispersion"
	"laneway/internal/mono"
)

// timeTrain takes a chunk, whose receiver is locked.
func (d *datagram) timeTrain(now mono.Time) {
	a := d.rx.acks
	if !a.trains {
		return
	}
	if rate := a.timing.Arrive(d.Counter, d.count(), len(d.body), d.chunk.Asks(), d.stamp); rate > 0 {
		d.rx.lane.tunnel.pathRates.Add(&a.path, d.from, rate, now)
	}
}

// PathRates returns what the peer's trains have shown of their paths.
func (t Lanes) PathRates() dispersion.Tally[Path] { return t.pathRates.Tally() }
