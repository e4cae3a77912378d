package path

import (
	"slices"

	"laneway/internal/mono"
)

// LossFreeRun probes in a row must be answered on a path for it to replace a lossy one. Where every
// path loses 30%, thousands of spares are tried in some minutes, and one in 400,000 passes.
const LossFreeRun = 36

// commonLossRun takes its place once spares are known to lose much, as searches then never end. One in 30 million passes.
const commonLossRun = 48

// The rest of a run is sent only once its first screenRun probes are answered, which spares a peer that is itself losing packets.
const screenRun = 7

// runToReplace returns how many small probes a path must answer, and then one of full size, to take the place of a failed one.
// A lossy path is left only for one that is shown to be better. Any that answers is better than a dead one, once that is certain.
func (m *Manager) runToReplace(p *Path) int {
	switch {
	case m.view.Migrating:
		return 0
	case p.fault == Lossy || p.fault == Narrow && m.view.Guessed:
		return LossFreeRun
	case m.trial.probes >= maxBatches*batchLength:
		return 0
	}
	return p.Caution * (batchLength - 1)
}

// runOf returns what a run comes to on one path. Where all lose 10%, one in 50 answers a LossFreeRun, which must not be a backup.
func (m *Manager) runOf(p *Path, run int) int {
	switch {
	case run != LossFreeRun:
	case m.view.Costlier != nil && m.view.Costlier(p):
		return losslessRun
	case m.usual > 2*FairLoss:
		return commonLossRun
	}
	return run
}

// Outdoes reports whether a path has answered enough probes in a row to take the place of a failed one.
func (m *Manager) Outdoes(p, failed *Path) bool { return p.run > m.runOf(p, m.runToReplace(failed)) }

// answering returns the paths that a search has tried, which have answered since a time and which a lane may take.
// The base cannot do without a path, so once the search is overdue it may take another lane's. Those come last.
func (m *Manager) answering(lane int, since mono.Time) []*Path {
	var free, taken []*Path
	for _, p := range m.tried {
		switch {
		case p.Answered < since || p.State(m.now) != Active || !m.view.Allows(lane, p, m.now):
		case !p.InUse:
			free = append(free, p)
		case lane == 0 && p != m.base() && m.failover.Overdue():
			taken = append(taken, p)
		}
	}
	return append(free, taken...)
}

// spares returns those of them that have been validated since then, after a run of so many answers.
func (m *Manager) spares(lane int, since mono.Time, run int) []*Path {
	return slices.DeleteFunc(m.answering(lane, since), func(p *Path) bool { return p.Validated < since || p.run <= m.runOf(p, run) })
}

// makeSpares validates paths, so that n will be spares or on trial in this round. Each round tries more than the last.
func (m *Manager) makeSpares(n, lane int, since mono.Time, run int, search *Search, why Priority) {
	if run == LossFreeRun && m.thorough() { // lossy paths answer too, so the trials must widen as the rounds do
		n += 1<<min(search.Rounds, wideRounds) - 1
	} else {
		n += search.Rounds - 1
	}
	var untried []*Path
	for _, p := range m.answering(lane, since) {
		switch {
		case p.Validated >= since && p.run <= m.runOf(p, run):
		case p.Validated >= since || p.LongSent >= max(since, search.Last):
			n--
		case p.LongSent >= since:
		case p.screened < since:
			untried = append(untried, p)
		case p.run > screenRun:
			m.validate(p, max(0, m.runOf(p, run)-screenRun), why)
			n--
		case p.screened >= search.Last:
			n--
		}
	}
	for _, p := range untried[:min(max(n, 0), len(untried))] {
		if run <= screenRun {
			m.validate(p, run, why)
		} else if m.view.Budget.Spend(why, screenRun, 0, m.now) {
			p.screened = m.now
			m.repeat(p, screenRun)
		}
	}
}

// thorough reports whether a search for a path with no loss may try all that answer. Where there are lanes, their own load
// is the likelier cause, unless the base loses too and none has a queue.
func (m *Manager) thorough() bool {
	queued := func(p *Path) bool { return p != nil && p.RTT.Queued() }
	return m.view.Breadth == Shared && (len(m.view.Lanes) == 1 || m.base().MayHaveFailed(m.now) && !slices.ContainsFunc(m.view.Lanes, queued))
}

// validate sends a run of small probes and then a full-size one, unless that is on its way.
func (m *Manager) validate(p *Path, run int, why Priority) {
	v, size := &m.view, m.view.Size
	if v.SizeOn != nil {
		size = v.SizeOn(p)
	}
	if p.Validating(m.now) || !v.Budget.Spend(why, 1, size, m.now) || !v.Budget.Spend(why, run, 0, m.now) {
		return
	}
	m.repeat(p, run)
	p.LongSent = m.now
	m.do(Action{Kind: Send, Path: p, Size: size})
}

// repeat sends some small probes.
func (m *Manager) repeat(p *Path, probes int) {
	for range probes {
		m.do(Action{Kind: Send, Path: p})
	}
}

// move gives a lane a spare, or no path.
func (m *Manager) move(lane int, to *Path, since mono.Time) {
	m.tried = slices.DeleteFunc(m.tried, func(p *Path) bool { return p == to })
	m.do(Action{Kind: Move, Lane: lane, Path: to, Since: since})
}
