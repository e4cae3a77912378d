package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/place"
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

// demand is what a link's flows ask of its lanes.
type demand struct {
	placer *place.Placer
	lanes  *laneList
	loads  []place.Load
	brisk  bool // as in place.Placer.Brisk
	busy   bool // data moved during the last beat, or is unacknowledged
	crowd  crowd
}

func (d *demand) readLoads(now mono.Time) { d.loads = d.placer.Loads(d.loads[:0], now) }

func (d *demand) load(l *lane) place.Load {
	if l.number < len(d.loads) {
		return d.loads[l.number]
	}
	return place.Load{}
}

// heavy reports whether any heavy flow is being sent, or a crowd of light or short ones.
func (d *demand) heavy() bool {
	return (d.crowd.present || d.brisk) && d.busy ||
		slices.ContainsFunc(d.loads, func(l place.Load) bool { return l.Bulk+l.Chatty > 0 })
}

// loaded reports whether l carries enough to fill a path, and for long enough to gain from a search.
func (d *demand) loaded(l *lane) bool {
	if d.brisk && d.crowd.rate < crowdRate*float64(len(*d.lanes)) {
		return l.number != 0 && d.load(l).Lasting > 0
	}
	return l.number != 0 && (d.load(l).Bulk > 0 || l.txRate > crowdRate)
}

// crowd notices many light flows that add up to a heavy load, which one path may not carry.
type crowd struct {
	rate  float64
	bytes uint64 // sent by light flows, as of at
	at    mono.Time

	present bool
	// everywhere says that the lanes without a transfer have not been enough.
	everywhere bool
}

func (d *demand) watchCrowd(now mono.Time) {
	c, lanes, bytes := &d.crowd, *d.lanes, d.placer.LightBytes()
	span := max(now.Sub(c.at), 1)
	c.rate += gainOf(span, crowdMemory) * (8*float64(bytes-c.bytes)/span.Seconds() - c.rate)
	c.bytes, c.at = bytes, now
	c.present = c.rate >= crowdRate || c.present && c.rate >= crowdRate/2

	spare, full := 0, false
	for _, l := range lanes[1:].paired() {
		if d.load(l).Bulk == 0 {
			spare++
			full = full || l.txRate > crowdRate && l.full()
		}
	}
	c.everywhere = c.present && (c.everywhere || full || spare == 0 && (lanes[0].full() || c.rate > throngRate))
}
