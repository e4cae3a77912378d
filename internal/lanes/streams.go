package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// longPath is the round trip from which one loss can leave a path idle for long.
	longPath = 3 * time.Millisecond
	// A queue that overflows is seen to stand within lossSpell. Losses that go on for that long with none have another cause.
	lossSpell = 200 * time.Millisecond
	// needMemory is how long transfers then begin as streams. Their windows hide the evidence.
	needMemory = time.Minute
	// Of manyTransfers, each loss slows too few to matter. Their short packets cost streams the most.
	manyTransfers = 128
)

// streamNeed judges whether transfers gain by crossing as streams. TCP fills a short path that drops only when its queue is full.
// A stream there costs a fifth more CPU, since what waits at the sender leaves the cache. See journal/repair.md.
type streamNeed struct {
	// first and last bound the present spell of losses on lanes that have no queue.
	first, last mono.Time
	until       mono.Time
}

func (n *streamNeed) judge(lanes []*lane, now mono.Time) bool {
	short := false // one path's least round trip may have been timed through a queue
	for _, l := range lanes {
		short = short || l.path != nil && l.path.RTT.Min < longPath
		if l.load.Bulk > 0 && l.droppedAt > n.last && l.droppedAt.Sub(l.queued) > lossSpell {
			if l.droppedAt.Sub(n.last) > lossSpell {
				n.first = l.droppedAt
			}
			if n.last = l.droppedAt; n.last.Sub(n.first) > lossSpell {
				n.until = now.Add(needMemory)
			}
		}
	}
	return !short || now < n.until
}

// directStreams tells the plane what to do about streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams(now mono.Time) {
	switch t := k.tunnel; {
	case !t.Primary() || k.greeting.peer.Serial == 0:
	case !k.host.Streams || !k.greeting.peer.Streams:
		t.SetStreams(plane.StreamsRefused)
	case k.demand.transfers < manyTransfers && k.demand.streams.judge(k.lanes, now):
		t.SetStreams(plane.StreamsWanted)
	default:
		t.SetStreams(plane.StreamsAgreed)
	}
}
