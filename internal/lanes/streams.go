package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// longPath is the round trip from which one loss can leave a path idle for long.
	longPath = 3 * time.Millisecond
	// A queue that overflows is seen to stand within lossSpell. Losses that go on for that long with none have another cause.
	lossSpell = 200 * time.Millisecond
	// The first transfers on a short path are streams for streamTrial. If TCP met the losses first, it would take seconds to speed up again.
	streamTrial = 2 * lossSpell
	// needMemory is how long either finding stands.
	needMemory = time.Minute
	// Of manyTransfers, each loss slows too few to matter. Their short packets cost streams the most.
	manyTransfers = 128
)

// streamNeed judges whether transfers gain by crossing as streams. TCP fills a short path that drops only when its queue is full.
// A stream there costs a fifth more CPU, since what waits at the sender leaves the cache. See journal/repair.md.
type streamNeed struct {
	// first and last bound the present spell of losses.
	first, last mono.Time
	// trialEnd is 0 until a transfer begins the trial.
	trialEnd, lossyUntil mono.Time
}

func (n *streamNeed) judge(lanes []*lane, transfers int, now mono.Time) bool {
	if transfers > 0 && n.trialEnd == 0 {
		n.trialEnd = now.Add(streamTrial)
	} else if transfers == 0 && now.Sub(n.trialEnd) > needMemory {
		n.trialEnd = 0
	}
	short := false // one path's least round trip may have been timed through a queue
	for _, l := range lanes {
		short = short || l.path != nil && l.path.RTT.Min < longPath
		// Once streams fill a lossy path it has a queue too, so any loss renews the finding.
		if l.load.Bulk > 0 && l.droppedAt > n.last && (now < n.lossyUntil || l.droppedAt.Sub(l.queued) > lossSpell) {
			n.noteLoss(l.droppedAt)
		}
	}
	return transfers < manyTransfers && (!short || n.trialEnd == 0 || now < max(n.trialEnd, n.lossyUntil))
}

func (n *streamNeed) noteLoss(at mono.Time) {
	if at.Sub(n.last) > lossSpell/2 {
		n.first = at
	}
	if n.last = at; at.Sub(n.first) > lossSpell {
		n.lossyUntil = at.Add(needMemory)
	}
}

// directStreams tells the plane whether to use streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams(now mono.Time) {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		k.tunnel.SetStreams(k.host.Streams && peer.Streams && (k.demand.streams.judge(k.lanes, k.demand.transfers, now) || k.mayStripe()))
	}
}
