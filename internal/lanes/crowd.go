package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Light flows are a crowd once together they keep the base above crowdRate, in bit/s, for crowdBeats.
	crowdRate  = 10e6
	crowdBeats = 10
	// crowdMemory is how long they then stay spread after the link falls below that rate.
	crowdMemory = 5 * time.Second
	// farMargin is how much longer than the base's a path may be and still take light flows.
	farMargin = 2 * time.Millisecond
)

// crowd notices many light flows that add up to a heavy load, which one path may not carry.
type crowd struct {
	beats int
	bytes uint64    // sent on the base, at the last beat
	at    mono.Time // of that beat
	until mono.Time // 0 while there is no crowd
}

func (k *link) watchCrowd(now mono.Time) {
	c, base := &k.crowd, k.lanes[0]
	rate := 8 * float64(base.traffic.TxBytes-c.bytes) / now.Sub(c.at).Seconds()
	c.bytes, c.at = base.traffic.TxBytes, now
	if c.until != 0 {
		for _, l := range k.lanes[1:] {
			if load := k.load(l); load.Bulk+load.Chatty == 0 {
				rate += l.txRate
			}
		}
	}
	if load := k.load(base); rate < crowdRate/2 || load.Bulk+load.Chatty > 0 {
		c.beats = 0
	} else if rate >= crowdRate || c.until != 0 {
		c.beats++
	}
	if c.beats >= crowdBeats {
		c.until = now.Add(crowdMemory)
	} else if now >= c.until {
		c.until = 0
	}
}
