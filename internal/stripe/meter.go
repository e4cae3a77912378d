package stripe

import (
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// meter measures lanes' goodput over an exact time. A smoothed rate would carry the time before a trial into it.
type meter struct {
	sent  [1 + wire.MaxLanes]uint64
	since mono.Time
}

func (m *meter) start(lanes []Lane, now mono.Time) {
	*m = meter{since: now}
	for _, l := range lanes {
		m.sent[l.Number] = l.Sent
	}
}

// rate returns datagrams a second. It leaves out lanes that have joined since the start.
func (m *meter) rate(lanes []Lane, now mono.Time) (sum float64) {
	for _, l := range lanes {
		if before := m.sent[l.Number]; before != 0 && l.Sent > before {
			sum += float64(l.Sent - before)
		}
	}
	return sum / max(1, now.Sub(m.since)).Seconds()
}
