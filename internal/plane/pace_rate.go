package plane

import (
	"time"

	"laneway/internal/mono"
)

// A Nebula receiver pays by the datagram, in time and in socket buffer, so pacing
// counts cost: a datagram's length plus datagramCost, much as its kernel does.
const (
	datagramCost = 1000
	fullCost     = 1500 + datagramCost

	// firstRate is about what a Nebula sender reaches, in full datagrams a second.
	firstRate = 60e3
	// A burst is burstTime at the rate, and never less than leastBurst.
	leastBurst = 12 * fullCost
	burstTime  = 200 * time.Microsecond
	// queueTime is the longest wait. It covers BBR's overshoot on a 20 ms round trip.
	queueTime = 60 * time.Millisecond
)

// Pacing is a pacer's rate and running totals.
type Pacing struct {
	// Sent is in full datagrams, and Rate in those a second.
	Rate, Sent float64
	// Waited is for how long some datagram has been held back, and Dropped counts those that found no room.
	Waited  time.Duration
	Dropped uint64
}

// bucket is a token bucket of cost. Its zero value is ready.
type bucket struct {
	Pacing
	credit float64
	filled mono.Time
}

// SetRate sets how many full datagrams a second a Nebula peer is sent at most.
func (t *Tunnel) SetRate(rate float64) {
	pc := &t.peer.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.bucket.Rate = rate
}

// earns returns the credit for a time.
func (b *bucket) earns(d time.Duration) float64 { return b.Rate * fullCost * d.Seconds() }

// burst returns the cost to send in one go.
func (b *bucket) burst() float64 { return max(leastBurst, b.earns(burstTime)) }

// room returns how many bursts may wait: never more than queueTime / burstTime.
func (b *bucket) room() int { return int(b.earns(queueTime) / b.burst()) }

// refill brings the credit up to now. It is told whether datagrams have waited since the last call.
func (b *bucket) refill(waiting bool, now mono.Time) {
	if b.Rate == 0 {
		b.Rate = firstRate
	}
	elapsed := max(0, now.Sub(b.filled)) // threads' readings of the clock arrive out of order
	b.filled = b.filled.Add(elapsed)
	// Room for a second burst makes up for a late alarm.
	b.credit = min(b.credit+b.earns(elapsed), 2*b.burst())
	if waiting {
		b.Waited += elapsed
	}
}

// spend takes the credit for a batch, if there is enough.
func (b *bucket) spend(c *sendBatch) bool {
	// A burst that was gathered at a higher rate must not wait for ever.
	if b.credit < min(c.cost(), 2*b.burst()) {
		return false
	}
	b.credit -= c.cost()
	b.Sent += c.cost() / fullCost
	return true
}

// due returns when spend will succeed.
func (b *bucket) due(c *sendBatch) mono.Time {
	return b.filled.Add(time.Duration((min(c.cost(), 2*b.burst())-b.credit)/b.earns(time.Second)*float64(time.Second)) + time.Microsecond)
}

func (c *sendBatch) cost() float64 { return float64(len(c.data) + c.count*datagramCost) }
