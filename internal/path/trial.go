package path

import (
	"time"

	"laneway/internal/mono"
)

// A trial has up to maxBatches of batchLength probes, probeGap apart.
const (
	maxBatches  = 4
	batchLength = 8
	probeGap    = 4 * time.Millisecond
)

// trial is the last chance of a base that is costly to move, once another path has answered. It is left only for one that does better
// at the same time, or a peer that loses packets itself would be moved from for ever. The probes are apart, as a full queue drops a whole burst.
type trial struct {
	probes int
	next   mono.Time
}

// onTrial reports whether the base is in trouble, and must be sent a batch of probes before it is left.
func (m *Manager) onTrial() bool { return m.base().Caution > 0 && m.probedSince[m.base()] != 0 }

// awaitsTrial reports whether the first batch may yet show that the base works.
func (m *Manager) awaitsTrial() bool {
	t := &m.trial
	return m.onTrial() && (t.probes < batchLength || t.probes == batchLength && m.now < t.next)
}

// probeOnTrial returns when it is next due.
func (m *Manager) probeOnTrial() mono.Time {
	t, p := &m.trial, m.base()
	others := m.answering(0, m.probedSince[p])
	if !m.onTrial() || len(others) == 0 {
		return mono.Never
	}
	// An answer that was late may have waited at the peer, which must then be sent less.
	late := max(0, others[0].RTT.Latest-m.view.Slowest)
	switch t.next = min(t.next, m.now.Add(max(m.view.Slowest, probeGap)+late)); { // the base may since have been given less time
	case m.now < t.next:
		return t.next
	case t.probes >= maxBatches*batchLength:
		return mono.Never
	}
	probe := Action{Kind: Send, Path: p}
	if p.state == Failed && p.fault == Narrow {
		probe.Size = m.view.Size
	}
	m.do(probe)
	if t.probes++; t.probes%batchLength == 0 {
		// Only a later probe's answer shows that the batch is lost, and the search may find no second path that gives one.
		// The first batch goes without, as an overloaded peer can drop all of it.
		if t.probes > batchLength && p.state != Failed && !m.view.Migrating {
			m.do(Action{Kind: Send, Path: others[0]})
		}
		t.next = m.now.Add(m.view.Slowest + late)
	} else {
		t.next = m.now.Add(probeGap + late/2)
	}
	return t.next
}
