package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Light flows are a crowd once together they pass crowdRate, in bit/s, and until they fall to half of it.
	crowdRate = 10e6
	// throngRate is too much for the base even if its path shows no queue, as one thread receives it.
	throngRate = 200e6
	// crowdMemory is the time constant of their rate.
	crowdMemory = 300 * time.Millisecond
	// farMargin is how much longer than the base's a path may be and still take light flows.
	farMargin = 2 * time.Millisecond
)

// crowd notices many light flows that add up to a heavy load, which one path may not carry.
type crowd struct {
	rate  float64
	bytes uint64 // sent by light flows, as of at
	at    mono.Time

	present bool
	// everywhere says that the lanes without a transfer have not been enough.
	everywhere bool
}

func (k *link) watchCrowd(now mono.Time) {
	c, bytes := &k.crowd, k.tunnel.Placer().LightBytes()
	span := max(now.Sub(c.at), 1)
	c.rate += gainOf(span, crowdMemory) * (8*float64(bytes-c.bytes)/span.Seconds() - c.rate)
	c.bytes, c.at = bytes, now
	c.present = c.rate >= crowdRate || c.present && c.rate >= crowdRate/2

	spare, full := 0, false
	for _, l := range k.lanes[1:] {
		if l.pair != nil && k.load(l).Bulk == 0 {
			spare++
			full = full || l.txRate > crowdRate && l.full()
		}
	}
	c.everywhere = c.present && (c.everywhere || full || spare == 0 && (k.lanes[0].full() || c.rate > throngRate))
}
