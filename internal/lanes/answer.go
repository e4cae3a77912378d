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
	// All overloaded links together have this allowance instead.
	overloadedBurst = 8
	overloadedCost  = 50 * time.Millisecond
)

// answers is what a link owes its peer as a receiver.
type answers struct {
	*common
	vigil *vigil

	echoes  []wire.Echo
	first   mono.Time    // when the first of them came
	back    []plane.Path // the last few pairs that probes came on
	urgent  bool
	full    bool                  // some probe was of full size, as those that test a lane's health are
	urged   mono.Time             // when an urgent probe last made us check our own pairs
	fanOuts bucket[time.Duration] // pays urgentCost
	turn    int                   // the lane that the last report took
}

func (a *answers) heardProbe(msg *wire.Probe, e plane.Event, now mono.Time) {
	if msg.ID == 0 || len(a.echoes) == maxUnanswered {
		return
	}
	if len(a.echoes) == 0 {
		a.first = now
	}
	a.echoes = append(a.echoes, wire.Echo{ID: msg.ID, Arrived: int64(e.Stamp)})
	a.urgent = a.urgent || msg.Urgent
	a.full = a.full || len(e.Body)+plane.ControlOverhead >= minWidth
	if len(a.back) < urgentReturns && !slices.Contains(a.back, e.From) {
		a.back = append(a.back, e.From)
	}
}

// answer echoes the probes that have come since the last step, and returns when it is next due.
func (a *answers) answer(now mono.Time) mono.Time {
	if len(a.echoes) == 0 {
		return mono.Never
	}
	// Under overload they are left to gather.
	if due := a.first.Add(beat); now < due && a.peer.overloaded(now) {
		return due
	}
	paths := a.back[:1]
	if a.urgent && a.chargeFanOut(now) {
		paths = a.back
		for range urgentReturns {
			if !a.peer.relayed() {
				paths = append(paths, a.peer.nextPoolPath())
			}
		}
		// The peer may be deaf to our reports rather than unheard.
		if now.Sub(a.urged) > urgentGap && !a.peer.overloaded(now) {
			a.urged = now
			a.vigil.alarm(now)
			a.lanes[0].doubt(dropping, now)
		}
	}
	if own := a.nextReportPath(); !slices.Contains(paths, own) {
		paths = append(paths, own)
	}
	// Progress clears a lane whose own probes, or our usual reports, are stuck in a queue.
	var report wire.Report
	if a.full && a.width.limit == 0 {
		report.Progress = a.lanes.progress()
	}
	for report.Echoes = range slices.Chunk(a.echoes, wire.MaxEchoes) {
		for _, path := range paths {
			a.peer.send(path, &report, 0, now)
		}
		report.Progress = nil
	}
	a.echoes, a.back, a.urgent, a.full = nil, nil, false, false
	return mono.Never
}

// chargeFanOut charges an answer on many pairs to its allowance, and returns false if that is spent.
func (a *answers) chargeFanOut(now mono.Time) bool {
	allowance, burst, cost := &a.fanOuts, urgentBurst*urgentCost, urgentCost
	if a.peer.share.NoteSilence(now); a.peer.overloaded(now) {
		allowance, burst, cost = &a.host.fanOuts, overloadedBurst*overloadedCost, overloadedCost
	}
	if allowance.fill(time.Second, burst, now); a.peer.overload(now) >= overloadSeen || allowance.level <= 0 {
		return false
	}
	allowance.level -= cost
	return true
}

// nextReportPath takes the lanes in turn, so that no one dead path silences us.
func (a *answers) nextReportPath() plane.Path {
	for {
		a.turn++
		if l := a.lanes[a.turn%len(a.lanes)]; l.pair != nil {
			return l.pair.path
		}
	}
}

// report tells the peer how far its lanes have got, if any has moved, and returns whether one had.
func (a *answers) report(now mono.Time) bool {
	moved := false
	for _, l := range a.lanes {
		moved = moved || l.traffic.RxPackets != l.reported
		l.reported = l.traffic.RxPackets
	}
	if moved {
		a.peer.send(a.nextReportPath(), &wire.Report{Progress: a.lanes.progress()}, 0, now)
	}
	return moved
}
