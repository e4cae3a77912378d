package lanes

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// echoes is the answers that a driver owes to its peer's probes.
type echoes struct {
	// heard ends with those not yet answered. Up to wire.MaxEchoes before them are kept, to be repeated.
	heard []wire.Echo
	// owed counts the unanswered, and repeat those before them that go with the next answer.
	owed, repeat int
	due          mono.Time
	// back is the path of the newest of those owed, and urgent says that any is.
	back   plane.Path
	urgent bool
	// asked says that the peer is missing reports.
	asked bool
	// stranded says that the last answers left during a search that had found no path, and so are likely to be lost.
	stranded bool
	// A probe that came at lateArrival was read only at readLate, when the peer may have given up on it.
	lateArrival, readLate mono.Time
}

// requestReport has every lane's progress sent now.
func (e *echoes) requestReport(now mono.Time) { e.asked, e.due = true, now }

// explainsSilence takes the times of a probe, and reports whether this host had then yet to read an earlier one that was overdue.
func (e *echoes) explainsSilence(arrived, now mono.Time) bool {
	explained := e.readLate > arrived && e.lateArrival < arrived.Add(-path.MaxAckDelay)
	if now.Sub(arrived) > path.MaxAckDelay && e.readLate <= arrived {
		e.lateArrival, e.readLate = arrived, now
	}
	return explained
}

func (e *echoes) add(probe *wire.Probe, from plane.Path, arrived, now mono.Time) {
	if probe.ID == 0 || e.owed == maxUnanswered {
		return
	}
	if e.owed == 0 {
		e.due = now.Add(path.Granularity / 2) // so that one report answers a whole train
	}
	e.heard, e.owed = append(e.heard, wire.Echo{ID: probe.ID, Arrived: int64(arrived)}), e.owed+1
	e.back, e.urgent = from, e.urgent || probe.Urgent
}

func (e *echoes) deadline() mono.Time {
	if e.owed == 0 && !e.asked {
		return mono.Never
	}
	return e.due
}

// latest returns up to n of the newest.
func (e *echoes) latest(n int) []wire.Echo { return e.heard[max(0, len(e.heard)-n):] }

// take returns what to send now. Some are repeats, or the peer would blame its own paths for an answer that was lost on ours.
// If it hears nothing, or our own path may have failed, all that are kept are repeated, and also by the way back.
func (e *echoes) take(suspect bool) (answers []wire.Echo, back []plane.Path) {
	if e.owed == 0 {
		e.asked = false
		return nil, nil
	}
	if e.urgent || suspect {
		e.repeat, back = wire.MaxEchoes, []plane.Path{e.back}
	}
	answers = e.latest(max(e.owed, min(e.owed+e.repeat, wire.MaxEchoes)))
	repeat := probeEchoes
	if e.asked {
		repeat += e.owed
	}
	*e = echoes{heard: slices.Clone(e.latest(wire.MaxEchoes)), repeat: repeat, lateArrival: e.lateArrival, readLate: e.readLate}
	return answers, back
}

// takeEchoes returns what to send now, and by which paths beside the base's. While both ends search, neither moves until
// a full-size probe is echoed, and the way back may be dead too. So echoes also take a path that our own search has found.
func (r *reporter) takeEchoes(now mono.Time) (answers []wire.Echo, also []plane.Path) {
	searching := r.base().MayHaveFailed(now)
	if answers, also = r.echoes.take(searching); answers == nil || !searching {
		return answers, also
	}
	for _, p := range r.manager.Tried() {
		if p.Answered != 0 && p.Answered >= r.manager.Failover().Began {
			return answers, slices.Compact(append(also, p.Route))
		}
	}
	r.echoes.stranded = true
	return answers, also
}
