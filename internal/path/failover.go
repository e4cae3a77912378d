package path

import (
	"maps"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

const (
	// giveUp is how long after the last data a search that finds nothing goes on.
	giveUp = 5 * time.Second
	// A silent path that has been left is sent lastProbes more, before it is called dead. An overloaded host may drop such a burst, and is sent spacedProbes one by one.
	lastProbes   = 2 * OwnProbes
	spacedProbes = 3 * lastProbes
	// For the first budgetWait of a search, a wide round waits until the Budget affords leastRound probes.
	budgetWait = 3 * MaxPTO
	leastRound = 8
	// Beyond a round trip of longTrip there is no time to validate a path after it has answered, so the first rounds do both at once.
	longTrip = MaxPTO / 2
)

// left is a silent path that a lane has left.
type left struct {
	*Path
	lane int
	// silent is since when it has not answered. It was left at moved, is probed from ask, and judged at judge.
	silent, moved, ask, judge mono.Time
	// otherPort says that the lane's new path ends at another of the peer's ports.
	otherPort bool
	// bursts is how many are still to be sent, each of some length.
	bursts, length int
}

// probeFailing probes the paths in trouble beside others, and returns when it is next due.
func (m *Manager) probeFailing() mono.Time {
	search, patience := &m.failover, m.view.Timeout
	lanes, fresh := m.mayHaveFailed()
	if len(lanes) == 0 || fresh && m.Answered >= search.Began {
		*search, m.trial = Search{}, trial{}
	}
	if len(lanes) == 0 {
		return mono.Never
	}
	if search.Exhausted() && m.now >= search.Due(patience) && m.now.Sub(m.view.Spoke) > giveUp {
		for _, lane := range lanes {
			m.do(Action{Kind: GiveUp, Lane: lane})
		}
		return m.now
	}
	if search.Exhausted() && search.spared && m.Urged > search.Last && m.Unanswered() {
		search.makeUp(patience, m.now)
	}
	m.try(m.opened, Action{Kind: Seek}, search.Priority())
	if m.now >= search.Due(patience) && m.awaitsBudget() {
		return m.now.Add(firstRoundGap)
	}
	last := search.Last
	if round, ok := search.Step(patience, m.now); ok {
		m.failoverRound(lanes, round, m.SilentSince(last))
	}
	return search.Due(patience)
}

// awaitsBudget reports whether a wide round should be put off, as it would pass with next to nothing sent.
// When many tunnels fail at once, each that moves earns the probes for more.
func (m *Manager) awaitsBudget() bool {
	search := &m.failover
	return m.view.Breadth == Shared && search.Rounds >= narrowRounds && !search.Exhausted() && m.now.Sub(search.Began) < budgetWait &&
		!m.view.Budget.affords(Handshake, leastRound, 0, m.now)
}

// mayHaveFailed returns the lanes whose paths call for a search, and whether any has yet to be probed.
func (m *Manager) mayHaveFailed() (lanes []int, fresh bool) {
	maps.DeleteFunc(m.probedSince, func(p *Path, _ mono.Time) bool { return !p.InUse })
	for lane, p := range m.view.Lanes {
		switch since := m.probedSince[p]; {
		case p == nil:
		case p.MayHaveFailed(m.now):
			lanes, fresh = append(lanes, lane), fresh || since == 0
		case since != 0:
			if lane == 0 && m.failover.Overdue() {
				m.keepFinds(since)
			}
			delete(m.probedSince, p)
			m.do(Action{Kind: Recovered, Lane: lane, Since: since})
		}
	}
	return lanes, fresh
}

// keepFinds notes the last paths to have answered a long search. The first word to get through may end it, with news of what left before the fault.
func (m *Manager) keepFinds(since mono.Time) {
	m.finds, m.findsLapse = nil, m.now.Add(ProofLife)
	found := slices.DeleteFunc(m.answering(0, since), func(p *Path) bool { return p.InUse })
	for _, p := range found[max(0, len(found)-firstRoundWidth):] {
		m.finds = append(m.finds, p.Route)
	}
}

// Finds returns their routes, for the first round of each search that follows soon.
func (m *Manager) Finds(now mono.Time) []underlay.Path {
	if now >= m.findsLapse || m.failover.Rounds > 1 {
		return nil
	}
	return m.finds
}

// SilentSince reports whether nothing is known to have reached the peer since a time. A full queue may drop whole rounds of probes, and yet pass data.
func (m *Manager) SilentSince(t mono.Time) bool { return max(m.Answered, m.Delivered) < t }

// failoverRound sends one round. silent says that the one before it brought nothing.
func (m *Manager) failoverRound(lanes []int, round Round, silent bool) {
	search, own := &m.failover, m.OwnProbes()
	if silent { // one answer is enough to start from, and an idle base must not keep backup links closed
		m.base().MarkPotentiallyFailed()
		lanes = []int{0}
	}
	// Silence on every path is the peer's, and more probes would only add to its load.
	alive := !m.SilentSince(search.Began) || m.Urged >= search.Began.Add(-m.base().RTT.PTO())
	search.spared = !alive && m.view.Breadth == Shared
	if search.Rounds > 1 && !alive || m.view.Breadth >= Sparing {
		own, round.Others = 1, search.silentWidth(m.view.Breadth)
		if m.view.Breadth == Shared && m.view.DeadPaths && search.Rounds <= wideRounds {
			round.Others = search.silentWidth(Wide)
		}
	}
	uncaught := round.Others
	if m.view.Breadth == Shared && m.SilentSince(search.Began) && (search.Rounds > 1 || alive) {
		round = search.catchUp(round, alive || m.view.DeadPaths, m.base().RTT.Min)
	}
	if m.view.Breadth == Steady && len(m.answering(0, search.Began)) > 0 {
		round.Others = 0
	}
	if m.view.Budget.Spend(Failover, own*len(lanes), 0, m.now) {
		for _, lane := range lanes {
			m.probeOwn(lane, own, silent)
		}
	}
	var others []*Path
	if silent || round.Overdue && m.base().State(m.now) == Failed {
		others = m.lanesInTurn((round.Others+1)/2, alive)
	}
	need := Replace
	if m.Unanswered() && search.Rounds <= wideRounds {
		need = Explore
	}
	others = append(others, m.view.Draw(round.Others-len(others)+len(lanes)-1, need, m.now)...)
	m.try(others, Action{Kind: Seek, Urgent: silent}, round.Priority)
	if m.view.Breadth == Shared && m.base().RTT.Min > longTrip && search.Rounds < narrowRounds {
		for _, p := range others[:min(len(others), uncaught+len(lanes))] {
			m.validate(p, 0, Trial)
		}
	}
	if search.Rounds > 1 && alive {
		m.escalate(search, round, round.Overdue || len(m.answering(lanes[0], search.Began)) < len(lanes))
	}
	if round.Overdue && m.SilentSince(search.Began) {
		m.do(Action{Kind: Unreachable})
	}
}

// lanesInTurn returns the paths of up to n lanes beside the base. After earlier faults, or behind a NAT, they may hold all those that work.
// Until the peer shows a sign of life, each has one turn in the wide rounds, which leaves the rest for new paths.
func (m *Manager) lanesInTurn(n int, alive bool) (paths []*Path) {
	search, lanes := &m.failover, m.view.Lanes[1:]
	for i := 0; i < len(lanes) && len(paths) < n && (search.lanes < len(lanes) || alive || search.Rounds > wideRounds); i++ {
		if p := lanes[search.lanes%len(lanes)]; p != nil {
			paths = append(paths, p)
		}
		search.lanes++
	}
	return paths
}

// Unanswered reports whether a search is overdue, and has brought nothing.
func (m *Manager) Unanswered() bool { return m.failover.Overdue() && m.SilentSince(m.failover.Began) }

// Opened has such a search, or one for lanes that have no path, try a path before its next round, as the peer has just opened that in its NAT or firewall.
func (m *Manager) Opened(p *Path) {
	if !p.InUse && !slices.Contains(m.opened, p) {
		m.opened = append(m.opened, p)
	}
}

func (m *Manager) probeOwn(lane, probes int, urgent bool) {
	p := m.view.Lanes[lane]
	if m.probedSince == nil {
		m.probedSince = map[*Path]mono.Time{}
	}
	if m.probedSince[p] == 0 {
		m.probedSince[p] = m.now
		m.do(Action{Kind: SearchBegan, Lane: lane})
	}
	for range probes {
		m.do(Action{Kind: Seek, Path: p, Urgent: urgent})
	}
}

// failed returns the lanes whose paths have failed, and have been probed for it.
func (m *Manager) failed() (lanes []int) {
	for lane, p := range m.view.Lanes {
		if m.probedSince[p] != 0 && p.State(m.now) == Failed {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// replaceFailed moves lanes off failed paths, the base first, and reports whether it moved any.
func (m *Manager) replaceFailed() (moved bool) {
	failed, v := m.failed(), &m.view
	if len(failed) == 0 {
		return false
	}
	// The only link that still answers may be a narrow one.
	narrow := func(p *Path) bool { return min(p.Answered, p.LongSent) >= m.failover.Began && p.LosingLong() }
	if i := slices.IndexFunc(m.tried, narrow); i >= 0 && v.Passed < m.failover.Began {
		m.do(Action{Kind: Measure, Path: m.tried[i]})
	}
	// What passed before the latest of them fell silent may have died with it.
	latest, run := mono.Time(0), LossFreeRun
	for _, lane := range failed {
		latest, run = max(latest, m.probedSince[v.Lanes[lane]]), min(run, m.runToReplace(v.Lanes[lane]))
	}
	m.makeSpares(len(failed), failed[0], latest, run, &m.failover, m.failover.Priority())
	for _, lane := range failed {
		moved = m.replace(lane, run) || moved
	}
	return moved
}

// replace moves a lane off its failed path if it can. With no spare, it leaves its flows to the lanes that work.
func (m *Manager) replace(lane, run int) (moved bool) {
	p := m.view.Lanes[lane]
	since := m.probedSince[p]
	switch spares := m.spares(lane, since, run); {
	case p.fault == Silent && m.now.Sub(since) < m.view.Slowest: // it may be in the same queue
	case len(spares) > 0 && m.awaitsTrial():
	case len(spares) > 0:
		m.leave(lane, spares[0])
		return true
	case p.fault == Narrow:
		m.do(Action{Kind: Measure, Path: p})
	case lane != 0 && (p.fault == Silent || m.baseOutdoes(p)) && !m.base().MayHaveFailed(m.now) && m.now.Sub(since) > MaxPTO:
		m.leave(lane, nil)
		return true
	case p.fault == Lossy && m.foundNoBetter() || m.view.Fixed:
		if p.Reset(); p.fault == Lossy {
			m.raiseUsual()
		}
	}
	return false
}

// baseOutdoes reports whether the flows on a lossy path would be better off on the base, which has shown what a spare must.
func (m *Manager) baseOutdoes(p *Path) bool {
	return p.fault == Lossy && p.waiting != 0 && !p.RTT.Queued() && m.base().run > LossFreeRun
}

// foundNoBetter reports whether a search is over. Its last wide round has half of its paths, which need time to answer, be screened and be validated.
func (m *Manager) foundNoBetter() bool {
	search := &m.failover
	return search.Exhausted() && (!m.thorough() || search.Rounds > wideRounds || m.now.Sub(search.Last) > 3*m.view.Timeout)
}

func (m *Manager) leave(lane int, to *Path) {
	from := m.view.Lanes[lane]
	since := m.probedSince[from]
	m.move(lane, to, since)
	m.Record.Leave(from.Route, from.fault, m.now)
	if lane == 0 && !SameLink(from.Route, to.Route) {
		m.Record.LeaveLink(from.Route, from.fault, m.now)
	}
	switch from.fault {
	case Silent:
		m.view.Budget.FailedOver()
		ask, wait := m.now.Add(MaxPTO/2), max(MaxPTO/2, m.view.Timeout)
		otherPort := to != nil && to.Route.Addr.Port() != from.Route.Addr.Port()
		bursts, length := 1, lastProbes
		if m.view.Overloaded {
			bursts, length = spacedProbes, 1
		}
		m.left = append(m.left, left{from, lane, since, m.now, ask, ask.Add(wait), otherPort, bursts, length})
	case Lossy:
		if m.view.Migrating { // so nothing has shown the new path to be better
			m.raiseUsual()
		}
	case Narrow:
	}
	// A path that still answers may be flapping, and the new one may be the same, in a good spell.
	if from.fault != Narrow && to != nil && from.Answered >= since {
		to.SuspectLoss(1)
	}
	m.LastFailure, m.assign = m.now, Search{}
}

// confirm gives the verdicts on the paths that have been left, and returns when it is next due.
func (m *Manager) confirm() mono.Time {
	next := mono.Never
	for i := range m.left {
		if p := &m.left[i]; m.now >= p.ask {
			if p.ask = mono.Never; p.Answered < p.silent && m.view.Budget.Spend(Handshake, p.length, 0, m.now) {
				m.repeat(p.Path, p.length)
			}
			if p.bursts--; p.bursts > 0 {
				p.ask = m.now.Add(ReportInterval / 3)
			}
		}
	}
	m.left = slices.DeleteFunc(m.left, func(p left) bool {
		// Each of a slow peer's ports has a queue of its own. That it is slow may show only after the move.
		if p.otherPort && p.moved.Sub(m.Held) < 2*MaxQueue {
			p.judge = p.moved.Add(MaxQueue)
		}
		switch {
		case p.Answered >= p.silent:
			m.do(Action{Kind: Slow, Lane: p.lane, Since: p.moved})
		case m.now >= p.judge:
			m.do(Action{Kind: Dead, Lane: p.lane, Since: p.moved})
		default:
			next = min(next, p.ask, p.judge)
			return false
		}
		return true
	})
	return next
}
