package lanes

import (
	"math/bits"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// The base carries calls while its datagrams average under callSize, and for callMemory after.
	callSize   = 400
	callMemory = time.Second

	wayGap     = 10 * time.Millisecond
	wayWaves   = 3
	wayWaveGap = 500 * time.Microsecond
	// shortQueue is the least queue that a transfer is asked to shorten.
	shortQueue = time.Millisecond
	// leastBacklog is the fewest bytes worth it. One burst makes a long queue on a slow path, whatever the window.
	leastBacklog = 3 * wire.MaxTrainBytes
	// A lane gives way only while it has wayShare of the usual rate on the other paths,
	// so that it is not starved by a queue of other hosts' making.
	wayShare = 0.85
	// After keenTurns in a row have left the queue long, the sender is not heeding them, and they thin out.
	keenTurns  = 6
	maxWayRest = 8 * time.Second
)

// way keeps the queue on the base's path short when transfers fill every path. CUBIC
// fills a queue until it loses a packet, so the lane that shares that path drops one early.
type way struct {
	*common
	purse  *purse
	search *search

	seen  plane.Traffic // the base's, at the last beat
	light uint64        // what light flows had sent, at the last beat
	// until is when the last call is forgotten.
	until mono.Time
	// calm says that the base's queue was short at the last look, so only it need be probed.
	calm  bool
	turns int // since it was
	next  mono.Time
}

func (w *way) watchCalls(now mono.Time) {
	sent := w.lanes[0].traffic
	packets, bytes := sent.TxPackets-w.seen.TxPackets, sent.TxBytes-w.seen.TxBytes
	light := w.demand.placer.LightBytes()
	// The small packets may be only the acknowledgements of transfers that run the other way.
	called := packets > 0 && (w.demand.load(w.lanes[0]).Chatty == 0 || light != w.light)
	switch w.seen, w.light = sent, light; {
	case bytes > packets*callSize:
		w.until = 0
	case called:
		w.until = now.Add(callMemory)
	}
}

// longQueue reports whether p's queue is longer than its empty round trip, so that it outlasts TCP backing off.
func (p *pair) longQueue() bool {
	queue := p.delay - p.floor
	return queue > max(shortQueue, p.rtt-queue)
}

// give watches the base's queue while it carries calls, and returns when it is next due.
func (w *way) give(now mono.Time) mono.Time {
	base := w.lanes[0]
	if now >= w.until || now < w.search.young || bits.OnesCount64(w.search.loaded) < 2 ||
		!w.demand.heavy() || w.peer.relayed() || w.surveys.running(givingWay) {
		return mono.Never
	}
	if now < w.next {
		return w.next
	}
	if w.next = now.Add(wayGap); !w.purse.settle(now) {
		return w.next
	}
	s := &survey{purpose: givingWay, waves: 1, gap: wayWaveGap, patience: searchPatience, then: w.saw}
	if s.add(base.pair, base, 0, 1); !w.calm {
		s.waves = wayWaves
		s.addLanes(w.lanes.where(w.demand.loaded))
	}
	w.purse.probe(s, now)
	return mono.Never
}

func (w *way) saw(s *survey, now mono.Time) {
	base := s.targets[0]
	switch w.calm = base.got == 0 || !base.current() || !base.pair.longQueue(); {
	case w.calm:
		w.turns = 0
	case s.waves == 1:
		w.next = now
	default:
		if l := inTheWay(base, s.targets[1:]); l != nil {
			l.Shed(now.Add(wayGap))
		}
		// The sender takes a round trip to hear of it.
		w.turns++
		w.next = now.Add(min(base.pair.rtt<<min(max(0, w.turns-keenTurns), 16), maxWayRest))
	}
}

// inTheWay returns the fastest lane in the base's queue, if it can afford to slow down.
func inTheWay(base *target, loaded []*target) *lane {
	var fastest *lane
	var elsewhere []float64
	for _, t := range loaded {
		switch {
		case !t.current():
		case !shares(base, t, sameDelay):
			elsewhere = append(elsewhere, t.lane.txRate)
		case fastest == nil || t.lane.txRate > fastest.txRate:
			fastest = t.lane
		}
	}
	slices.Sort(elsewhere)
	if fastest == nil || len(elsewhere) == 0 || fastest.txRate < wayShare*elsewhere[len(elsewhere)/2] {
		return nil
	}
	if (base.pair.delay-base.pair.floor).Seconds()*fastest.txRate < 8*leastBacklog {
		return nil
	}
	return fastest
}
