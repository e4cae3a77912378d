package sim

import (
	"bytes"
	"time"

	"laneway/internal/mono"
)

// Machine is one queue that all the datagrams of its hosts wait in, coming and
// going, whatever their path. It stands for a small computer's network stack.
type Machine struct {
	// Cost is the time that one datagram takes, and Queue the longest wait.
	Cost, Queue time.Duration
	// Place is where it stands on a line, along which datagrams take their time.
	Place time.Duration
	// Carried counts datagrams.
	Carried int

	busy mono.Time
}

// Backlog is how long a datagram would wait now.
func (m *Machine) Backlog(now mono.Time) time.Duration { return max(0, m.busy.Sub(now)) }

// distance is the time from one host's machine to another's. Either host may be nil.
func distance(a, b *Host) time.Duration {
	if a == nil || b == nil || a.Machine == nil || b.Machine == nil {
		return 0
	}
	return (a.Machine.Place - b.Machine.Place).Abs()
}

// pass calls then when a datagram has come through the host's machine, if it has one.
func (h *Host) pass(d Datagram, then func(*Host, Datagram)) {
	w, m := h.world, h.Machine
	if m == nil {
		then(h, d)
	} else if wait := m.Backlog(w.now); wait <= m.Queue {
		m.Carried++
		m.busy = w.now.Add(wait + m.Cost)
		kept := Datagram{d.From, d.To, bytes.Clone(d.Data), d.DSCP}
		w.After(wait+m.Cost, func() { then(h, kept) })
	}
}
