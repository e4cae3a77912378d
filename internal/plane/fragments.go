package plane

import (
	"laneway/internal/wire"
)

// fragmentSpread is how far apart on a leg the fragments of one datagram are expected to lie, at most.
const fragmentSpread = 1024

// lostItsFirst takes a datagram with a fragment whose first has not come. It reports whether the sender had that, and the leg has lost it.
// Such a fragment is of no use, and nothing tells which flow's order it would have to keep.
func (d *datagram) lostItsFirst() bool {
	sequence := &d.rx.sequence
	return d.Type == wire.TypeLaneData && d.Counter>>wire.SequenceBits != 0 && sequence.Lost() > 0 && d.seq() < sequence.Unbroken()+fragmentSpread
}

// mayTrailItsFlow reports whether later packets of d's flow, whichever that is, may have been delivered.
// A Nebula's threads share one counter and pass each other, but each flow keeps to one thread.
// So its datagram also needs a sign that the network delayed it.
func (in *Inbound) mayTrailItsFlow(d *datagram) bool {
	r, t := d.rx, d.rx.lane.tunnel
	if t.Ranked() && !t.rank.Top() {
		return true
	}
	return in.late && (t.Laneway() || in.regret || r.sequence.Hold() > 0 || t.rank.CameByAnother(&d.from))
}
