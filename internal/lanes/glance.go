package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	glanceGap = 3 * time.Millisecond
	// A glance ends at its first glanceEchoes. The rest are in queues, and waiting for them would only age the answer.
	glanceEchoes = 3
)

// glance finds the lanes with the shortest queues just before a transfer is placed.
// A short transfer is over before a search could move it, and the queues are mostly other tunnels' doing.
type glance struct {
	*common
	purse *purse
	next  mono.Time // the soonest that another may begin
}

// take returns when it is next due.
func (g *glance) take(now mono.Time) mono.Time {
	if len(g.lanes) == 1 || g.peer.relayed() || g.surveys.running(glancing) || !g.demand.placer.Expecting(now) {
		return mono.Never
	}
	if now < g.next {
		return g.next
	}
	s := &survey{purpose: glancing, waves: 1, patience: searchPatience, then: glanced}
	s.enough = func(s *survey) bool { return s.answered >= glanceEchoes }
	if s.addLanes(g.lanes[1:]); len(s.targets) == 0 || !g.purse.settle(now) {
		return mono.Never // until the next beat
	}
	g.next = now.Add(glanceGap)
	g.purse.probe(s, now)
	return mono.Never
}

func glanced(s *survey, _ mono.Time) {
	for _, t := range s.targets {
		if t.lane.behind = 0; t.got == 0 {
			t.lane.behind = maxRTT
			continue
		}
		for _, o := range s.targets {
			if o.got > 0 {
				t.lane.behind = max(t.lane.behind, (t.delays[0] - o.delays[0]).Truncate(delayMargin))
			}
		}
	}
}
