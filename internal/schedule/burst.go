package schedule

import (
	"laneway/internal/mono"
	"laneway/internal/path"
)

const (
	// BurstLength full-size probes, sent back to back, arrive no faster than their path's narrowest link.
	BurstLength = 16
	// burstDoubt is how many times faster a burst may pass than a transfer would, through token buckets and beside other flows.
	burstDoubt = 2
)

// burst is the arrivals of the last full-size probes that left together on one path (Keshav's packet pair, 1991).
// Ports are taken to be alike, but links are not: without this, a transfer that is alone on a slow one would never know of better.
type burst struct {
	sent, first, last mono.Time
	count, size       int
}

func (b *burst) add(probe *path.Probe, arrived mono.Time) {
	if !probe.Long {
		return
	}
	if probe.Sent != b.sent {
		*b = burst{sent: probe.Sent, first: arrived, size: probe.Size}
	}
	b.first, b.last, b.count = min(b.first, arrived), max(b.last, arrived), b.count+1
}

// least returns a rate that the path can be expected to carry, in bit/s, or 0.
func (b *burst) least(now mono.Time) float64 {
	if b.count < BurstLength || now.Sub(b.sent) > capacityMemory {
		return 0
	}
	return 8 * float64((b.count-1)*b.size) / (b.last.Sub(b.first) + path.Resolution).Seconds() / burstDoubt
}
