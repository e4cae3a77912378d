package failover

import (
	"time"

	"laneway/internal/mono"
)

// longQueue is more than a transfer usually adds to the wait for an answer.
const longQueue = 400 * time.Millisecond

// delay learns how late a live path may answer. A queue or a busy peer answers every request in
// the end, and an outage only the last. So each reply accounts for its own share of a wait.
type delay struct {
	// slowest is a fading maximum.
	slowest time.Duration
	// requests counts those of the present wait. Once that is over, each reply adds share to explained.
	requests         int
	share, explained time.Duration
	// lastDue is how long the rest of those replies are worth waiting for.
	lastDue mono.Time
}

func (d *delay) long() bool { return d.slowest > longQueue }

// begin starts a wait.
func (d *delay) begin() { *d = delay{slowest: d.slowest} }

// answered takes the reply that ends a wait. The slowest climbs by steps, so
// that one pause of the peer slows the next failover only a little.
func (d *delay) answered(took time.Duration, now mono.Time) {
	d.lastDue = now.Add(min(took*3/2, thriftyInterval))
	d.share = min(took, 2*d.slowest+Interval) / time.Duration(d.requests)
	if d.long() && took < longQueue/2 { // the queue has gone
		d.slowest /= 2
	} else {
		d.slowest -= d.slowest / 32
	}
	d.reply()
}

// drained returns when no more replies can be expected.
func (d *delay) drained() mono.Time {
	if d.requests == 0 {
		return 0
	}
	return d.lastDue
}

// reply takes any reply to the requests of a wait that is over.
func (d *delay) reply() {
	if d.requests > 0 {
		d.requests--
		d.explained += d.share
		d.slowest = max(d.slowest, d.explained)
	}
}
