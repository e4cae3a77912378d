// Package bottleneck runs congestion controllers against each other on one link, datagram by datagram.
// It has no tunnel and hardly an inner TCP, so a minute takes milliseconds. A seed fixes the outcome.
package bottleneck

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

const (
	ms   = time.Millisecond
	mbit = 1e6 / 8 // in bytes a second
	tick = 100 * time.Microsecond
)

// Link is a path, and the hosts at its ends.
type Link struct {
	Mbit       float64
	RTT, Queue time.Duration
	// Policer makes Queue the depth of a token bucket.
	Policer bool
	Loss    float64
	// LossRun, if above 1, is the mean number of datagrams that are lost in a row.
	LossRun float64
	// Whole says that Loss and a policer take or leave each GSO batch as one, as between virtual machines.
	Whole bool
	// Jitter is the most that is added each way. It keeps the order.
	Jitter time.Duration
	// Mark, if set, is the queue above which datagrams are marked with CE.
	Mark time.Duration
	// Cross is the share that other traffic takes, on and off, for about Spell at a time.
	Cross float64
	Spell time.Duration
	// Back is the peak of a queue on the way back, which builds and drains each second.
	Back time.Duration
	// Drift is how much faster the receiver's clock runs.
	Drift float64
	// Reroute is added to the way out after a third of the run.
	Reroute time.Duration
	// Pause is the longest that a sender stops for. It is stopped a sixth of the time.
	Pause time.Duration
	// Vary, if set, is how often the rate is drawn again, from a tenth of Mbit to twice it. The queue keeps its size in bytes.
	Vary time.Duration
}

// network is a Link in use.
type network struct {
	Link
	rand *rand.Rand
	// free is when all that was admitted will have had its time.
	free     mono.Time
	rerouted mono.Time
	crossing bool
	losing   bool
	owed     float64 // datagrams of cross traffic
	// scale is the share of Mbit that the link has until varies.
	scale  float64
	varies mono.Time
	// offered counts the datagrams that the link had time for.
	offered float64
}

// step plays what happens to the link itself in a tick.
func (n *network) step(now mono.Time) {
	if n.Vary > 0 && now >= n.varies {
		before := n.scale
		n.scale, n.varies = [...]float64{0.1, 0.3, 1, 2}[n.rand.IntN(4)], now.Add(n.Vary)
		n.free = now.Add(time.Duration(float64(max(0, n.free.Sub(now))) * before / n.scale))
	}
	n.offered += float64(tick) / float64(n.datagramTime())
	n.cross(now)
}

func (n *network) upTo(d time.Duration) time.Duration {
	return time.Duration(n.rand.Float64() * float64(d))
}

func (n *network) datagramTime() time.Duration {
	return time.Duration(window.Datagram / (n.scale * n.Mbit * mbit) * float64(time.Second))
}

// admit returns how long a datagram waits, unless there is no room for it.
func (n *network) admit(now mono.Time) (time.Duration, bool) {
	wait := max(0, n.free.Sub(now))
	if float64(wait)*n.scale > float64(n.Queue) {
		return 0, false
	}
	n.free = now.Add(wait + n.datagramTime())
	if n.Policer {
		return 0, true
	}
	return wait, true
}

// loses draws the fate of a datagram, which may be the first of its batch.
func (n *network) loses(first bool) bool {
	if run := max(n.LossRun, 1); first || !n.Whole {
		n.losing = n.losing && run > 1 && n.rand.Float64() > 1/run || n.rand.Float64() < n.Loss/run
	}
	return n.losing
}

func (n *network) cross(now mono.Time) {
	if n.upTo(n.Spell) < tick {
		n.crossing = !n.crossing
	}
	if n.crossing {
		n.owed += n.Cross * float64(tick) / float64(n.datagramTime())
	}
	for ; n.owed >= 1; n.owed-- {
		n.admit(now)
	}
}

func (n *network) wayOut(now mono.Time) time.Duration {
	d := n.RTT/2 + n.upTo(n.Jitter)
	if now > n.rerouted {
		d += n.Reroute
	}
	return d
}

func (n *network) wayBack(now mono.Time) time.Duration {
	phase := (now.Sub(0)%time.Second - time.Second/2).Abs().Seconds()
	return n.RTT/2 + n.upTo(n.Jitter) + time.Duration(2*phase*float64(n.Back))
}

// stamp reads the receiver's clock.
func (n *network) stamp(t mono.Time) mono.Time {
	return t.Add(time.Hour + time.Duration(n.Drift*float64(t.Sub(mono.Start))))
}
