package path

import (
	"time"

	"laneway/internal/mono"
)

// average is a smoothed duration and its mean deviation, as in RFC 9002, section 5.3.
type average struct {
	Smoothed, Variation time.Duration
}

func (a *average) add(sample time.Duration) {
	a.Variation += ((a.Smoothed - sample).Abs() - a.Variation) / 4
	a.Smoothed += (sample - a.Smoothed) / 8
}

// RTT estimates a round trip. Its zero value has no sample.
type RTT struct {
	average
	Latest, Min time.Duration
	// Known is false until the first sample.
	Known bool
	// like is, until then, the least round trip of the path that the guess came from.
	like time.Duration
	// Stale says that the samples are so old that a queue may have gone since. The next one clears it.
	Stale bool
}

// Sample adds a measured round trip.
func (r *RTT) Sample(rtt time.Duration) {
	rtt = min(max(rtt, 0), MaxQueue)
	if !r.Known {
		*r = RTT{average: average{rtt, rtt / 2}, Min: rtt, Known: true}
	}
	r.add(rtt)
	r.Latest, r.Min, r.Stale = rtt, min(r.Min, rtt), false
}

// Bound adds a round trip that is known only to lie between two durations. The estimate moves no further than it must.
func (r *RTT) Bound(least, most time.Duration) {
	if r.Known {
		r.add(min(max(r.Smoothed, least), most, MaxQueue))
		r.Latest, r.Stale = min(r.Latest, most), false
	}
}

// Guess returns an estimate for another path to the same peer, which its first sample will replace.
func (r *RTT) Guess() RTT { return RTT{average: r.average, like: r.least(), Stale: r.Stale} }

// Guess returns an estimate that its first sample will replace.
func Guess(rtt time.Duration) RTT { return RTT{average: average{rtt, rtt / 2}} }

// PTO returns the probe timeout: how long an acknowledgement may take (RFC 9002, section 6.2.1).
func (r *RTT) PTO() time.Duration {
	a := r.average
	if !r.Known && a.Smoothed == 0 {
		a = average{InitialRTT, InitialRTT / 2}
	}
	limit := r.Patience()
	if r.Stale {
		limit = MaxPTO
	}
	return min(a.Smoothed+max(4*a.Variation, Granularity)+MaxAckDelay, limit)
}

// Queued reports whether the path has a standing queue, whoever fills it.
func (r *RTT) Queued() bool { return r.queuedBeyond(0) }

func (r *RTT) queuedBeyond(jitter time.Duration) bool {
	return r.Known && max(r.Smoothed, r.Latest)-r.Min >= StandingQueue+jitter
}

// Overflowing reports whether that queue is so long that it is likely to be full. It then drops whole runs of probes.
func (r *RTT) Overflowing() bool { return r.Known && r.Latest-r.Min >= FullQueue }

// Patience returns the most that PTO may be. That is MaxPTO, unless the empty path takes over half as long.
func (r *RTT) Patience() time.Duration { return max(MaxPTO, r.least()+MaxPTO/2) }

// least returns what the empty path is taken to need. Bound may have shown that Min had a queue in it.
func (r *RTT) least() time.Duration { return max(min(r.Min, r.Latest), r.like) }

// Delay estimates a one-way delay. It includes the offset between two hosts' clocks, so only
// differences mean anything. Its zero value has no sample.
type Delay struct {
	average
	Latest time.Duration
	Known  bool

	// The least samples of this window and the last (RFC 6817, section 3.4.1).
	least, lastLeast time.Duration
	windowEnd        mono.Time
}

// Sample adds a measured delay. A change that no queue explains is a step of the peer's clock, and starts the estimate afresh.
func (d *Delay) Sample(delay time.Duration, now mono.Time) {
	if now >= d.windowEnd.Add(baseWindow) || (delay-d.Latest).Abs() > MaxQueue {
		*d = Delay{average: average{Smoothed: delay}, Known: true, least: delay}
	}
	if now >= d.windowEnd {
		d.least, d.lastLeast, d.windowEnd = delay, d.least, now.Add(baseWindow)
	}
	d.add(delay)
	d.Latest, d.least = delay, min(d.least, delay)
}

// Bound takes a round trip that the latest sample was part of. A queue that is longer than that is a step of either clock.
func (d *Delay) Bound(roundTrip time.Duration, now mono.Time) {
	if latest := d.Latest; latest-d.Base() > roundTrip+MaxAckDelay {
		*d = Delay{}
		d.Sample(latest, now)
	}
}

// Base returns the delay of the empty path.
func (d *Delay) Base() time.Duration { return min(d.least, d.lastLeast) }

// Queue returns the usual queueing delay, jitter included.
func (d *Delay) Queue() time.Duration { return max(0, d.Smoothed-d.Base()) }

// Standing reports whether a queue stands out from the path's own variation.
func (d *Delay) Standing() bool { return d.Queue() > 2*(d.Variation+Resolution) }
