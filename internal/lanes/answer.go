package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// maxUnanswered bounds the probes that wait for one step.
	maxUnanswered = 1024
	// An urgent probe is answered back along urgentReturns of the pairs that
	// probes came on, and along as many others: with seven paths of eight dead,
	// one then gets through 19 times in 20.
	urgentReturns = 12
	urgentGap     = 500 * time.Millisecond
	// That multiplies what a peer sends, so it is done urgentBurst times, and then once every urgentCost.
	urgentBurst = 256
	urgentCost  = 10 * time.Millisecond
	frugalBurst = 8
	frugalCost  = 50 * time.Millisecond
)

// answers is what a link owes its peer as a receiver.
type answers struct {
	echoes  []wire.Echo
	first   mono.Time    // when the first of them came
	back    []plane.Path // the last few pairs that probes came on
	urgent  bool
	full    bool                  // some probe was of full size, as those that test a lane's health are
	urged   mono.Time             // when an urgent probe last made us check our own pairs
	fanOuts bucket[time.Duration] // pays urgentCost
	turn    int                   // the lane that the last report took
}

func (k *link) heardProbe(msg *wire.Probe, e plane.Event, now mono.Time) {
	k.learn(e.From)
	a := &k.answers
	if msg.ID == 0 || len(a.echoes) == maxUnanswered {
		return
	}
	arrived := e.Stamp
	if arrived == 0 {
		arrived = int64(now)
	}
	if len(a.echoes) == 0 {
		a.first = now
	}
	a.echoes = append(a.echoes, wire.Echo{ID: msg.ID, Arrived: arrived})
	a.urgent = a.urgent || msg.Urgent
	a.full = a.full || len(e.Body)+plane.ControlOverhead >= minWidth
	if len(a.back) < urgentReturns && !slices.Contains(a.back, e.From) {
		a.back = append(a.back, e.From)
	}
}

// answer echoes the probes that have come since the last step, and returns when it is next due.
func (k *link) answer(now mono.Time) mono.Time {
	a := &k.answers
	if len(a.echoes) == 0 {
		return mono.Never
	}
	// A host that is hard pressed lets them gather.
	if due := a.first.Add(beat); now < due && k.frugal(now) {
		return due
	}
	paths := a.back[:1]
	if a.urgent && k.chargeFanOut(now) {
		paths = a.back
		for range urgentReturns {
			if k.home.Relay == nil {
				paths = append(paths, k.poolPath())
			}
		}
		// The peer may be deaf to our reports rather than unheard.
		if now.Sub(a.urged) > urgentGap && !k.frugal(now) {
			a.urged = now
			k.alarm(now)
			k.lanes[0].doubt(dropping, now)
		}
	}
	if own := k.reportPath(); !slices.Contains(paths, own) {
		paths = append(paths, own)
	}
	// Progress clears a lane whose own probes, or our usual reports, are stuck in a queue.
	var report wire.Report
	if a.full && k.width.limit == 0 {
		report.Progress = k.progress()
	}
	for report.Echoes = range slices.Chunk(a.echoes, wire.MaxEchoes) {
		for _, path := range paths {
			k.send(path, &report, 0, now)
		}
		report.Progress = nil
	}
	a.echoes, a.back, a.urgent, a.full = nil, nil, false, false
	return mono.Never
}

// chargeFanOut charges an answer on many pairs to the link. On a frugal host all links share one allowance.
func (k *link) chargeFanOut(now mono.Time) bool {
	allowance, burst, cost := &k.answers.fanOuts, urgentBurst*urgentCost, urgentCost
	if k.silent(now) {
		allowance, burst, cost = &k.m.fanOuts, frugalBurst*frugalCost, frugalCost
	}
	if allowance.fill(time.Second, burst, now); k.queued(now) || allowance.level <= 0 {
		return false
	}
	allowance.level -= cost
	return true
}

// reportPath takes the lanes in turn, so that no one dead path silences us.
func (k *link) reportPath() plane.Path {
	for {
		k.answers.turn++
		if l := k.lanes[k.answers.turn%len(k.lanes)]; l.pair != nil {
			return l.pair.path
		}
	}
}

// report tells the peer how far its lanes have got, if any has moved, and returns whether one had.
func (k *link) report(now mono.Time) bool {
	moved := false
	for _, l := range k.lanes {
		moved = moved || l.traffic.RxPackets != l.reported
		l.reported = l.traffic.RxPackets
	}
	if moved {
		k.send(k.reportPath(), &wire.Report{Progress: k.progress()}, 0, now)
	}
	return moved
}

func (k *link) progress() []wire.Progress {
	var all []wire.Progress
	for _, l := range k.lanes {
		if progress, ok := l.Received(); ok {
			all = append(all, progress)
		}
	}
	return all
}
