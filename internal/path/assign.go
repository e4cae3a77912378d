package path

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

// maxAssignGap bounds the wait between rounds for lanes that no flow waits for.
const maxAssignGap = 30 * time.Second

// Stuck reports whether some lanes still have no path after a whole search.
func (m *Manager) Stuck() bool { return m.assign.Exhausted() }

// Lasting reports whether a search has gone on for longer than a busy host stalls: 600 ms or more.
func (m *Manager) Lasting() bool {
	return m.failover.Rounds+m.failover.ahead > narrowRounds+1 || m.Stuck()
}

// Assigning reports whether the only search under way is for lanes that have no path.
func (m *Manager) Assigning() bool { return m.assign.Rounds > 0 && m.failover.Rounds == 0 }

// Reassign begins the search for lanes' paths afresh, as there may now be some that it could not find.
func (m *Manager) Reassign() { m.assign = Search{} }

// Hasten is Reassign for a search that should keep what it has found.
func (m *Manager) Hasten() { m.assign.Rounds = min(m.assign.Rounds, 1) }

// fill gives spares to the lanes that have no path, and reports whether it gave any.
func (m *Manager) fill() (moved bool) {
	if m.assign.Rounds == 0 {
		return false
	}
	spares := m.spares(1, m.assign.Began, 0)
	for lane, p := range m.view.Lanes {
		if p == nil && len(spares) > 0 {
			m.move(lane, spares[0], 0)
			spares, moved = spares[1:], true
		}
	}
	if moved { // a search that still finds some is not exhausted
		m.assign.Rounds = min(m.assign.Rounds, narrowRounds)
	}
	return moved
}

// openPaths finds spares for the lanes that have no path or are still being opened, and returns when it is next due.
func (m *Manager) openPaths() mono.Time {
	search, need := &m.assign, m.view.Wanted
	for _, p := range m.view.Lanes[1:] {
		if p != nil {
			need--
		}
	}
	if need <= 0 || m.view.Fixed {
		*search = Search{}
		return mono.Never
	}
	if search.Rounds > 0 {
		m.makeSpares(need, 1, search.Began, 0, search, Handshake)
		if need -= len(m.spares(1, search.Began, 0)); need <= 0 {
			return mono.Never
		}
		m.tryOpened(need)
	}
	// A search must not end for want of budget, nor spend on more paths what those that answer are waiting for.
	if !m.view.Hurry && (search.Exhausted() || search.Rounds > 0 && len(m.answering(1, search.Began)) >= need) &&
		!m.view.Budget.affords(Handshake, need, m.view.Size, m.now) {
		return m.now.Add(MaxPTO)
	}
	if search.Rounds > wideRounds && m.now.Sub(max(m.view.Spoke, search.Began)) > maxAssignGap { // until there is data again
		return mono.Never
	}
	round, ok := search.Step(m.assignGap(), m.now)
	switch {
	case !ok:
	case search.Rounds == 1: // nothing is known against these, so they skip the small probe
		m.try(m.view.Draw(need+1, Open, m.now), Action{Kind: Send, Size: m.view.Size}, Handshake)
	default:
		width := round.Others + need
		if !m.view.Hurry && m.Answered < search.Began { // the peer may only be slow
			width = 1
		}
		m.try(m.view.Draw(width, Fill, m.now), Action{Kind: Send}, Handshake)
		unproved := slices.DeleteFunc(m.answering(1, search.Began), func(p *Path) bool { return p.Validated >= search.Began })
		m.revalidate(unproved, need)
		m.escalate(search, round, round.Overdue && len(unproved) < need)
	}
	return search.Due(m.assignGap())
}

// tryOpened keeps up to need of the paths that the peer has just opened, and one more, on trial at full size.
func (m *Manager) tryOpened(need int) {
	for _, p := range m.tried {
		if p.LongSent > m.assign.Last && p.Validating(m.now) {
			need--
		}
	}
	untried := slices.DeleteFunc(slices.Clone(m.opened), func(p *Path) bool { return p.LongSent >= m.assign.Began || !m.Assigning() })
	m.try(untried[:min(len(untried), max(0, need+1))], Action{Kind: Send, Size: m.view.Size}, Handshake)
}

// revalidate gives n of some paths another full-size probe, once all have lost one. A full queue drops those first, and behind a NAT there are few others.
func (m *Manager) revalidate(paths []*Path, n int) {
	if slices.ContainsFunc(paths, func(p *Path) bool { return p.LongSent < m.assign.Began }) {
		return
	}
	for _, p := range paths[:min(n, len(paths))] {
		m.validate(p, 0, Handshake)
	}
}

// assignGap leaves the peer in peace if no flow waits. A search that has found nothing then slows down as it ages.
func (m *Manager) assignGap() time.Duration {
	gap := m.view.Timeout
	if !m.view.Hurry {
		if gap = max(gap, MaxPTO); m.assign.Exhausted() {
			gap = max(gap, min(m.assign.Last.Sub(m.assign.Began)/4, maxAssignGap))
		}
	}
	return gap
}
