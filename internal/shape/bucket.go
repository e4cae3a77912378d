package shape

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
	// longestQueue is for a backlog that has built up while nothing could leave, and so is no sign of too high a rate.
	longestQueue = 4 * queueTime
)

// Cost returns that of some datagrams, with so many bytes in all.
func Cost(datagrams, bytes int) float64 { return float64(bytes + datagrams*datagramCost) }

// Pacing is a Bucket's rate and running totals.
type Pacing struct {
	// Sent is in full datagrams, and Rate in those a second.
	Rate, Sent float64
	// Waited is for how long some datagram has been held back, and Dropped counts those that found no room.
	Waited  time.Duration
	Dropped uint64
}

// Bucket is a token bucket of cost, which paces what a Nebula peer is sent. Its zero value is ready.
type Bucket struct {
	Pacing
	credit float64
	filled mono.Time
	// stretched is the value of Sent until which there is more room than usual.
	stretched float64
}

// earns returns the credit for a time.
func (b *Bucket) earns(d time.Duration) float64 { return b.Rate * fullCost * d.Seconds() }

// Burst returns the cost to send in one go.
func (b *Bucket) Burst() float64 { return max(leastBurst, b.earns(burstTime)) }

// Room returns how many bursts may wait.
func (b *Bucket) Room() int {
	return min(int((b.earns(queueTime)+max(0, b.stretched-b.Sent)*fullCost/2)/b.Burst()), b.MostRoom())
}

// MostRoom bounds Room. It is never more than longestQueue / burstTime.
func (b *Bucket) MostRoom() int { return int(b.earns(longestQueue) / b.Burst()) }

// Stretch makes room for a backlog of so many bursts. That shrinks by one for each two that leave.
func (b *Bucket) Stretch(bursts int) {
	b.stretched = max(b.stretched, b.Sent+2*float64(bursts)*b.Burst()/fullCost)
}

// Refill brings the credit up to now. It is told whether datagrams have waited since the last call.
func (b *Bucket) Refill(waiting bool, now mono.Time) {
	if b.Rate == 0 {
		b.Rate = firstRate
	}
	elapsed := max(0, now.Sub(b.filled)) // threads' readings of the clock arrive out of order
	// The host may have been paused, with its device's queue filling.
	if b.filled != 0 && elapsed >= queueTime {
		b.Stretch(int(b.earns(min(elapsed, longestQueue)) / b.Burst()))
	}
	b.filled = b.filled.Add(elapsed)
	// Room for a second burst makes up for a late alarm.
	b.credit = min(b.credit+b.earns(elapsed), 2*b.Burst())
	if waiting {
		b.Waited += elapsed
	}
}

// Covers reports whether there is credit for the whole of a cost.
func (b *Bucket) Covers(cost float64) bool { return cost <= b.credit }

// Spend takes the credit for a cost, if there is enough.
func (b *Bucket) Spend(cost float64) bool {
	// A burst that was gathered at a higher rate must not wait for ever.
	if b.credit < min(cost, 2*b.Burst()) {
		return false
	}
	b.credit -= cost
	b.Sent += cost / fullCost
	return true
}

// Due returns when Spend will succeed.
func (b *Bucket) Due(cost float64) mono.Time {
	return b.filled.Add(time.Duration((min(cost, 2*b.Burst())-b.credit)/b.earns(time.Second)*float64(time.Second)) + time.Microsecond)
}
